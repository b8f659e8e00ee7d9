"""Times h2load with 1,000 connections against nginx, on the kernel path and in user space.

Run it as root from the repository, after scripts/build: /usr/bin/python3 -m bench.agent.http_client
"""

import argparse
import itertools
import json
import os
import pathlib
import re
import tempfile

from bench.agent.measure import SERVER_ADDRESS, AgentCluster

REGION = {"gateways": [{"name": "shop", "tenant": "acme", "addresses": ["203.0.113.1"]}],
          "vms": [{"name": "vm", "gateway": "shop", "host": "host-0", "address": "10.0.0.1", "interface": "vnet0"}]}
NGINX_CONFIG = """
user root;
pid nginx.pid;
worker_rlimit_nofile 8192;
events {{ worker_connections 4096; }}
http {{ access_log off; open_file_cache max=1; server {{ listen {address}:80 http2 backlog=4096; root .; }} }}
"""
DAEMON_ARGUMENTS = {
    "kernel": ["--agent-argument=--fast-path=on", "--border-argument=--fast-path=on"],
    "user-agent": ["--agent-argument=--fast-path=off"],
    "user-both": ["--agent-argument=--fast-path=off", "--border-argument=--fast-path=off"],
    "user-both-4": ["--agent-argument=--fast-path=off", "--border-argument=--fast-path=off",
                    "--agent-argument=--workers=4", "--border-argument=--workers=4"],
}


def spread_endpoints(cluster: AgentCluster) -> None:
    """Without RPS, a daemon's write to a veth runs the TCP stacks of both endpoints on that daemon's thread."""
    mask = sum(1 << cpu for cpu in os.sched_getaffinity(0))
    words = ",".join(f"{mask >> shift & 0xffffffff:x}" for shift in reversed(range(0, mask.bit_length(), 32)))
    for namespace in "vm", "internet":
        cluster.run_shell(namespace, f"echo {words} | tee /sys/class/net/eth0/queues/rx-*/rps_cpus")


def measure_path(path: str, options: argparse.Namespace) -> str:
    request_count = options.requests
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as server_directory:
        pathlib.Path(server_directory, "nginx.conf").write_text(NGINX_CONFIG.format(address=SERVER_ADDRESS))
        pathlib.Path(server_directory, "file").write_bytes(bytes(options.response_size))
        cluster = AgentCluster(directory)
        try:
            cluster.start_region(REGION, "--hosts=1", "--borders=1", *DAEMON_ARGUMENTS[path])
            if not options.inline_endpoints:
                spread_endpoints(cluster)
            cluster.run_shell("internet", f"nginx -p {server_directory} -c nginx.conf -e error.log")
            output = cluster.run_shell(
                "vm", f"ulimit -n 8192; h2load -c 1000 -m 10 -n {request_count} -T 120 http://{SERVER_ADDRESS}/file")
            counters = json.loads(cluster.run_shell("internet", "nstat -asjz TcpRetransSegs"))["kernel"]
            agent_seconds = cluster.read_cpu_seconds()
        finally:
            cluster.run_dev("down")
    duration, = re.findall(r"finished in (\S+),", output)
    success_count, = re.findall(r"(\d+) succeeded", output)
    return (f"path={path} duration={duration} succeeded={success_count}/{request_count} "
            f"server_retransmissions={counters['TcpRetransSegs']} agent_cpu_seconds={agent_seconds:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--requests", type=int, default=20000)
    parser.add_argument("--response-size", type=int, default=100_000, help="bytes")
    parser.add_argument("--paths", nargs="+", choices=DAEMON_ARGUMENTS, default=list(DAEMON_ARGUMENTS))
    parser.add_argument("--inline-endpoints", action="store_true", help="turn RPS off for the client and the server")
    options = parser.parse_args()
    for _, path in itertools.product(range(options.repeats), options.paths):
        print(measure_path(path, options), flush=True)


if __name__ == "__main__":
    main()
