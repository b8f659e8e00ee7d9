"""Under loss, duplication, delay and reboots, TCP goes no worse than through Linux's own NAT."""

import pytest

from dev_cluster import can_create_namespaces
from tcp_comparison import describe_regression, find_regressions, list_cases, list_regressions
from tcp_dialogs import DIALOGS, Dialog
from tcp_faults import Fault
from tcp_paths import open_cluster_path, open_nftables_path
from tcp_runner import TrialRunner

DROP_REPEATED_SYN_ACKS = """nft 'table ip fault { chain forward { type filter hook forward priority 1
    tcp flags syn,ack / syn,ack ct mark 1 drop
    tcp flags syn,ack / syn,ack ct mark set 1
}; }'"""


def test_no_fault_ends_worse_than_through_nftables(create_cluster, packet_path_arguments, tmp_path):
    cluster = create_cluster().start("--hosts", 1, "--borders", 2, "--controllers", 1, *packet_path_arguments)
    with open_cluster_path(cluster, "vm-0") as cluster_path, open_nftables_path() as nftables_path:
        runner = TrialRunner([cluster_path, nftables_path])
        cases = list_cases(runner, DIALOGS)
        failures = find_regressions(runner, cases)

    trace_path = tmp_path / "traces.txt"
    trace_path.write_text("".join(
        f"{describe_regression(trial, reference)}\nblocknat:\n{trial.format_trace()}\n"
        f"nftables:\n{reference.format_trace()}\n\n" for trial, reference in failures))
    assert not failures, "\n".join([f"{len(failures)} of {len(cases)} cases; their packets are in {trace_path}",
                                    *(describe_regression(*trials) for trials in failures[:20])])


@pytest.mark.skipif(not can_create_namespaces(), reason="creating network namespaces requires root")
def test_comparison_rejects_a_nat_that_drops_repeated_syn_acks():
    with open_nftables_path(DROP_REPEATED_SYN_ACKS) as faulty_path, open_nftables_path() as nftables_path:
        cases = [(Dialog("plain", "client_first"), Fault("lose", link, "inbound")) for link in ("inside", "outside")]
        affected_trials, unaffected_trials = TrialRunner([faulty_path, nftables_path]).run_cases(cases)

    assert list_regressions(*affected_trials) and not list_regressions(*unaffected_trials)
