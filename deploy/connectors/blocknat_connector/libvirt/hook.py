"""The hook's entry point and its background process.

libvirt waits for its hooks, must not be called from them, and runs none for a hot-plugged NIC. Each call therefore
starts a background process, which replaces the previous one and keeps all of the host's declarations equal to its
running guests.
"""

import configparser
import contextlib
import fcntl
import os
import pathlib
import socket
import sys
import syslog
import time
from collections.abc import Iterator

from blocknat_connector.api import Api
from blocknat_connector.devices import DeviceNotifications
from blocknat_connector.libvirt.guests import label_started_guest, parse_domain
from blocknat_connector.libvirt.reconciler import HostReconciler
from blocknat_connector.libvirt.virsh import MigrationEvents

CONFIG_PATH = os.environ.get("BLOCKNAT_HOOK_CONFIG", "/etc/blocknat/libvirt-hook.conf")
POLL_INTERVAL_SECONDS = 0.2
MAX_RETRY_DELAY_SECONDS = 10
MAX_SCAN_INTERVAL_SECONDS = 60
MIGRATION_RETRY_DELAY_SECONDS = 0.4


class Config:
    def __init__(self) -> None:
        config = configparser.ConfigParser(interpolation=None)
        config.read(CONFIG_PATH, encoding="utf-8-sig")
        self.host_name = config.get("hook", "host", fallback=socket.gethostname())
        self.run_directory = pathlib.Path(config.get("hook", "lock_directory", fallback="/run/blocknat-libvirt"))
        self.context_path = config.get("hook", "context", fallback="")


def watch_host(config: Config) -> None:
    """Reconciles after each change of a network device, and then ever less often, until a successor starts."""
    owner_path = config.run_directory / "owner"
    token = os.urandom(8).hex()
    (config.run_directory / token).write_text(token)
    (config.run_directory / token).replace(owner_path)
    api = Api(config.context_path)
    reconciler = HostReconciler(api, config.host_name, config.run_directory)
    migrations, events = reconciler.migrations, MigrationEvents()
    with (open(config.run_directory / "lock", "w") as lock, contextlib.closing(events),
          DeviceNotifications() as notifications):
        fcntl.flock(lock, fcntl.LOCK_EX)
        delay, deadline = POLL_INTERVAL_SECONDS, 0.0
        while owner_path.read_text() == token:
            if time.monotonic() >= deadline:
                events.start_listening()
                is_current = reconciler.reconcile_host()
                with reconciler.failures.catch_failure("the certificate"):
                    api.renew_certificate(config.run_directory / "renewal")
                if reconciler.declarations.is_waiting_for_name():
                    delay = POLL_INTERVAL_SECONDS
                deadline = time.monotonic() + (MIGRATION_RETRY_DELAY_SECONDS if migrations.is_pending else delay)
                delay = min(2 * delay, MAX_SCAN_INTERVAL_SECONDS if is_current else MAX_RETRY_DELAY_SECONDS)
            time.sleep(POLL_INTERVAL_SECONDS)
            new_names = events.take_names() - migrations.departing_domains
            migrations.departing_domains |= new_names
            if notifications.discard_notifications() or new_names or reconciler.has_guest_left_transition():
                delay, deadline = POLL_INTERVAL_SECONDS, 0.0


@contextlib.contextmanager
def log_exceptions(subject: str) -> Iterator[None]:
    """libvirt kills a guest whose hook fails."""
    try:
        yield
    except Exception as error:
        syslog.syslog(syslog.LOG_ERR, f"{subject} is not reconciled: {error!r}")


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit("usage: blocknat_hook.py GUEST OPERATION ... < DOMAIN_XML (libvirt runs this hook)")
    guest_name, operation = sys.argv[1:3]
    is_daemon_start = (guest_name, operation) == ("-", "start")
    domain_xml = b"" if guest_name == "-" else sys.stdin.buffer.read()
    if not is_daemon_start and operation not in ("started", "reconnect", "release"):
        return
    if operation == "started":
        with log_exceptions(f"guest={guest_name}"):
            label_started_guest(parse_domain(domain_xml))
    with log_exceptions("the host"):
        config = Config()
        config.run_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if os.fork() == 0:
            # libvirt waits until the hook's standard streams are closed.
            os.setsid()
            null_descriptor = os.open(os.devnull, os.O_RDWR)
            for descriptor in range(3):
                os.dup2(null_descriptor, descriptor)
            watch_host(config)
