# N38: segments that cross a server's reset revive the flow

**Found by** a tester, a model, in the fix of [W02](W02-rejected-reset.md). Commit 3ece287 does not have it. When a server aborts an
upload, the flow stays live for `tcp_transitory_timeout`, or for `tcp_established_timeout` if the server resets only once. With
`max_ports_per_vm: 64`, a client with one connection at a time was refused after 64 to 78 such uploads.

**Cause.** `handle_acknowledgment` takes any data of the VM as proof that it rejected the reset, also data that it had sent before.

**Fix.** The VM's data revives the flow only 100 ms after the last segment, as a retransmission or a later request. An upload that really continues is revived by the peer's
next acknowledgment. The first version failed two of W02's tests, because that acknowledgment alone restored only the transitory timeout. One that takes new data now restores the established state.

[N78](N78-overtaken-acknowledgment.md) narrows this rule to retransmissions.

**Cost.** An upload that continues after a false reset revives its flow only with the peer's next acknowledgment, or with a retransmission.

**Test.** `tests/cluster/flows/test_aborted_uploads.py`.
