"""Runs functions and programs in a network namespace, and creates TUN devices there."""

import concurrent.futures
import ctypes
import fcntl
import os
import struct
import subprocess

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454ca, 0x0001, 0x1000
LIBC = ctypes.CDLL(None, use_errno=True)


def call_on_new_thread(function):
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        return executor.submit(function).result()


class NetworkNamespace:
    """Keeps the namespace at `path` alive until it is closed."""

    def __init__(self, path):
        self.descriptor = os.open(path, os.O_RDONLY)

    @classmethod
    def create(cls):
        """Returns a new namespace, which has no devices but loopback."""
        def unshare_and_open():
            assert LIBC.unshare(CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
            return cls("/proc/thread-self/ns/net")

        return call_on_new_thread(unshare_and_open)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        os.close(self.descriptor)

    def move_current_thread(self):
        assert LIBC.setns(self.descriptor, CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())

    def call(self, function):
        """Returns `function()`, called on a thread in the namespace. Sockets that it creates stay there."""
        def enter_and_call():
            self.move_current_thread()
            return function()

        return call_on_new_thread(enter_and_call)

    def run_script(self, script):
        self.call(lambda: subprocess.run(["sh", "-ec", script], check=True))

    def open_tun_device(self, name):
        """Returns the non-blocking descriptor of a new TUN device that is up. Closing it deletes the device."""
        descriptor = self.call(lambda: os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
        self.run_script(f"ip link set {name} txqueuelen 20000 up")
        return descriptor
