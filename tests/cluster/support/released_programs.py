"""Builds the programs of an earlier release from the repository's history, and caches them by commit."""

import fcntl
import os
import pathlib
import shutil
import subprocess
import sys

from repository import REPOSITORY_DIRECTORY

# A clone may lack the tags.
RELEASE_COMMITS = {"0.1.0": "c60b57fea964a25f36fc9109dae2335bf57262f3",
                   "3ece287": "3ece2875d05e003f4764d940299d679999c45246",
                   "0.2.0": "68e1719195797dd15f54431c8b3ccf7b804cac26"}
OLDEST_LIVE_RELEASE = "0.2.0"
PROGRAM_NAMES = ["blocknat-controller", "blocknat-border", "blocknat-agent"]
CACHE_DIRECTORY = pathlib.Path(os.environ.get("XDG_CACHE_HOME") or pathlib.Path.home() / ".cache") / "blocknat"


def can_run_programs(binary_directory):
    """An upgrade of the machine may have removed a library that the cached programs need."""
    return all((binary_directory / name).exists()
               and subprocess.run([binary_directory / name, "--help"], capture_output=True).returncode == 0
               for name in PROGRAM_NAMES)


def build_released_programs(version=OLDEST_LIVE_RELEASE):
    """Returns the directory that holds the release's PROGRAM_NAMES."""
    release_directory = CACHE_DIRECTORY / "releases" / RELEASE_COMMITS[version]
    binary_directory, source_directory = release_directory / "bin", release_directory / "source"
    release_directory.mkdir(parents=True, exist_ok=True)
    with (release_directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not can_run_programs(binary_directory):
            for directory in (binary_directory, source_directory):
                shutil.rmtree(directory, ignore_errors=True)
            source_directory.mkdir()
            archive = subprocess.run(["git", "archive", RELEASE_COMMITS[version]], cwd=REPOSITORY_DIRECTORY,
                                     stdout=subprocess.PIPE, check=True).stdout
            subprocess.run(["tar", "--extract"], cwd=source_directory, input=archive, check=True)
            subprocess.run([source_directory / "scripts/build", *PROGRAM_NAMES], check=True,
                           env={**os.environ, "BLOCKNAT_PRESET": "release"})
            (source_directory / "build/bin").rename(binary_directory)
            shutil.rmtree(source_directory)
    return binary_directory


if __name__ == "__main__":
    for argument in sys.argv[1:] or [OLDEST_LIVE_RELEASE]:
        print(build_released_programs(argument))
