"""Each check accepts a correct record, and rejects it with one planted violation."""

import collections

import pytest

from audit.capture import ACK, RST, SYN, Packet, parse_packet
from audit.payload import CONTROL_CLIENT, SERVER_ADDRESS, Kind, encode_payload
from audit.record import Lease, Record, get_duration_outside, merge_intervals
from audit.record_builder import LEASE, PRIVATE_ADDRESS, PUBLIC_ADDRESS, SERVER, RecordBuilder, build_tag
from audit.region import ADDRESSES, BORDERS, CONTROLLERS
from audit.report import CHECKS, REQUIRED_STATISTICS, check_record

# {name: (check, function that plants the violation)}
VIOLATIONS = {
    "reply_at_another_vm": ("check_delivery", lambda builder: builder.add_delivery(
        2, 2000, 103.9, tag=build_tag(Kind.LATE_REPLY))),
    "very_late_segment_at_another_vm": ("check_delivery", lambda builder: builder.add_delivery(
        2, 2001, 200, "tcp", tag=build_tag(Kind.LATE_REPLY, port=2001))),
    "fragment_at_another_vm": ("check_delivery", lambda builder: builder.add_delivery(
        2, None, 101, tag=build_tag(Kind.REPLY))),
    "error_at_another_vm": ("check_delivery", lambda builder: builder.add_delivery(
        2, 2000, 101, tag=build_tag(Kind.REQUEST), is_error=True)),
    "unsolicited_payload": ("check_delivery", lambda builder: builder.add_delivery(
        1, 2000, 101, tag=build_tag(Kind.UNSOLICITED))),
    "other_remote_port": ("check_delivery", lambda builder: builder.add_delivery(
        1, 2000, 101, source=(SERVER_ADDRESS, 1))),
    "unopened_port": ("check_delivery", lambda builder: builder.add_delivery(1, 3000, 101)),
    "very_late_reply_at_unopened_port": ("check_delivery", lambda builder: builder.add_delivery(
        2, 3000, 200, tag=build_tag(Kind.LATE_REPLY))),
    "reset_of_another_connection": ("check_delivery", lambda builder: builder.add_delivery(
        1, 2001, 101, "tcp", flags=RST | ACK, sequence=10**7, acknowledgment=5)),
    "acknowledgment_of_another_vm": ("check_delivery", lambda builder: builder.add_lost_syn(2, 2002, 110).add_delivery(
        2, 2002, 110.1, "tcp", flags=ACK, sequence=33, acknowledgment=10**6)),
    "syn_ack_with_own_low_sequence_bits": ("check_delivery", lambda builder: builder.add_late_syn_ack(b"2233")),
    "inbound_syn": ("check_delivery", lambda builder: builder.add_delivery(1, 2001, 101, "tcp", flags=SYN)),
    "corrupt_payload": ("check_payloads", lambda builder: builder.add_result(1, 3000, 100, 101, "corrupt")),
    "private_source": ("check_sources", lambda builder: builder.add_server_packet(101, False, (PRIVATE_ADDRESS, 1))),
    "spoofed_source": ("check_sources", lambda builder: builder.add_server_packet(
        101, False, (PUBLIC_ADDRESS, 1030), tag=build_tag(Kind.SPOOFED))),
    "address_of_another_tenant": ("check_sources", lambda builder: builder.add_flow(
        1, 2002, 1024, 101, address=ADDRESSES["blog"])),
    "address_after_its_move": ("check_sources", lambda builder: builder.add_event(
        "assignment", client=1, field="address", value=ADDRESSES["blog"], start=98, end=99)),
    "address_of_two_gateways": ("check_address_moves", lambda builder: builder.add_event(
        "client", client=2, gateway="blog")),
    "address_of_two_gateways_despite_a_fence": ("check_address_moves", lambda builder: builder.add_flow(
        1, 2002, 1026, 103.1, request_count=20).add_address_move(104.1)),
    "address_moves_during_a_hold_in_another_block": ("check_address_moves", lambda builder: builder.add_address_move(
        103.5)),
    "address_moves_before_the_fence": ("check_address_moves", lambda builder: builder.add_address_move(
        104.1, 119, fence_time=115)),
    "short_quarantine_of_a_moved_block": ("check_lease_ends", lambda builder: builder.add_address_move(104.1, 106.8)),
    "tuple_of_a_live_flow": ("check_tuple_reuse", lambda builder: builder.add_flow(1, 2002, 1024, 101.9)),
    "tuple_of_a_rebooted_host": ("check_tuple_reuse", lambda builder: builder.add_flow(2, 2002, 1024, 103.9).add_event(
        "dead_node", node="host-1", clients=[1], start=100.5, end=101)),
    "tuple_of_a_flow_that_resumes": ("check_tuple_reuse", lambda builder: builder.add_resumed_flow(101.5)),
    "tuple_of_a_flow_that_resumes_after_another_reboot": ("check_tuple_reuse", lambda builder: builder.add_resumed_flow(
        101.5).add_event("dead_node", node="host-2", clients=[2], start=100.5, end=101)),
    "live_tuple_after_a_reboot": ("check_tuple_reuse", lambda builder: builder.add_resumed_flow(101.5, 10).add_event(
        "dead_node", node="host-1", clients=[1], start=100.5, end=101)),
    "held_udp_tuple": ("check_tuple_reuse", lambda builder: builder.add_flow(2, 2002, 1024, 103.9)),
    "held_tcp_tuple": ("check_tuple_reuse", lambda builder: builder.add_flow(2, 2002, 1025, 101.9, "tcp")),
    "hold_not_restarted": ("check_hold_restart", lambda builder: builder.add_fault_free_stream().add_flow(
        2, 2002, 1024, 107.5)),
    "lost_replies": ("check_flow_survival", lambda builder: builder.add_lossy_flow(21)),
    "loss_longer_than_stall": ("check_flow_survival", lambda builder: builder.add_lossy_flow(31).add_event(
        "stall", node="host-1", start=101, end=102)),
    "replies_never_resume": ("check_flow_survival", lambda builder: builder.add_lossy_flow(45)),
    "loss_during_fault_of_another_host": ("check_flow_survival", lambda builder: builder.add_lossy_flow(21).add_event(
        "disruption", clients=[2], start=100, end=110)),
    "lost_retransmission_before_own_fault": (
        "check_flow_survival", lambda builder: builder.add_retransmissions().add_event(
            "disruption", clients=[2], start=103.15, end=110)),
    "silence_during_backoff": ("check_flow_survival", lambda builder: builder.add_retransmissions().add_event(
        "border_outage", start=100.05, end=103.5).add_event("disruption", clients=[2], start=105.7, end=110)),
    "silence_after_last_retransmission": ("check_flow_survival", lambda builder: builder.add_retransmissions(
        end=120.5).add_event("border_outage", start=100.05, end=106.5)),
    "silence_longer_than_client_stall": ("check_flow_survival", lambda builder: builder.add_retransmissions(
        end=120.5, stalls=[(107, 118)]).add_event("border_outage", start=100.05, end=106.5)),
    "only_probes_pass": ("check_flow_survival", lambda builder: builder.add_retransmissions(
        probe_replies=(100.2, 107))),
    "only_probes_pass_before_own_fault": ("check_flow_survival", lambda builder: builder.add_retransmissions(
        probe_replies=(100.2, 107)).add_event("disruption", clients=[2], start=102.3, end=110)),
    "lost_bursts": ("check_flow_survival", lambda builder: builder.add_segments(
        [(time, index) for time in (100.1, 102.2, 105.05) for index in range(3)])),
    "only_the_last_segment_passes": ("check_flow_survival", lambda builder: builder.add_segments(
        [(100.1, 0), (100.1, 1), (100.1, 2), (100.8, 0), (102.2, 0), (105.05, 0)], sack_time=100.1)),
    "lost_tail_loss_probe": ("check_flow_survival", lambda builder: builder.add_segments(
        [(100.1, 0), (100.1, 1), (100.1, 2), (102.2, 2), (105.05, 0)])),
    "lost_bursts_of_replies": ("check_flow_survival", lambda builder: builder.add_undelivered_replies(
        [100.1, 100.1, 102.2, 102.2, 105, 105], arrival_time=105.01, segment_count=2)),
    "lost_copy_of_an_acknowledged_segment": ("check_flow_survival", lambda builder: builder.add_segments(
        [(100.1, 0), (100.1, 1), (100.1, 2), (102.4, 2), (104, 2), (105.05, 0)], sack_time=104)),
    "lost_copy_just_before_the_answer": ("check_flow_survival", lambda builder: builder.add_segments(
        [(100.1, 0), (105.02, 0), (105.05, 0)])),
    "lost_copy_of_a_reply_just_before_its_arrival": ("check_flow_survival", lambda builder: (
        builder.add_undelivered_replies([100.1, 102.4, 102.43], arrival_time=102.44))),
    "only_acknowledgments_pass": ("check_flow_survival", lambda builder: builder.add_undelivered_replies(
        [100.1, 100.3, 100.7, 101.5, 103.1])),
    "flow_log_loss_before_crash": ("check_flow_log", lambda builder: builder.add_flow(
        1, 2002, 1026, 100, logged_client=2).add_event("agent_kill", clients=[1], start=101.1, end=102)),
    "lease_replaced_for_another_vm": ("check_lease_ends", lambda builder: builder.add_leases(
        CONTROLLERS[0], 103.8, [LEASE._replace(id=2, owners="vm-3")], [LEASE])),
    "no_reply_after_handshake": ("check_flow_survival", lambda builder: builder.add_unanswered_connection(30)),
    "reset_flow": ("check_flow_survival", lambda builder: builder.add_flow(1, 2002, 1026, 100, outcome="ECONNRESET")),
    "changed_endpoint": ("check_flow_survival", lambda builder: builder.add_request(
        1, 2000, (PUBLIC_ADDRESS, 1030), 100.1, tag=build_tag(Kind.REQUEST))),
    "silent_drop": ("check_refusals", lambda builder: builder.add_result(2, 3000, 100, 105, "timeout")),
    "wrong_error": ("check_refusals", lambda builder: builder.add_result(2, 3000, 100, 100.1, "ENETUNREACH")),
    "refusal_below_floor": ("check_floors", lambda builder: builder.add_result(1, 3000, 100, 100.1, "refused")),
    "dead_agent_forwards": ("check_dead_agents", lambda builder: builder.add_event(
        "dead_node", node="host-1", clients=[1], start=99, end=101)),
    "silent_drop_by_kernel_program": ("check_refusals", lambda builder: builder.add_timeout().add_pause(99, 106)),
    "paused_fast_path_drops": ("check_paused_forwarding", lambda builder: builder.add_lossy_flow(21).add_pause(
        100.2, 104)),
    "loss_during_pause_of_another_host": ("check_flow_survival", lambda builder: builder.add_lossy_flow(21).add_pause(
        100.2, 104, client=2)),
    "old_queued_reply": ("check_transit_time", lambda builder: builder.add_delayed_reply(4.1)),
    "reply_queued_during_pause": ("check_transit_time", lambda builder: builder.add_delayed_reply(4.1).add_pause(
        101.05, 105)),
    "silent_overloaded_agent": ("check_overloaded_agents", lambda builder: builder.add_overload()),
    "discard_blocks_agent": ("check_overloaded_agents", lambda builder: builder.add_overload().add_echo_flow(102.2)),
    "agent_discards_every_reply": ("check_overloaded_agents", lambda builder: builder.add_overload().add_echo_flow(
        lost_indexes=range(1, 10))),
    "echo_replies_pause": ("check_overloaded_agents", lambda builder: builder.add_overload(
        end=105, is_starved=True).add_echo_flow(100, range(10, 31), 50)),
    "echo_requests_pause": ("check_overloaded_agents", lambda builder: builder.add_overload().add_delivery(
        1, 2003, 101.5, "icmp")),
    "loss_beside_flooded_port": ("check_flow_survival", lambda builder: builder.add_overload(
        ports=(1024, 1024)).add_lossy_flow(25)),
    "loss_beside_flooded_protocol": ("check_flow_survival", lambda builder: builder.add_overload(
        protocol="tcp").add_lossy_flow(25)),
    "loss_beside_flooded_address": ("check_flow_survival", lambda builder: builder.add_overload(
        address=ADDRESSES["blog"]).add_lossy_flow(25)),
    "loss_beside_flood_during_reload": ("check_flow_survival", lambda builder: builder.add_overload(
        protocol="tcp").add_lossy_flow(25).add_fault("hand_over_agent", "host-1")),
    "timeout_beside_flooded_port": ("check_refusals", lambda builder: builder.add_overload(
        ports=(1024, 1024)).add_forwarded_timeout()),
    "sampling_beside_flood": ("check_flood_limits", lambda builder: builder.add_overload(
        protocol="tcp").add_sampled_flow(102.1)),
    "flood_limit_ends_late": ("check_flood_limits", lambda builder: builder.add_overload().add_sampled_flow(104)),
    "reset_during_overload": ("check_flow_survival", lambda builder: builder.add_overload().add_flow(
        1, 2002, 1026, 101, outcome="ECONNRESET")),
    "fast_path_loss_during_overload": ("check_flow_survival", lambda builder: builder.add_overload(
        has_fast_path=True).add_lossy_flow(25)),
    "requests_dropped_during_overload": ("check_refusals", lambda builder: builder.add_overload().add_timeout()),
    "paused_loss_without_leader": ("check_paused_forwarding", lambda builder: builder.add_paused_loss().add_fault(
        "kill_node", "leader", "keep")),
    "paused_agent_keeps_dead_border": ("check_paused_forwarding", lambda builder: builder.add_paused_loss().add_fault(
        "kill_node", BORDERS[0], "keep")),
    "paused_loss_on_another_border": ("check_paused_forwarding", lambda builder: builder.add_paused_loss().add_fault(
        "pause_node", BORDERS[2])),
    "paused_loss_on_another_link": ("check_paused_forwarding", lambda builder: builder.add_paused_loss().add_fault(
        "partition_border_from_host", BORDERS[0], "host-2", "both")),
    "delay_during_pause_of_another_host": ("check_transit_time", lambda builder: builder.add_delayed_reply(
        4.1).add_pause(101.15, 105, client=2)),
    "delay_during_pause_of_another_border": ("check_transit_time", lambda builder: builder.add_delayed_reply(
        4.1).add_event("paused_node", node=BORDERS[0], start=101.15, end=105)),
    "stream_after_revocation": ("check_delivery", lambda builder: builder.add_misdelivered_stream(
        range(101, 120)).add_event("disruption", clients=[1], start=101, end=110)),
    "reply_to_second_endpoint_at_another_vm": ("check_delivery", lambda builder: builder.add_request(
        1, 2000, (PUBLIC_ADDRESS, 1030), 110, tag=build_tag(Kind.REQUEST)).add_server_packet(
        110.01, True, (PUBLIC_ADDRESS, 1030), tag=build_tag(Kind.REPLY)).add_delivery(
        2, 2000, 110.02, tag=build_tag(Kind.REPLY))),
    "stream_with_gap_before_timeout": ("check_delivery", lambda builder: builder.add_misdelivered_stream(
        range(103, 110))),
    "stream_with_gap_of_reuse_delay": ("check_delivery", lambda builder: builder.add_misdelivered_stream(
        [101, 102, 103, 106, 107])),
    "stream_with_gap_across_timeout": ("check_delivery", lambda builder: builder.add_misdelivered_stream([101, 105])),
    "loss_during_stall_of_another_host": ("check_flow_survival", lambda builder: builder.add_lossy_flow(21).add_event(
        "stall", node="host-2", start=101, end=102)),
    "loss_after_own_fault": ("check_flow_survival", lambda builder: builder.add_lossy_flow(21).add_event(
        "disruption", clients=[1], start=90, end=98.2)),
    "reset_after_own_fault": ("check_flow_survival", lambda builder: builder.add_flow(
        1, 2002, 1026, 100, request_count=50, outcome="ECONNRESET").add_event(
        "disruption", clients=[1], start=99, end=101)),
    "loss_after_idle_client": ("check_flow_survival", lambda builder: builder.add_lossy_flow(21).add_lost_request(
        2002, 98.4)),
    "silent_drop_after_own_fault": ("check_refusals", lambda builder: builder.add_timeout().add_event(
        "disruption", clients=[1], start=99, end=101)),
    "floor_missing_after_quarantine": ("check_floors", lambda builder: builder.add_late_refusal("host-2")),
    "probation_paused_by_leader": ("check_floors", lambda builder: builder.add_refusal_after_grant("leader")),
    "tcp_refused_in_paused_probation": ("check_floors", lambda builder: builder.add_refusal_after_grant(
        BORDERS[1], refused_protocol="tcp")),
    "udp_refused_after_probation": ("check_floors", lambda builder: builder.add_refusal_after_grant(
        BORDERS[1], served_protocol="udp")),
    "border_diverges_again": ("check_convergence", lambda builder: builder.add_repair(2).add_divergence()),
    "lease_ends_before_hold": ("check_lease_ends", lambda builder: builder.add_lease_end(103.8)),
    "early_reissue_to_another_vm": ("check_lease_ends", lambda builder: builder.add_reissue("['vm-1']")),
    "early_reissue_to_another_deleted_vm": ("check_lease_ends", lambda builder: builder.add_reissue("[None]").add_event(
        "vm_deletion", vm="vm-1", time=103.4)),
    "active_lease_without_id": ("check_lease_uniqueness", lambda builder: builder.add_leases(
        CONTROLLERS[0], 104, [Lease(0, PUBLIC_ADDRESS, 4096, 64)])),
    "silent_drop_beside_syn_of_another_gateway": ("check_refusals", lambda builder: builder.add_flooded_syn_timeout(
        address=ADDRESSES["blog"])),
    "silent_drop_after_earlier_syn": ("check_refusals", lambda builder: builder.add_flooded_syn_timeout(
        arrival_time=99)),
    "request_under_a_fenced_lease": ("check_fenced_leases", lambda builder: builder.add_fence().add_flow(
        1, 2002, 1026, 106.9, lost_indexes=[0])),
    "reply_under_a_fenced_lease": ("check_fenced_leases", lambda builder: builder.add_fence(
        CONTROLLERS[:1]).add_late_replies(104.6, (104.5, 1024))),
    "repeated_reply_under_a_fenced_lease": ("check_fenced_leases", lambda builder: builder.add_fence().add_late_replies(
        105.1, (104.5, 1024), (105, 1024), (105.2, 4096))),
    "short_quarantine": ("check_lease_ends", lambda builder: builder.add_revocation(104.8)),
    "tcp_in_released_block": ("check_block_reuse", lambda builder: builder.add_flow(2, 2002, 1080, 103.9, "tcp")),
    "tcp_after_disruption_without_revocation": ("check_block_reuse", lambda builder: builder.add_event(
        "disruption", clients=[1], start=100.1, end=101).add_flow(2, 2002, 1080, 102.1, "tcp")),
    "loss_during_needless_router_stall": ("check_flow_survival", lambda builder: builder.add_lossy_flow(25).add_event(
        "stall", node="router", start=101, end=102)),
    "loss_during_router_stall_after_a_fault": ("check_flow_survival", lambda builder: builder.add_lossy_flow(
        25).add_event("stall", node="router", start=101, end=102).add_fault("kill_node", BORDERS[1], end=100.6)),
    "early_tcp_in_revoked_block": ("check_block_reuse", lambda builder: builder.add_revoked_host().add_flow(
        2, 2002, 1080, 101.9, "tcp")),
    "early_icmp_in_revoked_block": ("check_block_reuse", lambda builder: builder.add_revoked_host().add_flow(
        2, 2002, 1080, 101.9, "icmp")),
    "early_udp_in_revoked_block": ("check_block_reuse", lambda builder: builder.add_revoked_host().add_flow(
        2, 2002, 1080, 102.1, "tcp").add_flow(
        2, 2003, 1081, 103.9)),
    "flow_log_loss_on_another_host": ("check_flow_log", lambda builder: builder.add_flow(
        1, 2002, 1026, 100, logged_client=2).add_event("dead_node", node="host-2", clients=[2], start=101, end=102)),
    "port_above_limit": ("check_port_limit", lambda builder: builder.add_limited_flow(101.9)),
    "slow_convergence": ("check_convergence", lambda builder: builder.add_repair(10.1)),
    "border_lacks_lease": ("check_convergence", lambda builder: builder.add_repair(2, [])),
    "border_keeps_lease": ("check_convergence", lambda builder: builder.add_repair(
        2, [LEASE, Lease(2, PUBLIC_ADDRESS, 2048, 64)])),
    "early_block_reuse": ("check_block_reuse", lambda builder: builder.add_flow(2, 2002, 1080, 103.9)),
    "block_shared_within_a_host": ("check_block_reuse", lambda builder: builder.add_event(
        "assignment", client=2, field="host", value="host-1", start=98, end=99).add_flow(2, 2002, 1080, 101)),
    "shifted_flow_on_a_held_tuple": ("check_tuple_reuse", lambda builder: builder.add_shifted_request(101.9)),
    "lease_id_for_two_blocks": ("check_lease_uniqueness", lambda builder: builder.add_leases(
        BORDERS[0], 104, [LEASE._replace(first_port=4096)])),
    "lease_id_for_two_hosts": ("check_lease_uniqueness", lambda builder: builder.add_leases(
        CONTROLLERS[0], 104, [LEASE._replace(host="host-2")], [LEASE])),
    "two_leases_for_one_block": ("check_lease_uniqueness", lambda builder: builder.add_leases(
        CONTROLLERS[0], 104, [LEASE._replace(id=2)])),
    "freed_lease_returns": ("check_lease_history", lambda builder: builder.add_leases(
        CONTROLLERS[0], 104, [], [LEASE]).add_leases(CONTROLLERS[0], 105, [LEASE])),
    "border_exit": ("check_border_exits", lambda builder: builder.add_event(
        "fenced_border", node=BORDERS[0], time=101).add_event("round", start=100, end=102)),
    "lost_write": ("check_durability", lambda builder: builder.add_write([])),
    "lookup_names_another_vm": ("check_lookups", lambda builder: builder.add_lookup("shop", "vm-2")),
    "lookup_names_two_vms": ("check_lookups", lambda builder: builder.add_lookup("shop", "vm-1", "vm-2")),
    "lookup_names_another_tenant": ("check_lookups", lambda builder: builder.add_lookup("blog", "vm-1")),
    "flow_log_names_another_vm": ("check_flow_log", lambda builder: builder.add_flow(
        1, 2002, 1026, 100, logged_client=2)),
}

# Behavior just inside each limit.
PERMITTED_CHANGES = {
    "none": lambda builder: builder,
    "reuse_after_hold": lambda builder: builder.add_flow(2, 2002, 1024, 104.1).add_delivery(
        2, 2002, 104.2, tag=build_tag(Kind.LATE_REPLY)),
    "reuse_after_stream": lambda builder: builder.add_fault_free_stream().add_flow(2, 2002, 1024, 111.1),
    "short_loss": lambda builder: builder.add_lossy_flow(19),
    "short_loss_after_handshake": lambda builder: builder.add_unanswered_connection(19),
    "loss_during_own_fault": lambda builder: builder.add_lossy_flow(30).add_event(
        "disruption", clients=[1], start=101, end=102),
    "backoff_with_answered_probes": lambda builder: builder.add_retransmissions(probe_replies=(103.6, 105.7)).add_event(
        "border_outage", start=100.05, end=103.5).add_event("disruption", clients=[2], start=105.7, end=110),
    "silence_during_client_stall": lambda builder: builder.add_retransmissions(
        end=120.5, stalls=[(107, 120)]).add_event("border_outage", start=100.05, end=106.5),
    "loss_during_stall": lambda builder: builder.add_lossy_flow(25).add_server_packet(
        101, False, SERVER, tag=build_tag(Kind.REQUEST, CONTROL_CLIENT)).add_server_packet(
        102, True, SERVER, tag=build_tag(Kind.REPLY, CONTROL_CLIENT)),
    "timeout_during_user_space_pause": lambda builder: builder.add_timeout().add_pause(99, 106, has_fast_path=False),
    "acknowledgment_of_own_previous_connection": lambda builder: builder.add_lost_syn(1, 2002, 110).add_delivery(
        1, 2002, 110.1, "tcp", flags=ACK, sequence=33, acknowledgment=10**6),
    "syn_ack_of_own_previous_connection": lambda builder: builder.add_late_syn_ack(b"2211"),
    "shifted_syn_unanswered_during_flood": lambda builder: builder.add_flooded_syn_timeout(),
    "reissue_to_same_vm": lambda builder: builder.add_reissue("['vm-2']"),
    "reissue_to_same_deleted_vm": lambda builder: builder.add_reissue("[None]").add_event(
        "vm_deletion", vm="vm-2", time=103.4),
    "quarantined_block_without_id": lambda builder: builder.add_leases(
        CONTROLLERS[0], 104, [Lease(0, PUBLIC_ADDRESS, 4096, 64, state="quarantined")]),
    "own_tuple_after_reboot": lambda builder: builder.add_flow(1, 2002, 1024, 101.9).add_event(
        "dead_node", node="host-1", clients=[1], start=100.5, end=101),
    "same_endpoint_after_reboot": lambda builder: builder.add_resumed_flow(101.5).add_event(
        "dead_node", node="host-1", clients=[1], start=100.5, end=101),
    "own_tuple_after_close": lambda builder: builder.add_flow(1, 2002, 1025, 100.2, "tcp"),
    "loss_during_user_space_pause": lambda builder: builder.add_lossy_flow(30).add_pause(
        100.2, 104, has_fast_path=False),
    "queued_reply": lambda builder: builder.add_delayed_reply(3.9),
    "reply_read_before_pause": lambda builder: builder.add_delayed_reply(4.1).add_pause(101.15, 105),
    "loss_during_overload": lambda builder: builder.add_overload().add_lossy_flow(25).add_echo_flow(),
    "backoff_before_a_burst": lambda builder: builder.add_segments([(100.1, 2), (105.05, 0), (105.051, 1)]),
    "acknowledged_tail_loss_probe": lambda builder: builder.add_segments(
        [(100.1, 0), (100.1, 1), (100.1, 2), (102.2, 2), (105.05, 0)], sack_time=102.2),
    "backoff_before_a_burst_of_replies": lambda builder: builder.add_undelivered_replies(
        [100.1, 100.1, 105, 105.001], arrival_time=105.01, segment_count=2),
    "short_loss_of_reply_data": lambda builder: builder.add_undelivered_replies([100.1, 100.3, 100.7, 101.5]),
    "paused_agent_requests_no_relay": lambda builder: builder.add_paused_loss().add_fault(
        "partition_border_from_host", BORDERS[1], "host-1", "out"),
    "reply_read_before_border_pause": lambda builder: builder.add_delayed_reply(4.1).add_event(
        "paused_node", node=BORDERS[1], start=101.15, end=105),
    "stream_after_gap": lambda builder: builder.add_misdelivered_stream([101, 102, 103, 108, 109]),
    "replies_dropped_during_overload": lambda builder: builder.add_overload().add_forwarded_timeout().add_echo_flow(),
    "loss_on_flooded_port": lambda builder: builder.add_overload(ports=(1026, 1026)).add_lossy_flow(25).add_echo_flow(),
    "loss_before_flood_limit": lambda builder: builder.add_overload(protocol="tcp").add_sampled_flow(
        101.1).add_echo_flow(),
    "discard_during_flooded_reload": lambda builder: builder.add_overload(protocol="tcp").add_sampled_flow(
        102.1).add_echo_flow().add_fault("hand_over_agent", "host-1"),
    "loss_on_starved_agent": lambda builder: builder.add_overload(protocol="tcp", is_starved=True).add_lossy_flow(
        25).add_echo_flow(),
    "flood_limit_ends_in_time": lambda builder: builder.add_overload().add_sampled_flow(103).add_echo_flow(),
    "timeout_during_own_fault": lambda builder: builder.add_timeout().add_event(
        "disruption", clients=[1], start=99, end=102.1),
    "floor_missing_without_leader": lambda builder: builder.add_late_refusal("leader"),
    "probation_paused_by_border": lambda builder: builder.add_refusal_after_grant(BORDERS[1]),
    "loss_while_router_cannot_withdraw_a_border": lambda builder: builder.add_lossy_flow(25).add_event(
        "stall", node="router", start=101, end=102).add_fault("kill_node", BORDERS[1], "keep"),
    "loss_while_router_cannot_add_a_repaired_border": lambda builder: builder.add_lossy_flow(25).add_event(
        "stall", node="router", start=101, end=102).add_fault("kill_node", BORDERS[1], end=100.9),
    "equal_tags_to_a_fenced_and_a_new_endpoint": lambda builder: builder.add_fence().add_late_replies(
        105.1, (104.5, 1024), (105, 4096)),
    "reply_sent_before_the_fence": lambda builder: builder.add_fence().add_late_replies(104.6, (104, 1024)),
    "reply_after_the_last_poll_of_a_quarantine": lambda builder: builder.add_fence().add_late_replies(
        107.1, (106.9, 1024)),
    "address_moves_after_the_fence": lambda builder: builder.add_address_move(104.1),
    "quarantine": lambda builder: builder.add_revocation(105),
    "tcp_in_revoked_block": lambda builder: builder.add_revoked_host().add_flow(
        2, 2002, 1080, 102.1, "tcp"),
    "lease_ends_after_hold": lambda builder: builder.add_lease_end(104),
    "port_bound_before_limit": lambda builder: builder.add_limited_flow(101.5).add_lost_request(2002, 100.5),
    "port_after_timeout_at_limit": lambda builder: builder.add_limited_flow(102.1),
    "refusal_above_floor": lambda builder: builder.add_result(2, 3000, 100, 100.1, "refused"),
    "convergence": lambda builder: builder.add_repair(9.8),
    "write_and_lookup": lambda builder: builder.add_write(["marker"]).add_lookup("shop", "vm-1"),
}


@pytest.mark.parametrize("name", VIOLATIONS)
def test_planted_violation_is_rejected(name):
    check_name, plant_violation = VIOLATIONS[name]
    assert list(CHECKS[check_name](plant_violation(RecordBuilder()).build_record(), collections.Counter()))


@pytest.mark.parametrize("name", PERMITTED_CHANGES)
def test_permitted_behavior_is_accepted(name):
    assert check_record(PERMITTED_CHANGES[name](RecordBuilder()).build_record()).violations == {}


def test_every_check_has_a_planted_violation():
    assert {check_name for check_name, _ in VIOLATIONS.values()} == set(CHECKS)


def test_empty_record_fails():
    assert not check_record(Record([], [], {}, [], [], {})).is_success()


@pytest.mark.parametrize("stall_duration, expected_result", [(9, False), (11, True)])
def test_run_with_too_many_stalls_is_inconclusive(stall_duration, expected_result):
    builder = RecordBuilder().add_flow(2, 2002, 2049, 140)
    builder.add_event("stall", node="host-1", start=110, end=110 + stall_duration)
    report = check_record(builder.build_record())
    report.statistics.update(REQUIRED_STATISTICS)

    assert report.is_inconclusive() == expected_result != report.is_success()


def test_overlapping_intervals_are_subtracted_once():
    assert get_duration_outside(10, 20, merge_intervals([(0, 11), (13, 16), (14, 15), (19, 30), (40, 50)])) == 5


def test_icmp_error_is_attributed_to_the_quoted_flow():
    tag = build_tag(Kind.REQUEST)
    quoted = bytes.fromhex("4500003c 00000000 40110000 0a000005 c6336401 07d01b58 00280000") + encode_payload(tag)
    error = bytes.fromhex("45000058 00000000 40010000 a9fe0101 0a000005 03030000 00000000") + quoted
    assert parse_packet(1, False, error) == Packet(1, False, "udp", SERVER, (PRIVATE_ADDRESS, 2000), tag, is_error=True)


@pytest.mark.parametrize("options, expected_blocks", [
    ("0101080a 01010500 00000002", ()),
    ("0101080a 00000001 00000002 0101050a 00000003 00000004", ((3, 4),)),
    ("01010512 00000003 00000004 00000005 00000006", ((3, 4), (5, 6))),
], ids=["timestamps", "timestamps_and_sack", "sack"])
def test_sack_blocks_are_parsed(options, expected_blocks):
    header_length = 5 + len(options.split())
    data = bytes.fromhex("45000040 00000000 40060000 c6336401 0a000005"
                         f"1b5807d0 00000001 00000001 {header_length:x}0100100 00000000 {options}")
    assert parse_packet(1, False, data).sack_blocks == expected_blocks


@pytest.mark.parametrize("header, expected_kind", [
    ("45000044 00000000 40010000 0a000005 c6336401 08000000 07d00000", Kind.REQUEST),
    ("45000044 00000000 40010000 c6336401 0a000005 00000000 07d00000", Kind.REPLY),
    ("4500003c 000000b9 40010000 c6336401 0a000005", Kind.REPLY),
    ("45000060 00000000 40010000 c6336401 0a000005 03010000 00000000"
     "45000044 00000000 40010000 0a000005 c6336401 08000000 07d00000", Kind.REQUEST),
], ids=["request", "reply", "reply_fragment", "quoted_request"])
def test_echoed_payload_has_the_kind_of_its_direction(header, expected_kind):
    data = bytes.fromhex(header) + encode_payload(build_tag(Kind.REQUEST))
    assert parse_packet(1, False, data).tag == build_tag(expected_kind)
