"""Runs one schedule on a development cluster under load, and writes the record."""

import concurrent.futures
import datetime
import json
import random
import re
import shutil
import tempfile
import time

from audit import region
from audit.faults import RECOVERY_TIMEOUT, FaultInjector
from audit.lease_checks import find_convergence_time
from audit.monitor import Monitor, NodeClient
from audit.record import EventLog, read_json_lines, read_record
from audit.region import BORDERS, CONTROLLERS, HOSTS
from audit.traffic import Traffic
from cluster.support.dev_cluster import DevCluster, wait_until

WARM_UP_DURATION = 2
FINAL_TRAFFIC_DURATION = 5
LOOKUP_COUNT = 20


def write_agent_options(output_directory, options):
    """Writes the file that every agent reads when it starts, and returns its path."""
    path = output_directory / "agent.conf"
    path.write_text("".join(f"{name} = {value}\n" for name, value in options.items()))
    return path


class AuditRun:
    def __init__(self, cluster, output_directory, seed, packet_path):
        self.packet_path = packet_path
        self.cluster, self.output_directory, self.random = cluster, output_directory, random.Random(seed)
        self.event_log = EventLog(output_directory)
        self.node_client = NodeClient(cluster)
        self.monitor = Monitor(cluster, self.node_client, self.event_log)
        self.traffic = Traffic(cluster, output_directory, seed)
        self.injector = FaultInjector(cluster, self.node_client, self.traffic, self.event_log, packet_path)

    def inject_fault(self, fault):
        """Returns when the fault stopped, which excludes any wait for the nodes' recovery."""
        delay, method, *arguments = fault
        time.sleep(delay)
        with self.injector.record_interval("fault", method=method, arguments=arguments):
            return getattr(self.injector, method)(*arguments) or time.time()

    def run_round(self, faults):
        with concurrent.futures.ThreadPoolExecutor(len(faults)) as executor:
            repair_time = max(executor.map(self.inject_fault, faults))
        self.event_log.append("repair", time=repair_time)
        for border in BORDERS:
            wait_until(lambda: find_convergence_time(self.monitor.snapshots, border, repair_time)
                       or self.injector.wait_until_ready([border]), RECOVERY_TIMEOUT, f"P5: convergence of {border}")
        self.injector.wait_until_ready(CONTROLLERS + BORDERS + HOSTS)

    def verify_packet_path(self):
        path = self.packet_path
        for nodes, metric, is_expected in [
                (HOSTS, "blocknat_fast_path_packets_total", path.agent_fast_path == "on"),
                (BORDERS, "blocknat_fast_path_packets_total", path.border_fast_path == "on"),
                (HOSTS, "blocknat_fast_path_opened_flows_total", path.agent_fast_path == "on")]:
            wait_until(lambda: any(self.cluster.get_metric(node, metric) for node in nodes) == is_expected,
                       description=f"{metric} of {nodes} on {path}")
        if path.has_vhost_user:
            wait_until(self.injector.vhost_user.has_translated_packets, description="packets in blocknat-vhost")
        if path.has_xdp_borders:
            wait_until(lambda: all(self.count_xdp_redirects(border, device) for border in BORDERS
                                   for device in ("eth0", "uplink")), description="XDP frames in both directions")

    def count_xdp_redirects(self, border, device):
        statistics = self.cluster.run_in(border, "ethtool", "--statistics", device).stdout
        return sum(map(int, re.findall(r"xdp_redirect: (\d+)", statistics)))

    def prepare_xdp_peers(self):
        """As on a wire, frames get complete checksums. GRO lets the far end of a veth receive XDP frames."""
        for namespace in ("underlay", "router"):
            links = json.loads(self.cluster.run_in(namespace, "ip", "-json", "link", "show", "type", "veth").stdout)
            for link in links:
                self.cluster.run_in(namespace, "ethtool", "--offload", link["ifname"], "tx", "off", "gro", "on")
        for border in BORDERS:  # A border reads a device's XDP features when it attaches.
            self.injector.run_dev("power-off", border)
            self.injector.run_dev("start", border)
            self.injector.wait_until_ready([border])

    def record_lookups(self, bindings):
        for binding in self.random.sample(bindings, LOOKUP_COUNT):
            departure = datetime.datetime.fromtimestamp(binding.first_departure, datetime.timezone.utc)
            tolerance_ms = int((binding.first_arrival - binding.first_departure) * 1000) + 2
            response = self.cluster.get_json("lookup", "{}:{}".format(*binding.endpoint), "--tolerance",
                                             f"{tolerance_ms}ms", "--at", departure.isoformat(timespec="milliseconds"))
            self.event_log.append("lookup", client=binding.flow_id[0], response=response)

    def start_idle_vms(self):
        """Only attached VMs get leases. Attaching these needs --link, which excludes the fast path on their host."""
        write_agent_options(self.output_directory, {"link": "127.0.0.1:7419"})
        self.injector.run_dev("power-off", region.IDLE_HOST)
        self.injector.run_dev("start", region.IDLE_HOST)
        self.injector.wait_until_ready([region.IDLE_HOST])
        write_agent_options(self.output_directory, {"fast-path": self.packet_path.agent_fast_path})
        self.injector.apply_manifest(vms=[region.build_idle_vm("shop", index) for index in range(region.IDLE_VM_COUNT)])

    def record_uplinks(self):
        links = json.loads(self.cluster.run_in("router", "ip", "-json", "link").stdout)
        indexes = {link["ifname"]: link["ifindex"] for link in links}
        for border in BORDERS:
            self.event_log.append("uplink", node=border, interface_index=indexes[border.replace("-", "")])

    def run_schedule(self, schedule):
        if self.packet_path.has_xdp_borders:
            self.prepare_xdp_peers()
        if self.packet_path.has_vhost_user:
            self.injector.vhost_user.start_daemons()
            for vm in region.VMS:
                self.injector.wait_until_attached(vm)
        self.record_uplinks()
        self.start_idle_vms()
        self.injector.run_dev("save-disk", *CONTROLLERS, *BORDERS, *HOSTS)
        self.injector.wait_until_ready(CONTROLLERS + BORDERS + HOSTS)
        with self.monitor.run_threads():
            self.traffic.start_server()
            for vm in region.VMS:
                self.injector.start_vm(vm)
            time.sleep(WARM_UP_DURATION)
            self.verify_packet_path()
            for faults in schedule:
                with self.injector.record_interval("round"):
                    self.run_round(faults)
            time.sleep(FINAL_TRAFFIC_DURATION)
            self.traffic.stop()
        for node in CONTROLLERS:
            self.event_log.append("final_read", node=node, time=time.time(), names=[
                vm["name"] for vm in self.node_client.list_items(node, "vms", gateway="markers")])
        self.event_log.append("counter", name="kernel_opened_flows", value=int(sum(
            self.cluster.get_metric(host, "blocknat_fast_path_opened_flows_total") for host in HOSTS)))
        for path in self.cluster.directory.glob("dev-cluster/disks/host-?/flows.jsonl"):
            complete_lines = path.read_text().rpartition("\n")[0]
            (self.output_directory / f"flow-log-{path.parent.name}.jsonl").write_text(complete_lines)
        record = read_record(self.output_directory)
        self.record_lookups(record.bindings)
        record.events = read_json_lines([self.event_log.path])
        return record


def record_run(schedule, packet_path, seed, output_directory):
    """Returns the Record, whose files and the nodes' logs stay in `output_directory`."""
    output_directory.mkdir(parents=True)
    manifest_path = output_directory / "region.json"
    manifest_path.write_text(json.dumps(region.build_manifest(packet_path)))
    with tempfile.TemporaryDirectory(prefix="blocknat-audit-") as cluster_directory:
        cluster = DevCluster(cluster_directory)
        try:
            options_path = write_agent_options(output_directory, {"fast-path": packet_path.agent_fast_path})
            cluster.start("--hosts", len(HOSTS) + 1, "-f", manifest_path, f"--agent-argument=--config={options_path}",
                          f"--border-argument=--fast-path={packet_path.border_fast_path}",
                          *["--border-argument=--xdp=on"] * packet_path.has_xdp_borders,
                          *["--underlay-mtu=1600"] * packet_path.has_vhost_user)
            return AuditRun(cluster, output_directory, seed, packet_path).run_schedule(schedule)
        finally:
            cluster.stop()
            shutil.copytree(cluster.log_directory, output_directory / "logs")
