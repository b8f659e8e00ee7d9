# N188: a reload loses the requests that wait for a guest's checks

**Found by** an independent tester, a model. A new guest's first datagram vanished, without a refusal or a counter, in a reload during a slow write of its pin,
or within 1 s of a change of its MAC address behind a `tap:` interface. Without the reload it arrived.

**Cause.** `DeviceManager` holds such a batch in its own memory for up to 3 s (N139, N142, W12). The reload waited only for the core's packets.

**Fix.** The reload also waits for held batches, for up to 4 s.

**Limit.** A batch whose hold starts late in that wait is still lost, on a host where holds overlap for all of it.

**Cost.** A reload can start up to 4 s later, while the previous program forwards. It scans the host's VMs every 10 ms meanwhile; that time was not
measured.

**Test.** `test_reload_waits_for_the_held_request_of_a_new_guest`.
