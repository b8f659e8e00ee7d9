"""Measures TCP set-up and DNS query times in the 2 s after a border dies, on a cluster that BIRD routes.

Run it as root from the repository, after scripts/build: /usr/bin/python3 -m bench.border.measure_setup
BLOCKNAT_BIN_DIR selects another build.
"""

import argparse
import collections
import contextlib
import math
import os
import selectors
import socket
import time
from typing import Any

from bench.border.measure_failover import MACHINE_DEATH, inject_fault, routing, start_routed_cluster

SERVER_ADDRESS = "198.51.100.1"
PORTS = {"tcp": 80, "dns": 53}
# What glibc's resolver waits before it repeats a query. A client that waits this long is abandoned.
TIMEOUT = 5


def run_clients(servers: dict[str, socket.socket], rate: float, start_time: float) -> dict[str, list[float]]:
    """Opens `rate` flows a second of each kind. Returns the set-up times of those from `start_time` - 0.1 on."""
    selector = selectors.DefaultSelector()
    for kind, server in servers.items():
        selector.register(server, selectors.EVENT_READ, (kind, None))
    durations: dict[str, list[float]] = collections.defaultdict(list)
    next_time = time.time()
    while time.time() < start_time + 2 or (len(selector.get_map()) > 2 and time.time() < start_time + 2 + TIMEOUT):
        if next_time <= time.time() < start_time + 2:
            next_time += 1 / rate
            for kind, port in PORTS.items():
                client = socket.socket(type=servers[kind].type | socket.SOCK_NONBLOCK)
                send_time = time.time()
                client.connect_ex((SERVER_ADDRESS, port))
                if kind == "dns":
                    client.send(bytes(30))
                selector.register(client, selectors.EVENT_READ if kind == "dns" else selectors.EVENT_WRITE,
                                  (kind, send_time))
        for key, _ in selector.select(0.0005):
            kind, send_time = key.data
            if send_time is None and kind == "dns":
                servers[kind].sendto(*servers[kind].recvfrom(100))
            elif send_time is None:
                servers[kind].accept()[0].close()
            else:
                assert isinstance(key.fileobj, socket.socket)
                assert key.fileobj.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0, f"a {kind} flow was refused"
                if send_time >= start_time - 0.1:
                    durations[kind].append(time.time() - send_time)
                selector.unregister(key.fileobj)
                key.fileobj.close()
    for key in selector.get_map().values():
        if key.data[1] is not None:
            durations[key.data[0]].append(TIMEOUT)
    return durations


def measure_death(cluster: Any, servers: dict[str, socket.socket], border_index: int,
                  rate: float) -> dict[str, list[float]]:
    routing.wait_for_next_hops(cluster, routing.ALL_BORDERS)
    start_time = math.ceil(time.time()) + 3
    with contextlib.ExitStack() as repairs:
        inject_fault(cluster, border_index, MACHINE_DEATH, start_time, repairs)
        durations = cluster.call_in("vm-0", lambda: run_clients(servers, rate, start_time))
    return dict(durations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=6)
    parser.add_argument("--rate", type=float, default=1000, help="flows a second of each kind")
    parser.add_argument("--fast-path", default="on", choices=["on", "off"])
    options = parser.parse_args()
    durations: dict[str, list[float]] = collections.defaultdict(list)
    with start_routed_cluster(f"--agent-argument=--fast-path={options.fast_path}") as cluster:
        servers = {kind: cluster.create_socket("internet", socket.SOCK_STREAM if kind == "tcp" else socket.SOCK_DGRAM)
                   for kind in PORTS}
        for kind, server in servers.items():
            server.bind((SERVER_ADDRESS, PORTS[kind]))
        servers["tcp"].listen(4096)
        # The clients' and servers' own waits for a CPU are not the NAT's.
        os.nice(-15)
        for repeat_index in range(options.repeats):
            for kind, values in measure_death(cluster, servers, repeat_index % 3, options.rate).items():
                durations[kind] += values
                print(f"death {repeat_index}: {kind} max {max(values) * 1000:.0f} ms", flush=True)
            time.sleep(3)  # An agent repeats packets for one failure in 5 s.
    for kind, values in durations.items():
        values.sort()
        print(f"{kind}: {len(values)} flows;", *(f"p{percent} {values[int(len(values) * percent / 100)] * 1000:.1f} ms"
                                                 for percent in [50, 99, 99.99]))


if __name__ == "__main__":
    main()
