#!/usr/bin/python3
"""Prepares and starts the region's runs on separate machines (docs/performance/separate-machines.md).

`run` needs only the standard library and the directory that `pack` has written.
"""

import argparse
import contextlib
import os
import resource
import shutil
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
PROGRAMS = ["blocknat", "blocknat-sim", *(f"blocknat-{role}{suffix}" for role in ("agent", "border", "controller")
                                          for suffix in ("", "-sim"))]
TOOLS = ["etcd", "ip", "tc", "nft"]
# The machines have their own C library, which must match their dynamic loader.
SYSTEM_LIBRARIES = ("libc.so", "libm.so", "libdl.so", "libpthread.so", "libresolv.so", "librt.so")
COMMON_ARGUMENTS = ["--rack-network=10.200.0.0/16", "--compress-bundles", "--switch-interval=8ms",
                    "--batch-interval=4ms"]
ARGUMENTS_BY_RUN = {
    "deployed-faults": ["--packet-path=tap", "--border-argument=--xdp=on", "--border-argument=--workers=3"],
    "grown": ["--agent-argument=--batch-interval=8ms", "--border-argument=--batch-interval=4ms",
              "--border-argument=--workers=6"]}
# Three controllers, three borders, one machine of routers, and one of hosts for each zone.
REHEARSAL_MACHINE_COUNT = 10
REHEARSAL_RATE = 300


def pack_files(directory: Path) -> None:
    """Copies the programs, the tools and their libraries to `directory`, and creates the run's certificates."""
    sources = [REPOSITORY_DIRECTORY / "build/bin" / name for name in PROGRAMS]
    sources += [Path(shutil.which(name) or sys.exit(f"{name} is not installed")) for name in TOOLS]
    for name in "bin", "lib":
        (directory / name).mkdir(parents=True)
    for source in sources:
        shutil.copy(source, directory / "bin")
        for line in subprocess.run(["ldd", source], capture_output=True, text=True).stdout.splitlines():
            if "=> /" in line and not line.split()[0].startswith(SYSTEM_LIBRARIES):
                shutil.copy(line.split()[2], directory / "lib")
    subprocess.run([directory / "bin/blocknat", "sim", "credentials", directory / "credentials"], check=True)


def merge_arguments(name: str, extra_arguments: list[str]) -> list[str]:
    """Returns the run's arguments, in which each `--option=value` of `extra_arguments` replaces that option's."""
    replaced_options = {argument.rpartition("=")[0] for argument in extra_arguments} - {""}
    return [argument for argument in COMMON_ARGUMENTS + ARGUMENTS_BY_RUN[name]
            if argument.rpartition("=")[0] not in replaced_options] + extra_arguments


def run_machine(options: argparse.Namespace, extra_arguments: list[str]) -> int:
    """Runs this machine's part. Machine 0 writes report.json, and a failed run keeps the nodes' logs."""
    directory = options.directory.resolve()
    options.output.mkdir(parents=True, exist_ok=True)
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with (options.output / f"machine-{options.machine_index}.log").open("w") as log:
        return subprocess.call(
            [directory / "bin/blocknat", "sim", "run",
             options.scenario or REPOSITORY_DIRECTORY / f"scenarios/region/{options.name}.yaml",
             "--machines", ",".join(map(socket.gethostbyname, options.machines.split(","))),
             "--machine-index", str(options.machine_index), "--credentials", directory / "credentials",
             "--report", options.output / "report.json", *merge_arguments(options.name, extra_arguments)],
            stdout=log, stderr=log,
            env=os.environ | {"PATH": f"{directory}/bin:{os.environ['PATH']}", "LD_LIBRARY_PATH": f"{directory}/lib"})


@contextlib.contextmanager
def create_namespace() -> Iterator[int]:
    """Yields the ID of a process in a new network namespace."""
    with subprocess.Popen(["unshare", "--net", "sh", "-c", "ip link set lo up && echo && cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        process.stdout.readline()
        yield process.pid


def get_command_prefix(process_id: int) -> list[str]:
    return ["nsenter", "--net", "--target", str(process_id)]


def run_ip_commands(process_id: int, *commands: str) -> None:
    subprocess.run([*get_command_prefix(process_id), "ip", "-batch", "-"], input="\n".join(commands), text=True,
                   check=True)


def write_small_scenario(name: str, path: Path) -> float:
    """Writes the scenario with 12 hosts and the same faults, and returns the --rate-scale for it."""
    import yaml
    scenario = yaml.safe_load((REPOSITORY_DIRECTORY / f"scenarios/region/{name}.yaml").read_text())
    scenario["topology"] |= {"hosts": 12, "borders": 3}
    scenario["topology"]["tenants"][0] |= {"count": 4, "vms": 48}
    for fault in scenario["faults"]:
        if fault["target"] == "host":
            fault["count"] = 1
    path.write_text(yaml.safe_dump(scenario))
    return float(REHEARSAL_RATE / sum(traffic["rate"] for traffic in scenario["traffic"]))


def rehearse_run(options: argparse.Namespace, extra_arguments: list[str]) -> int:
    """Runs a small version of a run, with a network namespace as each machine. Requires root."""
    options.output.mkdir(parents=True, exist_ok=True)
    scenario_path = options.output / "scenario.yaml"
    rate_scale = write_small_scenario(options.name, scenario_path)
    addresses = [f"192.0.2.{index + 1}" for index in range(REHEARSAL_MACHINE_COUNT)]
    with contextlib.ExitStack() as stack:
        bridge = stack.enter_context(create_namespace())
        run_ip_commands(bridge, "link add br0 up type bridge")
        launchers = []
        for index, address in enumerate(addresses):
            machine = stack.enter_context(create_namespace())
            run_ip_commands(bridge, f"link add port{index} up master br0 type veth peer eth0 netns {machine}")
            run_ip_commands(machine, f"address add {address}/24 dev eth0", "link set eth0 up")
            launchers.append(stack.enter_context(subprocess.Popen(
                [*get_command_prefix(machine), __file__, "run", options.directory, options.name, options.output,
                 "--machines", ",".join(addresses), "--machine-index", str(index), "--scenario", scenario_path,
                 f"--rate-scale={rate_scale}", *extra_arguments])))
        exit_status = max(abs(launcher.wait()) for launcher in launchers)
    print((options.output / "machine-0.log").read_text(), end="")
    return exit_status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("pack", help=pack_files.__doc__).add_argument("directory", type=Path, help="a new directory")
    run = commands.add_parser("run", help=run_machine.__doc__, allow_abbrev=False)
    for command in run, commands.add_parser("rehearse", help=rehearse_run.__doc__, allow_abbrev=False):
        command.add_argument("directory", type=Path, help="written by pack")
        command.add_argument("name", choices=ARGUMENTS_BY_RUN)
        command.add_argument("output", type=Path, help="a directory for the log and the report")
        command.epilog = "Unknown options go to `blocknat sim run`."
    run.add_argument("--machines", required=True, help="names or addresses, separated by commas")
    run.add_argument("--machine-index", type=int, required=True)
    run.add_argument("--scenario", type=Path, help="replaces the run's own")
    options, extra_arguments = parser.parse_known_args()
    if options.command == "pack":
        pack_files(parser.parse_args().directory)
        return 0
    return (run_machine if options.command == "run" else rehearse_run)(options, extra_arguments)


if __name__ == "__main__":
    sys.exit(main())
