#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sim/standin/traffic/arrival_process.h"
#include "sim/standin/traffic/probe_flows.h"
#include "sim/standin/traffic/vm_stack.h"

namespace blocknat::sim {

/// A packet that an agent delivered to the link port of `vm`.
struct Delivery {
  std::uint32_t vm = 0;
  Packet packet;
};

/// The VMs of one worker, without I/O. It offers their traffic and checks every packet that is
/// delivered to them (P1). Times are relative to the start of the warm-up.
class VmEndpoints : private PacketSink {
 public:
  /// `is_local_vm` has an element per VM, replacements included.
  VmEndpoints(const Plan& plan, const std::vector<bool>& is_local_vm, std::uint64_t seed,
              PacketSink& sink, TrafficStatistics& statistics);

  /// Opens the connections and runs the timers that are due. Returns the time of the next
  /// arrival, which is in the past if it stopped early to let the caller receive packets.
  Duration advance_time(Duration current_time);

  void handle_deliveries(std::span<const Delivery> deliveries, Duration current_time);

  /// Starts the VMs that the fault `plan.faults[fault_index]` created.
  void start_replacement_vms(std::size_t fault_index);

  /// Returns true once the run has ended and every connection has an outcome.
  bool is_finished() const { return is_finished_; }
  std::uint64_t get_live_count() const { return stack_.get_live_count(); }

 private:
  void send_packet(const Packet& packet) override;
  void set_time(Duration current_time);
  void open_due_connections(ArrivalProcess& arrivals, Duration current_time);
  bool select_running_vm(Arrival& arrival) const;
  bool check_delivery(const Delivery& delivery);
  void finish_connections(Duration current_time);

  const Plan& plan_;
  PacketSink& sink_;
  TrafficStatistics& statistics_;
  std::vector<bool> is_local_vm_;
  std::vector<ArrivalProcess> arrivals_;
  EvacuatedVms evacuated_vms_;
  VmStack stack_;
  ProbeFlows probes_;
  /// The latest started replacement of each initial VM.
  std::vector<std::uint32_t> current_vms_;
  Duration current_time_{};
  Tick current_tick_ = 0;
  Duration drain_deadline_ = Duration::max();
  bool is_measuring_ = false;
  bool is_finished_ = false;
};

/// Returns how long connections may still await replies once the run has ended and the last one
/// has been opened.
Duration get_drain_timeout(const Scenario& scenario);

}  // namespace blocknat::sim
