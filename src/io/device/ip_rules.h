// Lists the rules that the host's IPv4 firewall applies. Every function may block.
#pragma once

#include <linux/netlink.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace blocknat {

/// Requires that a packet's input or output interface is a given one.
struct InterfaceMatch {
  bool is_output = false;
  /// The interface's index if `name` is empty.
  unsigned index = 0;
  /// The first bytes of its name. It ends with a null character unless it is a prefix.
  std::string name;

  bool operator==(const InterfaceMatch&) const = default;
};

/// An nftables rule of the ip or inet family.
struct IpRule {
  /// An NFPROTO_* value.
  std::uint8_t family = 0;
  std::string table_name;
  std::string chain_name;
  /// The rule does nothing unless all of these hold. It may have further conditions.
  std::vector<InterfaceMatch> interface_matches;
  /// False if it only counts, accepts, jumps or translates the source address. An unknown
  /// expression makes it true.
  bool may_restrict = false;
  /// The chain of its `jump` or `goto`, or empty.
  std::string next_chain_name;
  /// It makes the host track connections.
  bool uses_conntrack = false;

  bool operator==(const IpRule&) const = default;
};

/// `message` is an NFT_MSG_NEWRULE.
IpRule parse_ip_rule(const nlmsghdr* message);

/// Fails if a family has more than 4,096 rules, or if they keep changing during the dump.
Result<std::vector<IpRule>> list_ip_rules();

/// Returns false only if no legacy iptables chain that a forwarded packet passes has a rule or the
/// policy DROP.
bool has_legacy_forwarding_rules();

}  // namespace blocknat
