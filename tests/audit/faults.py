"""The faults. Each method in the second half of FaultInjector injects one, waits, and repairs it.

A method that then waits for a node to become ready returns the time of the repair.
"""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import signal
import threading
import time

from audit import region
from audit.flood import Target
from audit.region import BORDERS, CONTROLLERS, HOSTS
from audit.traffic import spawn_module
from audit.underlay import Underlay
from audit.vhost_user import VhostUserHosts
from cluster.support.dev_cluster import wait_until

RECOVERY_TIMEOUT = 60
EXHAUSTION_RATE = 250  # Flows per second and protocol. With their holds, they occupy 1,000 ports.
FLOOD_LIMIT_MESSAGE, HANDOVER_MESSAGE = "limiting an inbound flood", "live handover complete"
THROTTLE_STOP_DURATION = 0.05
STARVED_RUN_DURATION = 0.001  # At most 2% of a core, which the VMs' own traffic can saturate.
FLOODED_CPU_TIME = 0.004  # About 7% of a core, which only a flood saturates.


def wait_for_starved_run(process_id):
    time.sleep(STARVED_RUN_DURATION)


def wait_for_cpu_time(process_id):
    """Waits for FLOODED_CPU_TIME, and then until the process has had that much CPU time or is not runnable."""
    def read_cpu_time():
        return int(pathlib.Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9

    cpu_deadline = read_cpu_time() + FLOODED_CPU_TIME
    time.sleep(FLOODED_CPU_TIME)
    while read_cpu_time() < cpu_deadline and ") R " in pathlib.Path(f"/proc/{process_id}/stat").read_text():
        time.sleep(0.001)


def count_time_slices(process_id):
    return int(pathlib.Path(f"/proc/{process_id}/schedstat").read_text().split()[2])


def throttle_process(process_id, stop_event, wait_for_run):
    """Stops the process repeatedly. It runs during each call of `wait_for_run(process_id)`."""
    while not stop_event.is_set():
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(THROTTLE_STOP_DURATION)
        slice_count = count_time_slices(process_id)
        os.kill(process_id, signal.SIGCONT)
        # On a busy machine, the process could otherwise wait for a CPU throughout every run.
        while count_time_slices(process_id) == slice_count and not stop_event.is_set():
            time.sleep(0.0001)
        wait_for_run(process_id)


def get_leases(cluster, host, gateway):
    """Returns the leases of `gateway` on `host`, oldest first."""
    return sorted(cluster.get_json("get", "leases", "--host", host, "--gateway", gateway)["leases"],
                  key=lambda lease: lease["id"])


def get_active_leases(cluster, host, gateway):
    return [lease for lease in get_leases(cluster, host, gateway) if lease["state"] == "leased"]


def find_flood_target(cluster, host, gateway, protocol="udp", scope="port"):
    """`scope` is port, for the first port of the oldest lease, or blocks, for all of `host`, revoked ones included."""
    if scope == "port":
        lease = get_active_leases(cluster, host, gateway)[0]
        return Target(protocol, lease["address"], [(lease["first_port"], lease["first_port"])])
    leases = wait_until(lambda: get_leases(cluster, host, gateway), description=f"a lease of {gateway} on {host}")
    return Target(protocol, leases[0]["address"], [(lease["first_port"], lease["last_port"]) for lease in leases])


@contextlib.contextmanager
def keep_overloaded(cluster, host, targets, wait_for_run=wait_for_starved_run):
    """Floods `targets` from the router, while the agent of `host` is throttled."""
    agent_pid, stop_event = cluster.get_nodes()[host]["pid"], threading.Event()
    flood = spawn_module(cluster, "router", "audit.flood", json.dumps(targets))
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        throttling = executor.submit(throttle_process, agent_pid, stop_event, wait_for_run)
        try:
            yield
        finally:
            stop_event.set()
    throttling.result()
    assert flood.poll() is None, f"the flood exited with status {flood.returncode}"
    flood.terminate()
    flood.wait()


def overload_host(cluster, host, duration, targets, wait_for_run=wait_for_starved_run):
    with keep_overloaded(cluster, host, targets, wait_for_run):
        time.sleep(duration)


class FaultInjector:
    def __init__(self, cluster, node_client, traffic, event_log, packet_path):
        self.packet_path = packet_path
        self.cluster, self.node_client, self.traffic, self.event_log = cluster, node_client, traffic, event_log
        self.underlay = Underlay(cluster)
        self.vhost_user = VhostUserHosts(cluster)
        self.vms = {vm.interface: vm for vm in region.VMS}
        self.addresses = dict(region.ADDRESSES)
        self.first_lease_ids = {}  # By the interface of each of MAIL_VMS.

    def run_dev(self, *arguments):
        self.cluster.run_cli("dev", *arguments)

    def run_change(self, *arguments, **options):
        """Repeats an idempotent command until it is committed and the nodes have applied it."""
        wait_until(lambda: self.cluster.run_cli(*arguments, "--yes", "--wait", check=False, **options).returncode == 0,
                   RECOVERY_TIMEOUT, f"blocknat {arguments}")

    def apply_manifest(self, **manifest):
        self.run_change("apply", "-f", "-", input=json.dumps(manifest))

    def wait_until_ready(self, nodes):
        for node in nodes:
            wait_until(lambda: self.node_client.is_ready(node) or self.start_fenced_border(node), RECOVERY_TIMEOUT,
                       f"/readyz of {node}")

    def start_fenced_border(self, node):
        """Restarts `node` if the development cluster's fence command has killed it."""
        if node in BORDERS and (state := self.cluster.get_nodes()[node]["state"]) != "running":
            self.event_log.append("fenced_border", node=node, state=state, time=time.time())
            self.run_dev("start", node)
        time.sleep(0.1)  # Limits the rate of CLI calls.

    def start_vm(self, vm):
        self.event_log.append("client", client=self.traffic.start_vm(vm), vm=vm.name, gateway=vm.gateway, host=vm.host,
                              address=self.addresses[vm.gateway], is_below_floor=vm.is_below_floor,
                              has_flow_log=vm.gateway in self.packet_path.logged_gateways)

    def build_gateway(self, name):
        return region.build_gateway(name, self.addresses[name], self.packet_path)

    def count_log_messages(self, node, message):
        return (self.cluster.log_directory / f"{node}.log").read_text().count(message)

    def get_lease_ids(self, vm):
        return {lease["id"] for lease in get_active_leases(self.cluster, vm.host, vm.gateway)}

    def resolve_node(self, node):
        if node != "leader":
            return node
        return wait_until(lambda: json.loads(self.cluster.run_cli("status", "-o", "json", check=False).stdout
                                             or "{}").get("leader"), RECOVERY_TIMEOUT, "a leader")

    @contextlib.contextmanager
    def record_interval(self, event_type, **fields):
        start = time.time()
        yield
        self.event_log.append(event_type, start=start, end=time.time(), **fields)

    def get_host_clients(self, host):
        return [self.traffic.clients[vm.name] for vm in self.vms.values() if vm.host == host]

    def record_agent_interval(self, event_type, host, **fields):
        return self.record_interval(event_type, node=host, clients=self.get_host_clients(host),
                                    has_fast_path=self.packet_path.agent_fast_path == "on", **fields)

    @contextlib.contextmanager
    def record_disruption(self, node):
        """If `node` is a host, records that its flows may end from now until it is ready again."""
        with self.record_interval("disruption", clients=self.get_host_clients(node)):
            yield
            if node in HOSTS:
                self.wait_until_ready([node])

    @contextlib.contextmanager
    def keep_paused(self, node):
        revocation = self.underlay.drop_kernel_echoes(node) if node in HOSTS else contextlib.nullcontext()
        with revocation, self.record_disruption(node):
            self.run_dev("pause", node)
            with self.record_interval("paused_node", node=node):
                yield
            self.run_dev("resume", node)

    def kill_agent(self, host):
        with self.record_agent_interval("agent_kill", host):
            self.run_dev("kill", host)

    @contextlib.contextmanager
    def prevent_revocation(self, host):
        self.apply_manifest(settings=region.build_settings(self.packet_path, host_timeout="1h"))
        yield
        self.wait_until_ready([host])
        self.apply_manifest(settings=region.build_settings(self.packet_path))

    def run_overload(self, host, duration, targets, wait_for_run):
        with self.record_agent_interval("overloaded_agent", host, targets=targets,
                                        is_starved=wait_for_run is wait_for_starved_run):
            overload_host(self.cluster, host, duration, targets, wait_for_run)

    # Faults.

    def run_without_fault(self, duration):
        with self.record_interval("fault_free"):
            time.sleep(duration)

    def start_streams(self, interface, rate, stream_share):
        """The VM opens UDP and ICMP flows for 2 s. The server streams to `stream_share` of them until end_streams."""
        self.traffic.open_datagram_flows(self.vms[interface].name, rate=rate, duration=2, stream_share=stream_share)
        time.sleep(2)

    def end_streams(self):
        self.traffic.end_streams()

    def stop_client(self, interface):
        """Lets a later replace_vm start at once. On a dead host, the client's last flows would have to time out."""
        self.traffic.stop_clients([self.vms[interface].name])

    def exhaust_ports(self, interface, duration):
        """The VM takes every UDP and ICMP tuple toward the server that it can get."""
        self.traffic.open_datagram_flows(self.vms[interface].name, rate=EXHAUSTION_RATE, duration=duration,
                                         stream_share=0)
        time.sleep(duration)

    def kill_node(self, node, disk, duration):
        """A host loses its memory too, as in a reboot."""
        node = self.resolve_node(node)
        with self.record_disruption(node):
            self.run_dev("power-off" if node in HOSTS else "kill", node)
            with self.record_interval("dead_node", node=node, clients=self.get_host_clients(node)):
                time.sleep(duration)
            self.run_dev("start", node, "--disk", disk)
            return time.time()

    def pause_node(self, node, duration):
        with self.keep_paused(self.resolve_node(node)):
            time.sleep(duration)
            return time.time()

    def pause_without_revocation(self, host, duration):
        """No flow may end, because host_timeout is longer than the pause."""
        with self.prevent_revocation(host):
            self.run_dev("pause", host)
            with self.record_agent_interval("stopped_agent", host):
                time.sleep(duration)
            self.run_dev("resume", host)

    def crash_without_revocation(self, host, duration):
        """No flow may end, because the flow table outlives the agent."""
        with self.prevent_revocation(host), self.record_agent_interval("stopped_agent", host):
            self.kill_agent(host)
            time.sleep(duration)
            self.run_dev("start", host)
            self.cluster.wait_for_listener(host, self.node_client.nodes[host]["metrics"].split(":")[1])

    def crash_agent(self, host, duration):
        """The kernel program continues under leases that are revoked after host_timeout."""
        with self.underlay.drop_kernel_echoes(host), self.record_disruption(host):
            self.kill_agent(host)
            time.sleep(duration)
            self.run_dev("start", host)
            return time.time()

    def overload_agent(self, host, duration):
        def count_refusals():
            return int(self.cluster.get_metric(host, "blocknat_agent_refusals_total", reason="overloaded"))

        previous_count = count_refusals()
        targets = [find_flood_target(self.cluster, host, "shop")]
        self.run_overload(host, duration, targets, wait_for_starved_run)
        self.event_log.append("counter", name="overload_refusals", value=count_refusals() - previous_count)

    def flood_agent(self, host, duration, floods):
        """Each of `floods` is (gateway, protocol, scope), as in find_flood_target."""
        targets = [find_flood_target(self.cluster, host, *flood) for flood in floods]
        limit_count = self.count_log_messages(host, FLOOD_LIMIT_MESSAGE)
        self.run_overload(host, duration, targets, wait_for_cpu_time)
        assert self.count_log_messages(host, FLOOD_LIMIT_MESSAGE) > limit_count, f"{host} did not limit {targets}"
        wait_until(lambda: self.cluster.get_metric(host, "blocknat_agent_flood_limits") == 0,
                   description=f"the end of the flood limits of {host}")

    def partition_node(self, node, direction, duration):
        """Cuts `node` off from all other nodes. `direction` is in, out or both. The monitor still reaches it."""
        node = self.resolve_node(node)
        with self.record_disruption(node):
            with self.underlay.partition_node(node, self.node_client.nodes, direction):
                time.sleep(duration)
            return time.time()

    def partition_from_controllers(self, node, direction, duration):
        """No flow may end: the borders still hear the host, or the border its peers."""
        with self.underlay.partition_node(node, CONTROLLERS, direction):
            time.sleep(duration)

    def partition_border_from_host(self, border, host, direction, duration):
        """No flow may end: `border` must relay the replies of `host` through another border."""
        with self.underlay.partition_node(border, [host], direction):
            time.sleep(duration)

    def freeze_lease_map(self, border, duration):
        """Drops the control sessions and gossip of `border`, but not its tunnel packets."""
        matches = self.underlay.build_matches(border, CONTROLLERS + BORDERS, "both")
        with self.underlay.drop_packets(border, [f"{match} ip protocol tcp" for match in matches]):
            time.sleep(duration)

    def drop_control_packets(self, percent, duration):
        matches = [f"{match} numgen random mod 100 < {percent}" for node in CONTROLLERS
                   for match in self.underlay.build_matches(node, self.node_client.nodes, "out")]
        with self.underlay.drop_packets("lossy", matches):
            time.sleep(duration)

    def restart_nodes(self, disks, duration):
        """Kills the nodes of `disks`, {node: keep, empty or old}, at once."""
        start = time.time()
        self.run_dev("kill", *disks)
        time.sleep(duration)
        for node, disk in disks.items():
            self.run_dev("start", node, "--disk", disk)
        repair_time = time.time()
        if set(BORDERS) <= set(disks):
            wait_until(lambda: any(map(self.node_client.is_ready, BORDERS)), RECOVERY_TIMEOUT, "a ready border")
            self.event_log.append("border_outage", start=start, end=time.time())
        return repair_time

    def drain_border(self, border, duration):
        self.run_change("border", "drain", border)
        time.sleep(duration)
        self.run_change("border", "undrain", border)

    def hand_over_agent(self, host):
        previous_count = self.count_log_messages(host, HANDOVER_MESSAGE)
        os.kill(self.cluster.get_nodes()[host]["pid"], signal.SIGHUP)
        wait_until(lambda: self.count_log_messages(host, HANDOVER_MESSAGE) > previous_count, RECOVERY_TIMEOUT,
                   f"the handover of {host}")

    def wait_until_attached(self, vm):
        def is_attached():
            return (self.cluster.run_in(vm.host, "ip", "link", "show", vm.interface, check=False).returncode == 0
                    and self.cluster.run_in(vm.name, "ip", "route", "show", "default", check=False).stdout
                    and self.cluster.get_metric(vm.host, "blocknat_agent_unattached_vms") == 0)

        wait_until(is_attached, RECOVERY_TIMEOUT, f"the interface of {vm.name} on {vm.host}")
        if self.packet_path.has_vhost_user:
            self.vhost_user.replace_veth(vm)
            wait_until(is_attached, RECOVERY_TIMEOUT, f"the vhost-user device of {vm.name} on {vm.host}")

    def migrate_vm(self, interface):
        vm = self.vms[interface]
        vm = self.vms[interface] = vm._replace(host=HOSTS[(HOSTS.index(vm.host) + 1) % len(HOSTS)])
        client = self.traffic.clients[vm.name]
        with self.record_interval("disruption", clients=[client]):
            with self.record_interval("assignment", client=client, field="host", value=vm.host):
                self.apply_manifest(vms=[region.build_vm(vm)])
                self.wait_until_attached(vm)

    def migrate_vm_live(self, interface):
        """As migrate_vm, but with `vm migrate`, so it is no disruption: no flow may end."""
        vm = self.vms[interface]
        vm = self.vms[interface] = vm._replace(host=HOSTS[(HOSTS.index(vm.host) + 1) % len(HOSTS)])
        # The development cluster replaces the guest's device. Meanwhile, its packets must be lost without an error.
        self.cluster.run_in(vm.name, "sh", "-ec", f"""
            ip link show sink || ip tuntap add sink mode tun
            ip link set sink up
            ip address replace {vm.address}/32 dev sink
            ip route replace default dev sink table default""")
        client = self.traffic.clients[vm.name]
        self.event_log.append("live_migration", client=client, host=vm.host, time=time.time())
        with self.record_interval("assignment", client=client, field="host", value=vm.host):
            wait_until(lambda: self.cluster.run_cli("vm", "migrate", vm.name, "--host", vm.host, "--wait",
                                                    check=False).returncode == 0,
                       RECOVERY_TIMEOUT, f"the migration of {vm.name}")
            self.wait_until_attached(vm)

    def replace_vm(self, interface, host=None):
        """Replaces a VM by one with the same interface, address and ports, while late replies are due."""
        old_vm = self.vms[interface]
        vm = self.vms[interface] = old_vm._replace(replacement_count=old_vm.replacement_count + 1,
                                                   host=host or old_vm.host)
        self.traffic.stop_vm(old_vm.name)
        self.event_log.append("vm_deletion", vm=old_vm.name, time=time.time())
        self.apply_manifest(delete=[dict(kind="vm", name=old_vm.name)], vms=[region.build_vm(vm)])
        self.wait_until_attached(vm)
        start = time.time()
        self.start_vm(vm)
        self.event_log.append("disruption", clients=[self.traffic.clients[vm.name]], start=start, end=start)

    def fill_mail_pool(self):
        """Makes every block of the gateway mail the floor of one VM: one of MAIL_VMS, or an idle one."""
        idle_vm_count = len(region.PUBLIC_PORTS) // region.BLOCK_SIZES["mail"] - len(region.MAIL_VMS)
        self.apply_manifest(vms=[*map(region.build_vm, region.MAIL_VMS),
                                 *(region.build_idle_vm("mail", index) for index in range(idle_vm_count))])
        wait_until(lambda: len(get_active_leases(self.cluster, region.IDLE_HOST, "mail")) == idle_vm_count,
                   RECOVERY_TIMEOUT, "the floors of the idle VMs of mail")
        for vm in region.MAIL_VMS:
            self.vms[vm.interface] = vm
            self.wait_until_attached(vm)
            self.first_lease_ids[vm.interface] = wait_until(lambda: self.get_lease_ids(vm), RECOVERY_TIMEOUT,
                                                            f"the floor of {vm.name}")
            self.start_vm(vm)

    def reuse_revoked_block(self, interface, host):
        """Replaces one of MAIL_VMS, once its lease is revoked, by a VM on `host` whose floor must be a revoked block.

        The new VM opens UDP and ICMP flows from the quarantine on, until it has established some of each.
        """
        def open_flows():
            self.exhaust_ports(interface, 1)
            return self.traffic.get_established_protocols(self.vms[interface].name) >= {"udp", "icmp"}

        wait_until(lambda: self.first_lease_ids[interface].isdisjoint(self.get_lease_ids(self.vms[interface])),
                   RECOVERY_TIMEOUT, f"the revocation of the lease of {interface}")
        self.replace_vm(interface, host)
        wait_until(open_flows, RECOVERY_TIMEOUT, f"UDP and ICMP flows of {interface} on {host}")

    def swap_addresses(self, paused_host=None, pause_duration=0):
        """Exchanges the public addresses of two tenants in one change, which `paused_host` learns of late."""
        swapped = dict(blog=self.addresses["wiki"], wiki=self.addresses["blog"])
        self.addresses.update(swapped)
        clients = {self.traffic.clients[vm.name]: swapped[vm.gateway]
                   for vm in self.vms.values() if vm.gateway in swapped}
        with contextlib.ExitStack() as stack:
            stack.enter_context(self.record_interval("disruption", clients=list(clients)))
            for client, address in clients.items():
                stack.enter_context(self.record_interval("assignment", client=client, field="address", value=address))
            with self.keep_paused(paused_host) if paused_host else contextlib.nullcontext():
                self.apply_manifest(gateways=[self.build_gateway(name) for name in swapped])
                time.sleep(pause_duration)
            # --wait skips a disconnected host, unless the request names one of its VMs.
            if vms := [region.build_vm(vm) for vm in self.vms.values() if vm.host == paused_host]:
                self.apply_manifest(vms=vms)

    def limit_ports(self, gateway, limit, duration):
        clients = [self.traffic.clients[vm.name] for vm in self.vms.values() if vm.gateway == gateway]
        self.apply_manifest(gateways=[self.build_gateway(gateway) | dict(max_ports_per_vm=limit)])
        with self.record_interval("port_limit", clients=clients, limit=limit):
            time.sleep(duration)
        self.apply_manifest(gateways=[self.build_gateway(gateway)])
