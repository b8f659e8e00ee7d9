#!/usr/bin/python3
"""Computes the leases that a region needs if a host's VMs of one gateway share blocks, and if each owns its blocks.

The traffic is the TCP class of scenarios/region/peak.yaml. No pool is assumed to be short of blocks.
"""

import collections
import math
import random

BLOCK_SIZE = 64
FLOOR_PORTS = 64
# The share of the busiest of 10,000 destinations, with a Zipf exponent of 1.26.
BUSIEST_SHARE = 1 / sum(rank ** -1.26 for rank in range(1, 10_001))
# The mean lifetime, the time for which an ended connection counts toward the demand, and the headroom.
PORT_SECONDS = 17.6 + 60 + 4.5
MIN_HEADROOM_PORTS = 12


def make_zipf_weights(count: int, exponent: float) -> list[float]:
    weights = [rank ** -exponent for rank in range(1, count + 1)]
    total = sum(weights)
    return [weight / total for weight in weights]


def count_blocks(connection_rates: list[float]) -> int:
    """Returns the blocks of VMs that share them. Each VM keeps its floor."""
    port_count = sum(max(rate * BUSIEST_SHARE * PORT_SECONDS, FLOOR_PORTS - MIN_HEADROOM_PORTS)
                     for rate in connection_rates)
    used_count: int = math.ceil((port_count + MIN_HEADROOM_PORTS) / BLOCK_SIZE)
    return max(used_count, math.ceil(len(connection_rates) * FLOOR_PORTS / BLOCK_SIZE))


def print_case(name: str, host_count: int, gateway_count: int, vm_count: int, total_rate: float) -> None:
    generator = random.Random(1)
    gateways = generator.choices(range(gateway_count), make_zipf_weights(gateway_count, 0.4), k=vm_count)
    rates = [weight * total_rate for weight in make_zipf_weights(vm_count, 0.5)]
    generator.shuffle(rates)
    groups = collections.defaultdict(list)
    for index, (gateway, rate) in enumerate(zip(gateways, rates)):
        groups[index % host_count, gateway].append(rate)
    shared_count = sum(map(count_blocks, groups.values()))
    owned_count = sum(count_blocks([rate]) for rate in rates)
    alone_fraction = sum(len(group) == 1 for group in groups.values()) / vm_count
    print(f"| {name} | {alone_fraction:.1%} | {shared_count:,} | {owned_count:,} | "
          f"{owned_count / shared_count - 1:+.1%} |")


def main() -> None:
    print("| Case | VMs alone in their gateway on their host | Shared | Owned | Change |\n" + "| --- " * 5 + "|")
    print_case("The region's peak", 3000, 800, 60_000, 1_410_000)
    print_case("The same, all VMs in one gateway", 3000, 1, 60_000, 1_410_000)
    print_case("One gateway, a fifth of the traffic", 3000, 1, 60_000, 282_000)


if __name__ == "__main__":
    main()
