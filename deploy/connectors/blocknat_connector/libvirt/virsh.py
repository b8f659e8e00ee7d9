"""Queries libvirt and listens to its events."""

import contextlib
import os
import re
import select
import subprocess

from blocknat_connector.commands import run_process

# The URI is of the driver that runs the hook. `uri_default` in libvirt.conf may select another for virsh.
VIRSH_VARIABLES = {"LC_ALL": "C", "LIBVIRT_DEFAULT_URI": "qemu:///system"}
# In these states the guest may run on another host, so its declaration is neither created nor deleted.
TRANSITIONAL_STATES = ("paused (starting up)", "paused (migrating)")
DEPARTED_STATES = ("paused (post-copy)", "paused (post-copy failed)", "shut off")


def run_virsh(*arguments: str) -> str:
    return run_process(["virsh", *arguments], variables=VIRSH_VARIABLES).stdout


def query_state(uuid: str) -> str:
    return run_virsh("domstate", "--reason", "--domain", uuid).strip()


def is_staying(uuid: str) -> bool:
    """Returns whether the guest runs here and is not being migrated. The state is read last, after any switchover."""
    return ("Outgoing migration" not in run_virsh("domjobinfo", "--domain", uuid)
            and query_state(uuid).startswith(("running", "paused (user)")))


class MigrationEvents:
    """Collects the names of the domains whose memory libvirt copies."""

    def __init__(self) -> None:
        self.process: subprocess.Popen[bytes] | None = None
        self.unread = b""

    def start_listening(self) -> None:
        if self.process is None or self.process.poll() is not None:
            self.close()
            with contextlib.suppress(OSError):
                self.process = subprocess.Popen(
                    ["setpriv", "--pdeathsig", "TERM", "virsh", "event", "--loop", "--event", "migration-iteration"],
                    stdout=subprocess.PIPE, env=os.environ | VIRSH_VARIABLES)

    def take_names(self) -> set[str]:
        while (self.process and self.process.stdout and select.select([self.process.stdout], [], [], 0)[0]
               and (output := os.read(self.process.stdout.fileno(), 65536))):
            self.unread += output
        lines, _, self.unread = self.unread.rpartition(b"\n")
        return set(re.findall(r"for domain '?(.+?)'?: iteration", lines.decode(errors="replace")))

    def close(self) -> None:
        if self.process:
            self.process.kill()
            self.process.communicate()
            self.process = None
