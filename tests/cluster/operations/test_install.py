"""Packages, enrollment, certificates, controller replacement and backups, outside the checkout."""

import concurrent.futures
import contextlib
import json
import re
import shutil
import subprocess
import time

import pytest

from api_session import ApiSession
from dev_cluster import wait_until
from repository import BINARY_DIRECTORY
from installed_cluster import InstalledCluster

BUILD_DIRECTORY = BINARY_DIRECTORY.parent
SECOND_GATEWAY = {"gateways": [{"name": "blog", "tenant": "other", "addresses": ["203.0.113.2"]}]}


@pytest.fixture
def new_cluster(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as created:
        yield created


@pytest.fixture
def deployed(new_cluster):
    return new_cluster.deploy()


def get_gateway_names(cluster):
    return sorted(gateway["name"] for gateway in cluster.admin.get_json("get", "gateways")["gateways"])


def wait_for_new_leases(cluster, previous_lease_ids):
    wait_until(lambda: cluster.get_status().get("revision", {}).get("epoch", 0) > 10**12, description="a forced epoch")
    cluster.wait_until_healthy()
    assert wait_until(cluster.get_lease_ids).isdisjoint(previous_lease_ids)


def verify_installation(directory, runtime_prefix):
    unit = (directory / "lib/systemd/system/blocknat-agent.service").read_text()
    assert f"ExecStart={runtime_prefix}/bin/blocknat-agent " in unit
    for command in "central", "chassis":
        unit = (directory / f"lib/systemd/system/blocknat-ovn-{command}.service").read_text()
        assert f"ExecStart={runtime_prefix}/bin/blocknat-ovn {command}" in unit
        subprocess.run([directory / "bin/blocknat-ovn", command, "--help"], check=True)
    subprocess.run(["bash", "-n", directory / "share/bash-completion/completions/blocknat"], check=True)
    subprocess.run(["bin/blocknat", "sim", "run", "share/blocknat/scenarios/smoke.yaml"], cwd=directory, check=True)
    assert b"1.1.0" in subprocess.check_output([directory / "lib/cni/blocknat-cni"], input=b"{}",
                                               env={"CNI_COMMAND": "VERSION"})
    hook_copy = shutil.copy(directory / "share/blocknat/libvirt/blocknat_hook.py", directory / "hook")
    assert subprocess.run([hook_copy], env={"PATH": directory / "bin"}, capture_output=True).stderr.startswith(b"usage")


def test_cmake_installation_runs_a_scenario(tmp_path):
    subprocess.run(["cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path], check=True)
    verify_installation(tmp_path, tmp_path)


def test_debian_package_runs_a_scenario(tmp_path):
    subprocess.run(["cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path], check=True)
    [package] = tmp_path.glob("blocknat_*.deb")
    dependencies = subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True)
    assert "libssl" in dependencies and "librte" not in dependencies and "libxdp" not in dependencies
    [vhost_package] = tmp_path.glob("blocknat-vhost_*.deb")
    subprocess.run(["dpkg-deb", "--extract", vhost_package, tmp_path / "vhost"], check=True)
    subprocess.run([tmp_path / "vhost/usr/bin/blocknat-vhost", "--version"], check=True)
    vhost_unit = (tmp_path / "vhost/usr/lib/systemd/system/blocknat-vhost.service").read_text()
    assert "ExecStart=/usr/bin/blocknat-vhost " in vhost_unit
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path / "root"], check=True)
    verify_installation(tmp_path / "root/usr", "/usr")
    # needrestart evaluates the file as Perl, and matches the keys of override_rc against unit names.
    script = ('our %nrconf; do $ARGV[0]; while (($pattern, $value) = each %{$nrconf{override_rc}}) '
              '{ print $value if "blocknat-border.service" =~ /$pattern/ }')
    configuration = tmp_path / "root/usr/share/blocknat/needrestart/blocknat.conf"
    assert subprocess.check_output(["perl", "-e", script, configuration]) == b"0"


def test_doctor_names_what_is_wrong(deployed):
    deployed.admin.run_cli("doctor", *deployed.admin.layout)
    host = deployed.host
    deployed.controllers[1].kill_daemon()
    host.kill_daemon()
    (host.config_directory / "agent/credentials/node.key").chmod(0o644)
    output = host.run_cli("doctor", *host.layout, expected_error="checks failed")
    for advice in f"cannot connect to {deployed.controllers[1].address}", "chmod 600", "systemctl status", " MiB ":
        assert advice in output


def test_doctor_and_readyz_fail_on_a_revoked_agent_until_it_is_readmitted(deployed):
    def get_daemon_result(**options):
        checks = json.loads(host.run_cli("doctor", *host.layout, "-o", "json", **options))["checks"]
        return next(check["detail"] for check in checks if check["check"] == "daemon")

    host = deployed.host
    deployed.admin.run_cli("certificate", "revoke", "agent", "host-0")
    wait_until(lambda: "reaches no controller" in get_daemon_result(expected_error="checks failed"))
    host.run_cli("doctor", *host.layout, "--wait", "--timeout", "1s", expected_error="checks failed")

    host.kill_daemon()
    host.join(deployed.create_token("agent", "host-0"))
    deployed.start_agent()
    assert "ready" in host.run_cli("doctor", *host.layout, "--wait", "--timeout", "40s")


def test_doctor_waits_until_a_restarted_controller_votes(deployed):
    controller = deployed.controllers[1]
    controller.kill_daemon()
    controller.start_daemon("controller")
    output = controller.run_cli("doctor", *controller.layout, "--wait", "--timeout", "50s")
    assert re.search(r"store member +ok +voting", output)


def test_client_certificates_are_renewed_on_use_and_tracked_while_idle(new_cluster):
    def list_expiries(controller):
        certificates = cluster.admin.get_json("--server", controller.address, "certificate", "list")["certificates"]
        return {row["name"]: row["expiry_unix_ms"] / 1000 - time.time() for row in certificates}

    def restart_controller(controller, validity):
        controller.kill_daemon()
        controller.start_daemon("controller", "--certificate-validity", validity)
        cluster.wait_until_healthy()

    cluster = new_cluster.deploy("--certificate-validity", "10d")
    hook, idle_user = cluster.add_machine(), cluster.add_machine()
    hook.join(cluster.create_token("hypervisor", "host-0"))
    idle_user.join(cluster.create_token("viewer", "alice"))
    assert "valid until" in hook.run_cli("certificate", "renew", "--if-due")
    wait_until(lambda: (cluster.admin.config_directory / "controller/credentials/clients.json").exists()
               and "alice" in (cluster.admin.config_directory / "controller/credentials/clients.json").read_text())
    restart_controller(cluster.admin, "100d")

    hook.run_cli("get", "vms")

    expiries = list_expiries(cluster.admin)
    assert expiries["alice"] < 11 * 86400 and expiries["host-0"] > 99 * 86400
    metrics = subprocess.check_output(["curl", "-sS", "--noproxy", "*", f"{cluster.admin.address}:9470/metrics"])
    assert b'blocknat_certificate_expiry_timestamp_seconds{role="viewer",node="alice"}' in metrics
    restart_controller(cluster.controllers[1], "100d")
    wait_until(lambda: "alice" in list_expiries(cluster.controllers[1]))
    cluster.admin.run_cli("certificate", "revoke", "viewer", "alice")
    assert "alice" not in list_expiries(cluster.admin)


def test_join_with_another_role_switches_every_context_but_an_admins(deployed):
    hook = deployed.add_machine()
    for role in "orchestrator", "hypervisor":
        hook.join(deployed.create_token(role, "host-0"))
    deployed.admin.join(deployed.create_token("viewer", "alice"))

    deployed.admin.run_cli("certificate", "revoke", "orchestrator", "host-0")

    assert hook.get_json("get", "gateways")["gateways"] == []
    assert deployed.admin.get_json("get", "gateways")["gateways"] != []


def test_doctor_accepts_a_host_that_is_applying_changes(deployed):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        changes = executor.submit(lambda: [
            deployed.apply({"gateways": [{"name": "shop", "tenant": "acme", "addresses": ["203.0.113.1"],
                                          "min_ports_per_vm": 64 * block_count}]}) for block_count in range(2, 30)])
        while not changes.done():
            deployed.admin.run_cli("doctor", *deployed.admin.layout)
        changes.result()


def test_configuration_with_byte_order_mark_and_crlf_is_read(deployed):
    path = deployed.admin.config_directory / "controller.conf"
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    deployed.admin.kill_daemon()
    deployed.admin.start_daemon("controller")
    deployed.wait_until_healthy()
    deployed.admin.run_cli("doctor", *deployed.admin.layout)


def test_api_follows_its_specification(cluster, tmp_path):
    session = ApiSession(cluster)
    assert len(session.send_request("POST", "/v1/revoke?role=viewer&name=alice")["saved_on"]) == 3
    assert [identity["name"] for identity in session.get("/v1/identities")["identities"]] == ["alice"]
    session.send_request("POST", "/v1/revoke?role=owner&name=alice", expected_status=400)
    session.send_request("PUT", "/v1/identities", {"identities": []}, expected_status=403)
    assert "public_key" in str(session.send_request("POST", "/v1/renew", {"public_key": 1}, expected_status=400))
    cluster.run_cli("backup", "save", tmp_path / "backup")
    assert session.send_request("POST", "/v1/backup/verify", (tmp_path / "backup").read_bytes())["vms"] == 4


def test_refused_enrollment_changes_nothing(deployed):
    admin = deployed.admin
    admin.run_cli("cluster", "init", "--name", "a", "--member", f"a={admin.address}", *admin.layout,
                  expected_error="already belongs to a cluster")
    admin.run_cli("token", "create", "controller", "controller-9", expected_error="not found")
    machine = deployed.add_machine()
    token = deployed.create_token("agent", "host-1")
    machine.join(token, expected_error="--underlay is required")
    machine.join(token[:-9], "--underlay", machine.address, expected_error="truncated or corrupt")
    admin.run_cli("certificate", "revoke", "agent", "host-1")
    machine.join(token, "--underlay", machine.address, expected_error="is revoked")
    assert not any(machine.directory.iterdir())


def test_only_an_admin_administers(deployed):
    user = deployed.add_machine()
    user.join(deployed.create_token("orchestrator", "scheduler"))
    user.run_cli("get", "vms")
    agent_credentials = deployed.host.config_directory / "agent/credentials"
    for command in ("token create admin other", "certificate revoke admin admin", "backup save file",
                    "controller replace controller-1", "controller force-cold-start --yes"):
        user.run_cli(*command.split(), expected_error="may not")
        user.run_cli("--credentials", agent_credentials, *command.split(), expected_error="may not")


def test_revocation_ends_a_session_and_survives_a_restart(deployed):
    viewer = deployed.add_machine()
    viewer.join(deployed.create_token("viewer", "alice"))
    viewer.run_cli("get", "vms")
    for identity in ("viewer", "alice"), ("agent", "host-0"):
        deployed.admin.run_cli("certificate", "revoke", *identity)
    wait_until(lambda: deployed.get_status()["hosts"]["connected"] == 0)
    for machine in deployed.controllers:
        machine.kill_daemon()
        machine.start_daemon("controller")
    wait_until(lambda: deployed.get_status().get("leader"))
    viewer.run_cli("get", "vms", expected_error="revoked")
    assert deployed.get_status()["hosts"]["connected"] == 0

    deployed.host.kill_daemon()
    deployed.host.join(deployed.create_token("agent", "host-0"))
    deployed.start_agent()
    deployed.wait_until_healthy()


def test_daemons_renew_and_reload_certificates(new_cluster):
    cluster = new_cluster.deploy("--certificate-validity", "15s")
    first_certificate = (cluster.host.config_directory / "agent/credentials/node.crt").read_bytes()
    wait_until(lambda: subprocess.run(["openssl", "x509", "-checkend", "0"], input=first_certificate,
                                      capture_output=True).returncode != 0, description="expiry")
    previous_epoch = cluster.get_status()["revision"]["epoch"]
    # Every connection with the remaining controller is now made again, with renewed certificates.
    for machine in cluster.controllers[:2]:
        machine.kill_daemon()
    cluster.controllers[1].start_daemon("controller", "--certificate-validity", "15s")
    wait_until(lambda: (status := cluster.get_status())["ready"] and status["revision"]["epoch"] > previous_epoch)
    cluster.apply(SECOND_GATEWAY)
    assert "renewed until" in cluster.admin.run_cli("certificate", "renew")
    assert get_gateway_names(cluster) == ["blog", "shop"]


def test_controllers_are_replaced_without_restarting_another_node(deployed):
    admin = deployed.admin
    lease_ids = wait_until(deployed.get_lease_ids)
    epoch = deployed.get_status()["revision"]["epoch"]
    admin.run_cli("controller", "replace", "controller-1", expected_error="stop it first")
    for index in 1, 2:
        deployed.controllers[index].kill_daemon()
        machine = deployed.add_machine()
        result = admin.get_json("controller", "replace", f"controller-{index}", "--address", machine.address)
        machine.join(result["token"])
        machine.start_daemon("controller")
        deployed.wait_until_healthy()
    assert deployed.get_status()["revision"]["epoch"] == epoch
    for node in deployed.border, deployed.host:
        wait_until(lambda: any(machine.address in path.read_text() for path in node.directory.rglob("identities.json")))

    deployed.controllers[1].start_daemon("controller")  # A replaced machine that comes back is ignored.
    output = admin.run_cli("doctor", *admin.layout, "--wait", "--timeout", "40s")
    assert set(re.findall(rf"controller {deployed.controllers[1].address} +(\w+)", output)) == {"warning"}
    admin.kill_daemon()
    context_path = admin.config_directory / "context.yaml"
    context_path.write_text(context_path.read_text().replace(f"{admin.address}:", f"{machine.address}:"))
    wait_until(lambda: deployed.get_status().get("borders", {}).get("in_sync"))
    deployed.apply(SECOND_GATEWAY)
    wait_until(lambda: deployed.get_status()["ready"], description="the agent finds a new controller")
    assert deployed.get_lease_ids() == lease_ids


def test_cluster_grows_to_five_controllers_and_keeps_its_leases(deployed):
    def extend_list(machine, role, option, values):
        path = machine.config_directory / f"{role}.conf"
        path.write_text(path.read_text().replace(f"{option} = [", f"{option} = [{json.dumps(values)[1:-1]}, "))

    lease_ids = wait_until(deployed.get_lease_ids)
    added = {f"controller-{index}": deployed.add_machine() for index in (3, 4)}
    extend_list(deployed.border, "border", "controller", [machine.address for machine in added.values()])
    deployed.border.kill_daemon()
    deployed.border.start_daemon("border")
    deployed.wait_until_healthy()
    for machine in deployed.controllers:
        extend_list(machine, "controller", "member", [f"{name}={new.address}" for name, new in added.items()])
        machine.kill_daemon()
    for machine in deployed.controllers:
        machine.start_daemon("controller")
    wait_until(lambda: deployed.get_status().get("leader"), timeout=40)
    for name, machine in added.items():
        machine.join(deployed.create_token("controller", name))
        machine.start_daemon("controller")
    for machine in added.values():
        machine.run_cli("doctor", *machine.layout, "--wait", "--timeout", "50s")
    deployed.wait_until_healthy()
    assert deployed.get_status()["controllers"]["connected"] == 5

    for machine in deployed.controllers[:2]:
        machine.kill_daemon()
    wait_until(lambda: deployed.get_status().get("leader") in ("controller-2", *added), timeout=40)
    deployed.apply(SECOND_GATEWAY)
    wait_until(lambda: deployed.get_status()["ready"], timeout=40)
    assert deployed.get_lease_ids() == lease_ids


@pytest.mark.parametrize("are_disks_lost", [False, True])
def test_restore_returns_to_the_backup_and_reissues_no_lease(deployed, are_disks_lost):
    admin = deployed.admin
    lease_ids = wait_until(deployed.get_lease_ids)
    assert admin.get_json("backup", "save", "region.backup") == admin.get_json("backup", "verify", "region.backup")
    deployed.apply(SECOND_GATEWAY)
    (admin.directory / "truncated").write_bytes((admin.directory / "region.backup").read_bytes()[:-1])
    admin.run_cli("backup", "restore", "truncated", "--yes", expected_error="truncated: checksum mismatch")
    admin.run_cli("backup", "restore", "region.backup", expected_error="--yes")
    assert get_gateway_names(deployed) == ["blog", "shop"]
    if are_disks_lost:
        deployed.restart_with_empty_disks(deployed.controllers)

    admin.run_cli("backup", "restore", "region.backup", "--yes")

    wait_for_new_leases(deployed, lease_ids)
    assert get_gateway_names(deployed) == ["shop"]


def test_forced_cold_start_continues_from_the_only_log(deployed):
    lease_ids = wait_until(deployed.get_lease_ids)
    for machine in deployed.controllers[:2]:
        machine.kill_daemon()
    wait_until(lambda: "1 of 3 controllers" in str(deployed.get_status()))
    deployed.admin.run_cli("controller", "force-cold-start", "--yes", expected_error="hears no majority")
    deployed.restart_with_empty_disks(deployed.controllers[:2])
    wait_until(lambda: "empty disks do not count" in str(deployed.get_status()))

    deployed.admin.run_cli("controller", "force-cold-start", "--yes")

    wait_for_new_leases(deployed, lease_ids)
    assert get_gateway_names(deployed) == ["shop"]
