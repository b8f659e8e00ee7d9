"""Applies every check to a record."""

import collections
import dataclasses

from audit import agent_checks, availability_checks, flow_checks, lease_checks
from audit.region import BORDERS, HOSTS

CHECKS = {name: function for module in (agent_checks, availability_checks, flow_checks, lease_checks)
          for name, function in vars(module).items() if name.startswith("check_")}
# A run in which one of these is zero has not exercised a promise, and fails.
REQUIRED_STATISTICS = ["delivered_packets", "delivered_fragments", "unsolicited_packets", "protected_flows",
                       "tuples_reused_by_another_vm", "refused_udp", "acknowledged_writes", "max_convergence_ms",
                       "flows_below_floor", "logged_flows"]
# The time limits exclude stalls, so a run that was stalled for more than this fraction of its time fails.
MAX_STALL_FRACTION = 0.25
MAX_PRINTED_VIOLATIONS = 2


@dataclasses.dataclass
class Report:
    violations: dict  # {check name: [(time, message)]}, for the checks that failed.
    statistics: collections.Counter
    faults: list

    def get_missing_statistics(self):
        return [name for name in REQUIRED_STATISTICS if not self.statistics[name]]

    def is_inconclusive(self):
        return self.statistics["stall_ms"] > MAX_STALL_FRACTION * self.statistics["duration_ms"]

    def is_success(self):
        return not self.violations and not self.get_missing_statistics() and not self.is_inconclusive()

    def __str__(self):
        lines = [" ".join(f"{name}={value}" for name, value in sorted(self.statistics.items()))]
        lines += [f"not exercised: {name}" for name in self.get_missing_statistics()]
        if self.is_inconclusive():
            lines.append(f"inconclusive: stall_ms exceeds {MAX_STALL_FRACTION} of duration_ms; use an idle machine")
        for name, violations in self.violations.items():
            lines.append(f"{name}: {len(violations)} violations")
            for time, message in violations[:MAX_PRINTED_VIOLATIONS]:
                lines.append(f"  {time:.3f} {message}")
                lines += [f"    {fault.start - time:+.1f}s to {fault.end - time:+.1f}s: {fault.method}{fault.arguments}"
                          for fault in self.faults if fault.start - 3 < time < fault.end + 8]
        return "\n".join(lines)


def check_record(record):
    stalls = record.get_stalls([*HOSTS, *BORDERS, "router"])
    times = [packet.time for packet in record.server_packets]
    statistics = collections.Counter(stall_ms=round(1000 * sum(end - start for start, end in stalls)),
                                     duration_ms=round(1000 * (max(times, default=0) - min(times, default=0))))
    for event in record.get_events("counter"):
        statistics[event.name] += event.value
    results = {name: sorted(check(record, statistics)) for name, check in CHECKS.items()}
    return Report({name: violations for name, violations in results.items() if violations}, statistics,
                  record.get_events("fault"))
