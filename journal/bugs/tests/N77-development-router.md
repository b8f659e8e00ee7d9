# N77: the development router dropped every packet while all borders' `/status` was slow

**Found by** a model that compared the code with commit 967fd65.

**Cause.** A timeout of the poll counted as "down", although the border's workers and kernel program may still forward.

**Fix.** A border whose poll timed out is the last resort. The router also starts with a blackhole route, so it sends no
ICMP errors before the first poll. An inherited `arp_ignore` of 1 or 2 is harmless, because each border's next hop is on
its own link.

**Cost.** None.

**Test.** `test_silent_border_is_the_last_resort`.

**Changed test.** `test_connection_continues_while_both_daemons_are_paused` waited for the blackhole route as its
evidence of the pause. It now reads the state of each thread.

**Restarts of the last borders.** Two tests of such restarts exceeded their reply gap of 2 s on an overloaded machine.
`strace` showed consecutive waits of up to 430 ms for the kernel's routing lock, which all namespaces share: the closing
of the TUN device, each link's detachment and release, the TUN device's setup, and the router's two route changes. The
router now keeps the route while its last borders are stopped or catching up, and a link's release no longer blocks.
In 28 concurrent runs each, the median fell from 0.66 to 0.56 s, and the gaps above 0.8 s from 8 to 1. The other waits
remain. The tests no longer include the router's poll, which P4 excludes too. The test is
`test_last_border_keeps_its_route_until_it_reports_an_uplink_failure`.
