"""The CNI plugin's answers to input that it rejects before it changes anything."""

import json
import subprocess

import pytest

from cni_runtime import PLUGIN

CONFIG = {"cniVersion": "1.0.0", "name": "pods", "type": "blocknat-cni", "gateway": "shop",
          "prevResult": {"interfaces": [{"name": "eth0", "sandbox": "/netns"}],
                         "ips": [{"interface": 0, "address": "10.0.0.2/24"}]}}


def run_plugin(tmp_path, config, **variables):
    if isinstance(config, dict):
        config = json.dumps({key: value for key, value in (CONFIG | config).items() if value is not None}
                            | {"context": str(tmp_path / "context.yaml")})
    environment = {"CNI_COMMAND": "ADD", "CNI_CONTAINERID": "id", "CNI_NETNS": str(tmp_path / "missing"),
                   "CNI_IFNAME": "eth0", **variables}
    result = subprocess.run([PLUGIN], input=config, env=environment, capture_output=True, text=True, timeout=60)
    return result.returncode, json.loads(result.stdout or "{}")


@pytest.mark.parametrize("config, variables, code, cause", [
    ("{", {}, 6, "invalid JSON"),
    ("[]", {}, 6, "not a JSON object"),
    pytest.param(" " * (5 << 20), {}, 5, "size limit", id="large"),
    ({"cniVersion": "0.2.0"}, {}, 1, "ADD needs 0.3.0 to 1.1.0"),
    ({"cniVersion": "2.0.0"}, {}, 1, '"2.0.0"'),
    ({"cniVersion": "0.3.1"}, {"CNI_COMMAND": "CHECK"}, 1, "CHECK needs 0.4.0"),
    ({}, {"CNI_COMMAND": "GC"}, 1, "GC needs 1.1.0"),
    ({}, {"CNI_COMMAND": "UP"}, 4, "CNI_COMMAND"),
    ({}, {"CNI_CONTAINERID": "../id"}, 4, "CNI_CONTAINERID"),
    ({}, {"CNI_IFNAME": ""}, 4, "CNI_IFNAME"),
    ({}, {"CNI_ARGS": "A"}, 4, "CNI_ARGS"),
    ({}, {}, 4, "cannot open CNI_NETNS"),
    ({}, {"CNI_NETNS": __file__}, 4, "cannot enter CNI_NETNS"),
    ({"gatway": "lab"}, {}, 2, '"gatway" with the value'),
    ({"gateway": None}, {}, 7, 'missing required key "gateway"'),
    ({"gateway": "../lab"}, {}, 7, "is not a gateway's name"),
    ({"timeout": "0s"}, {}, 7, "timeout"),
    ({"internal_prefixes": ["0.0.0.0/0"]}, {}, 7, "at least 2"),
    ({"internal_prefixes": ["10.0.0.1"] * 257}, {}, 7, "limit of 256"),
    ({"prevResult": None}, {}, 7, "after one such as bridge"),
    ({"prevResult": {"ips": [{"address": "fd00::2/64"}]}}, {}, 7, "no IPv4 address"),
    ({}, {"CNI_IFNAME": "net1"}, 7, "no IPv4 address"),
    ({"cniVersion": "1.1.0"}, {"CNI_COMMAND": "STATUS"}, 50, "context.yaml"),
])
def test_error_has_the_code_and_the_cause(tmp_path, config, variables, code, cause):
    exit_status, error = run_plugin(tmp_path, config, **variables)

    assert (exit_status, error["code"]) == (1, code) and cause in error["msg"] and "cniVersion" in error


def test_del_succeeds_with_a_configuration_that_add_rejects(tmp_path):
    config = {"gatway": "lab", "timeout": "never", "prevResult": None}

    assert run_plugin(tmp_path, config, CNI_COMMAND="DEL", CNI_NETNS="", CNI_ARGS="A") == (0, {})


def test_version_repeats_the_runtimes(tmp_path):
    assert run_plugin(tmp_path, '{"cniVersion": "0.4.0"}', CNI_COMMAND="VERSION") == (
        0, {"cniVersion": "0.4.0", "supportedVersions": ["0.3.0", "0.3.1", "0.4.0", "1.0.0", "1.1.0"]})
