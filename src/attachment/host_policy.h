// Finds the host's own firewall rules and bandwidth limits that concern a VM's interface.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "fastpath/pin_directory.h"
#include "io/device/links.h"
#include "io/device/packet_filters.h"

namespace blocknat::attachment {

/// What the kernel applies to the frames of one interface, apart from blocknat's own programs.
struct InterfacePolicy {
  /// tc filters, tcx programs, or nftables chains that may redirect to an IFB.
  bool has_ingress_filters = false;
  /// nftables ingress or egress chains. Frames that a tc program redirects skip both.
  bool has_device_chains = false;
  /// A configured qdisc, tc filters or tcx programs.
  bool has_egress_rules = false;
  /// nftables, ebtables or iptables rules that the interface's bridge applies.
  bool has_bridge_rules = false;

  bool operator==(const InterfacePolicy&) const = default;
};

/// Returns a policy with the rules of both.
InterfacePolicy merge_policies(const InterfacePolicy& first, const InterfacePolicy& second);

/// Every method may block.
class HostPolicy {
 public:
  /// `links` must outlive the result.
  static Result<HostPolicy> query(const LinkTable& links);

  /// `pins` has the links of the agent's own programs, and may be null. `vlan_filter_id` is
  /// VlanFilters::get_program_id.
  InterfacePolicy query_interface(const Link& link, const fastpath::PinDirectory* pins,
                                  std::uint32_t vlan_filter_id) const;
  /// Returns whether the interface has a tcx program or a tc filter other than blocknat's that may
  /// redirect, in either direction. See query_interface for the parameters.
  bool has_tc_redirects(const Link& link, const fastpath::PinDirectory* pins,
                        std::uint32_t vlan_filter_id) const;
  /// Returns whether the interface has an nftables chain that may redirect to an IFB.
  bool has_chain_redirects(const Link& link) const;
  /// An IFB device returns the frames that a filter sends to it after their interface's ingress
  /// chains.
  bool has_ifb_device() const { return has_ifb_device_; }
  /// Returns the number of chains in the agent's tables. See kRuleTableName.
  std::size_t get_own_chain_count() const { return own_chain_count_; }
  std::span<const QueueingDiscipline> get_disciplines(unsigned interface_index) const;

 private:
  explicit HostPolicy(const LinkTable& links) : links_(&links) {}
  void add_chain(NetfilterChain chain);
  bool has_bridge_rules(const Link& port) const;

  const LinkTable* links_;
  std::map<unsigned, std::vector<QueueingDiscipline>> disciplines_;
  std::vector<NetfilterChain> device_chains_;
  /// Empty on a host without an IFB device.
  std::set<std::string> redirecting_tables_;
  std::size_t own_chain_count_ = 0;
  bool has_bridge_chains_ = false;
  bool has_ip_chains_ = false;
  bool bridges_call_iptables_ = false;
  bool has_ifb_device_ = false;
};

}  // namespace blocknat::attachment
