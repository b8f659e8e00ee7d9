"""An agent that is delayed, reloads or lacks BPF delivers no reply to a guest's successor (P1)."""

import os
import shutil
import signal
import time

import pytest

from attachments import FAST_PATH_MODES, declare_vm, get_link, run_ip_commands, start_region
from dev_cluster import wait_until
from guests import (FIRST_MAC_ADDRESS, INTERFACE, TapFlow, VethGuest, attach_guest, open_tap, receives_text,
                    wait_for_diagnosis)
from network_namespace import NetworkNamespace
from released_programs import build_released_programs
from replaced_guests import (declare_persistent_tap, delay_interface_passes, get_guests_path, on_one_path, reopen_tap,
                             trace_agent)
from repository import BINARY_DIRECTORY


@on_one_path
def test_apply_waits_until_the_agent_has_created_its_tap(cluster):
    with trace_agent(cluster, "-o", "/dev/null", "-P", "/dev/net/tun", "--trace=openat",
                     "--inject=openat:delay_enter=2s"):
        declare_vm(cluster, "web", "10.0.0.5", "tap:nat0")

        assert get_link(cluster, "host-0", "nat0")


@on_one_path
def test_apply_waits_until_the_gateway_port_forwards(cluster, create_guest):
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge")
    cluster.run_in("host-0", "nft", """table bridge guard { chain filter {
        type filter hook forward priority 0; udp dport 1 drop; }; }""")
    create_guest(INTERFACE, FIRST_MAC_ADDRESS, "master br0")
    run_ip_commands(cluster, "host-0", "link set br0 type bridge forward_delay 200",
                    "link set br0 type bridge stp_state 1")
    start_time = time.monotonic()

    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)

    has_timed_out = time.monotonic() - start_time >= 5  # kGatewayPortTimeout
    assert has_timed_out or cluster.get_metric("host-0", "blocknat_agent_vm_paths", path="gateway_port") == 1


def stop_agent_before_write(cluster, trace_path):
    """Stops each thread of the agent at the entry of a system call that writes to INTERFACE."""
    interface_index = str(get_link(cluster, "host-0", INTERFACE)["ifindex"])
    rows = map(str.split, cluster.run_in("host-0", "cat", "/proc/net/packet").stdout.splitlines())
    [inode] = [row[-1] for row in rows if row[3:5] == ["0800", interface_index]]
    return trace_agent(cluster, "-s", "200", "-o", trace_path, "-P", f"socket:[{inode}]", "--trace=write,writev",
                       "--inject=write,writev:delay_enter=600s")


def delivers_stopped_write_to_next_process(cluster, trace_path):
    declare_persistent_tap(cluster)
    with open_tap(cluster) as first_tap:
        flow = TapFlow(cluster, first_tap)

        with stop_agent_before_write(cluster, trace_path):
            wait_until(lambda: flow.server.sendto(b"late reply", flow.public_endpoint)
                       and "late reply" in trace_path.read_text())
            first_tap.close()
            second_tap = open_tap(cluster)

    with second_tap:
        has_reply = receives_text(second_tap, b"late reply")
        TapFlow(cluster, second_tap)
    return has_reply


@pytest.mark.parametrize("cluster", FAST_PATH_MODES[1:], indirect=True)
def test_agent_that_is_stopped_before_its_write_delivers_no_reply_to_the_next_process(cluster, tmp_path):
    assert not delivers_stopped_write_to_next_process(cluster, tmp_path / "trace")


def test_agent_without_bpf_passes_no_persistent_tap_from_one_guest_to_another(create_cluster, tmp_path):
    cluster = start_region_without_bpf(create_cluster, tmp_path)
    declare_persistent_tap(cluster)

    with open_tap(cluster) as tap:
        wait_for_diagnosis(cluster, "give the VM a guest_id")
        assert cluster.get_metric("host-0", "blocknat_agent_vm_paths") == 0

        attach_guest(cluster, "first", INTERFACE)
        declare_vm(cluster, "web", "10.0.0.5", INTERFACE, guest_id="first")
        TapFlow(cluster, tap)

    assert "delete the TAP" in attach_guest(cluster, "second", INTERFACE, check=False).stderr
    assert "blocknat-guest.first" in get_link(cluster, "host-0", INTERFACE)["altnames"]


def test_resumed_agent_without_bpf_delivers_no_queued_reply_to_a_relabeled_veth(create_cluster, tmp_path):
    cluster = start_region_without_bpf(create_cluster, tmp_path)
    with NetworkNamespace.create() as namespace:
        guest = VethGuest(cluster, namespace, INTERFACE, FIRST_MAC_ADDRESS)
        attach_guest(cluster, "first", INTERFACE)
        declare_vm(cluster, "web", "10.0.0.5", INTERFACE, guest_id="first")
        flow = guest.open_flow()

        with delay_interface_passes(cluster):
            attach_guest(cluster, "second", INTERFACE)
            assert not guest.captures_reply(flow)


def start_wrapped_region(create_cluster, directory, agent_script):
    """Starts a region whose agent is the bash script `agent_script`."""
    for name in "blocknat-controller", "blocknat-border":
        (directory / name).symlink_to(BINARY_DIRECTORY / name)
    (directory / "blocknat-agent").write_text(f"#!/bin/bash\n{agent_script}\n")
    (directory / "blocknat-agent").chmod(0o755)
    return start_region(create_cluster(program=shutil.copy(BINARY_DIRECTORY / "blocknat", directory)), "auto")


@pytest.mark.parametrize("previous_release", [None, "0.2.0"])
def test_tap_that_is_closed_during_a_reload_loses_its_flows(create_cluster, tmp_path, previous_release):
    programs = tmp_path / "programs"
    programs.symlink_to(build_released_programs(previous_release) if previous_release else BINARY_DIRECTORY)
    cluster = start_wrapped_region(create_cluster, tmp_path, f"""
        while [[ -e {tmp_path}/delay && $* != *--check* ]]; do touch {tmp_path}/delayed; sleep 0.01; done
        exec -a "$0" {programs}/blocknat-agent "$@" """)
    declare_persistent_tap(cluster)
    with open_tap(cluster) as tap:
        flow = TapFlow(cluster, tap)
        path = get_guests_path(cluster)
        wait_until(lambda: path.exists() and FIRST_MAC_ADDRESS.replace(":", "") in path.read_text())
        programs.unlink()
        programs.symlink_to(BINARY_DIRECTORY)
        (tmp_path / "delay").touch()
        os.kill(cluster.get_nodes()["host-0"]["pid"], signal.SIGHUP)
        wait_until((tmp_path / "delayed").exists)
    log_path = cluster.log_directory / "host-0.log"
    attachment_count = log_path.read_text().count("vm=web attached")
    (tmp_path / "delay").unlink()
    wait_until(lambda: log_path.read_text().count("vm=web attached") > attachment_count)

    with open_tap(cluster) as tap:
        TapFlow(cluster, tap)
        assert not flow.passes_reply(tap)


def start_region_without_bpf(create_cluster, tmp_path):
    cluster = start_wrapped_region(
        create_cluster, tmp_path, f'exec setpriv --bounding-set=-bpf,-sys_admin {BINARY_DIRECTORY}/blocknat-agent "$@"')
    assert "forwarding in user space only" in (cluster.log_directory / "host-0.log").read_text()
    return cluster


def test_resumed_agent_without_bpf_delivers_no_queued_reply_to_the_next_process(create_cluster, tmp_path):
    cluster = start_region_without_bpf(create_cluster, tmp_path)
    declare_persistent_tap(cluster, guest_id="web")

    # The agent's threads race after each pause. The last one overflows its queue of link notifications.
    for notification_count in 0, 0, 0, 500:
        with open_tap(cluster) as tap:
            flow = TapFlow(cluster, tap)
            cluster.run_cli("dev", "pause", "host-0")
            run_ip_commands(cluster, "host-0", *(f"link set lo alias {index}" for index in range(notification_count)))
        with open_tap(cluster) as tap:
            flow.server.sendto(b"queued reply", flow.public_endpoint)
            cluster.run_cli("dev", "resume", "host-0")
            assert not receives_text(tap, b"queued reply")


def test_agent_without_bpf_trusts_no_tap_before_it_has_listed_the_links(create_cluster, tmp_path):
    cluster = start_region_without_bpf(create_cluster, tmp_path)
    run_ip_commands(cluster, "host-0", f"tuntap add {INTERFACE} mode tap", f"link set {INTERFACE} up")
    attach_guest(cluster, "web", INTERFACE)

    # The thread that lists the links makes this call first.
    with open_tap(cluster) as tap, trace_agent(cluster, "-o", "/dev/null", "--trace=epoll_create1",
                                               "--inject=epoll_create1:delay_enter=1500ms"):
        declare_vm(cluster, "web", "10.0.0.5", INTERFACE, guest_id="web")
        flow = TapFlow(cluster, tap)
        cluster.run_cli("dev", "pause", "host-0")
        with reopen_tap(cluster, tap) as second_tap:
            flow.server.sendto(b"queued reply", flow.public_endpoint)
            cluster.run_cli("dev", "resume", "host-0")
            assert not receives_text(second_tap, b"queued reply")


@on_one_path
def test_close_of_a_tap_is_noticed_if_linux_keeps_its_neighbors(cluster):
    cluster.run_in("host-0", "sysctl", "net.ipv4.conf.default.arp_evict_nocarrier=0")
    declare_persistent_tap(cluster)
    with open_tap(cluster) as tap:
        flow = TapFlow(cluster, tap)
        cluster.run_cli("dev", "kill", "host-0")

    with open_tap(cluster) as tap:
        assert not flow.passes_reply(tap)
