#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <vector>

#include "agent/nat/flow_tables.h"
#include "agent/nat/lease.h"

namespace blocknat::nat {

/// One VM's ports of one lease.
struct OwnedRange {
  bool has_port(std::uint16_t port) const {
    return static_cast<std::uint16_t>(port - ports.first) < ports.count;
  }

  void set_open(bool should_be_open) {
    is_open = should_be_open;
    was_open |= is_open;
    is_idle &= !is_open;
    sweep_totals.has_stayed_closed &= !is_open;
  }

  const Lease* lease = nullptr;
  flow::PortSpan ports{};
  /// New flows may use it.
  bool is_open = false;
  /// A source rule has its address. It is not in the table, and a RulePool opens and closes it.
  bool is_reserved = false;
  /// It has been open since the VM last checked its use of IP identifications.
  bool was_open = false;
  /// It is closed, and a sweep that began after that found no record on it (S6).
  bool is_idle = false;
  /// As of the last sweep.
  std::uint32_t record_count = 0;
  std::uint32_t used_port_count = 0;
  bool has_datagram_record = false;
  /// The time without replies that its records have been credited with.
  OutageClock::Totals credited_totals;

  /// The part that belongs to the sweep in progress.
  struct SweepTotals {
    bool has_stayed_closed = false;
    bool has_datagram_record = false;
    /// It has had no outage, and neither the lease nor the VM has changed in a way that ends or
    /// moves its records.
    bool is_steady = false;
    std::uint32_t record_count = 0;
    std::int32_t outage_ms = 0;
    std::int32_t loss_ms = 0;
    std::int32_t unconfirmed_ms = 0;
    OutageClock::Totals totals;
    std::bitset<1024> used_ports;
  } sweep_totals;
};

/// The ranges that one VM owns, and the list of open ones in its table. The selection and its
/// counts exclude the reserved ranges.
class PortPool {
 public:
  using Ranges = boost::unordered_flat_map<std::uint64_t, OwnedRange>;

  /// Notes which ranges an earlier agent left open in `tables`.
  explicit PortPool(const FlowTables& tables);

  /// Returns the new range. It is open if an earlier agent left it so.
  OwnedRange& add_range(const Lease& lease, flow::PortSpan ports);
  void remove_range(LeaseId lease_id);
  OwnedRange* find_range(std::uint64_t lease_id) {
    const auto entry = ranges_.find(lease_id);
    return entry != ranges_.end() ? &entry->second : nullptr;
  }
  const OwnedRange& get_range(LeaseId lease_id) const { return ranges_.at(lease_id.get_value()); }
  Ranges& get_ranges() { return ranges_; }
  const Ranges& get_ranges() const { return ranges_; }
  /// In increasing order.
  std::vector<LeaseId> list_lease_ids() const;
  /// Returns true if an earlier agent left the lease open for UDP and ICMP.
  bool has_served_datagrams(LeaseId lease_id) const {
    const auto entry = inherited_leases_.find(lease_id.get_value());
    return entry != inherited_leases_.end() && entry->second;
  }

  void set_source_rules(std::span<const SourceRule> rules);
  bool has_reserved_addresses() const { return !reserved_addresses_.empty(); }
  /// Call it after a lease's state or probation has changed.
  void invalidate_selection() { is_selection_current_ = false; }
  void set_floor(std::uint32_t port_count) {
    is_selection_current_ &= floor_port_count_ == port_count;
    floor_port_count_ = port_count;
  }
  /// Invalidates the selection if a probation has ended since select_ranges.
  void detect_ended_probations();
  /// Opens up to `block_count` active ranges, and closes the others. Returns true after a change.
  bool select_ranges(std::uint32_t block_count);

  /// These are as of select_ranges, or of the earlier agent.
  std::uint32_t get_open_count() const { return open_count_; }
  /// Returns by how many ports the active ranges are smaller than whole blocks.
  std::uint32_t get_missing_port_count() const { return missing_port_count_; }
  /// Returns how many leases the floor needs, given the VM's slices, or 0 if it has no lease.
  std::uint32_t get_floor_lease_count() const { return floor_lease_count_; }
  std::uint32_t get_active_count() const { return active_count_; }
  std::uint32_t get_probation_count() const { return probation_count_; }
  bool has_closed_range() const;
  /// Returns the address of the first open range, or of any other range.
  std::optional<Ipv4Address> find_public_address() const;

 private:
  void publish_ranges(std::span<OwnedRange* const> open_ranges);

  const FlowTables& tables_;
  Ranges ranges_;
  /// The leases that an earlier agent left open, and whether each served UDP and ICMP.
  boost::unordered_flat_map<std::uint64_t, bool> inherited_leases_;
  std::vector<Ipv4Address> reserved_addresses_;
  /// Where flows open if they can. It changes only when it has no open range.
  Ipv4Address primary_address_;
  std::uint32_t open_count_ = 0;
  std::uint32_t missing_port_count_ = 0;
  std::uint32_t floor_port_count_ = 0;
  std::uint32_t floor_lease_count_ = 0;
  std::uint32_t active_count_ = 0;
  std::uint32_t probation_count_ = 0;
  bool is_selection_current_ = false;
};

}  // namespace blocknat::nat
