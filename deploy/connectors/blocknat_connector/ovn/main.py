"""The command line of blocknat-ovn."""

import argparse
import logging
import os
import pathlib
import re
import sys
import tempfile

from blocknat_connector.api import Api
from blocknat_connector.commands import CommandError
from blocknat_connector.ovn import central, chassis, northbound, settings
from blocknat_connector.ovn.database import Database, configure_tls, retry_until_reachable
from blocknat_connector.ovn.declarations import Declarations


def parse_prefix(text: str) -> str:
    """Leaves room for a UUID in a VM's name."""
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,26}", text):
        raise argparse.ArgumentTypeError("must be 1 to 27 letters, digits, '.', '_' or '-', starting with neither sign")
    return text


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="blocknat-ovn", description="Gives the VMs behind OVN's routers a gateway.")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")

    def add_remote(command: argparse.ArgumentParser, option: str, variable: str, default: str) -> None:
        command.add_argument(option, default=os.environ.get(variable) or default, metavar="REMOTES",
                             help=f"default: ${variable}, or {default}")

    def add_command(name: str, description: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=description, description=description)
        add_remote(command, "--northbound", "OVN_NB_DB", "unix:/run/ovn/ovnnb_db.sock")
        for option in "private-key", "certificate", "ca-cert":
            command.add_argument(f"--{option}", metavar="FILE", help="for an ssl: remote")
        return command

    command = add_command("set-gateway", "send a router's egress through a blocknat gateway")
    command.add_argument("router", help="its name, UUID or Neutron ID")
    command.add_argument("gateway")
    add_command("unset-gateway", "return a router to OVN's SNAT").add_argument("router")
    add_command("list", "list the routers that have a gateway")
    command = add_command("central", "keep the northbound database and the VMs current; run it beside ovn-northd")
    add_remote(command, "--southbound", "OVN_SB_DB", "unix:/run/ovn/ovnsb_db.sock")
    command.add_argument("--context", default="", metavar="FILE", help="of blocknat, with an orchestrator's credential")
    command.add_argument("--vm-prefix", default="ovn-", type=parse_prefix,
                         help="of the VMs' names; each OVN deployment of a region needs its own (default: ovn-)")
    description = "connect this chassis's VMs to its agent; run it beside ovn-controller"
    add_remote(commands.add_parser("chassis", help=description, description=description), "--switch", "OVS_DB",
               "unix:/run/openvswitch/db.sock")
    return parser


def run_chassis(arguments: argparse.Namespace) -> None:
    """Takes the southbound database and its credential from the settings of ovn-controller."""
    switch = retry_until_reachable(lambda: Database(arguments.switch, "Open_vSwitch", chassis.SWITCH_COLUMNS))
    retry_until_reachable(switch.wait_until_current)
    if not (remotes := chassis.get_switch_settings(switch).get("ovn-remote", "")):
        raise CommandError("Open vSwitch has no external_ids:ovn-remote, so this host is no OVN chassis")
    for row in switch.rows["SSL"].values():
        configure_tls(row["private_key"], row["certificate"], row["ca_cert"])
    southbound = retry_until_reachable(lambda: Database(remotes, "OVN_Southbound", chassis.SOUTHBOUND_COLUMNS))
    chassis.ChassisReconciler(switch, southbound).reconcile_forever()


def run_northbound_command(arguments: argparse.Namespace) -> None:
    if arguments.private_key or arguments.certificate or arguments.ca_cert:
        if not (arguments.private_key and arguments.certificate and arguments.ca_cert):
            raise ValueError("--private-key, --certificate and --ca-cert must be given together")
        configure_tls(arguments.private_key, arguments.certificate, arguments.ca_cert)
    if arguments.command == "central":
        database = retry_until_reachable(
            lambda: Database(arguments.northbound, northbound.DATABASE_NAME, northbound.COLUMNS, leader_only=True))
        southbound = retry_until_reachable(
            lambda: Database(arguments.southbound, "OVN_Southbound", central.SOUTHBOUND_COLUMNS))
        with tempfile.TemporaryDirectory() as directory:
            declarations = Declarations(Api(arguments.context), arguments.vm_prefix, pathlib.Path(directory, "renewal"))
            central.Central(database, southbound, declarations).reconcile_forever()
    elif arguments.command == "set-gateway":
        settings.set_gateway(arguments.northbound, arguments.router, arguments.gateway)
    elif arguments.command == "unset-gateway":
        settings.unset_gateway(arguments.northbound, arguments.router)
    else:
        for router, gateway, port_count, warnings in settings.list_gateways(arguments.northbound):
            print(f"router={router!r} gateway={gateway!r} ports={port_count}",
                  *(f"  warning: {warning}" for warning in warnings), sep="\n")


def main() -> None:
    arguments = build_parser().parse_args()
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s" if "JOURNAL_STREAM" in os.environ
                        else "%(asctime)s %(levelname)s %(message)s")
    try:
        if arguments.command == "chassis":
            run_chassis(arguments)
        else:
            run_northbound_command(arguments)
    except (CommandError, ValueError, OSError) as error:
        sys.exit(f"error: {error}")
