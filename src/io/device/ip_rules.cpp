#include "io/device/ip_rules.h"

// clang-format off: the kernel's headers skip what these two define.
#include <net/if.h>
#include <netinet/in.h>
// clang-format on
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter_ipv4/ip_tables.h>

#include <array>
#include <optional>
#include <sstream>

#include "io/device/routing_request.h"
#include "io/file.h"
#include "packet/byte_order.h"

namespace blocknat {
namespace {

constexpr std::size_t kMaxRuleCount = 4096;

struct Expression {
  const nlattr* find(std::uint16_t type) const { return find_nested_attribute(data, type); }
  std::uint32_t read_integer(std::uint16_t type) const {
    return convert_byte_order(read_value<std::uint32_t>(find(type)));
  }

  std::string name;
  const nlattr* data = nullptr;
};

/// Returns the match if `load` and `comparison` test an interface for equality.
std::optional<InterfaceMatch> parse_interface_match(const Expression& load,
                                                    const Expression& comparison) {
  const nlattr* value = find_nested_attribute(comparison.find(NFTA_CMP_DATA), NFTA_DATA_VALUE);
  if (load.name != "meta" || load.find(NFTA_META_DREG) == nullptr || comparison.name != "cmp" ||
      comparison.read_integer(NFTA_CMP_SREG) != load.read_integer(NFTA_META_DREG) ||
      comparison.read_integer(NFTA_CMP_OP) != NFT_CMP_EQ || value == nullptr) {
    return std::nullopt;
  }
  const std::string_view bytes(static_cast<const char*>(mnl_attr_get_payload(value)),
                               mnl_attr_get_payload_len(value));
  const std::uint32_t key = load.read_integer(NFTA_META_KEY);
  const bool is_output = key == NFT_META_OIF || key == NFT_META_OIFNAME;
  if ((key == NFT_META_IIF || key == NFT_META_OIF) && bytes.size() == sizeof(std::uint32_t)) {
    return InterfaceMatch{is_output, read_value<std::uint32_t>(value), {}};
  }
  if ((key == NFT_META_IIFNAME || key == NFT_META_OIFNAME) && !bytes.empty()) {
    const std::size_t length = std::min(bytes.find('\0'), bytes.size() - 1) + 1;
    return InterfaceMatch{is_output, 0, std::string(bytes.substr(0, length))};
  }
  return std::nullopt;
}

Expression find_verdict(const Expression& immediate) {
  return {"verdict", find_nested_attribute(immediate.find(NFTA_IMMEDIATE_DATA), NFTA_DATA_VERDICT)};
}

bool may_restrict(const Expression& expression) {
  const std::string& name = expression.name;
  if (name == "meta" || name == "payload" || name == "ct") {
    // Without a destination register, they write to the packet or its connection.
    static_assert(int{NFTA_META_DREG} == NFTA_PAYLOAD_DREG && int{NFTA_META_DREG} == NFTA_CT_DREG);
    return expression.find(NFTA_META_DREG) == nullptr;
  }
  if (name == "lookup") {
    return expression.find(NFTA_LOOKUP_DREG) != nullptr;
  }
  if (name == "nat") {
    return expression.read_integer(NFTA_NAT_TYPE) != NFT_NAT_SNAT;
  }
  if (name == "target") {
    const std::string target = read_string(expression.find(NFTA_TARGET_NAME));
    return target != "MASQUERADE" && target != "SNAT";
  }
  if (name == "immediate") {
    const Expression verdict = find_verdict(expression);
    const auto code = static_cast<std::int32_t>(verdict.read_integer(NFTA_VERDICT_CODE));
    return verdict.data != nullptr && code >= 0 && code != NF_ACCEPT;
  }
  constexpr auto kConditions = std::to_array<std::string_view>(
      {"bitwise", "byteorder", "cmp", "counter", "fib", "limit", "masq", "match", "range"});
  return std::ranges::count(kConditions, name) == 0;
}

bool uses_conntrack(const Expression& expression) {
  static_assert(int{NFTA_MATCH_NAME} == NFTA_TARGET_NAME);
  const std::string name = expression.name == "match" || expression.name == "target"
                               ? read_string(expression.find(NFTA_MATCH_NAME))
                               : expression.name;
  constexpr auto kNames = std::to_array<std::string_view>(
      {"ct", "masq", "nat", "redir", "state", "synproxy", "CONNMARK", "CT", "DNAT", "MASQUERADE",
       "NETMAP", "REDIRECT", "SNAT", "SYNPROXY"});
  return name.starts_with("conn") || std::ranges::count(kNames, name) != 0;
}

/// A table that cannot be read counts as having such a rule.
bool has_forwarding_rules(int socket, const std::string& table_name) {
  ipt_getinfo info{};
  table_name.copy(info.name, sizeof info.name - 1);
  socklen_t size = sizeof info;
  if (getsockopt(socket, SOL_IP, IPT_SO_GET_INFO, &info, &size) != 0) {
    return true;
  }
  std::vector<std::uint32_t> policy_offsets;
  for (const unsigned hook : {NF_INET_PRE_ROUTING, NF_INET_FORWARD, NF_INET_POST_ROUTING}) {
    if ((info.valid_hooks >> hook & 1U) != 0) {
      if (info.hook_entry[hook] != info.underflow[hook]) {
        return true;
      }
      policy_offsets.push_back(info.underflow[hook]);
    }
  }
  size = sizeof(ipt_get_entries) + info.size;
  std::vector<char> buffer(size);
  auto& table = *reinterpret_cast<ipt_get_entries*>(buffer.data());
  table_name.copy(table.name, sizeof table.name - 1);
  table.size = info.size;
  if (getsockopt(socket, SOL_IP, IPT_SO_GET_ENTRIES, &table, &size) != 0) {
    return true;
  }
  // A chain's policy is a last entry without matches.
  return std::ranges::any_of(policy_offsets, [&](std::uint32_t offset) {
    xt_standard_target policy{};
    std::memcpy(&policy, &buffer.at(sizeof table + offset + sizeof(ipt_entry)), sizeof policy);
    return policy.verdict != -NF_ACCEPT - 1;
  });
}

}  // namespace

IpRule parse_ip_rule(const nlmsghdr* message) {
  const auto find = [&](std::uint16_t type) { return find_attribute<nfgenmsg>(message, type); };
  IpRule rule{.family = get_body<nfgenmsg>(message).nfgen_family,
              .table_name = read_string(find(NFTA_RULE_TABLE)),
              .chain_name = read_string(find(NFTA_RULE_CHAIN))};
  Expression previous;
  for (const nlattr* attribute : list_nested_attributes(find(NFTA_RULE_EXPRESSIONS))) {
    Expression expression{read_string(find_nested_attribute(attribute, NFTA_EXPR_NAME)),
                          find_nested_attribute(attribute, NFTA_EXPR_DATA)};
    if (const auto match = parse_interface_match(previous, expression);
        match && !rule.may_restrict) {
      rule.interface_matches.push_back(*match);
    }
    if (expression.name == "immediate") {
      rule.next_chain_name = read_string(find_verdict(expression).find(NFTA_VERDICT_CHAIN));
    }
    rule.may_restrict |= may_restrict(expression);
    rule.uses_conntrack |= uses_conntrack(expression);
    previous = std::move(expression);
  }
  return rule;
}

Result<std::vector<IpRule>> list_ip_rules() {
  std::vector<IpRule> rules;
  for (const std::uint8_t family : {NFPROTO_IPV4, NFPROTO_INET}) {
    const std::size_t previous_count = rules.size();
    const auto add_rule = [&](const nlmsghdr* message) {
      rules.push_back(parse_ip_rule(message));
      return rules.size() - previous_count <= kMaxRuleCount;
    };
    if (!RoutingRequest((NFNL_SUBSYS_NFTABLES << 8U) | NFT_MSG_GETRULE, NLM_F_DUMP,
                        nfgenmsg{.nfgen_family = family}, NETLINK_NETFILTER)
             .execute_dump(add_rule, [&] { rules.resize(previous_count); })) {
      return make_system_error("cannot list the nftables rules of family={}", family);
    }
  }
  return rules;
}

bool has_legacy_forwarding_rules() {
  std::istringstream names(read_file("/proc/thread-self/net/ip_tables_names").value_or(""));
  for (std::string name; names >> name;) {
    const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (has_forwarding_rules(descriptor.get(), name)) {
      return true;
    }
  }
  return false;
}

}  // namespace blocknat
