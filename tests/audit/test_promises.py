"""Runs each fixed schedule on each packet path, and checks the record against every promise."""

import itertools

import pytest

from audit.marks import extended
from audit.payload import Mode
from audit.region import BLOCK_SIZES, PACKET_PATHS, QUARANTINE
from audit.report import check_record
from audit.runner import record_run
from audit.schedules import EXTENDED_SCHEDULES, FIXED_SCHEDULES, SCHEDULES
from cluster.support.dev_cluster import can_create_namespaces


def get_streamed_protocols_in_reused_blocks(record, kill):
    """Returns the protocols in which another VM used a block of mail after a stream to it had outlasted `kill`."""
    def get_key(binding):
        address, port = binding.endpoint
        return binding.protocol, address, port // BLOCK_SIZES["mail"], binding.destination

    streamed_keys = {get_key(binding) for flow in record.flows
                     if flow.mode == Mode.PERSISTENT and flow.client in kill.clients
                     and record.clients[flow.client].gateway == "mail"
                     for binding in record.flow_bindings[flow.client, flow.port]}
    return {binding.protocol for binding in record.bindings if binding.flow_id[0] not in kill.clients
            and binding.first_departure > kill.start + QUARANTINE and get_key(binding) in streamed_keys}


@pytest.mark.parametrize("schedule_name, fast_path", [
    *itertools.product(SCHEDULES, ["on", "off"]), ("borders", "xdp"),
    *(pytest.param(*case, marks=extended) for case in itertools.product(EXTENDED_SCHEDULES, ["on", "off"]))])
def test_promises_hold_under_faults(schedule_name, fast_path, tmp_path):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces requires root")
    record = record_run(FIXED_SCHEDULES[schedule_name], PACKET_PATHS[fast_path], 1, tmp_path / "record")
    report = check_record(record)
    print(report)
    if not report.is_success():
        pytest.fail(f"the record in {tmp_path / 'record'} failed the audit: see the captured output", pytrace=False)
    if (schedule_name, fast_path) == ("stopped_agents", "on"):
        assert report.statistics["flows_opened_without_agent"] > 0
    if schedule_name == "streams_after_kill":
        assert [get_streamed_protocols_in_reused_blocks(record, kill)
                for kill in record.get_events("dead_node")] == [{"udp", "icmp"}] * 2
    if "flood" in schedule_name:
        assert report.statistics["replies_beside_flood"] > 0
