# N64: two segments with wrong numbers overwrite an idle flow

**Found by** a tester, a model. On an idle connection the VM sends two ACK segments whose numbers are outside the
window, 300 ms apart (sequence +2^28, acknowledgment +2^28, or both -2^24 as in late duplicates). Then the server sends
data. The segments came from a raw socket; no unmodified TCP stack was seen to do this. Nothing arrives for 8 s, on both
packet paths. The flow recovered once the VM closed its socket.

**In 3ece287?** No.

**Cause.** `handle_mismatch` takes the second segment's numbers for both directions, although no peer has confirmed
them. The server's segments are then outside the window, and the VM has no reason to send.

**Fix.** Only a segment with data or a FIN, as a retransmission has, corrects the flow. The cost is that a keepalive no longer does.

**Test.** `test_server_data_arrives_after_two_segments_with_wrong_numbers`.
