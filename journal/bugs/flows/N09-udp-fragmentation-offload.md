# N09: UDP fragmentation offload was dropped

**Found by** an independent tester (a model). None of 10 datagrams of 4,000 bytes with `VIRTIO_NET_HDR_GSO_UDP`
arrived. Linux before 4.14 sends them if QEMU offers `host_ufo`; the test writes the frames itself.

**Cause.** A packet socket cannot describe that offload, so the read fails with EINVAL and the kernel discards the
frame.

**Fix.** The agent peeks at each frame, reads such a one without its offload header, and forwards it as one datagram. That read changes a
socket option, so it excludes the socket's send workers with a lock. A second socket without offload headers was rejected: its
filter cannot tell the two UDP offloads apart.

**Cost and limits.** One more system call for each frame in user space, and a shared lock for each written batch. Behind a backlog the agent does not peek until a
frame has needed it, so a VM's first such datagram can be lost there, and is counted as `malformed_offload`. Before Linux 6.2, a veth or a
gateway port still takes such a frame for UDP segments.

**Test.** `test_datagram_with_fragmentation_offload_arrives`.
