"""Runs each fixed schedule on each packet path, and checks the record against every promise."""

import pytest

from audit.region import PACKET_PATHS
from audit.report import check_record
from audit.runner import record_run
from audit.schedules import SCHEDULES
from cluster.support.dev_cluster import can_create_namespaces


@pytest.mark.parametrize("fast_path", ["on", "off"])
@pytest.mark.parametrize("schedule_name", SCHEDULES)
def test_promises_hold_under_faults(schedule_name, fast_path, tmp_path):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces requires root")
    report = check_record(record_run(SCHEDULES[schedule_name], PACKET_PATHS[fast_path], 1, tmp_path / "record"))
    print(report)
    if not report.is_success():
        pytest.fail(f"the record in {tmp_path / 'record'} failed the audit: see the captured output", pytrace=False)
    if (schedule_name, fast_path) == ("reservations", "on"):
        assert report.statistics["flows_opened_while_paused"] > 0
