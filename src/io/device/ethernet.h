#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/address.h"
#include "packet/byte_order.h"

namespace blocknat {

using MacAddress = std::array<std::uint8_t, 6>;

std::string format_mac_address(const MacAddress& mac_address);

inline constexpr std::uint16_t kEtherTypeIpv4 = 0x0800;
inline constexpr std::uint16_t kEtherTypeArp = 0x0806;

struct BLOCKNAT_WIRE_LAYOUT EthernetHeader {
  MacAddress destination;
  MacAddress source;
  BigEndian<std::uint16_t> type;
};

/// An ARP message for IPv4 over Ethernet (RFC 826), with its Ethernet header.
struct BLOCKNAT_WIRE_LAYOUT ArpFrame {
  /// Hardware type, protocol type, address lengths and operation.
  static constexpr std::uint64_t kRequest = 0x0001'0800'0604'0001;
  static constexpr std::uint64_t kReply = 0x0001'0800'0604'0002;

  EthernetHeader ethernet;
  BigEndian<std::uint64_t> kind;
  MacAddress sender_mac_address;
  BigEndian<std::uint32_t> sender_address;
  MacAddress target_mac_address;
  BigEndian<std::uint32_t> target_address;
};
static_assert(sizeof(ArpFrame) == 42);

/// Returns the MAC address under which the gateway appears to the VM at `vm_address`. It is unique
/// on a tenant's bridge and survives restarts and moves. No interface of the host has it, so the
/// host's own IP stack drops these frames instead of routing them.
constexpr MacAddress get_gateway_mac_address(Ipv4Address vm_address) {
  const auto get_byte = [&](unsigned shift) {
    return static_cast<std::uint8_t>(vm_address.get_value() >> shift);
  };
  return {0x02, 0x62, get_byte(24), get_byte(16), get_byte(8), get_byte(0)};
}

/// The link layer of one VM's default next hop. It performs no I/O.
class EthernetGateway {
 public:
  struct Prefix {
    Ipv4Address address;
    std::uint32_t length = 0;
  };

  EthernetGateway(Ipv4Address vm_address, Ipv4Address next_hop);

  /// Sets the further addresses from which the VM may ask for the next hop.
  void set_prefixes(std::vector<Prefix> prefixes) { prefixes_ = std::move(prefixes); }
  bool has_prefixes() const { return !prefixes_.empty(); }

  /// Returns whether `frame` is an IPv4 packet addressed to the gateway.
  bool accept_ipv4_frame(std::span<const std::uint8_t> frame);
  /// Returns the reply if `frame` is the VM's ARP request for the next hop. Learns the VM's MAC
  /// address from any ARP message with the VM's address, unless it is known.
  std::optional<ArpFrame> answer_arp_request(std::span<const std::uint8_t> frame);
  /// Returns whether `frame` is the known guest's ARP request for the next hop from an address that
  /// is not declared. It gets no reply, so the guest sends no packet that could be counted.
  bool is_undeclared_request(std::span<const std::uint8_t> frame) const;
  /// Returns the next hop's ARP request for the VM's address.
  ArpFrame make_guest_query() const;
  /// The same for the VM's known MAC address alone.
  ArpFrame make_guest_probe() const;
  /// Returns the next hop's gratuitous ARP request for the station with `mac_address` alone. Other
  /// VMs on its network know the same next hop by other MAC addresses.
  ArpFrame make_announcement(const MacAddress& mac_address) const;

  Ipv4Address get_next_hop() const { return next_hop_; }
  /// The destination is the source of the last accepted packet with the VM's address, or zero.
  const EthernetHeader& get_outgoing_header() const { return outgoing_header_; }
  void set_vm_mac_address(const MacAddress& mac_address);
  /// Makes the VM's MAC address unknown, which is no change of the station.
  void clear_vm_mac_address() { outgoing_header_.destination = {}; }
  /// Returns true once after another station has started to use the VM's address.
  bool take_station_change() { return std::exchange(has_station_changed_, false); }
  /// Returns true once after a frame from both the VM's address and its known MAC address.
  bool take_guest_activity() { return std::exchange(has_guest_activity_, false); }

  /// Makes the VM's MAC address final once it is known. Other stations' frames are then refused.
  void pin_vm_mac_address() { is_pinned_ = true; }
  void unpin_vm_mac_address();
  /// Returns whether the pin comes from an ARP reply that another MAC address has sent too, as
  /// Linux does on each of its devices. The first to send anything else from the VM's address gets
  /// the pin.
  bool has_ambiguous_pin() const { return pin_state_ == PinState::Ambiguous; }
  void mark_pin_ambiguous() { pin_state_ = PinState::Ambiguous; }
  /// Returns the senders of those other replies, until a station uses the pin. On a later device of
  /// the VM, only they may take the pin.
  const std::vector<MacAddress>& get_alternative_addresses() const {
    return alternative_addresses_;
  }
  void add_alternative_address(const MacAddress& mac_address);
  /// Returns the refused station, if it has used the VM's address since the VM's last frame.
  const std::optional<MacAddress>& get_refused_station() const { return refused_station_; }
  std::uint64_t get_refused_frame_count() const { return refused_frame_count_; }

 private:
  enum class PinState : std::uint8_t { Final, FromArpReply, Ambiguous };

  bool is_in_prefix(std::uint32_t address) const;
  bool accept_station(const MacAddress& mac_address, bool has_vm_address);

  Ipv4Address vm_address_;
  Ipv4Address next_hop_;
  std::vector<Prefix> prefixes_;
  EthernetHeader outgoing_header_{};
  bool has_station_changed_ = false;
  bool has_guest_activity_ = false;
  bool is_pinned_ = false;
  PinState pin_state_ = PinState::Final;
  std::vector<MacAddress> alternative_addresses_;
  std::optional<MacAddress> refused_station_;
  std::uint64_t refused_frame_count_ = 0;
};

}  // namespace blocknat
