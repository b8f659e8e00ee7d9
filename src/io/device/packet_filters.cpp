#include "io/device/packet_filters.h"

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>

#include "io/device/routing_request.h"
#include "packet/byte_order.h"

namespace blocknat {
namespace {

/// NFTA_DEVICE_PREFIX, which older headers lack.
constexpr std::uint16_t kDevicePrefixAttribute = 2;

std::uint32_t read_big_endian(const nlattr* attribute) {
  return convert_byte_order(read_value<std::uint32_t>(attribute));
}

/// Finds the kind of a filter or of its actions, which each classifier lists in another attribute.
bool contains_text(const nlmsghdr* message, std::string_view text) {
  return std::string_view(reinterpret_cast<const char*>(message), message->nlmsg_len).find(text) !=
         std::string_view::npos;
}

void add_chain(const nlmsghdr* message, std::vector<NetfilterChain>& chains) {
  const auto find = [&](std::uint16_t type) { return find_attribute<nfgenmsg>(message, type); };
  const nlattr* hook = find(NFTA_CHAIN_HOOK);
  // The use count of a base chain is the number of its rules.
  if (hook == nullptr || (read_big_endian(find(NFTA_CHAIN_USE)) == 0 &&
                          read_big_endian(find(NFTA_CHAIN_POLICY)) == NF_ACCEPT)) {
    return;
  }
  NetfilterChain& chain = chains.emplace_back();
  chain.family = get_body<nfgenmsg>(message).nfgen_family;
  chain.table_name = read_string(find(NFTA_CHAIN_TABLE));
  chain.hook = read_big_endian(find_nested_attribute(hook, NFTA_HOOK_HOOKNUM));
  chain.name = read_string(find(NFTA_CHAIN_NAME));
  chain.priority =
      static_cast<std::int32_t>(read_big_endian(find_nested_attribute(hook, NFTA_HOOK_PRIORITY)));
  chain.has_drop_policy = read_big_endian(find(NFTA_CHAIN_POLICY)) != NF_ACCEPT;
  for (const nlattr* device : list_nested_attributes(find_nested_attribute(hook, NFTA_HOOK_DEVS))) {
    chain.device_names.push_back(read_string(device) +
                                 (mnl_attr_get_type(device) == kDevicePrefixAttribute ? "*" : ""));
  }
}

}  // namespace

Result<std::vector<QueueingDiscipline>> list_queueing_disciplines() {
  std::vector<QueueingDiscipline> disciplines;
  const auto add_discipline = [&](const nlmsghdr* message) {
    const auto& body = get_body<tcmsg>(message);
    const auto statistics = read_value<tc_stats>(find_attribute<tcmsg>(message, TCA_STATS));
    disciplines.push_back({.interface_index = static_cast<unsigned>(body.tcm_ifindex),
                           .kind = read_string(find_attribute<tcmsg>(message, TCA_KIND)),
                           .handle = body.tcm_handle,
                           .parent = body.tcm_parent,
                           .drop_count = statistics.drops,
                           .overlimit_count = statistics.overlimits,
                           .backlog_bytes = statistics.backlog});
    return true;
  };
  if (!RoutingRequest(RTM_GETQDISC, NLM_F_DUMP, tcmsg{})
           .execute_dump(add_discipline, [&] { disciplines.clear(); }) &&
      errno != EOPNOTSUPP) {
    return make_system_error("cannot list the queueing disciplines");
  }
  return disciplines;
}

Result<std::vector<TcFilter>> list_tc_filters(unsigned interface_index, std::uint32_t direction) {
  std::vector<TcFilter> filters;
  const auto add_filter = [&](const nlmsghdr* message) {
    // A message without a handle only introduces the filters of one priority.
    if (get_body<tcmsg>(message).tcm_handle != 0) {
      const std::string kind = read_string(find_attribute<tcmsg>(message, TCA_KIND));
      const nlattr* options = find_attribute<tcmsg>(message, TCA_OPTIONS);
      filters.push_back(
          {.name = kind == "bpf" ? read_string(find_nested_attribute(options, TCA_BPF_NAME)) : kind,
           .may_redirect = contains_text(message, "bpf") || contains_text(message, "mirred")});
    }
    return true;
  };
  RoutingRequest request(RTM_GETTFILTER, NLM_F_DUMP,
                         tcmsg{.tcm_ifindex = static_cast<int>(interface_index),
                               .tcm_parent = TC_H_MAKE(TC_H_CLSACT, direction)});
  if (!request.execute_dump(add_filter, [&] { filters.clear(); })) {
    return make_system_error("cannot list the tc filters of interface_index={}", interface_index);
  }
  return filters;
}

Result<std::vector<NetfilterChain>> list_netfilter_chains() {
  std::vector<NetfilterChain> chains;
  RoutingRequest request((NFNL_SUBSYS_NFTABLES << 8U) | NFT_MSG_GETCHAIN, NLM_F_DUMP, nfgenmsg{},
                         NETLINK_NETFILTER);
  const bool is_complete = request.execute_dump(
      [&](const nlmsghdr* message) {
        add_chain(message, chains);
        return true;
      },
      [&] { chains.clear(); });
  // EBADF: no netfilter socket. EINVAL: no nftables subsystem.
  if (!is_complete && errno != EBADF && errno != EINVAL && errno != EPERM) {
    return make_system_error("cannot list the nftables chains");
  }
  return chains;
}

Result<std::set<std::string>> list_redirecting_tables() {
  std::set<std::string> table_names;
  const auto add_rule = [&](const nlmsghdr* message) {
    for (const nlattr* expression :
         list_nested_attributes(find_attribute<nfgenmsg>(message, NFTA_RULE_EXPRESSIONS))) {
      const std::string name = read_string(find_nested_attribute(expression, NFTA_EXPR_NAME));
      if (name == "fwd" || name == "dup") {
        table_names.insert(read_string(find_attribute<nfgenmsg>(message, NFTA_RULE_TABLE)));
      }
    }
    return true;
  };
  RoutingRequest request((NFNL_SUBSYS_NFTABLES << 8U) | NFT_MSG_GETRULE, NLM_F_DUMP,
                         nfgenmsg{.nfgen_family = NFPROTO_NETDEV}, NETLINK_NETFILTER);
  // A transaction on any table interrupts this dump, which can be long.
  request.allow_inconsistent_dump();
  if (!request.execute_dump(add_rule, [&] { table_names.clear(); })) {
    return make_system_error("cannot list the nftables rules of the netdev family");
  }
  return table_names;
}

}  // namespace blocknat
