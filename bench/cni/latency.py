"""Times the CNI plugin's ADD and DEL on a development cluster, beside those of Debian's bridge plugin.

Run it as root from the repository, after scripts/build: /usr/bin/python3 -m bench.cni.latency
"""

import argparse
import concurrent.futures
import importlib
import json
import pathlib
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from typing import Any

TEST_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "tests"
sys.path[:0] = [str(TEST_DIRECTORY / "support"), str(TEST_DIRECTORY / "cluster/support")]
attachments, cni_runtime, dev_cluster = map(importlib.import_module, ["attachments", "cni_runtime", "dev_cluster"])


def time_calls(name: str, function: Callable[[Any], None], containers: list[Any], concurrency: int) -> None:
    def time_call(container: Any) -> float:
        start_time = time.monotonic()
        function(container)
        return (time.monotonic() - start_time) * 1000

    with concurrent.futures.ThreadPoolExecutor(concurrency) as executor:
        durations = list(executor.map(time_call, containers))
    print(f"{name:<14} concurrency={concurrency:<4} median={statistics.median(durations):6.0f} ms  "
          f"max={max(durations):6.0f} ms", flush=True)


def measure_calls(runtime: Any, container_count: int, concurrency: int) -> None:
    network = runtime.make_network("pods", "10.1.0.0/16", main_options={"ipMasq": False})

    def run_bridge(command: str, container: Any) -> str:
        result = runtime.run_process(
            [cni_runtime.REFERENCE_PLUGIN_DIRECTORY / "bridge"], check=True,
            input=json.dumps({"cniVersion": "1.0.0", "name": "pods", **network["plugins"][0]}),
            env=runtime.environment | {"CNI_COMMAND": command, "CNI_CONTAINERID": container.id,
                                       "CNI_NETNS": container.namespace.path, "CNI_IFNAME": "eth0"})
        return str(result.stdout)

    def add_to_bridge(container: Any) -> None:
        container.result = json.loads(run_bridge("ADD", container))

    def delete_from_bridge(container: Any) -> None:
        run_bridge("DEL", container)

    def run_plugin(command: str, container: Any) -> None:
        output = runtime.call_plugin(command, network, container, prevResult=container.result)
        assert "code" not in output, output

    containers = [runtime.create_container() for _ in range(container_count)]
    time_calls("bridge ADD", add_to_bridge, containers, concurrency)
    time_calls("blocknat ADD", lambda container: run_plugin("ADD", container), containers, concurrency)
    for container in containers:
        container.open_flow()
    time_calls("blocknat CHECK", lambda container: run_plugin("CHECK", container), containers, concurrency)
    time_calls("blocknat DEL", lambda container: run_plugin("DEL", container), containers, concurrency)
    time_calls("bridge DEL", delete_from_bridge, containers, concurrency)
    dev_cluster.wait_until(lambda: not runtime.list_vms())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--concurrency", type=int, default=100, help="the number of calls at once")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = attachments.start_region(dev_cluster.DevCluster(directory), "auto")
        try:
            runtime = cni_runtime.Runtime(cluster, pathlib.Path(directory, "runtime"), client_path=None)
            with runtime.resources:
                measure_calls(runtime, 20, 1)
                measure_calls(runtime, options.concurrency, options.concurrency)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
