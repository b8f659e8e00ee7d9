#include "attachment/host_policy.h"

#include <bpf/bpf.h>
#include <linux/netfilter.h>
#include <linux/pkt_sched.h>

#include <algorithm>
#include <array>

#include "attachment/gateway_rules.h"
#include "fastpath/program_link.h"
#include "io/device/filter_label.h"
#include "io/file.h"

namespace blocknat::attachment {
namespace {

using fastpath::Hook;

/// The kernel truncates a program's name, and tc appends its ID.
bool is_own_program(std::string_view name) {
  return name.starts_with("blocknat_") || name.starts_with("forward_outboun");
}

/// A program that this process may not inspect counts as foreign, unless `pins` has its link or it
/// has `vlan_filter_id` or a filter label.
bool has_foreign_programs(const Link& link, Hook hook, const fastpath::PinDirectory* pins,
                          std::uint32_t vlan_filter_id = 0) {
  const auto query_own_id = [&] {
    return pins != nullptr ? query_pinned_program_id(*pins, {link.index, hook}) : 0;
  };
  // Another thread may create the link or replace its program in between.
  const std::uint32_t previous_own_id = query_own_id();
  std::array<std::uint32_t, 64> program_ids{};
  std::uint32_t program_count = program_ids.size();
  if (bpf_prog_query(static_cast<int>(link.index), static_cast<bpf_attach_type>(hook), 0, nullptr,
                     program_ids.data(), &program_count) != 0) {
    return false;
  }
  return std::ranges::any_of(std::span(program_ids).first(program_count), [&](std::uint32_t id) {
    if (std::ranges::count(link.alternative_names, make_filter_label(id)) != 0) {
      return false;
    }
    const FileDescriptor program(bpf_prog_get_fd_by_id(id));
    bpf_prog_info info{};
    std::uint32_t size = sizeof info;
    if (!program.is_valid() || bpf_obj_get_info_by_fd(program.get(), &info, &size) != 0) {
      return errno != ENOENT && id != vlan_filter_id && id != previous_own_id &&
             id != query_own_id();
    }
    return !is_own_program(info.name);
  });
}

bool has_foreign_filters(const Link& link, std::uint32_t direction) {
  const auto filters = list_tc_filters(link.index, direction);
  return !filters || !std::ranges::all_of(*filters, is_own_program, &TcFilter::name);
}

bool has_foreign_redirects(const Link& link, std::uint32_t direction) {
  const auto filters = list_tc_filters(link.index, direction);
  return !filters || std::ranges::any_of(*filters, [](const TcFilter& filter) {
    return filter.may_redirect && !is_own_program(filter.name);
  });
}

bool is_attached_to(const NetfilterChain& chain, const Link& link) {
  return std::ranges::any_of(chain.device_names, [&](std::string_view name) {
    return name.ends_with('*')
               ? link.name.starts_with(name.substr(0, name.size() - 1))
               : name == link.name || std::ranges::count(link.alternative_names, name) != 0;
  });
}

/// The kernel lists neither these tables nor their changes, and a query would create them.
bool has_legacy_ebtables() {
  return std::ranges::any_of(std::array{"/sys/module/ebtable_broute", "/sys/module/ebtable_filter",
                                        "/sys/module/ebtable_nat"},
                             [](const char* path) { return access(path, F_OK) == 0; });
}

}  // namespace

InterfacePolicy merge_policies(const InterfacePolicy& first, const InterfacePolicy& second) {
  return {first.has_ingress_filters || second.has_ingress_filters,
          first.has_device_chains || second.has_device_chains,
          first.has_egress_rules || second.has_egress_rules,
          first.has_bridge_rules || second.has_bridge_rules,
          first.has_forwarding_rules || second.has_forwarding_rules,
          first.has_switch_rules || second.has_switch_rules,
          first.has_ifb_redirects || second.has_ifb_redirects};
}

fastpath::RuleKinds get_rule_kinds(const InterfacePolicy& policy) {
  return (policy.has_ingress_filters ? fastpath::kIngressFilters : 0) |
         (policy.has_device_chains ? fastpath::kDeviceChains : 0) |
         (policy.has_egress_rules ? fastpath::kEgressRules : 0) |
         (policy.has_bridge_rules ? fastpath::kBridgeRules : 0) |
         (policy.has_forwarding_rules ? fastpath::kForwardingRules : 0) |
         (policy.has_switch_rules ? fastpath::kSwitchRules : 0) |
         (policy.has_ifb_redirects ? fastpath::kIfbRedirects : 0);
}

Result<HostPolicy> HostPolicy::query(const LinkTable& links) {
  HostPolicy policy(links);
  BLOCKNAT_ASSIGN_OR_RETURN(disciplines, list_queueing_disciplines());
  for (const QueueingDiscipline& discipline : disciplines) {
    policy.disciplines_[discipline.interface_index].push_back(discipline);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(chains, list_netfilter_chains());
  for (NetfilterChain& chain : chains) {
    policy.add_chain(std::move(chain));
  }
  policy.has_bridge_chains_ |= has_legacy_ebtables();
  policy.has_legacy_ip_rules_ = has_legacy_forwarding_rules();
  policy.switch_ = links.find_by_name("ovs-netdev");
  policy.bridges_call_iptables_ =
      read_file("/proc/sys/net/bridge/bridge-nf-call-iptables").value_or("").starts_with('1');
  policy.has_ifb_device_ = std::ranges::any_of(
      links.get_links(), [](const auto& entry) { return entry.second.kind == "ifb"; });
  if (policy.has_ifb_device_ && !policy.device_chains_.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(table_names, list_redirecting_tables());
    policy.redirecting_tables_ = std::move(table_names);
  }
  return policy;
}

void HostPolicy::add_chain(NetfilterChain chain) {
  if (is_own_table(chain.family, chain.table_name)) {
    ++own_chain_count_;
  } else if (!chain.device_names.empty()) {
    device_chains_.push_back(std::move(chain));
  } else if (chain.hook != NF_INET_LOCAL_IN && chain.hook != NF_INET_LOCAL_OUT) {
    // The bridge family numbers its hooks alike. Forwarded frames pass neither of those two.
    has_bridge_chains_ |= chain.family == NFPROTO_BRIDGE;
    if (chain.family == NFPROTO_IPV4 || chain.family == NFPROTO_INET) {
      ip_chains_.push_back(std::move(chain));
    }
  }
}

InterfacePolicy HostPolicy::query_interface(const Link& link, const fastpath::PinDirectory* pins,
                                            std::uint32_t vlan_filter_id) const {
  InterfacePolicy policy{
      .has_ingress_filters = has_foreign_programs(link, Hook::Ingress, pins, vlan_filter_id) ||
                             has_chain_redirects(link),
      .has_egress_rules = has_foreign_programs(link, Hook::Egress, pins),
      .has_bridge_rules = has_bridge_rules(link),
      .has_forwarding_rules = has_forwarding_rules(link),
      // In user space, Open vSwitch reads a port through a packet socket, and sets only this flag.
      .has_switch_rules = link.master_index != 0 ? link.master_kind != "bridge"
                                                 : switch_ != nullptr && link.is_promiscuous};
  for (const QueueingDiscipline& discipline : get_disciplines(link.index)) {
    if (discipline.parent == TC_H_INGRESS) {
      policy.has_ingress_filters |= has_foreign_filters(link, TC_H_MIN_INGRESS);
      policy.has_egress_rules |=
          discipline.kind == "clsact" && has_foreign_filters(link, TC_H_MIN_EGRESS);
    } else {
      policy.has_egress_rules |= discipline.handle != 0 && discipline.kind != "noqueue";
    }
  }
  policy.has_device_chains = std::ranges::any_of(
      device_chains_, [&](const NetfilterChain& chain) { return is_attached_to(chain, link); });
  policy.has_ifb_redirects =
      has_ifb_device_ && (policy.has_ingress_filters || policy.has_egress_rules) &&
      (has_chain_redirects(link) || has_tc_redirects(link, pins, vlan_filter_id));
  return policy;
}

bool HostPolicy::has_tc_redirects(const Link& link, const fastpath::PinDirectory* pins,
                                  std::uint32_t vlan_filter_id) const {
  if (has_foreign_programs(link, Hook::Ingress, pins, vlan_filter_id) ||
      has_foreign_programs(link, Hook::Egress, pins)) {
    return true;
  }
  return std::ranges::any_of(
      get_disciplines(link.index), [&](const QueueingDiscipline& discipline) {
        return discipline.parent == TC_H_INGRESS &&
               (has_foreign_redirects(link, TC_H_MIN_INGRESS) ||
                (discipline.kind == "clsact" && has_foreign_redirects(link, TC_H_MIN_EGRESS)));
      });
}

bool HostPolicy::has_chain_redirects(const Link& link) const {
  return std::ranges::any_of(device_chains_, [&](const NetfilterChain& chain) {
    return chain.family == NFPROTO_NETDEV && redirecting_tables_.contains(chain.table_name) &&
           is_attached_to(chain, link);
  });
}

std::span<const QueueingDiscipline> HostPolicy::get_disciplines(unsigned interface_index) const {
  const auto entry = disciplines_.find(interface_index);
  return entry == disciplines_.end() ? std::span<const QueueingDiscipline>() : entry->second;
}

bool HostPolicy::has_bridge_rules(const Link& port) const {
  const Link* bridge = links_->find_by_index(port.master_index);
  const bool has_ip_rules = has_legacy_ip_rules_ || !ip_chains_.empty();
  return bridge != nullptr && (has_bridge_chains_ || (has_ip_rules && calls_iptables(port)));
}

bool HostPolicy::calls_iptables(const Link& port) const {
  const Link* bridge = links_->find_by_index(port.master_index);
  return bridge != nullptr && (bridges_call_iptables_ || bridge->calls_iptables);
}

const Result<ForwardingRules>& HostPolicy::query_forwarding_rules() const {
  if (!forwarding_rules_) {
    forwarding_rules_ = list_ip_rules().map([&](std::vector<IpRule> rules) {
      std::erase_if(rules,
                    [](const IpRule& rule) { return is_own_table(rule.family, rule.table_name); });
      return ForwardingRules(ip_chains_, rules);
    });
  }
  return *forwarding_rules_;
}

bool HostPolicy::may_track_connections() const {
  if (has_legacy_ip_rules_ || ip_chains_.empty()) {
    return has_legacy_ip_rules_;
  }
  const Result<ForwardingRules>& rules = query_forwarding_rules();
  return !rules || rules->uses_conntrack();
}

bool HostPolicy::has_forwarding_rules(const Link& link) const {
  if (link.master_index != 0) {
    return false;
  }
  // Only a routed frame continues after the agent's ingress chain.
  const auto follows_own_chain = [&](const NetfilterChain& chain) {
    return chain.priority >= kLastChainPriority && is_attached_to(chain, link);
  };
  if (has_legacy_ip_rules_ || std::ranges::any_of(device_chains_, follows_own_chain)) {
    return true;
  }
  if (ip_chains_.empty()) {
    return false;
  }
  const Result<ForwardingRules>& rules = query_forwarding_rules();
  const std::string port_name = get_gateway_port_name(link.index);
  const Link* port = links_->find_by_name(port_name);
  return !rules || rules->may_concern({link.index, link.name},
                                      {port != nullptr ? port->index : 0, port_name});
}

}  // namespace blocknat::attachment
