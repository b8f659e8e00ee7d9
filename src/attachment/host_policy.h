// Finds the host's own firewall rules and bandwidth limits that concern a VM's interface.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "attachment/forwarding_rules.h"
#include "fastpath/bpf/host_watch.h"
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
  /// Without a bridge: rules that only a routed packet passes. See ForwardingRules.
  bool has_forwarding_rules = false;
  /// The interface is a port of Open vSwitch, or of a device that is no Linux bridge.
  bool has_switch_rules = false;
  /// The host has an IFB device, and a filter or chain of the interface may redirect to it.
  bool has_ifb_redirects = false;

  bool operator==(const InterfacePolicy&) const = default;
};

/// Returns a policy with the rules of both.
InterfacePolicy merge_policies(const InterfacePolicy& first, const InterfacePolicy& second);
fastpath::RuleKinds get_rule_kinds(const InterfacePolicy& policy);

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
  /// Returns the number of chains in the agent's tables. See is_own_table.
  std::size_t get_own_chain_count() const { return own_chain_count_; }
  /// Returns false only if the host's rules track no connection.
  bool may_track_connections() const;
  /// Returns whether `port` is on a bridge that passes its frames to the host's IPv4 chains.
  bool calls_iptables(const Link& port) const;
  /// A user-space Open vSwitch has exited, and nothing shows which ports it will have again.
  bool is_switch_stopped() const { return switch_ != nullptr && !switch_->is_promiscuous; }
  std::span<const QueueingDiscipline> get_disciplines(unsigned interface_index) const;

 private:
  explicit HostPolicy(const LinkTable& links) : links_(&links) {}
  void add_chain(NetfilterChain chain);
  bool has_bridge_rules(const Link& port) const;
  bool has_forwarding_rules(const Link& link) const;
  /// Reads them once.
  const Result<ForwardingRules>& query_forwarding_rules() const;

  const LinkTable* links_;
  std::map<unsigned, std::vector<QueueingDiscipline>> disciplines_;
  /// The device of the user-space datapath of Open vSwitch, or null.
  const Link* switch_ = nullptr;
  std::vector<NetfilterChain> device_chains_;
  /// Those of the ip and inet families that a forwarded packet passes.
  std::vector<NetfilterChain> ip_chains_;
  /// Empty until query_forwarding_rules is called.
  mutable std::optional<Result<ForwardingRules>> forwarding_rules_;
  /// Empty on a host without an IFB device.
  std::set<std::string> redirecting_tables_;
  std::size_t own_chain_count_ = 0;
  bool has_bridge_chains_ = false;
  bool has_legacy_ip_rules_ = false;
  bool bridges_call_iptables_ = false;
  bool has_ifb_device_ = false;
};

}  // namespace blocknat::attachment
