# What the code assumes of etcd, Linux, BIRD and OpenSSL

Sources: Debian's source of etcd 3.4.23 and Linux 6.1.197, the manual of BIRD 2.0.12, etcd's issue
tracker, and experiments with OpenSSL 3.0.

## Mismatches

| Dependency | Assumed | Found | Change |
| --- | --- | --- | --- |
| etcd | A read-only transaction is linearizable. | `requestCurrentIndex` resends ReadIndex with the same ID, to which etcd attributes stale reads after a pause (etcd-io/etcd#20418, #21399). A stale head could start a border on an old map (S9) or raise a false history loss (S4). Not reproduced here. | `read_log` has a write in a branch that never runs, so it goes through the Raft log. These reads are rare. |
| OpenSSL | Loading a key verifies it against the certificate. | Only for the same algorithm. With an Ed25519 `node.key` the agent crashed with SIGSEGV. | `SSL_CTX_check_private_key`. An encrypted key no longer prompts. |
| Linux 6.1 | A packet socket reports every offload. | `virtio_net_hdr_from_skb` rejects UDP segmentation, which a veth passes on. The frame was lost and not counted. | Counted at first, and [recovered since](../measurements/linux-6.1.md). |
| Linux 6.1 | The tests pass on Debian 12's kernel. | It has no tcx. The daemons fall back correctly, but the packet tests force the fast path. | Skipped at first; the fast path [now uses clsact there](../measurements/linux-6.1.md). |
| BIRD | `bfd on` guarantees fast withdrawal. | BFD is advisory, and the default hold time is 240 s. Its source ports come from Linux's ephemeral range, which starts below RFC 5881's. | `hold time 9`; the setting and a check are documented. |

## Checked and right

- etcd: the 9 MiB entry limit is below `--max-request-bytes` and the WAL decoder's 10 MiB. Transactions
  stay far below 128 operations. One learner at a time and promotion at 90% are handled. The keepalive
  interval is above the 5 s minimum, and the quota is at the maximum. Range results are counted or hashed.
- UDP: segment counts are within `UDP_MAX_SEGMENTS`. A segmented send that fails with `EMSGSIZE` or `EIO`
  is repeated unsegmented, and a partial `sendmmsg` continues.
- The systemd units restrict neither capabilities nor system calls. The fast path and handover tests pass
  under `setpriv --no-new-privs`. They were not run under systemd itself.

## On Debian's kernels

The cluster ran under QEMU's software emulation on Debian 12's 6.1 (user space) and 6.12 (fast path), with
one node of each kind, longer test timeouts and smaller transfers. Seven attachment tests passed on each:
TAP and bridge ports, VLAN filtering, bulk TCP and UDP segmentation. The rest of the suite was not
completed there. An emulated controller uses about 60% of a core when idle; clusters with three failed
their tests, and in two earlier runs a lone controller did not answer for about 8 s. CPU saturation is the
likely cause, but it was not established.

## Second review: the speed work after e6e4598

| Dependency | Assumption | Source | Result |
| --- | --- | --- | --- |
| Linux | `SO_MEMINFO` gives the size of a UDP queue. | `udp_rmem_release` | An upper bound: read datagrams stay charged, up to a quarter of the buffer. That errs toward an early discard. A peek tests for an empty queue. |
| Linux | A clsact filter stops forwarding when its daemon dies. | `prog_array_map_clear` | A work item clears the array, so it stops slightly later. The quarantine of S7 covers that. |
| etcd | `--backend-batch-interval=1s` loses nothing. | `EtcdServer::snapshot` | Right: the backend is committed before each snapshot, and the write-ahead log has the rest. |
| OpenSSL | The group list sets the order of preference. | Manual of `SSL_CTX_set1_groups_list` | Right. That a failed call keeps the default was not confirmed. |

Nothing uses io_uring. A NIC may charge several times the assumed minimum for a small datagram, so a standing queue
of well under 250 ms can expire there; that was not measured.

## Third review: before 0.1.0

| Dependency | Assumed | Found | Change |
| --- | --- | --- | --- |
| Linux | 8,192 reads empty a VM's packet socket. | It held 10,083 small frames, so 1,891 old ones survived the discard after a stall. | The bound is 15,000. |
| Linux | A failed read means an empty queue. | After a link flap, `ENETDOWN` comes once, ahead of the queue. 0 of 3 frames were discarded. | The discard continues. |
| Linux | A netlink dump is complete. | A concurrent change sets `NLM_F_DUMP_INTR`, and libmnl stops. A shared bridge could count as exclusive, and a border could detach its program, each until the next poll or notification. | The dump is repeated. |
| Linux | Programs and daemon share `CLOCK_MONOTONIC`. | `bpf_ktime_get_coarse_ns` ignores time namespaces. An offset would shorten timeouts and holds. From the source only. | The fast path does not load there. |
| Linux | Queueing disciplines apply, and libvirt replaces `clsact`. | The programs run before an ingress policer. With `clsact` present, `tc qdisc del ... ingress` and `add` both fail. libvirt itself was not run. | Documented. |
| Linux | A border can resolve every host. | `gc_thresh3` limits ARP to 1,024 entries. From the source only. | The deployment steps raise it. |
| etcd | 4,096 entries fit in a response. | The limit is 2 GiB, and a range has no byte limit. | Ranges of 224 entries, until 64 MiB are read. |
| etcd | 3.4 and 3.5 mix freely. | A rolling upgrade works. After two 3.5 members had made a cold start, the 3.4 member exited with "invalid downgrade" until it was upgraded. | Documented. |
| CLI11 2.1 | It reads TOML. | It cuts a quoted value at `#`, reads `01400` as octal, keeps only the first of two separated options of one name, and names no line. | A parser of our own, with a fuzzer. A TOML library would reject unquoted values. |

Wrong guess: that a full TUN queue backs up into its qdisc, beyond the discard's reach. On Linux 7.3, 8,192 of
30,000 packets were readable and the qdisc was empty.

The store, installation and released-data tests pass on Debian 13's etcd 3.5.16. CI runs only 3.4.23.

## Fourth review: OpenSSL, BIRD, offloads and distribution defaults

Sources: the manual pages of OpenSSL 3.0.22, Linux man-pages 6.03 and systemd 252, the headers of Boost 1.81, and
the source of BIRD 2.0.12 and Linux 6.1.197. The full text of RFC 5880 and RFC 5881 was not available, so the BFD
code was compared with BIRD's, its only peer. Each mismatch was reproduced before its fix.

| Source | Assumed | Found | Change |
| --- | --- | --- | --- |
| Linux, `tun_net_xmit` | BIRD's BFD packets reach the border. | A full queue drops them like any other. A flood withdrew every border. | [A longer detection time](../decisions/border-routing.md#bfd-under-an-inbound-flood) at the border's end. |
| BIRD, `nl_parse_route`; `networkd.conf(5)` | BIRD keeps its kernel routes installed. | It ignores notifications about its own routes, and systemd-networkd deletes foreign routes by default. After `ip route delete default`, a border was withdrawn for 57 s. networkd itself was not run. | `scan time 1`. |
| `SSL_get_verify_result(3)`; Asio's `engine::perform` | A failed handshake says why. | Asio reports only "certificate verify failed". | The error has the verification result. |
| `SSL_CTX_set_verify(3)`, and a test | A client learns in its handshake that it is rejected. | In TLS 1.3 the alert comes later. A large request failed with "Connection reset by peer", and servers logged at debug level only. | The HTTP client reads after a failed write. A listener warns, at most every 10 s. |
| Beast, `basic_parser` | The header and body limits bound a request. | Neither covers a chunk header, which was buffered until the 60 s timeout. | A 64 KiB buffer limit. |
| `tcp_gso_segment` of kernels with Accurate ECN | CWR belongs to the first segment, and the bits beside the data offset are unused. | CWR and AE are bits of a counter. Segmentation and merging changed it. Shown with built packets, not with a guest. | CWR is cleared only with the ECN offload flag. Segments with different AE stay apart. |

Checked and right:

| Source | Result |
| --- | --- |
| `__fib_validate_source`, `IN_DEV_RPFILTER`; systemd's `50-default.conf`, which sets 2 | `rp_filter` 1 and 2 pass, because BIRD always routes the public prefixes to `nat0`. Now tested, with a device that the daemon creates. |
| `__mkroute_input`, `ip-sysctl.rst` | A redirect needs the same input and output device, so none goes to the router. A border ignores redirects because it forwards. |
| `icmpv4_mask_allow` | "Fragmentation needed" has no rate limit. "Time exceeded" has one: 6 of 13 were sent. |
| An experiment | A host with `ip_forward = 1` routes none of its VMs' pings itself, on a veth, a bridge port or a TAP. |
| BIRD's `bfd_rx_hook`, `bfd_session_process_ctl`, `static_decide` | The border's packets pass each check. A restart resets an Up session only with the same discriminator, which it has. A static route needs state Up. |
| BIRD's `bgp_use_gateway` | Wrong guess: that internal BGP would silently announce a next hop on `nat0`. BIRD rejects that configuration. |
| `udp_send_skb`, `udp_gro_receive_segment`, `__udp_enqueue_schedule_skb` | Each refusal of a segmented send is retried unsegmented. In a merged message only the last segment is short. |
| `sendmmsg(2)`, `recvmmsg(2)` and their source | Batches are below 1,024. A partial send resumes at the failed message. The faulty timeout argument is unused. |
| `tun_put_user`, `set_offload`, `virtio_net_hdr_to_skb` | The offload flags are a valid set, and merged packets pass the header checks. |
| Asio's `engine` and `io_op`; `SSL_CTX_set_num_tickets(3)`, `SSL_CTX_check_private_key(3)`, `EVP_DecodeBlock(3)`, `EVP_PKEY_get_group_name(3)`, `X509_gmtime_adj(3)`, `X509_NAME_get_text_by_NID(3)` | Partial writes continue, the error queue is cleared before each call, only TLS 1.3 is offered, and return values, padding and buffer sizes are as assumed. |
| OpenSSL 3's `tls1_set_groups_list` | A failed call keeps the previous groups, which the second review had left unconfirmed. |

Left as it is:

- BFD has no jitter and no Demand mode, and its two sessions share a source port. BIRD needs none of these.
- No TLS connection ends with `close_notify`. Every message and response has a length, so truncation is detected.
- A firewall that drops forwarded packets leaves a border passing TCP but not ICMP. It is documented, and `doctor` does not detect it.
- Datagrams that wait for ARP stay charged to the tunnel socket, up to 208 KiB for each host. About 300 dead hosts
  on a border's own link, all with user-space traffic, could fill its send buffer. Not reproduced.

## Left open

All from reading:

- Physical NICs were not examined, in particular their segmentation of a tunnel without an inner Ethernet header.

The fast path's open points have [their own review](fast-path-review.md).
