# The simulator on network devices

The simulator's headline came from bundles, packed hosts and a shared-memory ring, with BPF off. `--packet-path tap` runs
the same scenarios through the kernel programs. The hard part is charging kernel time to the right node.

## Who pays for a packet

A veth device delivers in the sender's softirq, so one `write()` of a simulated VM would run the host, the fabric, the border
and the router's socket in the simulator's thread.

| Option | Result |
| --- | --- |
| Subtract a run without NAT, as `bench/nftables` does | Needs a second run and cannot separate host from border in one path. Not built. |
| BPF run-time statistics | Miss the redirect and the transmission, and all of nftables. Not built. |
| Threaded NAPI on every veth device | Chosen. One kernel thread per device, with an exact CPU clock. |
| Threaded NAPI on the TAP devices too | Adds a wake-up per VM that a vhost-net thread does not have. Not built: the worker times its own reads and writes instead. |

A veth device uses NAPI only if it has GRO and its peer has no TSO. Its ring holds 256 packets, so each end has a `pfifo`.

Wake-ups dominate unless packets come in batches. Without any NAT, per connection of seven packets:

| Interrupt and batch interval | Connections/s | Hypervisor | Border |
| --- | --- | --- | --- |
| 50 us, 300 us | 10,000 | 40.7 us | 32.6 us |
| 1 ms, 2 ms | 20,000 | 18.1 us | 8.4 us |

`napi_defer_hard_irqs` with `gro_flush_timeout` gives a veth device a NIC's interrupt moderation. The benchmark therefore measures cost
with long intervals and latency in separate runs without them. Driving each system to saturation instead was rejected: at
20,000 connections/s nftables with VXLAN saturated the VM worker, and 5% of its connections failed.

## The router

The internet workers could have read the uplinks with packet sockets. A relay process per border was chosen instead. It costs one more
hop in the set-up time, but the router, its hello rules and the checker stay one piece of code for both paths, and a border may be on another machine than the servers.

## Linux's TCP in the stand-in

All sockets used to share one sequence clock, so TIME_WAIT accepted every reused tuple. With Linux's per-socket offsets, PAWS and
challenge ACKs, `scenarios/ports/time-wait.yaml` shows on 0.1.0 what real servers showed: a set-up p99 of 1.008 s, and 29% of
connections failed with `tcp_rfc1337`. A first version failed 29% without that setting too. It ignored the resets that the
NAT itself sends in answer to a challenge ACK, and those end TIME_WAIT like the VM's own.

## Test programs

Fault injection could have been a build option, but then the tests would run other object files than users do. Instead each daemon is
linked twice from the same libraries, and weak definitions leave the deployed one without faults. The simulator uses the test
programs only for network faults and packed hosts. One effect was unexpected: development clusters had always relayed etcd's peer
traffic through the controller, because the launcher passed `--link-faults` to every node. They now connect as deployments do.

## Costs of a large run

100 hosts with 2,048 TAP devices are created in 7 s. Ending the run took 80 s: Linux waits for an RCU grace period under the RTNL lock for each
tc link, about 30 ms, and that stalls netlink on the whole machine.
