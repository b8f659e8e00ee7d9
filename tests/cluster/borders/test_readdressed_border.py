"""The only border moves to another address, and keeps its name."""

import json
import pathlib
import time

from dev_cluster import wait_until


def test_only_border_leaves_while_its_replacement_runs(create_cluster):
    cluster = create_cluster().start("--borders", 2, "--hosts", 2)
    spare = cluster.get_nodes()["border-1"]
    command = pathlib.Path(f"/proc/{spare['pid']}/cmdline").read_text().split("\0")[:-1]
    wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_witnesses"), timeout=60)
    cluster.run_cli("delete", "border", "border-1", "--wait")
    wait_until(lambda: "not found" in cluster.run_cli("border", "confirm-down", "border-1", check=False).stderr,
               60, "the removal of border-1 to settle")
    cluster.run_cli("dev", "power-off", "border-0", "border-1")
    cluster.spawn_in("border-1", *(
        argument.replace("credentials/border-1", "credentials/border-0").replace("disks/border-1", "disks/spare")
        for argument in command))
    cluster.run_cli("delete", "border", "border-0", "--yes")

    def is_successful(*arguments):
        return cluster.run_cli(*arguments, check=False).returncode == 0

    manifest_path = cluster.directory / "border.json"
    manifest_path.write_text(json.dumps({"borders": [{"name": "border-0", "underlay": spare["address"]}]}))
    # Without the witnesses, the membership change takes 40 s.
    deadline = time.monotonic() + 60
    is_confirmed = False
    while not is_successful("apply", "-f", manifest_path):
        assert time.monotonic() < deadline, f"border-0 is still a member (is_confirmed={is_confirmed})"
        is_confirmed = is_confirmed or is_successful("border", "confirm-down", "border-0")
        time.sleep(1)
