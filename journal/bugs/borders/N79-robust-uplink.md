# N79: a guest's checksum position reaches a `tx-gso-robust` uplink

**Found by** a model, in [the abandoned tree](../../reviews/abandoned-tree.md). With direct egress, 12 packets with segmentation offload and a wrong
checksum position reached such a device, which would write a checksum there. Over the translated port, that breaks P1.

**Cause.** A program cannot read that position. Linux validates it on transmission, unless the device has `tx-gso-robust` and the
packet's offload, as a virtio NIC does. The manual only told the operator to turn the offloads off.

**Fix.** Before the agent uses a next hop, and after each change of a link, it disables the TCP and UDP segmentation of such a device.
If it cannot, the next hop gets no direct egress. The tunnel is not affected: no such device has `tx-gso-robust` for encapsulated packets.

**Cost.** The host segments in software on that device, also its own traffic, and the agent does not turn the offloads on again.

**Limit.** An offload that someone enables again stays on until the agent has read the notification.

**Tests.** `TapSegmentationTest`. A bridge without ports has the same features, and stands in for the NIC. No virtio NIC was tested.
