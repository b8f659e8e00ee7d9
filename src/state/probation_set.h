#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>

#include "base/address.h"
#include "base/result.h"
#include "base/time.h"
#include "protocol/log.pb.h"

namespace blocknat {

/// The public ports on which the peer of a revoked flow may still be sending (S11). They survive a
/// change of gateway or block size, and the removal of their address. Where the exact ports are no
/// longer known, the set contains more ports, never fewer.
/// Each `port_count` is a power of two from 16 to 1,024 that divides the port of `first_endpoint`.
class ProbationSet {
 public:
  /// The ports of this many removed addresses are kept exactly, in 0.5 KB each.
  static constexpr std::size_t kMaxRemovedAddressCount = 8192;

  Status import_snapshot(const proto::Snapshot& snapshot);
  void export_snapshot(proto::Snapshot& snapshot) const;

  bool is_empty() const { return entries_.empty(); }
  bool contains_address(Ipv4Address address) const { return entries_.contains(address); }
  bool contains_any_port(Endpoint first_endpoint, std::uint32_t port_count) const;
  /// Returns the longest `duration` with which ports of `address` were inserted, or zero.
  Duration get_duration(Ipv4Address address) const;
  /// Calls `visit(address, duration)` for each address that has ports in the set.
  void visit_durations(const auto& visit) const {
    for (const auto& [address, entry] : entries_) {
      visit(address, entry.duration);
    }
  }
  std::optional<Duration> get_new_address_duration() const { return new_address_duration_; }
  void insert_ports(Endpoint first_endpoint, std::uint32_t port_count, Duration duration);
  void insert_address(Ipv4Address address, Duration duration);
  void extend_duration(Ipv4Address address, Duration duration);
  void erase_ports(Endpoint first_endpoint, std::uint32_t port_count);

  /// Called when `address` enters the lease map.
  void handle_address_added(Ipv4Address address);
  /// Called when `address` leaves the lease map. Beyond kMaxRemovedAddressCount, its ports are
  /// discarded, and every address that is added from then on needs their probation.
  void handle_address_removed(Ipv4Address address);
  /// From now on, each address that is added has all its ports inserted for at least `duration`.
  void include_new_addresses(Duration duration);
  bool includes_new_addresses() const { return new_address_duration_.has_value(); }

 private:
  /// One bit per 16 ports.
  using Bitmap = std::array<std::uint64_t, 64>;
  struct Entry {
    Bitmap bitmap{};
    Duration duration{};
  };

  /// Has no empty bitmaps.
  boost::unordered_flat_map<Ipv4Address, Entry> entries_;
  /// The entries whose address is not in the lease map.
  std::size_t removed_address_count_ = 0;
  std::optional<Duration> new_address_duration_;
};

}  // namespace blocknat
