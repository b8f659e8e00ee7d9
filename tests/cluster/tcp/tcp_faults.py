"""The faults that the links inject into one dialog."""

import dataclasses
import itertools

# Longer than one segment's lead over the next, than a retransmission timeout, and than that of a SYN.
DELAYS = [0.03, 0.45, 1.3]


@dataclasses.dataclass(frozen=True)
class Fault:
    """Applies `action` to `count` packets on `link`, from `start_index` among those in `direction`, or in "both".

    The actions lose, delay and duplicate change these packets. forget_server, forget_client and restart_client
    make an endpoint discard its connections when the first of them enters the link.
    """
    action: str = "none"
    link: str = ""
    direction: str = ""
    start_index: int = 0
    count: int = 1
    delay: float = 0

    def __str__(self):
        return (f"{self.action} link={self.link} direction={self.direction} start_index={self.start_index} "
                f"count={self.count} delay={self.delay}")

    def list_extra_delays(self):
        """Returns the extra delay of each copy of an affected packet."""
        return {"lose": [], "delay": [self.delay], "duplicate": [0, self.delay]}.get(self.action, [0])


def list_faults(packet_counts):
    """`packet_counts[link, direction]` is the number of packets of the dialog without a fault."""
    for (link, direction), packet_count in sorted(packet_counts.items()):
        if direction == "both":
            variants = [("lose", count, 0) for count in (2, 3, 4)]
            variants += [("duplicate", 3, DELAYS[1])]
            if link == "outside":
                variants += [(action, 1, 0) for action in ("forget_server", "forget_client", "restart_client")]
        else:
            variants = [("lose", count, 0) for count in (1, 2, 3)]
            variants += [("delay", 1, delay) for delay in DELAYS] + [("delay", 2, DELAYS[2])]
            variants += [("duplicate", 1, delay) for delay in (0, *DELAYS[1:])]
        for start_index, (action, count, delay) in itertools.product(range(packet_count), variants):
            yield Fault(action, link, direction, start_index, count, delay)
