"""A guest on a veth keeps UDP segmentation offload across a reload, also before Linux 6.2 (FL3)."""

import socket
import struct

from attachments import UdpFlow, declare_vm, receive_token, start_region, wait_for_guest
from dev_cluster import wait_until
from preload_library import build_preload_library

UDP_SEGMENT = 103

# Makes the agent's kernel act like Linux 6.1, whose offload header cannot describe UDP segments.
OLD_KERNEL_SOURCE = """
#include <errno.h>
#include <linux/if_packet.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>
int uname(struct utsname *name) {
  int result = syscall(SYS_uname, name);
  strcpy(name->release, "6.1.0");
  return result;
}
static ssize_t check_frame(int descriptor, const unsigned char *frame, ssize_t size) {
  const int gso_udp_l4 = 5;
  int has_header = 0;
  socklen_t option_size = sizeof has_header;
  if (size < 2 || frame[1] != gso_udp_l4 ||
      getsockopt(descriptor, SOL_PACKET, PACKET_VNET_HDR, &has_header, &option_size) != 0 || !has_header) return size;
  errno = EINVAL;
  return -1;
}
ssize_t read(int descriptor, void *buffer, size_t size) {
  return check_frame(descriptor, buffer, syscall(SYS_read, descriptor, buffer, size));
}
ssize_t recv(int descriptor, void *buffer, size_t size, int flags) {
  ssize_t result = syscall(SYS_recvfrom, descriptor, buffer, size, flags, NULL, NULL);
  return flags == MSG_PEEK ? check_frame(descriptor, buffer, result) : result;
}
"""


def test_udp_segments_arrive_after_a_reload_before_linux_6_2(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.environment["LD_PRELOAD"] = str(build_preload_library(tmp_path / "old-kernel.so", OLD_KERNEL_SOURCE))
    start_region(cluster, "off")
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    flow = UdpFlow.open(cluster, "web")

    def passes_segments(token):
        flow.client.sendmsg([token * 10], [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", len(token)))], 0,
                            flow.server.getsockname())
        return receive_token(flow.server, token, timeout=0.3)

    wait_until(lambda: passes_segments(b"before"))

    assert [status["state"] for status in cluster.get_json("host", "reload", "host-0")] == ["succeeded"]

    wait_until(lambda: passes_segments(b"after"), description="a segment after the reload")
