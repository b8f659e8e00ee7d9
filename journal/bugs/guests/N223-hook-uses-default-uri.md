# N223: the libvirt hook asked virsh's default hypervisor for its guests

**Found by** a model that read the hook. With `uri_default = "test:///default"` in `libvirt.conf`, a guest of a real libvirt got no NAT.

**Cause.** The hook ran `virsh` without a connection URI, so it reconciled the host's declarations with the guests of another driver.

**Fix.** The hook sets `LIBVIRT_DEFAULT_URI` to `qemu:///system`, which prevails over `uri_default`.

**Cost.** None. The hook is installed for the QEMU driver only.

**Test.** `test_guests_use_their_gateways_and_obey_their_nwfilter` now has that setting, and fails without the fix.
