"""The steps of scripts/demo-ovn."""

import argparse
import os
import subprocess
import tempfile

from dev_cluster import DevCluster, wait_until
from ovn_flows import open_flow, wait_for_ping
from ovn_region import CONNECTOR, PUBLIC_ADDRESSES, Guest, OvnRegion, Router
from repository import REPOSITORY_DIRECTORY
from tcp_pairs import SERVER_ADDRESS


def print_heading(text):
    print(f"\n== {text}", flush=True)


def show_source(guest, expected_address):
    open_flow(guest, source_address=expected_address)
    output = guest.run_program("curl", "-sS", "--noproxy", "*", "-m20", f"http://{SERVER_ADDRESS}/").stdout.strip()
    print(f"{guest.name} ({guest.address} on {guest.host})$ curl http://{SERVER_ADDRESS}/\n    {output}")
    assert f"{expected_address}:" in output


def run_connector(region, *arguments):
    print("$ blocknat-ovn", *arguments)
    print(region.run_connector(*arguments).stdout, end="")


def run_steps(region):
    region.cluster.spawn_in("internet", "/usr/bin/python3", REPOSITORY_DIRECTORY / "scripts/demo_server.py").wait()
    shop, lab = Router(region), Router(region)
    web, database = Guest(shop, "10.0.0.5", name="web"), Guest(shop, "10.0.1.5", "host-1", name="database")
    build = Guest(lab, "10.0.0.5", name="build")
    print_heading("OVN's own SNAT, on the gateway chassis")
    show_source(database, shop.snat_address)

    print_heading("Each router gets a gateway. Two tenants have the same private address")
    run_connector(region, "set-gateway", shop.id, "shop")
    run_connector(region, "set-gateway", lab.id, "lab")
    for guest, gateway in (web, "shop"), (database, "shop"), (build, "lab"):
        show_source(guest, PUBLIC_ADDRESSES[gateway])
    print(region.cluster.run_cli("get", "vms").stdout, end="")

    print_heading("East-west routing still works")
    wait_for_ping(web, database.address)
    print(f"web reaches {database.address} on the other chassis")

    print_heading("web migrates to host-1 with its flow")
    flow = open_flow(web)
    public_endpoint = flow.public_endpoint
    web.prepare_migration("host-1")
    web.select_host("host-1")
    web.bind_port("host-1")
    wait_until(lambda: region.list_vms()[web.vm_name]["host"] == "host-1")
    web.unplug_interface("host-0")
    wait_until(flow.passes_reply)
    print("a reply to {}:{} reaches it there".format(*public_endpoint))

    print_heading("Removing the setting restores OVN's SNAT")
    run_connector(region, "unset-gateway", lab.id)
    show_source(build, lab.snat_address)
    run_connector(region, "list")
    return web, database, build


def main():
    parser = argparse.ArgumentParser(prog="scripts/demo-ovn")
    parser.add_argument("--keep", action="store_true", help="start a shell at the end")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = DevCluster(directory)
        print_heading("Starting blocknat, and OVN with two chassis")
        try:
            with OvnRegion(cluster) as region:
                guests = run_steps(region.start())
                print_heading("Passed")
                if arguments.keep:
                    print("This shell has blocknat, blocknat-ovn, ovn-nbctl and ovn-sbctl. Its end stops them all.")
                    print("For Open vSwitch: OVS_RUNDIR=$OVN_RUNDIR/host-0 blocknat dev exec host-0 -- ovs-vsctl show")
                    for guest in guests:
                        print(f"To enter {guest.name}: nsenter --net={guest.namespace.path}", flush=True)
                    subprocess.run([os.environ.get("SHELL", "sh")], env={
                        **region.environment, "PATH": f"{CONNECTOR.parent}:{region.environment['PATH']}"})
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
