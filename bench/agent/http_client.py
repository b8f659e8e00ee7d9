"""Times h2load with 1,000 connections against nginx, on the kernel path and in user space.

Run it as root from the repository, after scripts/build: /usr/bin/python3 -m bench.agent.http_client
"""

import argparse
import itertools
import json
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


def measure_path(fast_path_mode: str, response_size: int, request_count: int) -> str:
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as server_directory:
        pathlib.Path(server_directory, "nginx.conf").write_text(NGINX_CONFIG.format(address=SERVER_ADDRESS))
        pathlib.Path(server_directory, "file").write_bytes(bytes(response_size))
        cluster = AgentCluster(directory)
        try:
            cluster.start_region(REGION, "--hosts=1", "--borders=1",
                                 *(f"--{node}-argument=--fast-path={fast_path_mode}" for node in ("agent", "border")))
            cluster.run_shell("internet", f"nginx -p {server_directory} -c nginx.conf -e error.log")
            output = cluster.run_shell(
                "vm", f"ulimit -n 8192; h2load -c 1000 -m 10 -n {request_count} -T 120 http://{SERVER_ADDRESS}/file")
            counters = json.loads(cluster.run_shell("internet", "nstat -asjz TcpRetransSegs"))["kernel"]
            agent_seconds = cluster.read_cpu_seconds()
        finally:
            cluster.run_dev("down")
    duration, = re.findall(r"finished in (\S+),", output)
    success_count, = re.findall(r"(\d+) succeeded", output)
    return (f"fast_path={fast_path_mode} duration={duration} succeeded={success_count}/{request_count} "
            f"server_retransmissions={counters['TcpRetransSegs']} agent_cpu_seconds={agent_seconds:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--requests", type=int, default=20000)
    parser.add_argument("--response-size", type=int, default=100_000, help="bytes")
    options = parser.parse_args()
    for _, mode in itertools.product(range(options.repeats), ("on", "off")):
        print(measure_path(mode, options.response_size, options.requests), flush=True)


if __name__ == "__main__":
    main()
