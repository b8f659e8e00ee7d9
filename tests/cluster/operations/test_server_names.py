"""DNS names in --server and in a context file."""

import json
import subprocess

import yaml


def test_servers_may_be_dns_names(cluster, tmp_path):
    context = yaml.safe_load((cluster.directory / "context.yaml").read_text())
    address, port = context["servers"][0].split(":")
    (tmp_path / "hosts").write_text(f"127.0.0.1 api.test\n{address} api.test\n")
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")  # No query leaves this machine.
    (tmp_path / "host.conf").write_text("multi on\n")
    (tmp_path / "context.yaml").write_text(json.dumps(context | {"servers": ["missing.test", f"api.test:{port}"]}))

    def run_cli(*arguments):
        script = 'for name in hosts nsswitch.conf host.conf; do mount --bind "$0/$name" /etc/$name; done; exec "$@"'
        return subprocess.run(["unshare", "--mount", "sh", "-ec", script, tmp_path, cluster.program, *arguments,
                               "get", "gateways"], env=cluster.environment, capture_output=True, text=True)

    assert "shop" in run_cli("--server", "api.test").stdout
    result = run_cli("--context", tmp_path / "context.yaml")
    assert "shop" in result.stdout and result.stderr.count("warning: cannot resolve missing.test") == 1
    for server, cause in [("missing.test", "cannot resolve"), ("api.test:0", "port"), ("10.0.1", "invalid")]:
        result = run_cli("--server", server)
        assert result.returncode == 1 and cause in result.stderr
