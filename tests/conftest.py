"""Keeps the disk usage and the duration of a test run small."""

import os

import pytest

from dev_cluster import remove_write_ahead_logs

# A daemon that a test starts without the launcher leaves nothing in the machine's own /run and /sys/fs/bpf.
os.environ.update(BLOCKNAT_PIN_DIRECTORY="/dev/null/pins", BLOCKNAT_MEMORY_FILE="/dev/null/memory")


@pytest.fixture(autouse=True)
def free_disk_space(tmp_path):
    yield
    remove_write_ahead_logs(tmp_path)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Spreads the long audit runs over the first half, because xdist gives each worker consecutive tests."""
    audit_runs = [item for item in items if item.path.parent.name == "audit" and item.path.name != "test_checks.py"]
    stride = max(1, len(items) // 2 // max(1, len(audit_runs)))
    items[:] = [item for item in items if item not in audit_runs]
    for index, item in enumerate(audit_runs):
        items.insert(index * stride, item)
