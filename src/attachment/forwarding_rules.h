// Decides whether the host's IPv4 firewall concerns a VM without a bridge. It performs no I/O.
#pragma once

#include <map>
#include <span>
#include <tuple>

#include "io/device/ip_rules.h"
#include "io/device/packet_filters.h"

namespace blocknat::attachment {

struct NamedInterface {
  /// 0 if the interface does not exist yet.
  unsigned index = 0;
  std::string name;
};

class ForwardingRules {
 public:
  /// `base_chains` are those that a forwarded packet passes.
  ForwardingRules(std::vector<NetfilterChain> base_chains, std::span<const IpRule> rules);

  /// Returns false only if the packets between a VM's `interface` and its gateway `port` can reach
  /// no rule that names `interface`, no rule that may restrict them, and no policy "drop".
  bool may_concern(const NamedInterface& interface, const NamedInterface& port) const;
  bool uses_conntrack() const { return uses_conntrack_; }

 private:
  /// The family, the table's name and the chain's name.
  using ChainKey = std::tuple<std::uint8_t, std::string, std::string>;

  bool may_concern_direction(const NamedInterface& input, const NamedInterface& output,
                             bool is_reply) const;

  std::vector<NetfilterChain> base_chains_;
  std::map<ChainKey, std::vector<IpRule>> rules_;
  bool uses_conntrack_ = false;
};

}  // namespace blocknat::attachment
