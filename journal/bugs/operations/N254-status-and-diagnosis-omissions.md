# N254, N255, N257, N258: `status`, `diagnose` and the status page omitted problems

**Found by** testers, all of them models.

| ID | Cause | Fix |
| --- | --- | --- |
| N254 | `status` judged nodes, and never read the refusal counters behind `BlocknatPoolExhausted`. | Each agent condenses its refusals into two fields of its report, with the periods of the Prometheus rules. Both critical capacity alerts now degrade `status`. Low pools and reduced floors are listed as risks. |
| N255 | Drops were counted per host or border, not per VM. | The agent records each VM's unparsable packets and overload drops. A border reports the last 64 destinations of fragments without a checksum, and the API finds the owner of each port. |
| N257 | A missing report was encoded as zeros. The page reused the limit of five rows, and showed one reason. | Nulls; 50 rows with every reason; a badge for a suspension; names wrap. |
| N258 | Nothing read the border's count of excluded addresses, or its missing BFD sessions. | Alerts in `status`, `doctor` and Prometheus. The version is 0.3.0. |

**Rejected.** Decoding every VM's counters for each `status`: the page polls every 2 s, and the region has 60,000 VMs. Making a reduced floor
degrade the cluster: a gateway with slices has one for good.

**A wrong first design.** With `PoolExhausted` in `healthy` alone, `doctor --wait` would have stopped an upgrade for one tenant's crawler. It
now reads `nodes_healthy`.

**Limit.** A flood of unsolicited fragments can push a real one out of the border's 64 entries, and can add a finding to a VM that expected
no reply. Alerts on one daemon's own metrics remain in Prometheus only.

**Tests.** `test_drop_diagnosis.py`, `RefusalSummaryTest`, `test_page_shows_every_reason_whole_names_and_a_border_without_a_report` and
`test_bird_configuration_without_all_four_sessions_is_reported`.
