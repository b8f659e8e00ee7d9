"""The libvirt hook's schedule of retries, on a simulated clock."""

import sys
import types

from attachments import LIBVIRT_HOOK


def test_migrated_guest_whose_name_is_taken_is_declared_when_the_wait_ends(tmp_path, monkeypatch):
    hook = types.ModuleType("blocknat_hook")
    monkeypatch.setitem(sys.modules, hook.__name__, hook)
    exec(LIBVIRT_HOOK.read_text(), hook.__dict__)
    clock = types.SimpleNamespace(time=0.0)
    guest = hook.Guest("web", "vnet0", "bn-0", "shop", "10.0.0.5", "169.254.1.1", "running (migrated)")

    def advance_clock(duration):
        clock.time += duration
        assert clock.time < 60, "the guest is not declared"

    def try_name(_declarations, _guest, name):
        if name != "web":
            clock.declaration_time = clock.time
            (tmp_path / "owner").write_text("")
        return name != "web"

    monkeypatch.setattr(hook, "time", types.SimpleNamespace(monotonic=lambda: clock.time, sleep=advance_clock))
    monkeypatch.setattr(hook, "discard_notifications", lambda _notifications: False)
    monkeypatch.setattr(hook.Declarations, "try_name", try_name)
    monkeypatch.setattr(hook.Declarations, "find_suspended_vm", lambda _declarations, _guest: None)
    monkeypatch.setattr(hook.Declarations, "claim_vm", lambda _declarations, _command, _guest: False)
    monkeypatch.setattr(hook.MigrationEvents, "start_listening", lambda _events: None)
    monkeypatch.setattr(hook.HostReconciler, "reconcile_host", lambda self: self.declarations.create_vm(guest))

    hook.watch_host(types.SimpleNamespace(run_directory=tmp_path, host_name="host-0", context_path=""))

    assert 5 <= clock.declaration_time < 5.5
