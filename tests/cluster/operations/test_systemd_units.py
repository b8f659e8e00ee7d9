"""The Debian package and its units, under systemd on an emulated machine. The tests share it, and run in order."""

import contextlib
import json
import os
import re

import pytest

from dev_cluster import wait_until
from emulated_machine import EmulatedMachine, build_package, ensure_image
from repository import REPOSITORY_DIRECTORY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creating the machine's disk requires root")

TIMEOUT_S = 180
REGION = {
    "hosts": [{"name": "host-0", "underlay": "192.0.2.2"}],
    "gateways": [{"name": "shop", "tenant": "shop", "addresses": ["203.0.113.1"]}],
    "vms": [{"name": "web", "gateway": "shop", "host": "host-0", "address": "10.0.0.5", "interface": "web0"}]}


@pytest.fixture(scope="module")
def machine(tmp_path_factory):
    """Runs a controller and an agent, whose state directories are outside their units' defaults."""
    directory = tmp_path_factory.mktemp("machine")
    package = build_package(directory)
    with contextlib.closing(EmulatedMachine(ensure_image(package), directory, [package])) as started:
        started.run_script("""
            dpkg --install /input/*.deb
            ip link add underlay up type dummy; for host in 1 2 3; do ip address add 192.0.2.$host/24 dev underlay; done
            ip netns add guest; ip link add web0 up type veth peer name eth0 netns guest
            blocknat cluster init --name c0 --member c0=192.0.2.1 --state-directory /srv/blocknat
            systemctl start blocknat-controller""")
        wait_until(lambda: started.try_script(f"echo '{json.dumps(REGION)}' | blocknat apply -f -")[0] == 0, TIMEOUT_S)
        started.run_script("""
            blocknat token create agent host-0 | blocknat join - --underlay 192.0.2.2 --state-directory /home/operator
            systemctl start blocknat-agent""")
        wait_until(lambda: "vm=web attached" in read_journal(started, "agent"), TIMEOUT_S)
        yield started


def get_property(machine, role, name):
    return machine.run_script(f"systemctl show --value --property {name} blocknat-{role}").strip()


def read_journal(machine, role, priority="debug"):
    return machine.run_script(f"journalctl --sync; journalctl --output cat --unit blocknat-{role} -p {priority}")


def list_guards(machine):
    return machine.try_script("pgrep --exact blocknat-guard")[1].split()


@contextlib.contextmanager
def append_option(machine, role, line):
    machine.run_script(f"echo '{line}' >>/etc/blocknat/{role}.conf")
    yield
    machine.run_script(f"sed -i '$d' /etc/blocknat/{role}.conf")


def test_daemons_write_to_their_state_directories_and_keep_the_sandbox(machine):
    machine.run_script("test -d /srv/blocknat/controller/store; test -f /home/operator/agent/agent.lock")
    process_id = get_property(machine, "controller", "MainPID")

    assert "Read-only" in machine.try_script(f"nsenter --mount --target {process_id} touch /srv/other")[1]


def test_journal_has_the_priority_of_each_line(machine):
    machine.run_script("ip link set web0 down; ip link set web0 name renamed")
    wait_until(lambda: "vm=web waits for its interface" in read_journal(machine, "agent", "warning"), TIMEOUT_S)
    machine.run_script("ip link set renamed name web0 up")

    assert "vm=web attached" not in read_journal(machine, "agent", "notice")
    assert re.search("^vm=web attached", read_journal(machine, "agent", "info"), re.MULTILINE)


def test_start_fails_without_a_configuration_or_with_a_wrong_one(machine):
    assert machine.try_script("systemctl start blocknat-border")[0] != 0
    machine.run_script("blocknat token create border border-0 | blocknat join - --underlay 192.0.2.3")

    with append_option(machine, "border", 'no-such-option = "1"'):
        assert machine.try_script("systemctl start blocknat-border")[0] != 0
        machine.run_script("systemctl stop blocknat-border")

    assert "no-such-option" in read_journal(machine, "border", "err")
    machine.run_script("""sysctl net.ipv4.ip_forward=1; echo 'fast-path = "off"' >>/etc/blocknat/border.conf
                          systemctl start blocknat-border; systemctl kill --signal KILL blocknat-border
                          systemctl stop blocknat-border""")


def test_reload_returns_its_outcome(machine):
    process_id = get_property(machine, "agent", "MainPID")

    with append_option(machine, "agent", 'no-such-option = "1"'):
        assert machine.try_script("systemctl reload blocknat-agent")[0] != 0
    # The check accepts this address, and the new program returns to the previous one.
    with append_option(machine, "agent", 'metrics = "198.51.100.1"'):
        assert machine.try_script("systemctl reload blocknat-agent")[0] != 0
    machine.run_script("systemctl reload blocknat-agent")

    assert read_journal(machine, "agent").count("live handover complete") == 2
    assert get_property(machine, "agent", "MainPID") == process_id


def test_watchdog_replaces_only_an_agent_that_has_stopped(machine):
    first_time = get_property(machine, "agent", "WatchdogTimestampMonotonic")
    wait_until(lambda: get_property(machine, "agent", "WatchdogTimestampMonotonic") != first_time, TIMEOUT_S)
    assert get_property(machine, "agent", "NRestarts") == "0"
    guards = list_guards(machine)

    machine.run_script(f"kill -STOP {get_property(machine, 'agent', 'MainPID')}")

    wait_until(lambda: get_property(machine, "agent", "NRestarts") == "1", TIMEOUT_S)
    assert "Watchdog timeout" in read_journal(machine, "agent")
    assert list_guards(machine) == guards


def test_manuals_rule_lets_libvirts_hook_run_a_cli_in_usr_local(machine):
    [commands] = re.findall(r"```sh\n([^`]*apparmor[^`]*)```", (REPOSITORY_DIRECTORY / "docs/libvirt.md").read_text())
    machine.run_script("""
        mkdir -p /etc/libvirt/hooks; cp /usr/bin/blocknat /usr/local/bin/
        printf '#!/bin/sh\\n/usr/local/bin/blocknat --version\\n' >/etc/libvirt/hooks/qemu
        chmod +x /etc/libvirt/hooks/qemu; apparmor_parser --replace /etc/apparmor.d/usr.sbin.libvirtd""")
    assert "Permission denied" in machine.try_script("aa-exec --profile libvirtd /etc/libvirt/hooks/qemu")[1]

    machine.run_script(commands)

    machine.run_script("aa-exec --profile libvirtd /etc/libvirt/hooks/qemu")


def test_guard_outlasts_a_stop_and_ends_with_the_package(machine):
    [guard] = list_guards(machine)

    machine.run_script("systemctl stop blocknat-agent")
    assert list_guards(machine) == [guard]

    machine.run_script("dpkg --remove blocknat")
    wait_until(lambda: not list_guards(machine), TIMEOUT_S)
