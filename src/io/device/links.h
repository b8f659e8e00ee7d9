// A snapshot of the network interfaces of the calling thread's network namespace.
#pragma once

#include <linux/netlink.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/device/ethernet.h"

namespace blocknat {

struct Link {
  unsigned index = 0;
  std::string name;
  std::vector<std::string> alternative_names;
  std::string alias;
  /// The driver of a virtual device, such as "veth", "tun" or "bridge".
  std::string kind;
  bool is_ethernet = false;
  bool is_up = false;
  /// By its own flag, as `ip link set promisc on` sets it. A bridge or a capture does not count.
  bool is_promiscuous = false;
  /// net.ipv4.conf.NAME.forwarding.
  bool forwards_ipv4 = false;
  MacAddress mac_address{};
  unsigned mtu = 0;
  /// A veth whose peer is in another network namespace.
  bool has_remote_peer = false;
  /// That namespace's ID in this one.
  std::uint32_t peer_namespace_id = 0;
  /// Of a veth's peer, in the peer's namespace, or 0.
  unsigned peer_index = 0;
  /// Of a VLAN device's parent, or 0.
  unsigned parent_index = 0;
  /// A TUN or TAP device that outlasts its process.
  bool is_persistent = false;
  bool has_carrier = false;
  std::uint32_t carrier_loss_count = 0;
  std::uint64_t receive_drop_count = 0;
  std::uint64_t transmit_drop_count = 0;
  /// net.ipv4.conf.NAME.tag, which Linux only stores. It is reset when the interface leaves the
  /// namespace.
  std::uint32_t tag = 0;

  /// 0 without a master.
  unsigned master_index = 0;
  std::string master_kind;
  /// A bridge port in the spanning tree state "forwarding".
  bool is_forwarding = false;

  /// The bridge options vlan_filtering and nf_call_iptables.
  bool filters_vlans = false;
  bool calls_iptables = false;
  /// A bridge whose new ports wait for the spanning tree protocol.
  bool has_stp = false;
};

/// `message` is an RTM_NEWLINK.
Link parse_link(const nlmsghdr* message);

/// Returns the peer of a veth, also from another network namespace.
Result<Link> query_veth_peer(const Link& veth);

/// Returns the ID that this network namespace has in the one of a veth's remote peer, if it has
/// one.
std::optional<std::uint32_t> query_namespace_id_at_peer(const Link& veth);

class LinkTable {
 public:
  /// Waits for the kernel's RTNL lock. Fails if interfaces keep changing during the dump.
  static Result<LinkTable> query();

  /// `name` may be an alternative name. Both return null if there is no such interface.
  const Link* find_by_name(const std::string& name) const;
  const Link* find_by_index(unsigned index) const;
  std::size_t count_ports(unsigned master_index) const;
  const std::map<unsigned, Link>& get_links() const { return links_; }

 private:
  std::map<unsigned, Link> links_;
  std::map<std::string, unsigned> indexes_by_name_;
};

}  // namespace blocknat
