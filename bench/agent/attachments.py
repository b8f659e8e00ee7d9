"""Measures the cost of each path through the host's rules, the effect of attaching VMs, and the counting of drops.

Run it as root from the repository, after scripts/build programs benchmarks:
/usr/bin/python3 -m bench.agent.attachments
"""

import argparse
import collections
import concurrent.futures
import json
import re
import subprocess
import time

from bench.agent.load_cluster import LoadCluster, finish_loads, open_load_cluster
from bench.agent.measure import SERVER_ADDRESS
from bench.nftables.testbed import BINARY_DIRECTORY

BRIDGE = "ip link add br{index} up type bridge; ip link set vnet{index} master br{index};"
QDISC = "tc qdisc add dev vnet{index} root pfifo;"
CHAIN = "nft 'table netdev guard{index} {{ chain filter {{ type filter hook ingress device vnet{index} priority 0;" \
        " tcp dport 25 drop; }}; }}';"
FORWARD_RULE = "iptables -A FORWARD -i vnet{index} -p tcp --dport 25 -j DROP;"
# Each VM has one of these setups on its interface.
SETUPS = {"direct": "", "transmit": QDISC, "gateway_port": CHAIN, "bridged_direct": BRIDGE,
          "bridged_gateway_port": BRIDGE + CHAIN, "routed_gateway_port": FORWARD_RULE}
CHURN_INTERVAL_SECONDS = 60 / 400
CHURNING_VM_COUNT = 20
SEGMENTS_PER_FRAME = 40
SEND_SEGMENTED_FRAMES = f"""/usr/bin/python3 -c '
import socket, time
client = socket.socket(type=socket.SOCK_DGRAM)
client.setsockopt(socket.SOL_UDP, 103, 1400)  # UDP_SEGMENT
client.connect(("{SERVER_ADDRESS}", 9))
count, deadline = 0, time.monotonic() + 3
while time.monotonic() < deadline:
    count += client.send(bytes(1400 * {SEGMENTS_PER_FRAME})) > 0
print(count)'"""


def measure_paths(options: argparse.Namespace) -> None:
    """On one CPU, a rate is the inverse of the cost of the whole path, with both endpoints."""
    with open_load_cluster(options.fast_path, vm_count=len(SETUPS)) as cluster:
        for index, script in enumerate(SETUPS.values()):
            cluster.run_shell("host-0", script.format(index=index))
        time.sleep(1)
        for _ in range(options.repeats):
            for index, name in enumerate(SETUPS):
                rates = [cluster.run_iperf(index, flags)["bits_per_second"] for flags in ("", "-R")]
                print(f"path={name} tcp_up_gbit={rates[0] / 1e9:.1f} tcp_down_gbit={rates[1] / 1e9:.1f} "
                      f"udp_round_trip_us={measure_echo_microseconds(cluster, index):.1f}", flush=True)


def measure_echo_microseconds(cluster: LoadCluster, vm_index: int) -> float:
    """Returns the median round trip of 20,000 small datagrams of one flow."""
    return float(cluster.run_shell(f"vm-{vm_index}", f"""/usr/bin/python3 -c '
import socket, statistics, time
client = socket.socket(type=socket.SOCK_DGRAM)
client.connect(("{SERVER_ADDRESS}", 53))
client.settimeout(5)
durations = []
for _ in range(20000):
    start = time.perf_counter()
    client.send(bytes(32))
    client.recv(2000)
    durations.append(time.perf_counter() - start)
print(1e6 * statistics.median(durations))'"""))


def run_churn(cluster: LoadCluster, seconds: float) -> int:
    """Declares VMs, whose veths the cluster creates, and deletes the oldest. Returns their number."""
    deadline = time.monotonic() + seconds
    count = 0
    while (start_time := time.monotonic()) < deadline:
        vm = {"name": f"guest-{count % 100}", "gateway": "gateway-1", "host": "host-0",
              "address": f"10.0.1.{count % 100 + 1}", "interface": f"port{count}"}
        deletions = [{"kind": "vm", "name": f"guest-{(count - CHURNING_VM_COUNT) % 100}"}]
        subprocess.run([BINARY_DIRECTORY / "blocknat", "apply", "--yes", "-f", "-"], env=cluster.environment,
                       input=json.dumps({"vms": [vm], "delete": deletions if count >= CHURNING_VM_COUNT else []}),
                       text=True, check=True, stdout=subprocess.DEVNULL)
        count += 1
        time.sleep(max(0, start_time + CHURN_INTERVAL_SECONDS - time.monotonic()))
    return count


def measure_churn(options: argparse.Namespace) -> None:
    """An echo request always passes the daemon's packet thread."""
    for _ in range(options.repeats):
        with open_load_cluster(options.fast_path, vm_count=2) as cluster, \
                concurrent.futures.ThreadPoolExecutor(1) as executor:
            load = cluster.start_load("vm-0", 100, port_count=200)
            ping = executor.submit(cluster.run_shell, "vm-0", f"ping -i0.005 -w{options.seconds} {SERVER_ADDRESS} || :")
            vm_count = run_churn(cluster, options.seconds)
            delays = sorted(map(float, re.findall(r"time=([\d.]+)", ping.result())))
            print(f"churn vms_per_minute={60 * vm_count / options.seconds:.0f} "
                  f"echo_p99_ms={delays[len(delays) * 99 // 100]} echo_max_ms={delays[-1]} "
                  f"stalls={cluster.read_metric('blocknat_agent_stalls_total'):.0f} {finish_loads([load])}", flush=True)


def read_drop_counters(cluster: LoadCluster) -> collections.Counter[str]:
    counters: collections.Counter[str] = collections.Counter()
    for node in json.loads(cluster.run_dev("nodes", "-o", "json")):
        text = cluster.run_shell("host-0", f"curl -sS --noproxy '*' {node['metrics']}/metrics")
        for name, value in re.findall(r"(?m)^blocknat_(\w*drop\S*) (\S+)", text):
            counters[name] += int(float(value))
    return counters


def measure_drops(options: argparse.Namespace) -> None:
    """A VM sends frames of SEGMENTS_PER_FRAME datagrams for 3 s, faster than the NAT forwards them."""
    with open_load_cluster(options.fast_path, vm_count=1) as cluster:
        cluster.run_shell("internet", "nft 'table ip sink { chain input { type filter hook input priority 0;"
                                      " udp dport 9 counter drop; }; }'")
        cluster.open_flows(1)
        initial_counters = read_drop_counters(cluster)
        frame_count = int(cluster.run_shell("vm-0", SEND_SEGMENTED_FRAMES))
        time.sleep(6)  # The agent reads the devices' counters every 5 s.
        received_bytes = int(re.findall(r"bytes (\d+)", cluster.run_shell("internet", "nft list table sink"))[0])
        print(f"drops segments_per_frame={SEGMENTS_PER_FRAME} sent_frames={frame_count} "
              f"lost_frames={frame_count - received_bytes / (1428 * SEGMENTS_PER_FRAME):.0f} "
              f"counted={dict(read_drop_counters(cluster) - initial_counters)}")


def main() -> None:
    measurements = {"paths": measure_paths, "churn": measure_churn, "drops": measure_drops}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=measurements, action="append", help="run this measurement (default: all)")
    parser.add_argument("--fast-path", choices=["on", "off"], default="on")
    parser.add_argument("--seconds", type=int, default=20, help="duration of the churn")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for name in options.only or measurements:
        measurements[name](options)


if __name__ == "__main__":
    main()
