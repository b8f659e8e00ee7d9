#!/usr/bin/python3
"""Saves the files that the built programs write, for the tests of released formats. Run it once per release."""

import argparse
import contextlib
import json
import pathlib
import shutil
import socket
import struct
import subprocess
import sys
import tempfile

from scapy.layers.inet import IP, TCP

FORMATS_DIRECTORY = pathlib.Path(__file__).resolve().parent
sys.path += [str(FORMATS_DIRECTORY.parent / name) for name in ("support", "cluster/support")]

from dev_cluster import wait_until  # noqa: E402
from installed_cluster import InstalledCluster  # noqa: E402
from repository import BINARY_DIRECTORY  # noqa: E402

MAIL_RULE = {"protocol": "tcp", "ports": 25}
MANIFEST = {
    "settings": {"denied_destinations": [MAIL_RULE]},
    "address_pools": [{"name": "public", "prefixes": ["203.0.113.128/25"]}],
    "tenants": [{"name": "other", "max_vms": 200}],
    "vm_limits": [{"name": "crawler", "max_connection_rate": 50}],
    "gateways": [{"name": "blog", "tenant": "other", "address_pool": "public", "address_count": 2,
                  "max_bandwidth_per_vm": "100Mbit", "exempt_destinations": [MAIL_RULE],
                  "mapping": "endpoint_independent",
                  "tenant_rules": {"denied_destinations": [{"address": "192.0.2.0/24"}]}}],
}
SOURCE_RULE_PATCH = {"addresses": ["203.0.113.1", "203.0.113.2"],
                     "source_rules": [{"addresses": ["203.0.113.2"], "destinations": [{"address": "192.0.2.0/24"}]}]}


def create_usage(cluster):
    """Sends SYNs as vm-0, in the format of src/protocol/link.h, until the controllers have counted one."""
    packet = bytes(IP(src="10.0.0.5", dst="198.51.100.1") / TCP(dport=443, flags="S"))

    def is_counted():
        vm.sendto(struct.pack("!BBHI", 1, 1, len(packet), 1) + packet, (cluster.host.address, 7420))
        return cluster.admin.get_committed_flow_count()

    with socket.socket(type=socket.SOCK_DGRAM) as vm:
        vm.bind((f"{cluster.prefix}.4.1", 7420))
        wait_until(is_counted, timeout=60)


def build_history(cluster):
    """A restore puts a checkpoint into the log, and takes a block through every state."""
    admin = cluster.admin
    revoked_lease_ids = wait_until(cluster.get_lease_ids)
    admin.run_cli("backup", "save", "first.backup")
    admin.run_cli("backup", "restore", "first.backup", "--yes")
    wait_until(lambda: cluster.get_status().get("ready") and cluster.get_lease_ids() - revoked_lease_ids, timeout=60)
    cluster.apply(MANIFEST)
    admin.run_cli("patch", "host", "host-0", "--patch", '{"zone": "a"}')
    admin.run_cli("patch", "gateway", "shop", "--patch", json.dumps(SOURCE_RULE_PATCH))
    create_usage(cluster)
    admin.run_cli("certificate", "revoke", "viewer", "alice")
    cluster.wait_until_healthy()


def save_cluster(cluster, output_directory):
    admin = cluster.admin
    expected = {
        "lease_ids": sorted(cluster.get_lease_ids()),
        "backup": admin.get_json("backup", "save", output_directory / "region.backup"),
        "change_count": len(admin.get_json("changes")["changes"]),
        "resources": cluster.list_resources(),
    }
    (output_directory / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")
    for machine in cluster.machines:
        machine.kill_daemon()
    shutil.copy(cluster.border.state_directory / "border/border.state", output_directory)
    for name in ("declaration", "usage"):
        shutil.copy(cluster.host.state_directory / "agent" / name, output_directory)
    shutil.copytree(admin.state_directory / "controller/usage", output_directory / "usage-records",
                    ignore=shutil.ignore_patterns("*-shm"))
    shutil.copy(admin.config_directory / "controller/credentials/identities.json", output_directory)
    subprocess.run(["tar", "--create", "--gzip", "--exclude=*.tmp",
                    "--file", output_directory / "controller.tar.gz", "controller"],
                   cwd=admin.state_directory, check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version")
    output_directory = FORMATS_DIRECTORY / parser.parse_args().version
    output_directory.mkdir()
    with tempfile.TemporaryDirectory() as directory, \
            contextlib.closing(InstalledCluster(BINARY_DIRECTORY, pathlib.Path(directory))) as cluster:
        build_history(cluster.deploy())
        save_cluster(cluster, output_directory)
    subprocess.run([BINARY_DIRECTORY / "agent_test", "--gtest_also_run_disabled_tests",
                    "--gtest_filter=*RecordsTheStateOfThisRelease"], cwd=output_directory, check=True)


if __name__ == "__main__":
    main()
