"""A virtio-net device with split rings that listens on a vhost-user socket, as QEMU does.

As a program, it relays frames between the device and a new TAP device, with their offload headers:
    virtio_frontend.py SOCKET_PATH TAP_NAME [--no-offloads]
"""

import contextlib
import errno
import fcntl
import mmap
import os
import select
import socket
import struct
import sys

(GET_FEATURES, SET_FEATURES, SET_OWNER, SET_MEM_TABLE, SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_BASE, SET_VRING_KICK,
 SET_VRING_CALL) = 1, 2, 3, 5, 8, 9, 10, 12, 13
VERSION_1_FEATURE, INDIRECT_FEATURE = 1 << 32, 1 << 28
# Checksums and TCP segmentation over IPv4 and IPv6, in both directions.
OFFLOAD_FEATURES = sum(1 << bit for bit in (0, 1, 7, 8, 11, 12))
WRITE_FLAG = 2
NO_NOTIFY_FLAG = 1
HEADER_SIZE = 12
RING_SIZE = 1024
BUFFER_SIZE = 68 << 10
RING_MEMORY_SIZE = (RING_SIZE + 1) * BUFFER_SIZE
TUNSETIFF, TUNSETOFFLOAD, TUNSETVNETHDRSZ = 0x400454ca, 0x400454d0, 0x400454d8
TAP_FLAGS, TAP_OFFLOADS = 0x0002 | 0x1000 | 0x4000, 1 | 2 | 4


class Ring:
    """Descriptor N always names buffer N. Addresses are offsets in `memory`."""

    def __init__(self, memory, offset):
        self.memory = memory
        self.words = memoryview(memory).cast("H")  # Reads and writes each index in one access.
        self.descriptor_offset, self.available_offset, self.used_offset = offset, offset + 16384, offset + 20480
        self.buffer_offset = offset + BUFFER_SIZE
        self.kick_descriptor = os.eventfd(0, os.EFD_NONBLOCK)
        self.call_descriptor = os.eventfd(0, os.EFD_NONBLOCK)
        self.available_index = self.used_index = 0
        self.free_slots = list(range(RING_SIZE))

    def get_buffer_address(self, slot):
        return self.buffer_offset + slot * BUFFER_SIZE

    def write_descriptor(self, slot, address, length, flags=0):
        struct.pack_into("<QIHH", self.memory, self.descriptor_offset + 16 * slot, address, length, flags, 0)

    def publish_slot(self, slot):
        self.words[self.available_offset // 2 + 2 + self.available_index % RING_SIZE] = slot
        self.available_index = (self.available_index + 1) % 65536
        self.words[self.available_offset // 2 + 1] = self.available_index

    def notify_backend(self):
        os.getppid()  # A system call orders the store of the index before the load of the flags.
        if not self.words[self.used_offset // 2] & NO_NOTIFY_FLAG:
            os.eventfd_write(self.kick_descriptor, 1)

    def get_backend_index(self):
        return self.words[self.used_offset // 2 + 1]

    def take_used_slots(self):
        """Yields (slot, length) for each buffer that the backend has returned."""
        while self.used_index != self.get_backend_index():
            entry = struct.unpack_from("<II", self.memory, self.used_offset + 4 + 8 * (self.used_index % RING_SIZE))
            self.used_index = (self.used_index + 1) % 65536
            yield entry


class VirtioFrontend:
    """Its frames start with a virtio-net header of HEADER_SIZE bytes."""

    def __init__(self, path, has_offloads=True):
        self.features = VERSION_1_FEATURE | INDIRECT_FEATURE | OFFLOAD_FEATURES * has_offloads
        self.memory_descriptor = os.memfd_create("guest")
        os.ftruncate(self.memory_descriptor, 2 * RING_MEMORY_SIZE)
        self.memory = mmap.mmap(self.memory_descriptor, 2 * RING_MEMORY_SIZE)
        self.receive_ring, self.transmit_ring = Ring(self.memory, 0), Ring(self.memory, RING_MEMORY_SIZE)
        for slot in range(RING_SIZE):
            self.receive_ring.write_descriptor(slot, self.receive_ring.get_buffer_address(slot), BUFFER_SIZE,
                                               WRITE_FLAG)
            self.receive_ring.publish_slot(slot)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(str(path))
        self.listener.listen()
        self.connection = None

    def send_request(self, request, payload=b"", descriptors=()):
        socket.send_fds(self.connection, [struct.pack("<III", request, 1, len(payload)) + payload], descriptors)

    def receive_reply(self, payload_format):
        reply_format = struct.Struct("<12x" + payload_format)
        reply = self.connection.recv(reply_format.size, socket.MSG_WAITALL)
        if len(reply) < reply_format.size:
            raise ConnectionResetError
        return reply_format.unpack(reply)

    def query_features(self):
        self.send_request(GET_FEATURES)
        return self.receive_reply("Q")[0]

    def send_ring_addresses(self, index, ring):
        addresses = [(1 << 32) + offset for offset in (ring.descriptor_offset, ring.used_offset, ring.available_offset)]
        self.send_request(SET_VRING_ADDR, struct.pack("<II4Q", index, 0, *addresses, 0))

    def accept_backend(self):
        """Returns once the backend has processed the whole configuration."""
        self.connection = self.listener.accept()[0]
        with contextlib.suppress(BlockingIOError):  # The backend must not depend on an earlier kick.
            os.eventfd_read(self.transmit_ring.kick_descriptor)
        self.send_request(SET_OWNER)
        assert self.query_features() & self.features == self.features
        self.send_request(SET_FEATURES, struct.pack("<Q", self.features))
        self.send_request(SET_MEM_TABLE, struct.pack("<I4x4Q", 1, 0, len(self.memory), 1 << 32, 0),
                          [self.memory_descriptor])
        for index, ring in enumerate([self.receive_ring, self.transmit_ring]):
            self.send_request(SET_VRING_NUM, struct.pack("<II", index, RING_SIZE))
            self.send_request(SET_VRING_BASE, struct.pack("<II", index, ring.get_backend_index()))
            self.send_ring_addresses(index, ring)
            self.send_request(SET_VRING_CALL, struct.pack("<Q", index), [ring.call_descriptor])
            self.send_request(SET_VRING_KICK, struct.pack("<Q", index), [ring.kick_descriptor])
        self.query_features()

    def send_frames(self, frames):
        """Returns early, without reading further `frames`, when the ring is full."""
        ring = self.transmit_ring
        ring.free_slots += [slot for slot, _ in ring.take_used_slots()]
        for _, frame in zip(range(len(ring.free_slots)), frames):
            slot = ring.free_slots.pop()
            address = ring.get_buffer_address(slot)
            self.memory[address:address + len(frame)] = frame
            ring.write_descriptor(slot, address, len(frame))
            ring.publish_slot(slot)
        ring.notify_backend()

    def receive_frames(self):
        ring = self.receive_ring
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(ring.call_descriptor)
        for slot, length in ring.take_used_slots():
            address = ring.get_buffer_address(slot)
            yield self.memory[address:address + length]
            ring.publish_slot(slot)


def read_frames(tap_descriptor):
    with contextlib.suppress(BlockingIOError):
        for _ in range(64):
            yield os.read(tap_descriptor, BUFFER_SIZE)


def relay_frames(path, tap_name, has_offloads):
    tap_descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tap_descriptor, TUNSETIFF, struct.pack("16sH22x", tap_name.encode(), TAP_FLAGS))
    fcntl.ioctl(tap_descriptor, TUNSETVNETHDRSZ, struct.pack("i", HEADER_SIZE))
    fcntl.ioctl(tap_descriptor, TUNSETOFFLOAD, TAP_OFFLOADS if has_offloads else 0)
    device = VirtioFrontend(path, has_offloads)
    print("listening", flush=True)
    while True:
        ready = select.select([device.listener, tap_descriptor, device.receive_ring.call_descriptor], [], [])[0]
        if device.listener in ready:
            with contextlib.suppress(ConnectionError):
                device.accept_backend()
        if tap_descriptor in ready:
            device.send_frames(read_frames(tap_descriptor))
        for frame in device.receive_frames():
            with contextlib.suppress(OSError):  # The TAP device may be down.
                os.write(tap_descriptor, frame)


if __name__ == "__main__":
    try:
        relay_frames(sys.argv[1], sys.argv[2], "--no-offloads" not in sys.argv)
    except OSError as error:
        if error.errno != errno.EBADFD:  # The TAP device was deleted.
            raise
