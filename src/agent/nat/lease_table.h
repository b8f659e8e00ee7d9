#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "agent/nat/host_services.h"

namespace blocknat::nat {

class Vm;

struct Lease {
  struct Owner {
    Vm* vm = nullptr;
    flow::PortSpan ports{};

    bool has_port(std::uint16_t port) const {
      return static_cast<std::uint16_t>(port - ports.first) < ports.count;
    }
  };

  bool is_active() const { return config.state == LeaseState::Active; }
  bool is_in_probation() const { return probation_end_time.has_value(); }
  void restart_probation(const OutageClock& clock) {
    probation_end_time = clock.get_listening_deadline(config.address, probation);
  }
  void extend_hold(const OutageClock& clock, Duration duration) {
    hold_end_time = std::max(hold_end_time, clock.get_listening_deadline(config.address, duration));
  }
  /// Adds the `duration` before `current_time` to `port_loss` and to the probation.
  void record_port_loss(Duration duration, MonotonicTime current_time);

  boost::container::small_vector<Owner, 1> owners;
  LeaseConfig config;
  Duration reuse_delay{};
  Duration stream_reuse_delay{};
  /// How long the peers of a revoked holder must be silent, or 0.
  Duration probation{};
  /// Both are in the listening time of the lease's address.
  std::optional<MonotonicTime> probation_end_time;
  /// The lease is kept until then, for packets that no record accounts for.
  MonotonicTime hold_end_time = MonotonicTime::min();
  /// The time in which datagrams to one of its ports were lost, beyond OutageClock's totals, and
  /// its end.
  Duration port_loss{};
  MonotonicTime port_loss_time = MonotonicTime::min();
  /// A datagram may have arrived for ports that nobody owns, so the next holder needs a probation.
  bool has_unowned_stray = false;
  /// An earlier agent's probation did not record the strays of every owner's slice.
  bool has_new_owner = false;
  /// The probation continues that of an earlier agent, which knew that a border has the lease.
  bool has_resumed_probation = false;
};

/// The leases of one host, and the VMs that own their ports.
class LeaseTable {
 public:
  explicit LeaseTable(HostServices& host) : host_(host) {}

  Lease* find_lease(LeaseId lease_id) const {
    const auto entry = leases_.find(lease_id);
    return entry != leases_.end() ? entry->second.get() : nullptr;
  }
  /// Adds or updates a lease. Returns it if it is new, and has no owners yet.
  Lease* add_lease(const LeaseConfig& config, const GatewayConfig& gateway,
                   bool has_declared_guests);
  void withdraw_lease(Lease& lease);
  /// Gives `vm` its ports of `lease`, if it has any.
  void offer_lease(Lease& lease, Vm& vm);
  void offer_all_leases(Vm& vm);
  /// Takes `vm`, whose table has no records, out of its leases.
  void remove_owner(Vm& vm);
  /// Notes an inbound datagram that has no record.
  void record_stray(Lease& lease, const flow::Key& key);
  /// See Translator::record_port_loss.
  void record_port_loss(Duration duration, Endpoint endpoint);

  /// Releases the lease if no owner needs it, and returns whether it did.
  bool release_if_idle(Lease& lease);
  /// Releases the leases without owners whose holds have ended.
  void release_unowned_leases();
  std::vector<ReleasedLease> take_released_leases() { return std::exchange(released_leases_, {}); }

  std::vector<LeaseConfig> list_leases() const;
  std::vector<Ipv4Address> list_addresses() const;
  std::vector<Lease*> list_overlapping_leases(Endpoint first_endpoint,
                                              std::uint32_t port_count) const;

 private:
  void publish_owners(const Lease& lease);

  HostServices& host_;
  boost::unordered_flat_map<LeaseId, std::unique_ptr<Lease>> leases_;
  /// By address and first port.
  std::multimap<Endpoint, Lease*> leases_by_block_;
  std::vector<LeaseId> unowned_ids_;
  std::vector<ReleasedLease> released_leases_;
};

}  // namespace blocknat::nat
