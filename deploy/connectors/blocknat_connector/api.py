"""The API, through the CLI, which has the credential and fails over between the controllers."""

import json
import pathlib
import re
import time
from collections.abc import Sequence
from typing import Any

from blocknat_connector.commands import CommandError, run_command, run_process

MAX_NAME_LENGTH = 63
DEFAULT_NEXT_HOP = "169.254.1.1"
MAX_BATCH_SIZE = 1000
RENEWAL_INTERVAL_SECONDS = 24 * 3600
# `apply -f -` puts this location before an error that concerns one resource of its input.
RESOURCE_ERROR = re.compile(r"^error: (?:-|<stdin>)(?::\d+)*: (.*)", re.MULTILINE)
# The reasons for which the API refuses a migration that a plain declaration can replace.
MIGRATION_REFUSALS = re.compile(
    "may not migrate|not found|unknown path|feature migration|is not connected|is suspended|guest_id: it is not")

Resource = dict[str, Any]


def make_vm_name(text: str) -> str:
    """Replaces the characters that a VM's name cannot have."""
    return re.sub(r"[^A-Za-z0-9._-]", "-", text).lstrip("._-")[:MAX_NAME_LENGTH] or "guest"


def get_preconditions(current: Resource | None) -> Resource:
    """Returns the keys with which a write fails if someone else has changed or replaced `current`."""
    return {key: current[key] for key in ("uid", "generation")} if current else {}


def make_deletion(vm: Resource) -> Resource:
    return {"kind": "vm", "name": vm["name"], **get_preconditions(vm)}


class Api:
    """Every method may raise CommandError. An empty `context_path` selects the CLI's default context."""

    def __init__(self, context_path: str = "") -> None:
        self.context_path = context_path
        self.cli = ["blocknat", "--context", context_path] if context_path else ["blocknat"]

    def list_vms(self, **filters: str) -> tuple[list[Resource], bool]:
        """`filters` are options of `blocknat get`. Also returns whether the list may be stale."""
        options = [f"--{name.replace('_', '-')}={value}" for name, value in filters.items()]
        result = run_process([*self.cli, "-o", "json", "get", "vms", *options])
        return json.loads(result.stdout)["vms"], bool(result.stderr)

    def list_resources(self, kind: str) -> list[Resource]:
        """`kind` is plural, as in `blocknat get`."""
        resources: list[Resource] = json.loads(run_command([*self.cli, "-o", "json", "get", kind]))[kind]
        return resources

    def find_vm(self, name: str) -> Resource | None:
        try:
            vm: Resource = json.loads(run_command([*self.cli, "-o", "json", "get", "vms", "--", name]))
        except CommandError as error:
            if "not found" not in str(error):
                raise
            return None
        return vm

    def apply_manifest(self, manifest: dict[str, Sequence[Resource]]) -> None:
        """Applies all of `manifest` or nothing, even if that cuts many flows."""
        run_command([*self.cli, "apply", "--yes", "-f", "-"], json.dumps(manifest))

    def apply_vms(self, vms: Sequence[Resource]) -> dict[str, str]:
        """Creates or replaces `vms`. Returns the cause by name for each that the API rejects, and applies the rest."""
        return self.apply_batches("vms", vms)

    def delete_vms(self, vms: Sequence[Resource]) -> dict[str, str]:
        """Deletes those of the listed `vms` that have not changed since. The result is as for `apply_vms`."""
        return self.apply_batches("delete", [make_deletion(vm) for vm in vms])

    def apply_batches(self, key: str, items: Sequence[Resource], batch_size: int = MAX_BATCH_SIZE) -> dict[str, str]:
        """Bisects a batch that the API rejects for one of its items."""
        causes: dict[str, str] = {}
        for start in range(0, len(items), batch_size):
            batch = items[start:start + batch_size]
            try:
                self.apply_manifest({key: batch})
            except CommandError as error:
                if not (match := RESOURCE_ERROR.search(str(error))):
                    raise
                causes |= (self.apply_batches(key, batch, (len(batch) + 1) // 2) if len(batch) > 1
                           else {batch[0]["name"]: match[1]})
        return causes

    def run_migration_step(self, command: str, name: str, **options: str) -> bool:
        """Runs `blocknat vm COMMAND`: see docs/migration.md. Returns False if the API refuses the step."""
        arguments = [f"--{option.replace('_', '-')}={value}" for option, value in options.items()]
        try:
            run_command([*self.cli, "vm", command, *arguments, "--", name])
        except CommandError as error:
            if not MIGRATION_REFUSALS.search(str(error)):
                raise
            return False
        return True

    def renew_certificate(self, stamp_path: pathlib.Path) -> None:
        """Renews the context's certificate if that is due. `stamp_path` limits this to one check a day."""
        if self.context_path and not (
                stamp_path.exists() and 0 <= time.time() - stamp_path.stat().st_mtime < RENEWAL_INTERVAL_SECONDS):
            run_command([*self.cli, "certificate", "renew", "--if-due"])
            stamp_path.touch()
