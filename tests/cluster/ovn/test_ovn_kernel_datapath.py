"""The connector with Open vSwitch's kernel datapath and under systemd, on an emulated machine with Debian's kernel."""

import contextlib
import json
import os

import pytest

from dev_cluster import wait_until
from emulated_machine import EmulatedMachine, build_package, ensure_image
from repository import REPOSITORY_DIRECTORY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creating the machine's disk requires root")

PACKAGES = ["busybox", "ethtool", "openvswitch-switch", "ovn-central", "ovn-host", "python3-jsonschema",
            "python3-openvswitch", "python3-pytest", "python3-yaml"]
TIMEOUT_S = 300
SUITE_TIMEOUT_S = 1800
REGION = {"hosts": [{"name": "host-0", "underlay": "192.0.2.2"}],
          "gateways": [{"name": "shop", "addresses": ["203.0.113.1"]}]}


@pytest.fixture(scope="module")
def machine(tmp_path_factory):
    directory = tmp_path_factory.mktemp("machine")
    package = build_package(directory)
    input_paths = [package, *(REPOSITORY_DIRECTORY / name for name in ("deploy", "docs", "setup.cfg", "tests"))]
    with contextlib.closing(EmulatedMachine(ensure_image(package, PACKAGES), directory, input_paths)) as started:
        started.run_script("dpkg --install /input/*.deb; modprobe -a openvswitch vport-geneve nf_nat")
        yield started


def test_units_attach_a_port_and_ovn_gets_the_geneve_port_after_the_agent(machine):
    def wait_for_script(script):
        wait_until(lambda: machine.try_script(script)[0] == 0, TIMEOUT_S, script)

    machine.run_script("""
        ip link add underlay up type dummy; for host in 1 2; do ip address add 192.0.2.$host/24 dev underlay; done
        blocknat cluster init --name c0 --member c0=192.0.2.1
        systemctl start blocknat-controller openvswitch-switch ovn-central ovn-host""")
    wait_for_script(f"echo '{json.dumps(REGION)}' | blocknat apply -f -")
    machine.run_script("""
        blocknat token create agent host-0 | blocknat join - --underlay 192.0.2.2
        blocknat token create orchestrator ovn | blocknat join - --config-directory /etc/blocknat/ovn
        systemctl start blocknat-agent blocknat-ovn-central blocknat-ovn-chassis
        ovs-vsctl set Open_vSwitch . external_ids:ovn-remote=unix:/run/ovn/ovnsb_db.sock \
          external_ids:ovn-encap-type=geneve external_ids:ovn-encap-ip=192.0.2.2
        ovn-sbctl chassis-add other geneve 192.0.2.9
        ovn-nbctl lr-add router -- lrp-add router inside 02:00:00:00:00:01 10.0.0.1/24 -- ls-add net \
          -- lsp-add net peer -- lsp-set-type peer router -- lsp-set-addresses peer router \
          -- lsp-set-options peer router-port=inside \
          -- lsp-add net web -- lsp-set-addresses web '02:00:00:00:00:05 10.0.0.5'
        blocknat-ovn set-gateway router shop
        ip netns add guest; ip link add web0 up type veth peer name eth0 netns guest
        ovs-vsctl wait-until Bridge br-int
        ovs-vsctl add-port br-int web0 -- set Interface web0 external_ids:iface-id=web""")

    wait_for_script("journalctl --unit blocknat-agent | grep 'vm=ovn-web attached.*path=direct'")
    wait_for_script("ip link show up genev_sys_6081 | grep UP")
    machine.run_script("systemctl stop 'blocknat-*' 'ovn-*' openvswitch-switch")


@pytest.mark.timeout(SUITE_TIMEOUT_S)
def test_suite_passes(machine):
    machine.console.settimeout(SUITE_TIMEOUT_S)
    print(machine.run_script("""cd /input; BLOCKNAT_BIN_DIR=/usr/bin OVN_DATAPATH_TYPE=system python3 -m pytest -q \
        --tb=short --show-capture=no -k 'not demo' tests/cluster/ovn/test_ovn_egress.py \
        tests/cluster/ovn/test_ovn_isolation.py"""))
