"""An agent that is reloaded before it has registered does not depend on its stored declaration (AG3)."""

import os
import signal

import pytest

from attachments import FAST_PATH_MODES, declare_vm, start_region, wait_for_guest
from dev_cluster import wait_until

VM_COUNT = 4


@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_vms_that_a_reload_did_not_resume_get_new_ports(create_cluster, fast_path):
    cluster = start_region(create_cluster(), fast_path)
    for index in range(VM_COUNT):
        declare_vm(cluster, f"web{index}", f"10.0.0.{5 + index}", f"port{index}")
        wait_for_guest(cluster, f"web{index}")
    declaration_path = next(cluster.directory.rglob("host-0/**/agent.lock")).with_name("declaration")
    wait_until(lambda: declaration_path.exists() and f"port{VM_COUNT - 1}".encode() in declaration_path.read_bytes())
    log_path = cluster.log_directory / "host-0.log"
    cluster.run_cli("dev", "power-off", "host-0")
    cluster.run_cli("dev", "pause", "controller-0")
    log_length = len(log_path.read_text())
    cluster.run_cli("dev", "start", "host-0")
    wait_until(lambda: all(f"vm=web{index} attached" in log_path.read_text()[log_length:] for index in range(VM_COUNT)))
    process_id = cluster.get_nodes()["host-0"]["pid"]

    declaration_path.write_bytes(b"")
    os.kill(process_id, signal.SIGHUP)
    wait_until(lambda: "live handover complete" in log_path.read_text())
    cluster.run_cli("dev", "resume", "controller-0")

    for index in range(VM_COUNT):
        wait_for_guest(cluster, f"web{index}")
    assert cluster.get_nodes()["host-0"]["pid"] == process_id
