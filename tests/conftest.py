"""Schedules the tests, and keeps the disk usage of a run small."""

import os

import pytest
from _pytest.runner import runtestprotocol

from dev_cluster import can_create_namespaces, remove_write_ahead_logs

# A daemon that a test starts without the launcher leaves nothing in the machine's own /run and /sys/fs/bpf.
os.environ.update(BLOCKNAT_PIN_DIRECTORY="/dev/null/pins", BLOCKNAT_MEMORY_FILE="/dev/null/memory")


@pytest.fixture(autouse=True)
def free_disk_space(tmp_path):
    yield
    remove_write_ahead_logs(tmp_path)


def pytest_sessionstart():
    if os.environ.get("CI") and not can_create_namespaces():
        raise pytest.UsageError("CI is set, but network namespaces cannot be created: most tests would be skipped")


def find_shared_fixture_group(item):
    """Returns a name for the tests that share a cluster with `item`, or None if it has its own."""
    definitions = [overrides[-1] for overrides in item._fixtureinfo.name2fixturedefs.values()]
    shared_names = {definition.argname for definition in definitions
                    if definition.scope != "function" and definition.has_location}
    if shared_names <= {"fast_path_mode", "packet_path_arguments"}:
        return None
    indexes = item.callspec.indices if hasattr(item, "callspec") else {}
    return "-".join([item.path.stem, *(str(indexes[name]) for name in sorted(shared_names & indexes.keys()))])


@pytest.hookimpl(hookwrapper=True)
def pytest_collection_modifyitems(items):
    """Keeps each shared cluster on one xdist worker."""
    for item in items:
        if group := find_shared_fixture_group(item):
            item.add_marker(pytest.mark.xdist_group(group))
    yield


def pytest_runtest_protocol(item, nextitem):
    """Repeats the test of a known race until the race occurs. Any other failure ends the attempts."""
    attempt_count = max((mark.kwargs.get("attempt_count", 1) for mark in item.iter_markers("xfail")), default=1)
    if attempt_count == 1:
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for _ in range(attempt_count):
        reports = runtestprotocol(item, log=False, nextitem=nextitem)
        failures = [report.longreprtext for report in reports if report.failed]
        if len(failures) != 1 or not failures[0].startswith("[XPASS(strict)]"):
            break
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True
