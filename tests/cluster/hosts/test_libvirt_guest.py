"""The hook and the agent with a real libvirt, whose iPXE guests connect to a server."""

import concurrent.futures
import pathlib
import shutil
import subprocess
import time

import pytest

from attachments import LIBVIRT_HOOK, PUBLIC_ADDRESSES, configure_hook, run_ip_commands, start_region
from dev_cluster import wait_until
from tcp_pairs import SERVER_ADDRESS

IPXE_KERNEL = pathlib.Path("/boot/ipxe.lkrn")
# libvirt gets private copies of its directories, and no cgroups.
DAEMON_SCRIPT = """
for path in /etc /var; do
  mkdir -p "$0/upper$path" "$0/work$path"
  mount -t overlay overlay -o "lowerdir=$path,upperdir=$0/upper$path,workdir=$0/work$path" $path
done
mount -t tmpfs tmpfs /run
install -D "$BLOCKNAT_HOOK_CONFIG" /etc/blocknat/libvirt-hook.conf
mkdir -p /etc/libvirt/hooks/qemu.d /etc/libvirt/hooks/daemon.d
ln -s "$1" /etc/libvirt/hooks/qemu.d/blocknat
ln -s "$1" /etc/libvirt/hooks/daemon.d/blocknat
echo 'libvirt-qemu:x:64055:64055::/:/bin/false' >> /etc/passwd
echo 'libvirt-qemu:x:64055:' >> /etc/group
echo 'auth_unix_rw = "none"' > /etc/libvirt/libvirtd.conf
printf '%s\\n' 'user = "root"' 'group = "root"' 'security_driver = "none"' 'cgroup_controllers = []' \\
  'namespaces = []' 'stdio_handler = "file"' 'dynamic_ownership = 0' > /etc/libvirt/qemu.conf
echo 'uri_default = "test:///default"' > /etc/libvirt/libvirt.conf  # The hook must not use it.
hostname "$2.test"
sed 's/.*/host_uuid = "&"/' /proc/sys/kernel/random/uuid >> /etc/libvirt/libvirtd.conf
echo isolated
exec libvirtd
"""
NIC_XML = """<interface type="bridge"><source bridge="br0"/><mac address="{mac}"/><model type="virtio"/>
  <rom enabled="no"/><filterref filter="no-mail"/></interface>"""
DOMAIN_XML = """<domain type="qemu"><name>{name}</name><memory unit="MiB">128</memory>
  <metadata><b:nat xmlns:b="urn:blocknat:libvirt:1" gateway="{name}" address="10.0.0.5" next_hop="10.0.0.1"/></metadata>
  <os><type machine="pc">hvm</type><kernel>{kernel}</kernel><initrd>{script}</initrd>
    <bios useserial="yes"/></os><features><acpi/></features>
  <devices>{nic}<memballoon model="none"/><controller type="usb" model="none"/>
    <serial type="file"><source path="{script}.console"/></serial></devices>
</domain>"""
FILTER_XML = """<filter name="no-mail" chain="root">
  <rule action="drop" direction="out"><ip protocol="tcp" dstportstart="25"/></rule></filter>"""
# The guest tries port 25, then reports to its own port, and repeats that.
BOOT_SCRIPT = """#!ipxe
set net0/ip 10.0.0.5
set net0/netmask 255.255.255.0
set net0/gateway 10.0.0.1
ifopen net0
:again
imgfetch --timeout 300 http://{server}:25/ ||
imgfetch --timeout 300 http://{server}:{port}/ ||
goto again
"""
DOWNLOAD_SCRIPT = BOOT_SCRIPT.partition(":again")[0] + """imgfetch http://{server}:{port}/download
imgfetch http://{server}:{port}/success
"""

pytestmark = pytest.mark.skipif(not shutil.which("libvirtd") or not IPXE_KERNEL.exists(), reason="needs libvirt")


def create_listener(cluster, port=0):
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, port))
    listener.listen()
    listener.settimeout(60)
    return listener


class LibvirtDaemon:
    def __init__(self, cluster, host, directory):
        directory.mkdir()
        run_ip_commands(cluster, host, "link add br0 up type bridge")
        self.process = cluster.spawn_in(
            host, "env", *configure_hook(cluster, directory, host), "unshare", "--mount", "--uts", "sh", "-ec",
            DAEMON_SCRIPT, directory, LIBVIRT_HOOK, host, stdout=subprocess.PIPE, text=True)
        assert self.process.stdout.readline() == "isolated\n"
        self.uri = f"qemu+unix:///system?socket=/proc/{self.process.pid}/root/run/libvirt/libvirt-sock"
        wait_until(lambda: self.run_virsh("version", check=False), timeout=60, description="libvirtd")
        self.run_virsh("nwfilter-define", xml=FILTER_XML)

    def run_virsh(self, *arguments, xml=None, check=True):
        assert self.process.poll() is None
        command = ["nsenter", "--mount", f"--target={self.process.pid}", "virsh", "--connect=qemu:///system",
                   *arguments, *["/dev/stdin"] * bool(xml)]
        return subprocess.run(command, input=xml, text=True, check=check, timeout=60).returncode == 0


def test_guests_use_their_gateways_and_obey_their_nwfilter(create_cluster, tmp_path):
    cluster = start_region(create_cluster(), "auto")
    run_virsh = LibvirtDaemon(cluster, "host-0", tmp_path / "host-0").run_virsh
    mail_listener = create_listener(cluster, 25)
    for index, (name, public_address) in enumerate(PUBLIC_ADDRESSES.items()):
        listener = create_listener(cluster)
        script = tmp_path / f"{name}.ipxe"
        script.write_text(BOOT_SCRIPT.format(server=SERVER_ADDRESS, port=listener.getsockname()[1]))
        nic = NIC_XML.format(mac=f"52:54:00:00:00:0{index}")
        is_hot_plugged = index == 1
        run_virsh("create", "--paused", xml=DOMAIN_XML.format(name=name, kernel=IPXE_KERNEL, script=script,
                                                              nic="" if is_hot_plugged else nic))
        if is_hot_plugged:
            run_virsh("attach-device", name, xml=nic)
        run_virsh("resume", name)

        # The guest has tried port 25 between these two.
        assert [listener.accept()[1][0] for _ in range(2)] == [public_address] * 2
        run_virsh("destroy", name)

    mail_listener.setblocking(False)
    with pytest.raises(BlockingIOError):
        mail_listener.accept()
    wait_until(lambda: not cluster.get_json("get", "vms")["vms"], description="the deletion of both VMs")


def test_download_continues_through_a_live_migration(create_cluster, tmp_path):
    cluster = start_region(create_cluster(), "auto", host_count=2)
    source, destination = (LibvirtDaemon(cluster, host, tmp_path / host) for host in ("host-0", "host-1"))
    listener = create_listener(cluster)
    script = tmp_path / "shop.ipxe"
    script.write_text(DOWNLOAD_SCRIPT.format(server=SERVER_ADDRESS, port=listener.getsockname()[1]))
    source.run_virsh("create", "--paused", xml=DOMAIN_XML.format(name="shop", kernel=IPXE_KERNEL, script=script,
                                                                 nic=NIC_XML.format(mac="52:54:00:00:00:00")))
    wait_until(lambda: cluster.get_json("get", "vms")["vms"], description="the declaration of the guest")
    source.run_virsh("resume", "shop")
    download, _ = listener.accept()
    download.settimeout(30)
    assert download.recv(1000).startswith(b"GET /download")
    download.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n")

    def send_chunk():
        download.sendall(b"400\r\n" + bytes(1024) + b"\r\n")
        time.sleep(0.01)

    def get_vm():
        return cluster.get_json("get", "vms", "shop")

    def migrate_guest():
        # The copy of the memory is slow until the hooks have announced the move.
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            source.run_virsh("migrate-setspeed", "shop", "1")
            migration = executor.submit(source.run_virsh, "migrate", "--live", "shop", destination.uri,
                                        f"tcp://{cluster.get_nodes()['host-1']['address']}")
            wait_until(lambda: migration.done() or get_vm()["status"]["moves"], timeout=60)
            source.run_virsh("migrate-setspeed", "shop", "1000", check=False)
            migration.result()
        wait_until(lambda: (vm := get_vm())["host"] == "host-1" and not vm["status"]["moves"], timeout=60)
        cluster.run_cli("dev", "power-off", "host-0")

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        migration = executor.submit(migrate_guest)
        while not migration.done():
            send_chunk()
        migration.result()
    send_chunk()
    download.sendall(b"0\r\n\r\n")

    assert listener.accept()[0].recv(1000).startswith(b"GET /success")
    assert cluster.get_metric("host-1", "blocknat_agent_migrations_total", result="completed") == 1
    destination.run_virsh("destroy", "shop")
