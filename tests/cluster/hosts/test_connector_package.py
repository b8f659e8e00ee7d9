"""The connectors' shared package, and how a copy of the libvirt hook finds it."""

import shutil
import subprocess

import pytest

from attachments import LIBVIRT_HOOK, start_region
from blocknat_connector.api import Api
from blocknat_connector.commands import CommandError
from repository import BINARY_DIRECTORY, REPOSITORY_DIRECTORY


@pytest.mark.parametrize("cli_path, package_path", [("bin", "share/blocknat/connectors"),
                                                    ("build/bin", "deploy/connectors")])
def test_copied_hook_loads_the_connector_of_the_cli(tmp_path, cli_path, package_path):
    root = tmp_path / "root"
    (root / cli_path).mkdir(parents=True)
    (root / cli_path / "blocknat").touch(0o755)
    shutil.copytree(REPOSITORY_DIRECTORY / "deploy/connectors", root / package_path)
    hook_path = shutil.copy(LIBVIRT_HOOK, tmp_path / "blocknat")

    def run_hook():
        return subprocess.run([hook_path], env={"PATH": str(root / cli_path)}, capture_output=True, text=True)

    assert run_hook().stderr.startswith("usage:")

    (root / package_path / "blocknat_connector/api.py").write_text("raise OSError('truncated file')")
    result = run_hook()
    assert result.returncode == 0 and "truncated file" in result.stderr


def test_batch_is_applied_except_for_its_rejected_vms(create_cluster):
    cluster = start_region(create_cluster(), "off")
    api = Api()
    api.cli = [BINARY_DIRECTORY / "blocknat", "--context", cluster.directory / "context.yaml"]
    vms = [{"name": f"vm-{index}", "gateway": "shop", "host": "host-0", "address": "10.0.0.5",
            "interface": f"bn-{index}", "guest_id": f"guest-{index}"} for index in range(9)]
    vms[2]["gateway"], vms[7]["address"] = "missing", "10.0.0"

    causes = api.apply_vms(vms)

    assert causes.keys() == {"vm-2", "vm-7"} and "missing" in causes["vm-2"] and "10.0.0" in causes["vm-7"]
    declared, may_be_stale = api.list_vms(host="host-0")
    assert len(declared) == 7 and not may_be_stale

    assert api.apply_vms([vms[4] | {"address": "10.0.0.6"}]) == {}
    assert api.delete_vms(declared).keys() == {"vm-4"}
    assert [vm["name"] for vm in api.list_vms()[0]] == ["vm-4"]

    cluster.run_cli("dev", "kill", "controller-0")
    with pytest.raises(CommandError, match="down or unreachable"):
        api.apply_vms(vms[:2])
