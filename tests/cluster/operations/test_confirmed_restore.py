"""A restore that the CLI has confirmed is durable, and one that has failed does not run later."""

import contextlib
import json

from api_session import ApiSession
from dev_cluster import wait_until
from installed_cluster import InstalledCluster
from preload_library import build_preload_library
from repository import BINARY_DIRECTORY

# The main thread's next fsync takes 2 s if DIRECTORY has a file named after the process ID.
SLOW_SYNC_SOURCE = """
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%d", DIRECTORY, getpid());
  if (gettid() == getpid() && unlink(path) == 0) sleep(2);
  return syscall(SYS_fsync, descriptor);
}
"""


def test_restore_survives_the_loss_of_the_controller_that_confirmed_it(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as cluster:
        admin = cluster.deploy().admin

        def run_until_success(*arguments):
            def run_cli():
                with contextlib.suppress(AssertionError):  # The controllers elect a leader.
                    return admin.run_cli(*arguments) or True
                return False
            return wait_until(run_cli, timeout=60)

        run_until_success("backup", "save", "region.backup")
        run_until_success("delete", "vm", "vm-0")
        epoch = wait_until(lambda: cluster.get_status().get("revision"), timeout=60)["epoch"]
        admin.run_cli("--server", admin.address, "backup", "restore", "region.backup", "--yes")
        admin.kill_daemon()
        wait_until(lambda: cluster.get_status().get("revision", {}).get("epoch", 0) > epoch, timeout=60)

        wait_until(lambda: "vm-0" in run_until_success("get", "vms", "-o", "json"), description="the restored VM")


def test_failed_restore_does_not_run_when_a_partition_ends(cluster, tmp_path):
    def run_until_success(*arguments, **options):
        def run_cli():
            result = cluster.run_cli(*arguments, "-o", "json", check=False, **options)
            return result.returncode == 0 and json.loads(result.stdout)
        return wait_until(run_cli, timeout=60)

    cluster.run_cli("backup", "save", tmp_path / "region.backup")
    addresses = ", ".join(node["address"] for name, node in cluster.get_nodes().items() if name != "controller-0")
    session = ApiSession(cluster)
    session.get("/v1/status")
    cluster.run_in("controller-0", "nft", "-f", "-", input=f"""table inet fault {{
        chain input {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}
        chain output {{ type filter hook output priority 0; ip daddr {{ {addresses} }} drop; }}
    }}""")
    # For another second, the controller takes its peers for reachable.
    with contextlib.suppress(TimeoutError):
        session.send_request("POST", "/v1/restore?confirm=true", (tmp_path / "region.backup").read_bytes(), 503)
    run_until_success("apply", "-f", "-", "--yes",
                      input=json.dumps({"gateways": [{"name": "after", "addresses": ["203.0.113.200"]}]}))

    cluster.run_in("controller-0", "nft", "delete", "table", "inet", "fault")

    wait_until(lambda: cluster.get_metric("controller-0", "blocknat_store_member_voting") == 1, timeout=60)

    def read_current_gateways():
        """Until the cold start has a leader, the CLI warns and prints an answer that may be out of date."""
        result = cluster.run_cli("get", "gateways", "-o", "json", check=False)
        return result.returncode == 0 and "out of date" not in result.stderr and json.loads(result.stdout)["gateways"]

    assert "after" in [gateway["name"] for gateway in wait_until(read_current_gateways, timeout=60)]


def test_restore_waits_for_controllers_that_save_their_promise_slowly(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.environment["LD_PRELOAD"] = str(
        build_preload_library(tmp_path / "slow-sync.so", SLOW_SYNC_SOURCE, DIRECTORY=f'"{tmp_path}"'))
    cluster.start("--hosts", 1, "--borders", 1)
    cluster.run_cli("backup", "save", tmp_path / "region.backup")
    nodes = cluster.get_nodes()
    results = []

    # A stalled controller can fail one request. The CLI would repeat it without the delay.
    while len(results) < 3 and not any(result.get("started") for result in results):
        wait_until(lambda: all(cluster.get_metric(f"controller-{index}", "blocknat_store_member_voting")
                               for index in range(3)), timeout=60)
        for name in "controller-1", "controller-2":
            (tmp_path / str(nodes[name]["pid"])).touch()
        results.append(ApiSession(cluster).send_request(
            "POST", "/v1/restore?confirm=true", (tmp_path / "region.backup").read_bytes(), expected_status=None))

    assert results[-1].get("started"), results
