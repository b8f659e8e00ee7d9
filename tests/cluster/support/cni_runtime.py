"""A container runtime on a hypervisor of a dev cluster: libcni, Debian's plugins, and namespaces as containers."""

import contextlib
import json
import os
import pathlib
import socket
import subprocess
import uuid

from attachments import UdpFlow, configure_hook
from network_namespace import NetworkNamespace
from repository import BINARY_DIRECTORY

PLUGIN = BINARY_DIRECTORY / "blocknat-cni"
REFERENCE_PLUGIN_DIRECTORY = pathlib.Path("/usr/lib/cni")
GO_PATH = pathlib.Path("/usr/share/gocode")


def build_client(directory):
    path = directory / "cni_client"
    subprocess.run(["go", "build", "-o", path, pathlib.Path(__file__).with_name("cni_client.go")], check=True,
                   env={**os.environ, "GO111MODULE": "off", "GOPATH": str(GO_PATH), "CGO_ENABLED": "0",
                        "GOCACHE": str(directory / "go-cache")})
    return path


class Container:
    def __init__(self, cluster, container_id):
        self.cluster = cluster
        self.id = container_id
        self.resources = contextlib.ExitStack()
        self.namespace = self.resources.enter_context(NetworkNamespace.create())

    def create_socket(self, socket_type=socket.SOCK_DGRAM):
        created = self.resources.enter_context(self.namespace.call(lambda: socket.socket(type=socket_type)))
        created.settimeout(10)
        return created

    def open_flow(self):
        """Returns a flow whose first request and first reply have passed."""
        flow = UdpFlow(self.cluster, self.create_socket())
        assert flow.passes_request(timeout=10) and flow.passes_reply(timeout=10)
        return flow

    def list_routes(self):
        output = self.namespace.call(lambda: subprocess.check_output(["ip", "-4", "route"], text=True))
        return sorted(map(str.strip, output.splitlines()))


class Runtime:
    def __init__(self, cluster, directory, client_path, host_name="host-0"):
        self.cluster = cluster
        self.directory = directory
        self.client_path = client_path
        configure_hook(cluster, directory, host_name)
        self.context_path = directory / "context.yaml"
        self.resources = contextlib.ExitStack()
        self.host_namespace = self.resources.enter_context(cluster.open_namespace(host_name))
        self.environment = {**os.environ, "CNI_PATH": f"{REFERENCE_PLUGIN_DIRECTORY}:{BINARY_DIRECTORY}"}

    def create_container(self, container_id=None):
        container = Container(self.cluster, container_id or uuid.uuid4().hex)
        self.resources.enter_context(container.resources)
        return container

    def make_network(self, name, subnet, main_plugin="bridge", other_plugins=(), version="1.0.0", main_options=None,
                     **options):
        """Returns a configuration list, in which the main plugin masquerades. `options` are blocknat's."""
        ipam = {"type": "host-local", "subnet": subnet, "routes": [{"dst": "0.0.0.0/0"}],
                "dataDir": str(self.directory / "addresses")}
        main = {"type": main_plugin, "bridge": f"br-{name}", "isGateway": True, "ipMasq": True, "ipam": ipam}
        plugin = {"type": "blocknat-cni", "context": str(self.context_path), "gateway": "shop", **options}
        return {"cniVersion": version, "name": name, "plugins": [
            main | (main_options or {}), *other_plugins,
            {key: value for key, value in plugin.items() if value is not None}]}

    def run_process(self, arguments, **options):
        return self.host_namespace.call(
            lambda: subprocess.run(arguments, capture_output=True, text=True, timeout=120, **options))

    def run_chain(self, command, network, container, *arguments, interface="eth0", check=True):
        path = self.directory / f"{uuid.uuid4()}.conflist"
        path.write_text(json.dumps(network))
        result = self.run_process([self.client_path, command, path, self.directory / "cache", container.id,
                                   container.namespace.path, interface, *arguments], env=self.environment)
        assert not check or result.returncode == 0, result.stderr
        return result

    def add_container(self, network, *arguments, container_id=None):
        container = self.create_container(container_id)
        container.result = json.loads(self.run_chain("add", network, container, *arguments).stdout)
        container.address = container.result["ips"][0]["address"].partition("/")[0]
        return container

    def call_plugin(self, command, network, container=None, **keys):
        """Runs blocknat's plugin alone, as for version 1.1.0, which Debian's libcni lacks. Returns its output."""
        config = {"cniVersion": "1.1.0", "name": network["name"], **network["plugins"][-1], **keys}
        variables = {"CNI_CONTAINERID": container.id, "CNI_NETNS": container.namespace.path,
                     "CNI_IFNAME": "eth0"} if container else {}
        result = self.run_process([PLUGIN], input=json.dumps(config), env={"CNI_COMMAND": command, **variables})
        output = json.loads(result.stdout or "{}")
        assert result.returncode == ("code" in output), result
        return output

    def list_vms(self):
        return self.cluster.get_json("get", "vms")["vms"]
