# Prior art

The question was what to take from NATs that already split a public address by port range, and
which of their failures to design out. Sources marked "excerpt" were read only in part.

| System | Source | What it does | What blocknat takes, or does differently |
| --- | --- | --- | --- |
| Ananta | Patel et al., SIGCOMM 2013 (excerpt) | A consensus-based manager, an agent on each host that rewrites packets, and multiplexers whose SNAT entries are stateless port mappings | The same three tiers. A mapping by port alone cannot tell an old holder from a new one, so every tunnel packet also carries a lease ID that both ends check. |
| Cloudflare soft-unicast | "Cloudflare servers don't own IPs anymore", 2022 (excerpt and summaries) | A fixed slice of 2,048 ports per server, 31 servers per address; an XDP balancer steers replies | Steering by address and port in the kernel. Fixed slices do not fit: a tenant has hundreds of hosts on one or two addresses. |
| Google Cloud NAT | "IP addresses and ports" and user guides (excerpts) | Ports per VM, static or growing from a minimum; lowering the number can break connections | The per-VM floor, and its default of 64. Blocks go to hosts rather than VMs, so neighbours share headroom, and a changed limit ends no flow. |
| Linux `nf_nat` | `nf_nat_l4proto_unique_tuple` | Probes at most 128 ports from a random offset, then smaller windows, because it runs in softirq | A bounded probe refuses while ports are free. blocknat's allocator is exact. |

## Conclusions

- Nobody needs flow state at the edge. The hard part is the moment a range changes owner, and none
  of these sources describes a fence for a host that is paused rather than dead.
- A lease that expires on a timer is the usual answer. It would end established flows in a long
  control-plane outage, so leases here end only by release or by a fence at the borders.
- Users' bug reports against other NATs are more specific than any RFC. Each kind of failure that
  they describe has a test in `tests/cluster/packets/`.
