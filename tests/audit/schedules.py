"""Fault schedules. A schedule is a list of rounds, and a round a list of concurrent faults.

A fault is (delay in seconds, FaultInjector method, arguments...). The cluster must recover after each round.
"""

import random

from audit.region import BORDERS, CONTROLLERS, HOSTS, VMS


def assign_disks(nodes, *disks):
    return dict(zip(nodes, disks))


def start_streams(*interfaces, rate=100, stream_share=0.15):
    """Returns a round after which the server streams to tuples in several blocks of each VM."""
    return [(0, "start_streams", interface, rate, stream_share) for interface in interfaces]


def flood_host(host, *floods, duration=6, concurrent_faults=()):
    """Returns a round with `floods`, each (gateway, protocol, scope), and 4 s without a fault for the recovery."""
    return [(0, "flood_agent", host, duration, floods), *concurrent_faults, (duration + 2, "run_without_fault", 2)]


# A VM takes every free block of its pool and is replaced, so its tuples pass to other VMs during the next faults.
REASSIGNMENT_ROUNDS = [[(0, "exhaust_ports", "shop-3", 3)], [(0, "replace_vm", "shop-3")]]
SCHEDULES = {
    "borders": [
        *REASSIGNMENT_ROUNDS,
        [(0, "kill_node", "border-0", "old", 3), (1, "kill_node", "border-1", "empty", 3)],
        [(0, "pause_node", "border-2", 4), (0.5, "kill_node", "host-1", "keep", 0.5)],
        [(0, "partition_node", "border-0", "in", 4)],
        [(0, "partition_node", "border-1", "out", 4)],
        [(0, "restart_nodes", assign_disks(BORDERS, "old", "empty", "keep"), 0.5)],
    ],
    "controllers": [
        *REASSIGNMENT_ROUNDS,
        [(0, "kill_node", "leader", "empty", 1), (0.5, "hand_over_agent", "host-0")],
        [(0, "pause_node", "leader", 3)],
        [(0, "partition_node", "leader", "in", 3)],
        [(0, "restart_nodes", assign_disks(CONTROLLERS, "old", "keep", "keep"), 5),
         (1, "kill_node", "border-0", "old", 2.5), (2, "hand_over_agent", "host-1")],
    ],
    "hosts": [
        [(0, "pause_node", "host-1", 11), (0, "partition_from_controllers", "host-0", "both", 6)],
        [(0, "partition_node", "host-2", "out", 10), (1, "freeze_lease_map", "border-0", 5),
         (2, "kill_node", "host-1", "old", 1), (8, "kill_node", "host-0", "empty", 1)],
    ],
    "changes": [
        *REASSIGNMENT_ROUNDS,
        [(0, "run_without_fault", 10)],
        [(0, "swap_addresses"), (0, "replace_vm", "shop-3"), (0, "freeze_lease_map", "border-1", 5)],
        [(0, "migrate_vm", "shop-0"), (0, "drain_border", "border-2", 3), (1, "hand_over_agent", "host-2")],
    ],
    "migrations": [
        *REASSIGNMENT_ROUNDS,
        start_streams("shop-2"),
        [(0, "migrate_vm_live", "shop-2"), (0, "migrate_vm_live", "blog-0"), (0, "exhaust_ports", "shop-3", 4)],
        [(0, "freeze_lease_map", "border-1", 4), (0.5, "migrate_vm_live", "shop-0"), (1, "migrate_vm_live", "wiki-0")],
        [(0, "migrate_vm_live", "shop-2"), (0.1, "hand_over_agent", "host-0"), (0.1, "kill_node", "leader", "keep", 2)],
        [(0, "replace_vm", "shop-2"), (0, "exhaust_ports", "shop-0", 6)],
    ],
    "stopped_agents": [
        *REASSIGNMENT_ROUNDS,
        [(0, "pause_without_revocation", "host-0", 7)],
        [(0, "limit_ports", "shop", 80, 5), (2, "hand_over_agent", "host-0")],
        [(0, "crash_without_revocation", "host-1", 4)],
        [(0, "swap_addresses", "host-0", 8), (0, "crash_agent", "host-1", 9)],
    ],
    "degradation": [
        *REASSIGNMENT_ROUNDS,
        [(0, "partition_border_from_host", "border-0", "host-0", "both", 4),
         (0, "partition_border_from_host", "border-1", "host-1", "out", 4),
         (0, "partition_border_from_host", "border-2", "host-2", "in", 4)],
        [(0, "partition_border_from_host", "border-1", "host-0", "out", 4),
         (0, "partition_border_from_host", "border-2", "host-1", "both", 4)],
        [(0, "overload_agent", "host-1", 7)],
    ],
    "streams_after_kill": [
        [(0, "fill_mail_pool")],
        start_streams("shop-1", "shop-2") + start_streams("mail-1", "mail-2", rate=50, stream_share=1),
        [(0, "stop_client", "mail-1"), (0, "stop_client", "mail-2")],
        [(0, "kill_node", "host-2", "keep", 15), (0, "kill_node", "host-1", "keep", 0.5),
         (4, "exhaust_ports", "shop-3", 11), (4, "exhaust_ports", "shop-0", 11),
         (0, "reuse_revoked_block", "mail-1", "host-1"), (0, "reuse_revoked_block", "mail-2", "host-0")],
    ],
}
# pytest runs these only with BLOCKNAT_AUDIT=extended.
EXTENDED_SCHEDULES = {
    "streams_after_changes": [
        start_streams("shop-2", "shop-3"),
        [(0, "replace_vm", "shop-3"), (0, "migrate_vm", "shop-2")],
        [(0, "exhaust_ports", "shop-0", 14), (0, "exhaust_ports", "shop-1", 14), (3, "hand_over_agent", "host-1"),
         (3, "hand_over_agent", "host-2"), (6, "restart_nodes", assign_disks(BORDERS, "keep", "keep", "keep"), 4)],
    ],
    "streams_after_silence": [
        start_streams("shop-1", "shop-2"),
        [(0, "pause_node", "host-1", 6), (6, "exhaust_ports", "shop-3", 10)],
        [(0, "partition_node", "host-2", "both", 12), (8, "exhaust_ports", "shop-0", 10)],
    ],
    "streams_after_second_revocation": [
        start_streams("shop-1", "shop-2"),
        [(0, "kill_node", "host-2", "empty", 0.5), (3, "exhaust_ports", "shop-3", 20),
         (5.5, "kill_node", "host-1", "keep", 0.5), (11, "hand_over_agent", "host-1"),
         (15, "kill_node", "host-1", "old", 0.5), (18, "exhaust_ports", "shop-0", 10)],
    ],
    "streams_during_packet_loss": [
        start_streams("shop-1"),
        [(0, "replace_vm", "shop-1")],
        [(0, "exhaust_ports", "shop-3", 8), (1, "pause_without_revocation", "host-1", 5)],
        [(0, "exhaust_ports", "shop-3", 8), (1, "partition_node", "host-1", "in", 3)],
        [(0, "exhaust_ports", "shop-3", 6), (1, "partition_border_from_host", "border-0", "host-1", "out", 4)],
        [(0, "exhaust_ports", "shop-3", 8), (1, "overload_agent", "host-1", 5)],
    ],
    "streams_with_stale_border": [
        start_streams("shop-1", "shop-2"),
        [(0, "kill_node", "host-2", "keep", 0.5), (3, "exhaust_ports", "shop-3", 12),
         (3, "freeze_lease_map", "border-0", 8)],
        [(0, "kill_node", "host-1", "keep", 0.5), (3, "exhaust_ports", "shop-0", 14),
         (4.8, "restart_nodes", assign_disks(BORDERS, "keep", "keep", "keep"), 3)],
    ],
    "floods": [
        *REASSIGNMENT_ROUNDS,
        flood_host("host-0", ("shop", "tcp", "port")),
        flood_host("host-0", ("blog", "udp", "blocks")),
        flood_host("host-2", ("wiki", "tcp", "blocks")),
        flood_host("host-0", ("blog", "icmp", "blocks")),
    ],
    "combined_floods": [
        *REASSIGNMENT_ROUNDS,
        flood_host("host-0", ("shop", "udp", "blocks"), ("blog", "udp", "blocks")),
        flood_host("host-2", ("shop", "udp", "port"), ("wiki", "tcp", "blocks"), ("wiki", "icmp", "port")),
        flood_host("host-0", ("blog", "udp", "blocks"), duration=12,
                   concurrent_faults=[(3, "hand_over_agent", "host-0")]),
    ],
    "streams_during_floods": [
        start_streams("blog-0", rate=50, stream_share=1),
        [(0, "replace_vm", "blog-0")],
        flood_host("host-0", ("blog", "udp", "blocks"), duration=8),
        flood_host("host-0", ("blog", "icmp", "blocks"), duration=12,
                   concurrent_faults=[(3, "hand_over_agent", "host-0")]),
    ],
    "streams_during_flooded_probation": [
        [(0, "fill_mail_pool")],
        start_streams("mail-2", rate=50, stream_share=1),
        [(0, "replace_vm", "mail-2")],
        # wiki-0 gets a new block at once, so host-2 has echo flows throughout the quarantine.
        [(0, "kill_node", "host-2", "keep", 0.5)],
        flood_host("host-2", ("mail", "udp", "blocks"), ("mail", "icmp", "blocks"), duration=10,
                   concurrent_faults=[(0, "exhaust_ports", "mail-2", 16)]),
    ],
}
FIXED_SCHEDULES = SCHEDULES | EXTENDED_SCHEDULES


def draw_round(generator):
    """Returns up to one fault each for controllers, borders and hosts, within the documented failure model."""
    choose = generator.choice

    def draw_duration():
        return round(choose([generator.uniform(0.1, 2), generator.uniform(2, 6), generator.uniform(6, 12)]), 1)

    def draw_disk():
        return choose(["keep", "empty", "old"])

    def draw_node_faults(node):
        return [("kill_node", node, draw_disk(), draw_duration()), ("pause_node", node, draw_duration()),
                ("partition_node", node, choose(["in", "out", "both"]), draw_duration())]

    def draw_control_partition(node):
        return "partition_from_controllers", node, choose(["in", "out", "both"]), draw_duration()

    def draw_restart(nodes, disk):
        disks = generator.sample([disk, "keep", "keep"], 3)
        return "restart_nodes", assign_disks(generator.sample(nodes, choose([2, 3])), *disks), draw_duration()

    host, border, vm, controller_disk = choose(HOSTS), choose(BORDERS), choose(VMS).interface, draw_disk()
    # With an empty disk in both tiers, neither has the quorum for a cold start (S3, S9).
    border_disk = "keep" if controller_disk == "empty" else draw_disk()
    tiers = [[*draw_node_faults(choose(["leader", choose(CONTROLLERS)])), draw_restart(CONTROLLERS, controller_disk),
              draw_restart(CONTROLLERS, controller_disk), ("drop_control_packets", 20, draw_duration())],
             [*draw_node_faults(border), draw_restart(BORDERS, border_disk), draw_control_partition(border),
              ("freeze_lease_map", border, draw_duration()), ("drain_border", border, draw_duration()),
              ("partition_border_from_host", border, choose(HOSTS), choose(["in", "out", "both"]), draw_duration())],
             [*draw_node_faults(host), *draw_node_faults(host), draw_control_partition(host),
              ("hand_over_agent", host), ("migrate_vm", vm), ("replace_vm", vm), ("swap_addresses",),
              ("swap_addresses", host, draw_duration()),
              ("crash_agent", host, draw_duration()), ("crash_without_revocation", host, draw_duration()),
              ("pause_without_revocation", host, draw_duration()), ("limit_ports", "shop", 80, draw_duration())]]
    return [(round(generator.uniform(0, 2), 1), *choose(tier)) for tier in generator.sample(tiers, choose([2, 3]))]


def draw_schedule(seed, round_count):
    """Returns `round_count` rounds of faults, and replaces the persistent streams before every third."""
    generator, schedule = random.Random(seed), [*REASSIGNMENT_ROUNDS]
    for index in range(round_count):
        if index % 3 == 0:
            schedule += [[(0, "end_streams")], start_streams("shop-0", "shop-1", "shop-2", rate=30, stream_share=0.2)]
        schedule.append(draw_round(generator))
    return schedule
