// The findings of a diagnosis on dropped packets.

#include <map>

#include "api/status/diagnosis.h"
#include "api/status/service_alerts.h"
#include "api/usage_cache.h"

namespace blocknat::api {
namespace {

using Findings = std::vector<Finding>;

constexpr std::uint64_t kRecentDropMs = 60'000;

void check_flow_drops(const DiagnosisInput& input, Findings& findings) {
  if (input.usage.idle_expired_flows() != 0) {
    findings.push_back(
        {false, "idle_expiry",
         fmt::format("{} established TCP connection(s) were reset after being idle for "
                     "tcp_established_timeout={}.",
                     input.usage.idle_expired_flows(),
                     format_duration(input.gateway.tcp_established_timeout_ms() * 1ms)),
         fmt::format("Send TCP keepalives more often than that, or raise tcp_established_timeout "
                     "on gateway {}.",
                     input.gateway.name())});
  }
  const std::uint64_t spoofed_count = input.usage.spoofed_packets();
  if (spoofed_count != 0 || input.usage.has_last_spoofed_age_ms()) {
    findings.push_back(
        {input.usage.created_flows() == 0 || has_recent_spoofing(input.usage),
         "wrong_source_address",
         fmt::format(
             "{} were dropped because their source was not the declared address {}.",
             spoofed_count != 0 ? fmt::format("{} packet(s)", spoofed_count) : "ARP requests",
             to_string(Ipv4Address(input.vm.address()))),
         "Make the VM's `address` and the address inside the guest agree, or declare the guest's "
         "other addresses in `additional_prefixes`."});
  }
}

void check_host_drops(const DiagnosisInput& input, Findings& findings) {
  static const std::map<std::string, std::pair<const char*, const char*>> kExplanations{
      {"unsupported_protocol",
       {"they were not TCP, UDP or ICMP echo",
        "Carry ESP, GRE and other protocols inside UDP, as IPsec NAT traversal does."}},
      {"interface_overload",
       {"the VM sent faster than the agent read",
        "Limit the VM's rate, or see why its packets leave the fast path."}},
      {"bandwidth_limit",
       {"the VM exceeded max_bandwidth_per_vm", "Raise that limit on the VM's gateway."}},
      {"fair_share",
       {"the VM exceeded its share of its host's congested uplink",
        "Move the VM or its busy neighbors to other hosts."}},
      {"other_guest",
       {"a new guest had the VM's address, or no controller had confirmed it",
        "Give the VM a `guest_id`, and its guest one MAC address for `address`."}},
      {"host_overload",
       {"the agent of the VM's host was stalled, overloaded or flooded; they may be other VMs'",
        "Check the host's CPU load and the agent's log."}},
      {"malformed_packet",
       {"they were malformed, or had a source route", "Capture the guest's packets to find them."}},
  };
  for (const auto& [reason, explanation] : kExplanations) {
    if (const auto entry = input.usage.drops().find(reason); entry != input.usage.drops().end()) {
      const proto::DropRecord& drops = entry->second;
      findings.push_back({drops.last_age_ms() < kRecentDropMs && reason != "host_overload" &&
                              reason != "other_guest",
                          reason,
                          fmt::format("{} packet(s) were dropped because {}. The last was {}s ago.",
                                      drops.count(), explanation.first, drops.last_age_ms() / 1000),
                          explanation.second});
    }
  }
}

void check_border_drops(const DiagnosisInput& input, Findings& findings) {
  const BorderDrops& drops = input.border_drops;
  if (!drops.unverifiable_sources.empty()) {
    std::vector<std::string> sources;
    sources.reserve(drops.unverifiable_sources.size());
    for (const Endpoint source : drops.unverifiable_sources) {
      sources.push_back(to_string(source));
    }
    findings.push_back({true, "fragment_without_checksum",
                        fmt::format("Fragmented UDP datagrams from {} to this VM's ports were "
                                    "dropped, because they had no checksum.",
                                    summarize_items(sources, ", ")),
                        "Enable UDP checksums at that server, or lower the tunnel's MTU until its "
                        "packets are not fragmented."});
  }
  if (!drops.overloaded_borders.empty()) {
    findings.push_back({false, "border_overloaded",
                        fmt::format("{} dropped packets under overload in the last minute, which "
                                    "may include this VM's.",
                                    summarize_items(drops.overloaded_borders, ", ")),
                        "Add --workers or borders, or filter a flood at the router."});
  }
}

}  // namespace

void check_drops(const DiagnosisInput& input, Findings& findings) {
  check_flow_drops(input, findings);
  check_host_drops(input, findings);
  check_border_drops(input, findings);
}

}  // namespace blocknat::api
