# N41: an idle guest has no NAT while the controllers are down

**Found by** a tester, a model. A VM's device changes (it joins a bridge, as every `tap:` device does, or is replaced) before its
guest has sent anything. Controllers answer for as long as you like. Then they are down for over 3 s, and the guest opens its
first connection. Every frame is dropped silently until a controller is back.

**Cause.** `may_be_undeclared_guest` (src/attachment/device_manager.cpp) compares the last confirmation with the current time,
even if that confirmation is much later than `owner_time`. Only the guest's first frame clears `previous_mac_address`. By the
code, a successor with a new MAC address is affected too.

**Fix.** A controller's answer sets `FlowOwner::is_confirmed`, which lasts until the next loss of the guest. Clearing
`previous_mac_address` instead would forget the guest that may return without a controller. An answer while the guest's TAP is
closed does not count: opening a TAP changes no ID, so the next process would be accepted however old the answer is.

The tester also suspected that a guest that sends only from a prefix has no NAT if it restarts without a controller. It was refused
before the agent asked for its MAC address, and so could never be recognized. The agent now asks first.

**Cost.** Opening a guest's TAP causes one more update of its binding.

**Tests.** `test_idle_guest_on_a_confirmed_device_has_the_nat_without_a_controller` and
`test_guest_that_sends_only_from_a_prefix_restarts_without_a_controller` in `tests/cluster/hosts/test_guest_acceptance.py`;
`test_answer_while_a_tap_is_closed_does_not_confirm_its_next_process` in `test_guest_replacement.py` guards W16.
