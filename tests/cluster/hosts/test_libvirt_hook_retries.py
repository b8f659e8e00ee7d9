"""The libvirt hook's schedule of retries, on a simulated clock."""

import types

from blocknat_connector.libvirt import declarations, hook
from blocknat_connector.libvirt.guests import Guest


def test_migrated_guest_whose_name_is_taken_is_declared_when_the_wait_ends(tmp_path, monkeypatch):
    clock = types.SimpleNamespace(time=0.0)
    guest = Guest("web", "vnet0", "bn-0", "shop", "10.0.0.5", "169.254.1.1", "running (migrated)")

    def advance_clock(duration):
        clock.time += duration
        assert clock.time < 60, "the guest is not declared"

    def try_name(_declarations, _guest, name):
        if name != "web":
            clock.declaration_time = clock.time
            (tmp_path / "owner").write_text("")
        return name != "web"

    for module in hook, declarations:
        monkeypatch.setattr(module, "time", types.SimpleNamespace(monotonic=lambda: clock.time, sleep=advance_clock))
    monkeypatch.setattr(hook.DeviceNotifications, "discard_notifications", lambda _notifications: False)
    monkeypatch.setattr(declarations.Declarations, "try_name", try_name)
    monkeypatch.setattr(declarations.Declarations, "find_suspended_vm", lambda _declarations, _guest: None)
    monkeypatch.setattr(declarations.Declarations, "claim_vm", lambda _declarations, _command, _guest: False)
    monkeypatch.setattr(hook.MigrationEvents, "start_listening", lambda _events: None)
    monkeypatch.setattr(hook.HostReconciler, "reconcile_host", lambda self: self.declarations.create_vm(guest))

    hook.watch_host(types.SimpleNamespace(run_directory=tmp_path, host_name="host-0", context_path=""))

    assert 5 <= clock.declaration_time < 5.5
