"""Declares small regions, and observes and restarts their agents."""

from dev_cluster import wait_until
from tcp_pairs import SERVER_ADDRESS

PRIVATE_ADDRESS = "10.0.0.5"
PORTS_PER_ADDRESS = 64512


def declare_gateway(name, index=1, **fields):
    return dict(name=name, addresses=[f"203.0.113.{index}"], **fields)


def declare_vm(name, gateway, host="host-0", address=PRIVATE_ADDRESS, **fields):
    return dict(name=name, gateway=gateway, host=host, address=address, interface=f"v-{name}", **fields)


def declare_vms(names, gateway):
    return [declare_vm(name, gateway, address=f"10.0.0.{5 + index}") for index, name in enumerate(names)]


def list_leases(cluster, gateway):
    return [lease for lease in cluster.get_json("get", "leases", "--gateway", gateway)["leases"]
            if lease["state"] == "leased"]


def count_leased_ports(cluster, gateway):
    return sum(lease["last_port"] - lease["first_port"] + 1 for lease in list_leases(cluster, gateway))


def wait_until_connected(cluster, vm_name):
    wait_until(lambda: cluster.run_in(vm_name, "ping", "-c1", "-W1", SERVER_ADDRESS, check=False).returncode == 0,
               description=f"an echo reply to {vm_name}")


def wait_for_floors(cluster, gateways, vms):
    for gateway in gateways:
        expected_count = gateway.get("min_ports_per_vm", 64) * sum(vm["gateway"] == gateway["name"] for vm in vms)
        wait_until(lambda: count_leased_ports(cluster, gateway["name"]) >= expected_count,
                   description=f"{expected_count} leased ports of {gateway['name']}")
    for vm in vms:
        wait_until_connected(cluster, vm["name"])


def get_usage(cluster, vm_name):
    """Returns the VM's counters, which its agent reads for this request."""
    return cluster.get_json("diagnose", "vm", vm_name)["usage"]


def reload_agent(cluster, host="host-0"):
    assert [status["state"] for status in cluster.get_json("host", "reload", host)] == ["succeeded"]


def wait_until_healthy(cluster):
    wait_until(lambda: '"healthy":true' in cluster.run_cli("status", "-o", "json", check=False).stdout.replace(" ", ""),
               60, "a healthy cluster")
