"""Steps that the tests of a guest's replacement share."""

import contextlib
import subprocess

import pytest

from attachments import FAST_PATH_MODES, declare_vm, get_link, run_ip_commands
from dev_cluster import wait_until
from guests import FIRST_MAC_ADDRESS, INTERFACE, attach_guest, open_tap

# For the daemon's own decisions, which are the same on both packet paths.
on_one_path = pytest.mark.parametrize("cluster", FAST_PATH_MODES[:1], indirect=True)


def get_guests_path(cluster):
    return next(cluster.directory.rglob("host-0/**/agent.lock")).parent / "guests"


def declare_own_tap(cluster, create_guest):
    """Returns the guest behind `tap:nat0` on br0."""
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link add br1 up type bridge")
    guest = create_guest("first0", FIRST_MAC_ADDRESS, "master br0")
    declare_vm(cluster, "web", "10.0.0.5", "tap:nat0")
    wait_until(lambda: "master" in (get_link(cluster, "host-0", "nat0") or {}), description="the dev cluster's bridge")
    run_ip_commands(cluster, "host-0", "link set nat0 master br0")
    return guest


def declare_persistent_tap(cluster, **fields):
    run_ip_commands(cluster, "host-0", f"tuntap add {INTERFACE} mode tap", f"link set {INTERFACE} up")
    if "guest_id" in fields:
        attach_guest(cluster, fields["guest_id"], INTERFACE)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE, **fields)


def delay_interface_passes(cluster):
    """Stops each pass of the agent over the interfaces before it has a result."""
    return trace_agent(cluster, "-o", "/dev/null", "-P", "/proc/sys/net/bridge/bridge-nf-call-iptables",
                       "--trace=openat", "--inject=openat:delay_enter=600s")


def reopen_tap(cluster, tap):
    """Linux has usually not yet handled the lost carrier when this returns."""
    tap.close()
    return open_tap(cluster)


def count_attachments(cluster):
    return (cluster.log_directory / "host-0.log").read_text().count("vm=web attached")


@contextlib.contextmanager
def trace_agent(cluster, *arguments):
    pid = cluster.get_nodes()["host-0"]["pid"]
    with subprocess.Popen(["strace", "-f", "-p", str(pid), *arguments], stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert any("attached" in line for line in tracer.stderr)
            yield
        finally:
            tracer.kill()


def assert_is_refused(guest):
    flow = guest.create_flow()

    def is_refused():
        assert not flow.passes_request(), f"the guest left through {flow.public_endpoint}"
        return "belongs to another guest" in guest.cluster.run_cli("diagnose", "vm", "web", check=False).stdout

    wait_until(is_refused)
    assert is_refused()
