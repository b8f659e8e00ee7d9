"""The rsyslog configurations of deploy/rsyslog bring every line of a flow log to the store."""

import contextlib
import socket
import subprocess

from attachments import UdpFlow
from dev_cluster import wait_until
from flow_counts import CountedFlow, read_events
from network_namespace import NetworkNamespace
from repository import REPOSITORY_DIRECTORY


def create_certificate(directory, name, *options):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", f"/CN={name}",
                    "-keyout", directory / f"{name}.key", "-out", directory / f"{name}.crt", *options],
                   check=True, capture_output=True)


class Rsyslog:
    """Runs one of the configurations in `namespace`, with paths below `directory` and a certificate for `name`."""

    def __init__(self, namespace, directory, role, name):
        self.namespace = namespace
        self.work_directory = directory / name
        self.work_directory.mkdir()
        create_certificate(directory, name, "-CA", directory / "ca.crt", "-CAkey", directory / "ca.key",
                           "-addext", f"subjectAltName=DNS:{name}", "-addext", "basicConstraints=CA:FALSE")
        text = (REPOSITORY_DIRECTORY / f"deploy/rsyslog/flow-log-{role}.conf").read_text()
        for old, new in {'target="flows.example.com"': 'target="127.0.0.1"',
                         "/etc/rsyslog.d/flows-ca": directory / "ca", "/etc/rsyslog.d/flows": directory / name,
                         "/var/lib/blocknat/agent": directory, "/var/log": directory}.items():
            text = text.replace(old, str(new))
        (self.work_directory / "rsyslog.conf").write_text(f'global(workDirectory="{self.work_directory}")\n{text}')

    @contextlib.contextmanager
    def run_daemon(self):
        command = ["setpriv", "--pdeathsig", "KILL", "nsenter", f"--net={self.namespace.path}", "/usr/sbin/rsyslogd",
                   "-n", "-iNONE", "-f", self.work_directory / "rsyslog.conf"]
        with subprocess.Popen(command) as process:
            try:
                yield
            finally:
                process.terminate()


def test_store_gets_every_line_through_outages_and_rotation(create_cluster, tmp_path):
    log_path = tmp_path / "flows.jsonl"
    cluster = create_cluster().start("--controllers=1", "--hosts=1", f"--agent-argument=--flow-log={log_path}")
    cluster.apply_manifest(gateways=[{"name": "shop", "tenant": "acme", "addresses": ["203.0.113.1"],
                                      "flow_log": True}])
    UdpFlow.open(cluster, "vm-0")

    def log_flow():
        flow = CountedFlow(UdpFlow(cluster, cluster.create_socket("vm-0", socket.SOCK_DGRAM)))
        flow.exchange_datagrams(3)
        wait_until(lambda: any(event["destination"] == flow.destination for event in read_events(log_path)))
        return flow

    def wait_for_store():
        def has_every_event():
            stored_events = read_events(*tmp_path.glob("blocknat-flows/*/127.0.0.1.jsonl"))
            return all(event in stored_events for event in read_events(*tmp_path.glob("flows*.jsonl")))

        wait_until(has_every_event, 90)

    with NetworkNamespace.create() as namespace:
        namespace.run_script("ip link set lo up")
        create_certificate(tmp_path, "ca")
        store = Rsyslog(namespace, tmp_path, "store", "flows.example.com")
        sender = Rsyslog(namespace, tmp_path, "sender", "host-0.hosts.example.com")
        with sender.run_daemon():
            log_flow()
        log_flow()
        with sender.run_daemon():
            with store.run_daemon():
                wait_for_store()
            log_flow()
            with store.run_daemon():
                # The agent rotates the file like this. After the reload it creates the next one.
                log_path.rename(tmp_path / "flows.1.jsonl")
                cluster.run_cli("host", "reload", "host-0")
                log_flow().assert_logged("vm-0", lambda: [log_path])
                wait_for_store()
