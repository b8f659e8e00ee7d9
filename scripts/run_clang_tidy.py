#!/usr/bin/python3
"""Usage: scripts/run_clang_tidy.py FILE...

Runs clang-tidy on each FILE that has not passed with the same inputs before. The inputs are clang-tidy's version and
configuration, the compile command, and the contents of every file that FILE includes.
"""

import concurrent.futures
import functools
import hashlib
import json
import os
import pathlib
import shlex
import subprocess
import sys
import time

CLANG_TIDY = ["clang-tidy-19", "-p", "build", "--quiet"]
CACHE_DIRECTORY = pathlib.Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache").expanduser() / "blocknat/clang-tidy"
MAX_UNUSED_SECONDS = 30 * 86400


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(pathlib.Path(path).read_bytes()).hexdigest()


@functools.cache
def query_tool_identity(directory: str) -> str:
    """Returns clang-tidy's version, and its configuration for the files in `directory`."""
    return "".join(subprocess.check_output([*CLANG_TIDY, option, f"{directory}/file.cpp"], text=True)
                   for option in ["--version", "--dump-config"])


def compute_cache_key(entry: dict[str, str]) -> str | None:
    """Returns the hash of the inputs of a compilation database `entry`, or None if it cannot be preprocessed."""
    arguments = shlex.split(entry["command"])
    output_index = arguments.index("-o")
    del arguments[output_index:output_index + 2]
    result = subprocess.run([*arguments, "-w", "-M", "-MF", "-"], cwd=entry["directory"], capture_output=True,
                            text=True)
    if result.returncode != 0:
        return None
    dependencies = shlex.split(result.stdout.replace("\\\n", " "))[1:]
    inputs = [query_tool_identity(os.path.dirname(entry["file"])), *arguments,
              *(f"{path} {hash_file(os.path.join(entry['directory'], path))}" for path in dependencies)]
    # Without the checkout's path, all clones share their results.
    return hashlib.sha256("\n".join(inputs).replace(os.getcwd(), "").encode()).hexdigest()


def check_file(path: str, entry: dict[str, str] | None) -> bool:
    key = entry and compute_cache_key(entry)
    if not key or not (CACHE_DIRECTORY / key).exists():
        result = subprocess.run([*CLANG_TIDY, path], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if result.returncode != 0:
            print(f"clang-tidy failed on {path}:\n{result.stdout}", end="", flush=True)
            return False
    if key:
        (CACHE_DIRECTORY / key).touch()
    return True


def main() -> int:
    database = json.loads(pathlib.Path("build/compile_commands.json").read_text())
    entries = {os.path.relpath(entry["file"]): entry for entry in database}
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    for result_path in CACHE_DIRECTORY.iterdir():
        if result_path.stat().st_mtime < time.time() - MAX_UNUSED_SECONDS:
            result_path.unlink(missing_ok=True)
    job_count = int(os.environ.get("BLOCKNAT_JOBS") or len(os.sched_getaffinity(0)))
    with concurrent.futures.ThreadPoolExecutor(job_count) as executor:
        results = list(executor.map(lambda path: check_file(path, entries.get(path)), sys.argv[1:]))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
