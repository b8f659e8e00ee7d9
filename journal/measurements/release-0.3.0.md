# The runs behind 0.3.0's figures

Each section had its own 32-core AMD EPYC (Zen 3) virtual machine with Linux 6.18. Values are in the order of the runs. [The manual](../../docs/performance.md) has the commands, and the results that are not repeated here.

## The region, commit 05f14e14

| Version | Established/s | Per NAT core | Set-up p99, ms | Refused or failed, of 45.3 million | Per NAT core at a quarter; p99 |
| --- | --- | --- | --- | --- | --- |
| 05f14e14 | 1,509,832; 1,509,866; 1,509,866 | 84,088; 84,598; 87,015 | 7.7; 6.9; 6.1 | 1,028; 0; 0 | 43,603; 46,681; 45,798; 4.3 ms |
| 68e17191 | 895,152; 1,054,207; 941,693 | 53,384; 62,748; 55,878 | 124; 79; 66 | 18,445,358; 13,673,718; 17,049,128 | 39,309; 38,335; 42,041; 4.4 ms |
| c60b57f | 1,509,938 in each | 153,999; 146,040; 158,296 | 4.2; 4.3; 4.1 | 0 | 78,803; 77,266; 83,721; 3.8 ms |
| 84a9447 | 648,253; 698,216; 695,851 | 35,028; 37,774; 37,348 | 9,306; 8,782; 10,224 | 25,847,763; 24,348,852; 24,419,823 | 23,445; 23,058; 23,552; 2.1 ms |

The older versions ran c60b57f's scenario file. At the peak, the agents, borders and controllers of 05f14e14 used 10.7, 5.8 and 1.1 cores, and those of c60b57f 6.1, 3.1 and 0.5.

In `zone-loss.yaml`, the survivors had 2,136,915, 3,263,446 and 1,998,066 refusals of 60,521,943, of which 4,401, 0 and 8,235 came before the zone returned.

## Packet paths, commit 1f7f0eb5

| System | Connections/s per core | Hypervisor, µs | Border, µs | Retransmissions |
| --- | --- | --- | --- | --- |
| Tunnel | 30,678; 21,808; 24,082 | 21.5; 30.5; 27.7 | 11.1; 15.4; 13.9 | 0 |
| 68e17191 | 29,180; 23,750; 22,073 | 23.2; 29.0; 30.9 | 11.1; 13.1; 14.4 | 0 |
| Direct egress | 37,229; 25,880; 33,432 | 20.2; 28.6; 22.2 | 6.7; 10.1; 7.7 | 0 |
| The same, XDP | 34,304; 25,796; 22,733 | 22.5; 29.9; 33.7 | 6.7; 8.9; 10.3 | 2,726; 3,643; 8,233 |
| AF_XDP | 54,032; 37,846; 46,648 | 12.5; 18.2; 14.9 | 6.0; 8.2; 6.6 | 3,208; 2,905; 3,312 |
| DPDK | 69,642; 44,945; 49,058 | 8.2; 13.4; 11.6 | 6.1; 8.9; 8.7 | 4,697; 5,606; 5,381 |
| nftables | 27,722; 21,798; 23,193 | 26.9; 34.5; 32.8 | 9.1; 11.4; 10.3 | 0 |
| With VXLAN | 18,030; 15,992; 18,680 | 38.3; 43.2; 36.8 | 17.1; 19.4; 16.7 | 0 |
| No NAT | 45,796; 43,973; 42,411 | 14.7; 15.1; 15.7 | 7.2; 7.6; 7.8 | 0 |

Only 65 to 79% of the outbound packets of these short runs with direct egress went directly. The average host ran for 6 s after a warm-up of 4 s.

[setup-latency.csv](setup-latency.csv) has the sweep. The CPUs waited for their host for 5, 58 and 53 s in its rounds, for 31 s in the `h2load` runs, and for 138 s in those with four vhost threads.
The scaling rows and the vhost-user table are from this machine too. VPP was not built.

## Bulk transfers and the API, commit e5cdd429

With the border's time, the tunnel reached 1.01, 0.83, 1.67 and 1.55 times VXLAN (TCP up and down, UDP up and down), and direct egress 1.47, 0.88, 2.70 and 1.55 times.

This host was contended: the CPUs waited for 464, 407 and 34 s in the API runs. Three runs of `control_plane_benchmark` at the target, with `--commands`, were stopped after 170 s, in which they waited for 580 to 850 s;
their output was lost. One that did end on the next machine took 168 s. The run with 600,000 VMs printed `timed out waiting for the leases`.

## Commit 7df7e317

The border, migration and control plane figures are from this machine. Its CPUs waited for 166 and 87 s in the two control plane runs.
A third, on another idle 32-core machine, had a grant p99 of 176 ms, an empty border that served after 0.29 s, and all nodes in sync after 2.6 s, or 5.7 s with full states.

Endpoint-independent mapping and source rules came after 05f14e14, and are unused here:

| | 7df7e317 | 05f14e14 |
| --- | --- | --- |
| Kernel path, connections/s per core | 18,270; 22,336; 22,234 | 20,291; 19,503; 22,012 |
| Packet, 40,000 flows, ns | 42.5; 45.0; 45.6 | 45.6; 47.8; 43.3 |
| Packet, 1M flows | 55.2; 57.2; 61.0 | 57.1; 58.8; 76.7 |
| New flow, 40,000 flows | 486; 526; 547 | 456; 404; 511 |
| New flow, 1M flows | 801; 816; 878 | 831; 678; 1,078 |
| Connection with its timers | 1,960; 2,092; 1,824 | 2,007; 1,984; 2,151 |
| Shared table: packet | 66.0; 69.7; 70.1 | 69.0; 73.3; 77.3 |
| Shared table: new flow | 508; 528; 546 | 488; 499; 591 |

All ranges overlap. A new flow in the small table was slower in each pair, by 7 to 30%, which a whole connection does not show.

## 600,000 VMs on an idle machine

One run of 7df7e317's programs, on another 32-core virtual machine, ended in 143 s. Grants took 11 ms at p50 and 426 ms at p99. After a restart the first grant took 3.6 s and all hosts 4.9 s; with full states, 5.0 and 10.2 s.
One earlier run of c4e92039 had a grant p99 of 46 ms, a first grant after 7.3 s, an empty border after 0.75 s, and 1,601 and 806 MB. They did not alternate, and I did not look for the cause of the higher p99 and border memory.
