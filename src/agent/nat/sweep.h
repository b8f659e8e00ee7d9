#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "agent/nat/mapping_sweep.h"
#include "agent/nat/port_pool.h"
#include "agent/nat/recount.h"

namespace blocknat::nat {

/// What a complete sweep has found.
struct SweepResult {
  /// Toward the busiest destination: the tuples with a record, and those that cannot be reused.
  std::uint32_t tuple_count = 0;
  std::uint32_t busy_count = 0;
  bool is_tcp_busiest = false;
  /// The same counts on the reserved ranges, which the others exclude.
  std::uint32_t reserved_tuple_count = 0;
  std::uint32_t reserved_busy_count = 0;
  /// The most tuples toward one destination that are held for another guest.
  std::uint32_t foreign_count = 0;
  /// Records whose hold has ended, and that remain because their peer may be in TIME_WAIT.
  std::uint32_t retained_count = 0;
  std::uint32_t mapping_count = 0;
  /// A record changed during every attempt to sweep it.
  bool has_skipped_record = false;
  MonotonicTime start_time;
  /// From `start_time` until the first timeout or hold of a remaining record can end.
  std::int32_t first_expiry_ms = INT32_MAX;
};

/// Goes through one VM's tables in slices. It ends the flows that have timed out or lost their
/// guest or lease, removes the records whose holds have ended, and finds the idle ranges.
class Sweep {
 public:
  struct Settings {
    /// Where resets for the VM go.
    std::uint64_t port_handle = 0;
    /// The guest that is behind that port.
    std::optional<std::uint8_t> guest_epoch;
    /// Release spare blocks although a peer may still be in TIME_WAIT.
    bool is_prompt = false;
    /// End the mapped flows that flow::rate_tuple would evict, which frees their sockets' ports.
    bool evicts_mapped_flows = false;
  };

  Sweep(HostServices& host, const FlowTables& tables, PortPool& ports)
      : host_(host), tables_(tables), ports_(ports) {}

  bool is_running() const { return is_running_; }
  const Recount& get_recount() const { return recount_; }
  /// Starts from the beginning, also if a sweep is running. The tables must not change until it
  /// ends.
  void start_sweep();
  void cancel_sweep() { is_running_ = false; }
  /// Sweeps up to `bucket_count` buckets. Returns the result if that completes the sweep.
  std::optional<SweepResult> sweep_buckets(std::uint32_t bucket_count, const Settings& settings);

 private:
  struct GroupCounts {
    std::uint32_t tuple_count = 0;
    std::uint32_t busy_count = 0;
    std::uint32_t foreign_count = 0;
    std::uint32_t datagram_count = 0;
  };

  /// Counts `record` and returns true only if sweep_record would certainly leave it as it is.
  template <bool IsTcp>
  bool count_unchanged_record(const flow::Flow& record, OwnedRange& range,
                              const flow::VmState& state);
  void sweep_slot(flow::Context& context, flow::Slot slot, const Settings& settings);
  /// Each returns false if the record has changed meanwhile.
  bool sweep_record(flow::Context& context, const Settings& settings);
  bool sweep_mapping(flow::Context& context, OwnedRange* range);
  bool end_flow(flow::Context& context, flow::Control control, FlowEvent event,
                const Settings& settings);
  std::optional<FlowEvent> find_end_event(const flow::Flow& flow, flow::Control control,
                                          const OwnedRange* range) const;
  bool is_evicted(const flow::Flow& flow) const;
  /// Starts or restarts the long hold of a UDP or ICMP record that needs one. Returns the record's
  /// flags, with kHasStream until that hold is saved.
  std::uint8_t update_long_hold(flow::Flow& flow, bool is_ending);
  bool has_expired(const flow::Flow& flow, flow::Control control, const OwnedRange* range,
                   const Settings& settings);
  /// Moves a Held or Foreign record from a revoked lease to the VM's reissued lease of its port, if
  /// there is one, so that its peer's packets restart the hold. Returns the record's range.
  OwnedRange* transfer_hold(flow::Context& context, OwnedRange* range);
  void count_record(const flow::Flow& flow, OwnedRange* range, const flow::VmState& state,
                    bool is_mapping = false);
  void record_expiry(IpProtocol protocol, flow::Control control);
  void count_live_flow(const flow::Flow& record);
  void find_busiest_destination();
  void finish_sweep();

  HostServices& host_;
  const FlowTables& tables_;
  PortPool& ports_;
  Recount recount_{tables_};
  MappingSweep mappings_{tables_};
  bool is_running_ = false;
  /// Settings::evicts_mapped_flows of the current slice.
  bool evicts_mapped_flows_ = false;
  /// Counts the buckets of table 0, then those of table 1.
  std::uint32_t next_bucket_ = 0;
  std::uint64_t start_ns_ = 0;
  std::uint32_t start_ms_ = 0;
  std::uint32_t group_count_ = 0;
  /// With source rules, another `group_count_` of them follow for the reserved ranges.
  std::vector<GroupCounts> groups_;
  /// By first endpoint. A lease with a probation of its own is not among them (S11).
  std::map<Endpoint, std::uint64_t> reissued_lease_ids_;
  /// By bucket: DestinationGroup::live_count at the start, less the live flows found since.
  std::vector<std::int32_t> live_count_errors_;
  SweepResult result_;
};

}  // namespace blocknat::nat
