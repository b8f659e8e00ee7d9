#include "api/status/diagnosis.h"

#include <algorithm>
#include <map>

#include "api/status/service_alerts.h"
#include "api/usage_cache.h"
#include "state/resources/traffic_limits.h"
#include "state/resources/vm_policy.h"

namespace blocknat::api {
namespace {

using Findings = std::vector<Finding>;

struct Explanation {
  std::string cause;
  std::string remedy;
};

struct LimitSource {
  std::string resource;
  std::string_view key;
  std::uint32_t value = 0;
};

/// Returns the lowest limit. Of equal ones, that is the one which a tenant cannot raise.
LimitSource find_limit_source(const DiagnosisInput& input, const TrafficLimitField& field) {
  LimitSource lowest{"gateway " + input.gateway.name(), field.per_vm_key,
                     (input.gateway.*field.get_gateway_value)()};
  const auto offer_source = [&](LimitSource source) {
    if (source.value != 0 && (lowest.value == 0 || source.value <= lowest.value)) {
      lowest = std::move(source);
    }
  };
  const proto::Tenant& tenant = input.policy.tenant;
  offer_source(
      {"tenant " + tenant.name(), field.per_vm_key, (tenant.vm_ceilings().*field.get_value)()});
  for (const proto::VmLimit& limit : input.policy.vm_limits) {
    offer_source({"vm_limit " + limit.name(), field.vm_key, (limit.limits().*field.get_value)()});
  }
  return lowest;
}

/// The limit's value at the time of a refusal is not recorded, so the current one may differ.
Explanation explain_limit(const LimitSource& limit, std::string_view unit) {
  if (limit.value == 0) {
    return {fmt::format("the VM reached {} (now unlimited)", limit.key),
            fmt::format("None: {} no longer has this limit.", limit.resource)};
  }
  return {fmt::format("the VM reached {} (now {} {})", limit.key, limit.value, unit),
          fmt::format("Raise {} on {}. No flow is interrupted.", limit.key, limit.resource)};
}

/// The agent reports both limits with one reason.
Explanation explain_flow_limit(const LimitSource& limit) {
  Explanation explanation = explain_limit(limit, "flows");
  explanation.cause += " or its share of the host's flow table";
  if (limit.value == 0) {
    explanation.remedy = "Close idle connections, or move the VM to a less busy host.";
  }
  return explanation;
}

Explanation explain_denial(const DiagnosisInput& input) {
  const proto::Gateway& gateway = input.gateway;
  return {fmt::format("{}gateway {} denies the destination",
                      input.policy.has_region_rules ? "the region or " : "", gateway.name()),
          fmt::format("See {}{}denied_destinations in `blocknat describe gateway {}`.",
                      input.policy.has_region_rules ? "region_denied_destinations and " : "",
                      gateway.has_tenant_rules() ? "tenant_rules and " : "", gateway.name())};
}

/// Returns whether the end of the quarantine will free more blocks than the hosts hold.
bool is_pool_mostly_revoked(const controller::PoolStatus& pool) {
  return pool.revoked_blocks > pool.leased_blocks;
}

std::string describe_pool_remedy(const DiagnosisInput& input) {
  if (is_pool_mostly_revoked(input.pool) || lacks_usable_blocks(input.pool)) {
    return fmt::format(
        "{} revoked blocks become free after their fence and quarantine. Wait, and check `blocknat "
        "status` for FenceBlocked and ZoneDown.",
        input.pool.revoked_blocks);
  }
  if (!input.gateway.address_pool().empty()) {
    return fmt::format(
        "Raise address_count on gateway {0}, and check `blocknat get address_pools` and its "
        "tenant's max_addresses. Or find the heavy VMs with `blocknat top --gateway {0}`.",
        input.gateway.name());
  }
  return fmt::format(
      "Add an address to gateway {0}, or find the heavy VMs with `blocknat top --gateway {0}` and "
      "set max_ports_per_vm.",
      input.gateway.name());
}

Explanation explain_empty_pool(const DiagnosisInput& input) {
  const bool is_reserved =
      input.pool.free_blocks != 0 && input.pool.free_blocks <= input.pool.reserved_blocks;
  return {fmt::format("gateway {} had no block left for this VM ({} of {} are free now{})",
                      input.gateway.name(), input.pool.free_blocks, input.pool.total_blocks,
                      is_reserved ? ", all reserved for floors" : ""),
          describe_pool_remedy(input)};
}

Explanation explain_probation(const DiagnosisInput& input) {
  return {
      "the only available blocks may have had flows that were revoked, and carry no UDP or ICMP "
      "until their probation has ended",
      input.do_new_addresses_need_probation
          ? "Wait: with default timeouts it takes 3 minutes, or 10 after a restore without a "
            "quorum, also for the blocks of a new address. A higher min_ports_per_vm completes it "
            "ahead of need."
          : "Wait: with default timeouts it takes 3 minutes. Or add an address to the gateway."};
}

std::string describe_suspension_remedy(const DiagnosisInput& input) {
  const bool is_tenant = input.policy.tenant.suspended();
  return fmt::format(
      "`blocknat changes --name {0}` shows who suspended {1}, and `blocknat {2} resume {0}` ends "
      "that.",
      is_tenant ? input.gateway.tenant() : input.vm.name(), is_tenant ? "its tenant" : "it",
      is_tenant ? "tenant" : "vm");
}

Explanation explain_refusal(const DiagnosisInput& input, const std::string& reason) {
  const proto::Gateway& gateway = input.gateway;
  const std::map<std::string, Explanation> explanations{
      {"pool_exhausted", explain_empty_pool(input)},
      {"source_rule_exhausted",
       {fmt::format("the addresses that the source_rules of gateway {} reserve for the destination "
                    "had no block left for this VM",
                    gateway.name()),
        fmt::format("See source_rule_blocks in `blocknat describe gateway {}`. Add an address to "
                    "the rule, or wait for its revoked blocks.",
                    gateway.name())}},
      {"control_plane_down",
       {"its host needed another block while it could not reach the control plane",
        fmt::format(
            "Check `blocknat status`. A higher min_ports_per_vm keeps more ports leased for an "
            "outage{}.",
            gateway.source_rules().empty() ? "" : ", but none for source_rules")}},
      {"grant_timeout",
       {"a requested block did not arrive in time",
        "Check `blocknat status` for a missing leader or a lagging border, and check the "
        "controllers' disks."}},
      {"pending_queue_full",
       {"too many of them were waiting for a block at once",
        "Raise min_ports_per_vm so that the ports for a burst are leased in advance."}},
      {"vm_port_limit",
       explain_limit(find_limit_source(input, kPortLimitField), "ports to one destination")},
      {"vm_flow_limit", explain_flow_limit(find_limit_source(input, kFlowLimitField))},
      {"vm_rate_limit",
       explain_limit(find_limit_source(input, kRateLimitField), "new connections per second")},
      {"flow_table_full",
       {"the host's flow table was full",
        fmt::format("Find the heavy VMs with `blocknat top --host {}`, then set max_flows_per_vm "
                    "or move them.",
                    input.vm.host())}},
      {"overloaded",
       {"its host or a border was overloaded, and the VM was among those that opened the most",
        "Follow the runbook entry for BlocknatOverloaded."}},
      {"block_probation", explain_probation(input)},
      {"stream_hold",
       {"the VM's ports toward the destination were reserved for other VMs' UDP or ICMP streams, "
        "and "
        "the pool had no further block",
        fmt::format("Add an address to gateway {}, or wait for its stream_reuse_delay.",
                    gateway.name())}},
      {"vm_suspended", {"the VM was suspended", describe_suspension_remedy(input)}},
      {"no_border",
       {"the host reached no border from which a reply could come",
        "Follow the runbook entry for BlocknatHostWithoutBorder."}},
      {"denied_destination", explain_denial(input)},
      {"agent_down",
       {fmt::format(
            "they needed {}a block or a larger flow table while the host's agent was not running",
            gateway.source_rules().empty() ? "" : "an address of the source_rules, "),
        fmt::format("Check that blocknat-agent runs on {}.", input.vm.host())}},
      {"forbidden_destination",
       {"the destination is a private, loopback, link-local or underlay address",
        "A gateway carries only internet traffic: route that destination over the tenant's own "
        "network."}},
  };
  const auto entry = explanations.find(reason);
  return entry != explanations.end() ? entry->second
                                     : Explanation{"of " + reason, "See the agent's log."};
}

void check_control_plane(const DiagnosisInput& input, Findings& findings) {
  if (!input.has_leader) {
    findings.push_back(
        {true, "control_plane_down",
         "The control plane has no leader. Existing flows continue, but connections that need "
         "another block are refused.",
         "Start a majority of the controllers; `blocknat status` shows which are missing."});
  }
  for (const controller::Alert& alert : input.alerts) {
    if (alert.name != "NoLeader") {
      findings.push_back({false, "cluster_alert", alert.message,
                          fmt::format("Follow the runbook entry for {}.", alert.name)});
    }
  }
}

void check_host(const DiagnosisInput& input, Findings& findings) {
  const std::string& host = input.vm.host();
  if (!input.agent_response) {
    findings.push_back(
        {true, "host_unreachable",
         fmt::format(
             "The agent of host {} {}, so the counters are from its last report.", host,
             input.is_host_connected ? "did not answer" : "is not connected to a controller"),
         fmt::format("Check that blocknat-agent runs on {} and can reach the controllers. Without "
                     "the agent, only the fast path forwards, and the flows end after an hour, or "
                     "after host_timeout without the fast path.",
                     host)});
  } else if (input.agent_response->vms().empty()) {
    findings.push_back(
        {true, "vm_not_applied", fmt::format("Host {} has not applied this VM yet.", host),
         fmt::format("If this persists, check `blocknat describe host {}` and the agent's log.",
                     host)});
  } else if (input.agent_response->reachable_borders() == 0 && input.pool.total_blocks != 0) {
    findings.push_back(
        {true, "no_border", fmt::format("Host {} reaches no border.", host),
         "Check `blocknat get borders`, and that the underlay passes the tunnel's UDP port."});
  }
  // After a switch, the error is the source's, which the guest has left.
  if (!input.usage.attachment_error().empty() && !input.switched_move) {
    findings.push_back(
        {true, "interface_not_attached",
         fmt::format("{} is not attached: {}.",
                     input.vm.guest_id().empty() ? "Interface " + input.vm.interface()
                                                 : "Guest " + input.vm.guest_id(),
                     input.usage.attachment_error()),
         input.vm.guest_id().empty()
             ? "Start the VM, or correct its `interface`."
             : "Start the VM, and label its device with `blocknat attach`."});
  }
}

void check_overloads(const DiagnosisInput& input, Findings& findings) {
  for (const auto& [code, kind, nodes] :
       {std::tuple{"host_overloaded", "Host", &input.overloads.hosts},
        {"border_limit", "Border", &input.overloads.borders}}) {
    if (!nodes->empty()) {
      findings.push_back(
          {false, code,
           fmt::format("{} {} was overloaded in the last minute, and the busiest VMs were limited.",
                       kind, summarize_items(describe_overloads(*nodes, input.names_vms))),
           "Follow the runbook entry for BlocknatOverloaded."});
    }
  }
}

void check_suspension(const DiagnosisInput& input, Findings& findings) {
  if (input.vm.suspended() || input.policy.tenant.suspended()) {
    findings.push_back({true, "suspended", "The VM is suspended, so every connection is refused.",
                        describe_suspension_remedy(input)});
  }
}

void check_move(const DiagnosisInput& input, Findings& findings) {
  if (input.switched_move) {
    findings.push_back({false, "switched", fmt::format("The {}.", *input.switched_move),
                        "Complete the move with `blocknat vm migrate`."});
  }
}

void check_routing(const DiagnosisInput& input, Findings& findings) {
  if (input.border_outage) {
    findings.push_back({true, "no_forwarding_border",
                        fmt::format("No border carries traffic: {}.", *input.border_outage),
                        "Follow the runbook entry for NoHealthyBorder."});
  }
  if (input.are_borders_isolated) {
    findings.push_back({false, "borders_isolated",
                        "No border is connected to this controller. Hosts still reach one that "
                        "forwards, but it may not learn of new blocks.",
                        "Check the network between the borders and the controllers."});
  }
  if (!input.unannounced_addresses.empty()) {
    findings.push_back(
        {true, "address_not_announced",
         fmt::format("No border announces {}, so connections from there get no reply.",
                     summarize_items(input.unannounced_addresses, ", ")),
         fmt::format("Add the prefix to an address pool, or to bird.conf on every border, or "
                     "remove the address from gateway {}.",
                     input.gateway.name())});
  }
}

void check_address_probes(const DiagnosisInput& input, Findings& findings) {
  // Probes are lost in these cases too, which have their own findings.
  if (!input.agent_response || input.agent_response->reachable_borders() == 0 ||
      input.border_outage) {
    return;
  }
  std::vector<std::string> addresses;
  for (const std::uint32_t address : input.agent_response->dropped_addresses()) {
    std::string text = to_string(Ipv4Address(address));
    if (std::ranges::count(input.gateway.addresses(), address) != 0 &&
        std::ranges::count(input.unannounced_addresses, text) == 0) {
      addresses.push_back(std::move(text));
    }
  }
  if (!addresses.empty()) {
    findings.push_back({true, "address_unreachable",
                        fmt::format("The router has stopped returning the probes of {}, so "
                                    "connections from there probably get no reply.",
                                    summarize_items(addresses, ", ")),
                        "Follow the runbook entry for BlocknatAddressProbesFail."});
  }
}

void check_pool(const DiagnosisInput& input, Findings& findings) {
  const std::string& gateway = input.gateway.name();
  const std::string add_address = fmt::format("Add an address to gateway {}.", gateway);
  if (input.pool.total_blocks == 0) {
    findings.push_back({true, "no_address",
                        fmt::format("Gateway {} has an empty pool: it has no address, or each one "
                                    "is draining or still used by its previous gateway.",
                                    gateway),
                        add_address});
  } else if (lacks_usable_blocks(input.pool)) {
    findings.push_back({input.pool.leased_blocks == 0, "pool_revoked",
                        fmt::format("Gateway {} has no free block: {} of {} are revoked.", gateway,
                                    input.pool.revoked_blocks, input.pool.total_blocks),
                        describe_pool_remedy(input)});
  } else if (input.pool.floor_ports_per_vm < input.gateway.min_ports_per_vm()) {
    findings.push_back(
        {false, "floor_reduced",
         fmt::format("Gateway {} can guarantee only {} ports per VM, not min_ports_per_vm={}.",
                     gateway, input.pool.floor_ports_per_vm, input.gateway.min_ports_per_vm()),
         add_address});
  } else if (input.pool.free_blocks * 5 < input.pool.total_blocks) {
    findings.push_back({false, "pool_low",
                        fmt::format("Gateway {} has only {} of {} blocks free.", gateway,
                                    input.pool.free_blocks, input.pool.total_blocks),
                        describe_pool_remedy(input)});
  }
}

void check_refusals(const DiagnosisInput& input, Findings& findings) {
  const proto::VmUsage& usage = input.usage;
  for (const auto& [reason, count] :
       std::map<std::string, std::uint64_t>(usage.refusals().begin(), usage.refusals().end())) {
    const auto [cause, remedy] = explain_refusal(input, reason);
    std::string message = fmt::format("{} connection(s) were refused because {}.", count, cause);
    if (reason == usage.last_refusal_reason()) {
      message +=
          fmt::format(" The last was {}s ago, to {}.", usage.last_refusal_age_ms() / 1000,
                      format_endpoint(usage.last_refused_address(), usage.last_refused_port()));
    }
    findings.push_back({has_recent_refusal(usage, reason), reason, message, remedy});
  }
}

}  // namespace

std::string format_endpoint(std::uint32_t address, std::uint32_t port) {
  return to_string(Endpoint{Ipv4Address(address), static_cast<std::uint16_t>(port)});
}

std::string describe_refusal(const DiagnosisInput& input, const std::string& reason) {
  return explain_refusal(input, reason).cause;
}

OperatorPolicy collect_operator_policy(const ResourceSet& resources, const proto::Vm& vm,
                                       const proto::Gateway& gateway) {
  OperatorPolicy policy{.has_region_rules =
                            !resources.get_settings().denied_destinations().empty()};
  if (const proto::Tenant* tenant = find_tenant(resources, gateway)) {
    policy.tenant = *tenant;
  }
  for (const proto::VmLimit* limit : list_vm_limits(resources, vm)) {
    policy.vm_limits.push_back(*limit);
  }
  return policy;
}

std::vector<Finding> diagnose_vm(const DiagnosisInput& input) {
  Findings findings;
  for (const auto run_check :
       {check_control_plane, check_host, check_overloads, check_suspension, check_move,
        check_routing, check_address_probes, check_pool, check_refusals, check_drops}) {
    run_check(input, findings);
  }
  std::ranges::sort(findings, {}, [](const Finding& finding) {
    return std::pair(!finding.is_active, finding.code);
  });
  return findings;
}

}  // namespace blocknat::api
