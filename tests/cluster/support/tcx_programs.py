"""Attaches a tcx program that is not blocknat's, as a CNI plugin does. It needs Linux 6.6."""

import ctypes
import os
import platform
import socket
import struct

BPF_PROG_LOAD, BPF_PROG_ATTACH = 5, 8
BPF_PROG_TYPE_SCHED_CLS = 3
BPF_TCX_INGRESS = 46
BPF_FUNC_REDIRECT = 23


def call_bpf(command, attributes):
    system_call_number = {"x86_64": 321, "aarch64": 280}[platform.machine()]
    result = ctypes.CDLL(None, use_errno=True).syscall(system_call_number, command, attributes, len(attributes))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"bpf command={command} failed")
    return result


def attach_redirect_program(source_name, destination_name):
    """Redirects the frames that one interface of this thread's namespace receives to the egress of another."""
    instructions = [(0xb7, 1, socket.if_nametoindex(destination_name)),  # r1 = interface index
                    (0xb7, 2, 0),  # r2 = flags
                    (0x85, 0, BPF_FUNC_REDIRECT),  # call
                    (0x95, 0, 0)]  # exit
    code = ctypes.create_string_buffer(b"".join(struct.pack("=BB2xi", *fields) for fields in instructions))
    license_name = ctypes.create_string_buffer(b"GPL")
    program = call_bpf(BPF_PROG_LOAD, struct.pack("=IIQQ", BPF_PROG_TYPE_SCHED_CLS, len(instructions),
                                                  ctypes.addressof(code), ctypes.addressof(license_name)))
    try:
        call_bpf(BPF_PROG_ATTACH, struct.pack("=III", socket.if_nametoindex(source_name), program, BPF_TCX_INGRESS))
    finally:
        os.close(program)
