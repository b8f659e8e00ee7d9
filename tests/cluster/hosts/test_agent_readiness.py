"""An agent is ready only once it has looked for the interfaces of the VMs with which it started."""

import os
import urllib.error
import urllib.request

from attachments import UdpFlow, declare_vm, start_region, wait_for_guest
from dev_cluster import wait_until


def get_readiness_error(cluster):
    """Returns None if the agent is ready."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        opener.open(f"http://{cluster.get_nodes()['host-0']['metrics']}/readyz", timeout=10).close()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError as error:
        return str(error)
    return None


def test_restarted_agent_is_not_ready_before_it_has_opened_its_interfaces(create_cluster):
    cluster = start_region(create_cluster(), "off")
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    cluster.run_cli("dev", "kill", "host-0")
    # The thread that opens the interfaces first reads this file, and blocks until a FIFO has a writer.
    path = next(cluster.directory.rglob("host-0/**/agent.lock")).parent / "guests"
    path.unlink(missing_ok=True)
    os.mkfifo(path)

    cluster.run_cli("dev", "start", "host-0")

    def waits_for_interfaces():
        error = get_readiness_error(cluster)
        assert error is not None, "the agent is ready"
        return "interfaces are being opened" in error

    wait_until(waits_for_interfaces)
    path.write_text("blocknat guests 1\n")
    wait_until(lambda: get_readiness_error(cluster) is None)
    UdpFlow.open(cluster, "web")
