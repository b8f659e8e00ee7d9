"""A zone with the leader is lost, and its VMs are declared elsewhere while floors take 89% of their pool."""

import json
import socket

import pytest
from scapy.layers.dns import DNS, DNSQR

from api_session import ApiSession
from audit.underlay import Underlay
from dev_cluster import wait_until
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_connected, is_refused

ZONES = "abc"
EVACUATED_VMS = [f"evacuated-{index}" for index in range(4)]
# Seven VMs have 56 of the 63 blocks.
GATEWAY = dict(name="shop", tenant="acme", addresses=["203.0.113.1"], block_size=1024, min_ports_per_vm=8192,
               reuse_delay="10m")


class Region:
    """Each zone has a controller, a border, a host and a resident VM. `zone` is that of the leader."""

    def __init__(self, cluster):
        self.cluster = cluster
        manifest = dict(gateways=[GATEWAY], vms=[self.make_vm(f"resident-{zone}", zone, index)
                                                 for index, zone in enumerate(ZONES)])
        for kind, subnet in [("border", 1), ("host", 2)]:
            manifest[f"{kind}s"] = [dict(name=f"{kind}-{index}", underlay=f"10.{subnet}.0.{index + 1}", zone=zone)
                                    for index, zone in enumerate(ZONES)]
        (cluster.directory / "region.json").write_text(json.dumps(manifest))
        cluster.start("-f", cluster.directory / "region.json")
        # The development cluster's fence command would kill a border that is cut off.
        (cluster.directory / "dev-cluster/fence").write_text("#!/bin/sh\nexit 1\n")
        wait_until(lambda: all(cluster.get_metric(f"border-{index}", "blocknat_border_witnesses") == 3
                               for index in range(3)), timeout=60)
        self.zone = ZONES[int(wait_until(lambda: self.get_status().get("leader"))[-1])]
        self.other_zones = ZONES.replace(self.zone, "")
        self.server = TcpServer(cluster)
        self.declare_evacuated_vms(self.zone * len(EVACUATED_VMS))
        wait_until(lambda: self.count_blocks("leased") >= 56)
        self.pairs = {zone: self.server.open_pairs(f"resident-{zone}", 5) for zone in ZONES}
        assert all(self.pairs.values())

    @staticmethod
    def make_vm(name, zone, index):
        return dict(name=name, gateway="shop", host=f"host-{ZONES.index(zone)}", address=f"10.0.0.{index + 5}",
                    interface=f"vnet{index}")

    @staticmethod
    def list_nodes(zones):
        return [f"{kind}-{ZONES.index(zone)}" for zone in zones for kind in ["controller", "border", "host"]]

    def declare_evacuated_vms(self, zones):
        self.cluster.apply_manifest(vms=[self.make_vm(name, zone, index + len(ZONES))
                                         for index, (name, zone) in enumerate(zip(EVACUATED_VMS, zones))])

    def evacuate_vms(self):
        """Returns the VMs for which the pool has no free block."""
        self.cluster.run_cli("apply", "-f", "-", "--yes", input=json.dumps(dict(vms=[
            self.make_vm(name, self.other_zones[index % 2], index + len(ZONES))
            for index, name in enumerate(EVACUATED_VMS)])))
        wait_until(lambda: self.count_blocks("free") == 0 and self.count_blocks("fencing") == 32)
        owners = {name for lease in self.cluster.get_json("get", "leases")["leases"]
                  if lease["state"] == "leased" for name in lease["vms"]}
        return sorted(set(EVACUATED_VMS) - owners)

    def get_status(self):
        result = self.cluster.run_cli("status", "-o", "json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def count_blocks(self, state):
        return wait_until(self.get_status)["blocks"][state]

    def wait_for_address_probe(self):
        """Lost probes mean nothing to a host until one has returned. It sends them through its own zone's border."""
        def count_probes(zones, direction):
            return sum(self.cluster.get_metric(f"border-{ZONES.index(zone)}", "blocknat_border_address_probes_total",
                                               direction=direction) for zone in zones)

        returned_count, sent_count = count_probes(ZONES, "returned"), count_probes(self.zone, "sent")
        wait_until(lambda: count_probes(self.zone, "sent") > sent_count
                   and count_probes(ZONES, "returned") > returned_count)

    def wait_for_outage(self):
        wait_until(lambda: [zone["name"] for zone in self.get_status().get("zones", []) if zone["down"]] == [self.zone],
                   timeout=60)

    def wait_for_service(self, vm_name, timeout):
        wait_until(lambda: self.server.open_pairs(vm_name), timeout=timeout, description=f"TCP from {vm_name}")
        with (self.cluster.create_socket("internet", socket.SOCK_DGRAM) as server,
              self.cluster.create_socket(vm_name, socket.SOCK_DGRAM) as client):
            server.bind((SERVER_ADDRESS, 53))
            client.sendto(bytes(DNS(id=7, qd=DNSQR(qname="shop.example"))), server.getsockname())
            answer = bytes(DNS(id=7, qr=1, qd=DNSQR(qname="shop.example")))
            server.sendto(answer, server.recvfrom(100)[1])
            assert client.recv(100) == answer

    def assert_flows_continue(self, zones):
        for zone in zones:
            for pair in self.pairs[zone]:
                assert_connected(pair)

    def wait_for_return(self):
        wait_until(lambda: self.get_status().get("ready") and self.get_status().get("nodes_healthy"), timeout=60)
        assert not any(zone["down"] for zone in wait_until(self.get_status)["zones"])


@pytest.fixture
def region(create_cluster):
    return Region(create_cluster())


def test_vms_leave_a_partitioned_zone_without_an_operator_and_its_other_flows_continue(region):
    cluster, underlay = region.cluster, Underlay(region.cluster)
    matches = [match for node in region.list_nodes(region.zone)
               for match in underlay.build_matches(node, region.list_nodes(region.other_zones), "both")]
    region.wait_for_address_probe()
    with underlay.drop_packets("zone", matches):
        region.wait_for_outage()
        region.assert_flows_continue(region.other_zones)
        assert region.evacuate_vms()
        wait_until(lambda: is_refused(cluster, f"resident-{region.zone}"), timeout=25)
        for vm_name in EVACUATED_VMS:
            region.wait_for_service(vm_name, timeout=120)
        region.declare_evacuated_vms(region.other_zones * 2)
        assert f"Zone:         {region.zone} is down: 0/1 controllers" in cluster.run_cli("status").stdout

    region.wait_for_return()
    region.assert_flows_continue(ZONES)
    for vm_name in EVACUATED_VMS:
        region.wait_for_service(vm_name, timeout=20)


def test_confirmation_of_a_dead_zone_serves_its_vms(region):
    cluster, target = region.cluster, f"/v1/zones/{region.zone}/confirm-down"
    server_index = ZONES.index(region.other_zones[0])
    session = ApiSession(cluster, server_index=server_index)
    ApiSession(cluster, "orchestrator", server_index=server_index).send_request("POST", target, expected_status=403)
    session.send_request("POST", "/v1/zones/d/confirm-down", expected_status=404)
    assert "the region survives the loss of any one" in cluster.run_cli("doctor", check=False).stdout

    *other_nodes, host = region.list_nodes(region.zone)
    cluster.run_cli("dev", "power-off", *other_nodes)
    refusal = cluster.run_cli("zone", "confirm-down", region.zone, "--yes", check=False)
    assert f"zone {region.zone} is not down" in refusal.stderr
    cluster.run_cli("dev", "power-off", host)
    region.wait_for_outage()
    assert "ZoneDown" in [alert["name"] for alert in wait_until(region.get_status)["alerts"]]
    unserved_vms = region.evacuate_vms()
    assert unserved_vms and not region.server.open_pairs(unserved_vms[0])

    preview = ApiSession(cluster, server_index=server_index).send_request("POST", f"{target}?dry_run=true")
    assert (preview["hosts"], preview["borders"], preview["blocks"], preview["vms"]) == (1, 1, 40, 1)
    assert "confirm it with --yes" in cluster.run_cli("zone", "confirm-down", region.zone, check=False).stderr
    cluster.run_cli("zone", "confirm-down", region.zone, "--yes")
    assert region.count_blocks("fencing") == 0
    for vm_name in EVACUATED_VMS:
        region.wait_for_service(vm_name, timeout=20)

    cluster.run_cli("dev", "start", *region.list_nodes(region.zone))
    region.wait_for_return()
    region.assert_flows_continue(region.other_zones)
    region.wait_for_service(f"resident-{region.zone}", timeout=20)
