#pragma once

#include <array>
#include <mutex>

#include "border/bfd/bfd_session.h"
#include "border/forwarding/forwarder.h"
#include "protocol/link.h"

namespace blocknat::border {

/// Tells the machine's routing daemon whether to announce the public addresses, through four
/// single-hop BFD sessions (RFC 5881) across the TUN device. The forwarding threads carry these
/// packets, so a border that is killed, paused or hung is withdrawn. Thread-safe and without I/O.
class BfdResponder {
 public:
  static constexpr Duration kTickInterval = 50ms;
  /// The address of the TUN device, in a /29.
  static constexpr Ipv4Address kDeviceAddress{169, 254, 77, 1};
  static constexpr Ipv4Address kDeviceNetmask{255, 255, 255, 248};
  /// The BFD neighbor that is up while the border can forward.
  static constexpr Ipv4Address kForwardingAddress{169, 254, 77, 2};
  /// The BFD neighbor that is up while the border also asks for traffic.
  static constexpr Ipv4Address kPreferredAddress{169, 254, 77, 3};
  /// These subdivide the states in between. A routing daemon without them treats those as equal.
  static constexpr Ipv4Address kDeliveringAddress{169, 254, 77, 4};
  static constexpr Ipv4Address kConnectedAddress{169, 254, 77, 5};

  /// A neighbor whose session is up while the border's state is at least `minimum_state`.
  struct Neighbor {
    Ipv4Address address;
    link::HelloState minimum_state;
    BfdSession session;
  };
  using Neighbors = std::array<Neighbor, 4>;

  /// Returns the neighbors in ascending order of `minimum_state`. Each discriminator is the address
  /// XOR `discriminator_mask`. It is the same in each process, so a restart resets the session at
  /// once.
  static Neighbors make_neighbors(std::uint32_t discriminator_mask);

  /// Returns whether `packet`, which may be malformed, is addressed to one of the neighbors.
  static bool is_for_neighbor(std::span<const std::uint8_t> packet) {
    if (packet.size() < sizeof(Ipv4Header)) {
      return false;
    }
    const Ipv4Address destination(view_header<Ipv4Header>(packet.data()).destination.get());
    return destination >= kForwardingAddress && destination <= kConnectedAddress;
  }

  void handle_packet(std::span<const std::uint8_t> packet, MonotonicTime current_time,
                     UplinkSink& sink);
  /// Call it every kTickInterval, and when `state` changes.
  void announce_state(link::HelloState state, MonotonicTime current_time, UplinkSink& sink);
  /// Returns whether the session of kForwardingAddress is up.
  bool is_forwarding_session_up() const;
  /// Returns whether the routing daemon has the session of kForwardingAddress, but not all four.
  bool has_missing_sessions() const;

 private:
  static void send_due_packet(Neighbor& neighbor, MonotonicTime current_time, UplinkSink& sink);

  mutable std::mutex mutex_;
  Neighbors neighbors_ = make_neighbors(/*discriminator_mask=*/0);
};

}  // namespace blocknat::border
