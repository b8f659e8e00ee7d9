#pragma once

#include <map>
#include <set>
#include <string>

#include "agent/migration/arrival.h"
#include "agent/migration/departure.h"
#include "agent/migration/failed_arrivals.h"
#include "agent/migration/packet_queue.h"

namespace blocknat::migration {

/// Reconciles one host's VMs with the moves in its view (S13). See models/migration.md. It performs
/// no I/O. Call handle_timeout after every other method.
class Migrator {
 public:
  explicit Migrator(const Services& services) : services_(services) {}
  Migrator(const Migrator&) = delete;
  Migrator& operator=(const Migrator&) = delete;

  /// Call it before the VmReconciler gets a new view, which closes the ports of departed VMs, and
  /// ends the flows of those whose moves have ended.
  void prepare_view(MonotonicTime current_time);
  /// Call it after the translator has the VMs and the leases of that view. A host that is not
  /// registered takes part in no move.
  void apply_view(bool is_registered, MonotonicTime current_time);
  /// `sender` is the name in the certificate of an agent.
  void handle_message(std::string_view sender, proto::MigrationMessage message,
                      MonotonicTime current_time);
  /// The VM's guest is gone. Its flows end, but only when another guest appears or no move has
  /// begun in time: a guest leaves before its move is declared.
  void handle_guest_loss(VmId vm_id, MonotonicTime current_time);

  /// While this is false, no packet needs the following methods.
  bool is_active() const { return !vms_.empty() || !departures_.empty() || !arrivals_.empty(); }
  /// Both return true if they have queued, relayed or dropped a packet that is for or from a VM.
  bool divert_outbound(VmId vm_id, std::span<const std::uint8_t> packet,
                       MonotonicTime current_time);
  bool divert_inbound(LeaseId lease_id, std::span<const std::uint8_t> packet,
                      MonotonicTime current_time);
  /// Handles a tunnel data frame with a lease alias. Returns false if no move expects it.
  bool handle_peer_frame(Ipv4Address sender, LeaseId alias, std::span<std::uint8_t> packet,
                         MonotonicTime current_time);
  /// Sends a packet that was translated under `alias`.
  void send_to_source(LeaseId alias, std::span<const std::uint8_t> packet);
  /// Both return true if the flows on a public port, or on that of an outbound `packet`, belong to
  /// another host, so that this one must neither reset nor log them.
  bool is_port_relayed(LeaseId lease_id, std::uint16_t port) const {
    return find_relaying_move(lease_id, port).is_valid();
  }
  bool is_packet_relayed(LeaseId lease_id, std::span<const std::uint8_t> packet) const;

  void handle_timeout(MonotonicTime current_time);
  MonotonicTime get_next_deadline() const;
  /// Call it after the translator's handle_timeout.
  void check_long_holds() { failed_arrivals_.check_long_holds(); }

  bool has_request() const;
  /// Sets `moves` of `report`, and marks those of its `released_leases` that were sealed.
  void fill_report(proto::AgentReport& report) const;

  /// Returns an encoded MigrationCheckpoint.
  std::string export_state() const;
  /// Call it before the inherited VMs are declared again, so that no frozen one forwards.
  Status import_state(const std::string& encoded_state, MonotonicTime current_time);
  /// Call it after those VMs, and before their leases.
  void resume_arrivals(MonotonicTime current_time);
  /// Call it after the leases, and then call apply_view.
  void resume_leases();

  const MigrationCounters& get_counters() const { return services_.counters; }

 private:
  using Absence = proto::MigrationCheckpoint::Absence;

  /// How long the flows of a lost guest wait for a move. It outlasts an election of a leader.
  static constexpr Duration kLossGracePeriod = 5s;
  /// The same for a move that was allowed or announced, and how long flows wait for their guest.
  static constexpr Duration kMigrationGracePeriod = 30s;

  /// A VM whose mode is not Normal, or that has waiting packets.
  struct MovingVm {
    PacketQueue queue;
    std::optional<Absence> absence;
    /// When the flows of `absence` end, unless a move has them.
    MonotonicTime absence_deadline;
    /// The VM's port has had a packet. A stand-in guest shows its arrival in no other way.
    bool has_packet = false;
    bool is_seeking_guest = false;
  };

  /// The ports that a departure has sealed in one lease.
  struct RelayedRange {
    VmId move_id;
    std::uint32_t first_port = 0;
    std::uint32_t port_count = 0;
    bool is_shared = false;
  };

  // migrator.cpp
  Arrival* find_arrival(VmId vm_id);
  /// Returns the move that has sealed the VM and has not ended, or null.
  Departure* find_sealing_departure(VmId vm_id);
  bool is_copying(VmId vm_id) const;
  std::set<VmId> list_move_ids() const;
  void end_departures(const std::set<VmId>& current_ids, MonotonicTime current_time);
  void end_arrivals(const std::set<VmId>& current_ids, MonotonicTime current_time);
  void start_moves(MonotonicTime current_time);
  void erase_expired_moves(MonotonicTime current_time);
  void index_relayed_leases();
  void seal_vms(MonotonicTime current_time);

  // migrator_guests.cpp
  /// Returns the address of the guest that owns the VM's flows, or 0.
  std::uint64_t get_flow_owner(VmId vm_id) const;
  void start_absence(VmId vm_id, std::uint64_t guest_address, bool is_expected,
                     MonotonicTime deadline);
  void await_arrived_guests(MonotonicTime current_time);
  /// Ends the VM's absence if its guest has arrived, or its flows if another one has.
  void check_guest(VmId vm_id, MovingVm& moving, MonotonicTime current_time);
  nat::VmMode compute_mode(VmId vm_id, const MovingVm& moving);
  void update_vms(MonotonicTime current_time);

  // migrator_packets.cpp
  /// Returns the ID of the departure that has sealed the port, or an invalid one. An unknown `port`
  /// is in no slice.
  VmId find_relaying_move(LeaseId lease_id, std::optional<std::uint16_t> port) const;
  /// Returns false if a VM of this host may need the packet.
  bool relay_inbound(LeaseId lease_id, std::span<const std::uint8_t> packet);
  void queue_packet(VmId vm_id, LeaseId lease_id, std::span<const std::uint8_t> packet,
                    MonotonicTime current_time);
  void discard_excess_packets(VmId vm_id, PacketQueue& queue, MonotonicTime current_time);
  void refuse_packet(VmId vm_id, std::span<const std::uint8_t> packet);
  void replay_packets(const nat::Vm& vm, PacketQueue& queue, MonotonicTime current_time);
  void translate_inbound(LeaseId lease_id, std::span<std::uint8_t> bytes,
                         MonotonicTime current_time);

  Services services_;
  /// By move ID. An arrival's is also the ID of its VM.
  std::map<VmId, Departure> departures_;
  std::map<VmId, Arrival> arrivals_;
  std::map<VmId, MovingVm> vms_;
  FailedArrivals failed_arrivals_{services_};
  /// The leases of `departures_`.
  boost::unordered_flat_map<LeaseId, boost::container::small_vector<RelayedRange, 1>>
      relayed_leases_;
  /// The leases of the view that were ever sealed.
  std::set<LeaseId> sealed_lease_ids_;
  /// Between import_state and resume_arrivals.
  std::vector<Arrival::State> inherited_arrivals_;
  MonotonicTime vm_deadline_ = kNoDeadline;
};

}  // namespace blocknat::migration
