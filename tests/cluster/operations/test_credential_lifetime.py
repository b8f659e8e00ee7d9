"""A key or a certificate gives no access after its end, and a node survives faults while it saves its successor."""

import contextlib
import http.client
import json
import shutil
import ssl
import subprocess
import time

import pytest

from dev_cluster import wait_until
from installed_cluster import InstalledCluster
from repository import BINARY_DIRECTORY


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as created:
        yield created


def start_single_controller(cluster, *arguments):
    admin = cluster.admin
    admin.run_cli("cluster", "init", "--name", "controller-0", "--member", f"controller-0={admin.address}",
                  *admin.layout)
    restart_controller(admin, *arguments)
    return admin


def restart_controller(machine, *arguments):
    machine.kill_daemon()
    machine.start_daemon("controller", *arguments)
    wait_until(machine.is_api_listening, timeout=60)
    machine.run_cli("doctor", *machine.layout, "--wait", "--timeout", "50s")


def add_client(cluster):
    machine = cluster.add_machine()
    machine.join(cluster.create_token("orchestrator", "alice"))
    return machine, machine.config_directory / "orchestrator/credentials"


def connect_api(cluster, credentials):
    context = ssl.create_default_context(cafile=credentials / "ca.crt")
    context.load_cert_chain(credentials / "node.crt", credentials / "node.key")
    return http.client.HTTPSConnection(cluster.admin.address, 7401, context=context, timeout=60)


def send_request(connection, method, target, body=None):
    connection.request(method, target, body and json.dumps(body))
    response = connection.getresponse()
    return response.status, response.read().decode()


def is_rejected(cluster, credentials):
    try:
        return send_request(connect_api(cluster, credentials), "GET", "/v1/version")[0] == 401
    except (ssl.SSLError, ConnectionError):
        return True


def read_public_key(key_path):
    return subprocess.check_output(["openssl", "pkey", "-pubout", "-in", key_path], text=True)


def finish_rotation(admin):
    wait_until(lambda: "stable" in admin.run_cli("authority", "rotate", "--force", expected_error="is waiting for"),
               timeout=60)


def test_rotation_replaces_every_private_key(cluster):
    admin = start_single_controller(cluster)
    client, credentials = add_client(cluster)
    (credentials / "node.key").chmod(0o640)
    shutil.chown(credentials / "node.key", "nobody")
    old_keys = {path: read_public_key(path) for path in cluster.directory.rglob("node.key")}
    assert len(old_keys) == 4
    client.run_cli("certificate", "renew")
    assert read_public_key(credentials / "node.key") == old_keys[credentials / "node.key"]

    admin.run_cli("authority", "rotate", "--start", expected_error="is waiting for")
    restart_controller(admin)
    request = {"public_key": old_keys[credentials / "node.key"], "saves_authorities": True}
    old_key_response = send_request(connect_api(cluster, credentials), "POST", "/v1/renew", request)
    client.run_cli("certificate", "renew")
    finish_rotation(admin)
    restart_controller(admin)
    admin.run_cli("authority", "rotate")

    assert [path for path, key in old_keys.items() if read_public_key(path) == key] == []
    assert old_key_response[0] == 409 and "new key" in old_key_response[1]
    assert ((credentials / "node.key").owner(), (credentials / "node.key").stat().st_mode & 0o777) == ("nobody", 0o640)
    assert send_request(connect_api(cluster, credentials), "GET", "/v1/gateways")[0] == 200

    # A crash between the two writes leaves a new node.key beside a certificate for another key.
    for path in old_keys:
        shutil.copy(path.parent / "ca.crt", path.parent / "node.crt")
    restart_controller(admin)
    client.run_cli("certificate", "renew", "--if-due")
    assert send_request(connect_api(cluster, credentials), "GET", "/v1/gateways")[0] == 200


def test_open_connection_is_rejected_when_its_certificate_expires(cluster):
    start_single_controller(cluster, "--certificate-validity", "15s")
    _, credentials = add_client(cluster)
    connection = connect_api(cluster, credentials)
    assert send_request(connection, "GET", "/v1/version")[0] == 200
    wait_until(lambda: subprocess.run(["openssl", "x509", "-checkend", "0", "-in", credentials / "node.crt"],
                                      capture_output=True).returncode != 0, timeout=40)
    status, body = send_request(connection, "POST", "/v1/renew",
                                {"public_key": read_public_key(credentials / "node.key")})
    assert status == 401 and "expired" in body


def test_open_connection_is_rejected_when_its_authority_is_retired(cluster):
    admin = start_single_controller(cluster)
    _, credentials = add_client(cluster)
    admin.run_cli("authority", "rotate", "--start", expected_error="is waiting for")
    restart_controller(admin)
    connection = connect_api(cluster, credentials)
    assert send_request(connection, "GET", "/v1/version")[0] == 200
    finish_rotation(admin)
    assert send_request(connection, "GET", "/v1/gateways")[0] == 401


def test_controller_renews_its_expired_certificates_at_its_start(cluster):
    admin = start_single_controller(cluster)
    admin.kill_daemon()
    directory = admin.config_directory / "controller"
    for credentials, authority in [("credentials", "cluster"), ("store-credentials", "store")]:
        path, issuer = directory / credentials / "node.crt", directory / "authority" / authority
        request = subprocess.check_output(["openssl", "req", "-new", "-key", path.with_name("node.key"),
                                           "-subj", "/CN=controller-0/OU=controller"])
        subprocess.run(["openssl", "x509", "-req", "-days", "0", "-set_serial", "1", "-CA", issuer / "ca.crt",
                        "-CAkey", issuer / "ca.key", "-out", path], input=request, check=True)
        wait_until(lambda: subprocess.run(["openssl", "x509", "-checkend", "0", "-in", path]).returncode != 0)

    admin.start_daemon("controller")

    cluster.wait_until_healthy()


def readmit_client_and_lose_the_revocation(cluster):
    """Returns the client's revoked credentials and its current ones."""
    admin = start_single_controller(cluster)
    client, credentials = add_client(cluster)
    first_credentials = shutil.copytree(credentials, cluster.directory / "first-credentials")
    admin.run_cli("certificate", "revoke", "orchestrator", "alice")
    client.join(cluster.create_token("orchestrator", "alice"))
    admin.kill_daemon()
    for name in ["identities.json", "clients.json"]:
        (admin.config_directory / "controller/credentials" / name).unlink(missing_ok=True)
    restart_controller(admin)
    return first_credentials, credentials


def test_revocation_covers_a_readmission_that_a_copy_of_the_configuration_lacks(cluster):
    first_credentials, credentials = readmit_client_and_lose_the_revocation(cluster)
    assert send_request(connect_api(cluster, credentials), "GET", "/v1/version")[0] == 200
    assert is_rejected(cluster, first_credentials)

    cluster.admin.run_cli("certificate", "revoke", "orchestrator", "alice")

    assert is_rejected(cluster, credentials)


def test_revocation_covers_an_idle_readmission_that_a_copy_of_the_configuration_lacks(cluster):
    _, credentials = readmit_client_and_lose_the_revocation(cluster)
    time.sleep(1)  # Generations have a resolution of 1 s, and this rebuild may have been faster.

    cluster.admin.run_cli("certificate", "revoke", "orchestrator", "alice")

    assert is_rejected(cluster, credentials)
