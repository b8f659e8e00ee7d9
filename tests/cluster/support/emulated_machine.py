"""A Debian machine with systemd and Debian's kernel, under QEMU's software emulation and without a network card.

Creating its disk needs Debian's mirror. Run this file to do that before the tests.
"""

import base64
import fcntl
import hashlib
import os
import pathlib
import platform
import shutil
import socket
import subprocess
import tarfile
import tempfile

from released_programs import CACHE_DIRECTORY
from repository import BINARY_DIRECTORY

PACKAGES = ["apparmor", "etcd-server", "initramfs-tools", "iputils-ping", "kmod", "linux-image-cloud-amd64", "systemd",
            "systemd-sysv", "udev"]
BOOT_TIMEOUT_S = 300
# Each request and each response is one line on the second serial port.
CONSOLE_SCRIPT = """#!/bin/sh
exec <>/dev/ttyS1 >&0
stty raw -echo
mkdir /input; tar -xf /dev/vdb -C /input
echo ready
while read -r request; do
  echo "$request" | base64 -d >/run/script
  sh -e /run/script </dev/null >/run/output 2>&1
  echo "$? $(base64 -w0 /run/output)"
done
"""
CONSOLE_UNIT = "[Service]\nExecStart=/usr/local/bin/test-console\n"
INITRD_HOOK = """mkdir -p $1/etc/initramfs-tools/conf.d && cd $1/etc/initramfs-tools &&
    echo MODULES=list >conf.d/test && printf 'virtio_pci\\nvirtio_blk\\n' >modules"""
# Only the profile is needed, without the package's dependencies.
LIBVIRT_PROFILE_HOOK = """cd $1/tmp && apt-get -qq -o APT::Sandbox::User=root download libvirt-daemon-system &&
    dpkg-deb --extract libvirt-daemon-system*.deb libvirt && cp -r libvirt/etc/apparmor.d $1/etc &&
    touch $1/etc/apparmor.d/local/usr.sbin.libvirtd && rm -r libvirt*"""


def create_image(directory, packages):
    root = directory / "root"
    subprocess.run(["mmdebstrap", "--variant=apt", "--quiet", f"--include={','.join(packages)}",
                    f"--essential-hook={INITRD_HOOK}", f"--customize-hook={LIBVIRT_PROFILE_HOOK}",
                    platform.freedesktop_os_release()["VERSION_CODENAME"], root], check=True)
    (root / "usr/local/bin/test-console").write_text(CONSOLE_SCRIPT)
    (root / "usr/local/bin/test-console").chmod(0o755)
    (root / "etc/systemd/system/test-console.service").write_text(CONSOLE_UNIT)
    (root / "etc/systemd/system/etcd.service").symlink_to("/dev/null")
    for name in "vmlinuz", "initrd.img":
        shutil.copy(next((root / "boot").glob(f"{name}-*")), directory / name)
    subprocess.run(["mkfs.ext4", "-q", "-d", root, directory / "root.partial", "3G"], check=True)
    shutil.rmtree(root)
    (directory / "root.partial").rename(directory / "root.img")


def build_package(directory):
    subprocess.run(["cpack", "--config", BINARY_DIRECTORY.parent / "CPackConfig.cmake", "-B", directory,
                    "-D", "CPACK_DEBIAN_COMPRESSION_TYPE=zstd"], check=True)
    [package] = directory.glob("blocknat_*.deb")
    return package


def ensure_image(package, extra_packages=()):
    """Returns the cached directory of a kernel, an initrd, and a disk with the dependencies of `package`."""
    dependencies = subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True).split(",")
    packages = sorted({*PACKAGES, *extra_packages, *(dependency.split()[0] for dependency in dependencies)})
    recipe = [packages, CONSOLE_SCRIPT, CONSOLE_UNIT, INITRD_HOOK, LIBVIRT_PROFILE_HOOK]
    key = hashlib.sha256(repr(recipe).encode()).hexdigest()[:16]
    directory = CACHE_DIRECTORY / "machines" / key
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "root.img").exists():
            shutil.rmtree(directory / "root", ignore_errors=True)
            create_image(directory, packages)
    return directory


class EmulatedMachine:
    """Has the files of `input_paths` in /input. Its disk's changes end with it."""

    def __init__(self, image_directory, work_directory, input_paths):
        with tarfile.open(work_directory / "input.tar", "w") as archive:
            for path in input_paths:
                archive.add(path, path.name)
        self.console, qemu_end = socket.socketpair()
        with qemu_end:
            self.process = subprocess.Popen([
                "setpriv", "--pdeathsig", "KILL", "qemu-system-x86_64", "-accel", "tcg", "-cpu", "qemu64", "-smp", "4",
                "-m", "3G", "-nodefaults", "-nic", "none", "-display", "none", "-no-reboot",
                "-kernel", image_directory / "vmlinuz", "-initrd", image_directory / "initrd.img",
                "-append", "root=/dev/vda rw console=ttyS0 quiet mitigations=off systemd.unit=test-console.service",
                "-drive", f"file={image_directory}/root.img,format=raw,if=virtio,snapshot=on",
                "-drive", f"file={work_directory}/input.tar,format=raw,if=virtio",
                "-serial", f"file:{work_directory}/boot.log",
                "-chardev", f"socket,id=console,fd={qemu_end.fileno()}", "-serial", "chardev:console"],
                pass_fds=[qemu_end.fileno()], env={**os.environ, "TMPDIR": str(work_directory)})
        self.console.settimeout(BOOT_TIMEOUT_S)
        self.responses = self.console.makefile("rb")
        assert self.responses.readline() == b"ready\n"

    def close(self):
        self.process.kill()
        self.process.wait()

    def try_script(self, script):
        """Returns the exit status and the output of `script`, which `sh -e` runs."""
        self.console.sendall(base64.b64encode(script.encode()) + b"\n")
        status, _, output = self.responses.readline().partition(b" ")
        return int(status), base64.b64decode(output).decode()

    def run_script(self, script):
        status, output = self.try_script(script)
        assert status == 0, f"{script}: {output}"
        return output


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as package_directory:
        print(ensure_image(build_package(pathlib.Path(package_directory))))
