"""`certificate revoke`, `doctor` and `apply --dry-run` say what is the case."""

import contextlib
import json

import pytest

from dev_cluster import wait_until
from installed_cluster import InstalledCluster
from released_programs import build_released_programs
from repository import BINARY_DIRECTORY


@pytest.fixture
def deployed(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as cluster:
        yield cluster.deploy()


def test_revocation_of_an_unknown_name_says_so(deployed):
    def list_warnings(role, name, controller=deployed.admin):
        result = deployed.admin.get_json("--server", controller.address, "certificate", "revoke", role, name)
        return [warning for warning in result.get("warnings", []) if "on record" in warning]

    deployed.add_machine().join(deployed.create_token("viewer", "alice"))
    for role, name in ("viewer", "alcie"), ("viewer", "alcie"), ("tenant", "alice"):
        assert f"no certificate of {role} {name}" in str(list_warnings(role, name))

    # One controller issues these certificates, and each of the others must ask it.
    for index, controller in enumerate(deployed.controllers):
        deployed.add_machine().join(deployed.create_token("viewer", f"user-{index}"))
        assert list_warnings("viewer", f"user-{index}", controller) == []


def test_doctor_fails_while_the_agent_is_the_previous_release(deployed):
    def run_checks(**options):
        output = host.run_cli("doctor", *host.layout, "-o", "json", **options)
        return {check["check"]: check for check in json.loads(output)["checks"]}

    host = deployed.host
    assert run_checks()["version"]["result"] == "ok"
    host.kill_daemon()
    host.program_directory = build_released_programs()
    deployed.start_agent()
    host.program_directory = BINARY_DIRECTORY

    wait_until(lambda: "reload-or-restart blocknat-agent" in run_checks(
        expected_error="checks failed")["version"]["detail"], description="the version check of a running agent")
    assert run_checks(expected_error="checks failed")["egress"]["result"] == "ok"


def test_diff_separates_destination_rules(shared_cluster):
    gateway = shared_cluster.get_json("get", "gateway", "shop") | {
        "denied_destinations": [{"protocol": "tcp", "ports": 25}, {"address": "192.0.2.0/24"}]}

    output = shared_cluster.run_cli("apply", "-f", "-", "--dry-run", input=json.dumps(gateway)).stdout

    assert "{address=0.0.0.0/0,protocol=tcp,ports=25},{address=192.0.2.0/24,protocol=any}" in output
