"""A border whose replies reach the fast path needs no probe."""

import time

import pytest

from datagram_streams import DatagramStreams
from dev_cluster import KERNEL_VERSION, wait_until

BORDER_COUNT = 8
MEASURED_SECONDS = 3


@pytest.mark.skipif(KERNEL_VERSION < (6, 1), reason="the fast path requires Linux 6.1")
def test_borders_whose_replies_reach_the_fast_path_are_not_probed(create_cluster):
    cluster = create_cluster().start("--controllers=1", f"--borders={BORDER_COUNT}", "--hosts=1")
    # The rules record the probes' destinations. They drop the echoes and witness queries, which the only host
    # of a region gets from every border.
    cluster.run_in("host-0", "nft", "-f", "-", input="""table ip probes {
        set counts { type ipv4_addr; flags dynamic; counter; }
        chain output { type filter hook output priority 0; udp dport 6081 @th,144,8 0x82 add @counts { ip daddr }; }
        chain input { type filter hook input priority 0; udp dport 6081 @th,144,8 { 0x85, 0x89 } drop; }
    }""")

    def count_unprobed_borders():
        cluster.run_in("host-0", "nft", "flush set ip probes counts")
        time.sleep(MEASURED_SECONDS)
        probed_count = cluster.run_in("host-0", "nft", "list set ip probes counts").stdout.count("counter packets")
        assert probed_count > 0
        return BORDER_COUNT - probed_count

    # The keepalive also probes one border in turn each second.
    with DatagramStreams(cluster, flows_per_vm=100, vm_names=["vm-0"]):
        wait_until(lambda: count_unprobed_borders() > 0, 30, "a border without a probe")
