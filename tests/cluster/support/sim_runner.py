"""Runs scenarios through `blocknat sim run`, as a user would."""

import json
import subprocess

from repository import BLOCKNAT, REPOSITORY_DIRECTORY

SCENARIO_DIRECTORY = REPOSITORY_DIRECTORY / "scenarios"


def start_scenario(scenario_path, *arguments, command_prefix=(), **options):
    """Returns the Popen of a run, with standard error merged into its text output. It dies with the calling thread."""
    return subprocess.Popen(
        ["setpriv", "--pdeathsig", "KILL", *command_prefix, BLOCKNAT, "sim", "run", scenario_path,
         *map(str, arguments)],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options)


def run_scenario(scenario_path, output_directory, *arguments, expected_status=0, timeout=300, **options):
    """Runs a scenario, checks its exit status unless `expected_status` is None, and returns its report."""
    report_path = output_directory / "report.json"
    process = start_scenario(scenario_path, "--report", report_path, *arguments, **options)
    try:
        output, _ = process.communicate(timeout=timeout)
    finally:
        process.terminate()
    assert expected_status in (process.returncode, None) and report_path.exists(), output
    return json.loads(report_path.read_text())
