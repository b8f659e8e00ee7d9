#pragma once

#include <cstdint>

#include "agent/nat/translator.h"
#include "base/random.h"
#include "protocol/handover.pb.h"

namespace blocknat::agent {

/// Carries long holds (S10) between a Translator, the log and the agent's checkpoint. The log gets
/// them as soon as they start, so that they outlast the host. It gets one batch at a time, which is
/// repeated until an update names its ID.
class LongHoldReporter {
 public:
  LongHoldReporter(nat::Translator& translator, std::uint64_t seed)
      : translator_(translator), random_(seed) {}

  /// Imports the holds of a lease that this host has not had before. Call it before the translator
  /// gets the lease, in the order of their IDs.
  void import_lease(const proto::Lease& lease, MonotonicTime current_time);
  /// For a new incarnation: a restored log lacks the holds since its backup.
  void report_all_holds();

  /// Returns true if it has started a batch.
  bool collect_holds(MonotonicTime current_time);
  bool has_unconfirmed_batch() const { return batch_id_ != 0; }
  void fill_report(proto::AgentReport& report, MonotonicTime current_time) const;
  /// `batch_id` is that of an update that the view has applied.
  void confirm_batch(std::uint64_t batch_id);

  void export_state(proto::HandoverHost& state);
  /// Call it before the translator gets any VM or lease.
  void import_state(const proto::HandoverHost& state, MonotonicTime current_time);

 private:
  nat::Translator& translator_;
  Random random_;
  /// 0 without a batch.
  std::uint64_t batch_id_ = 0;
  MonotonicTime next_batch_time_;
  /// The holds of this lease and of all earlier ones are in the translator.
  std::uint64_t last_imported_lease_id_ = 0;
  /// A cache: the checkpoint is saved far more often than the holds change.
  std::string encoded_holds_;
  std::pair<std::uint64_t, std::uint64_t> encoded_version_;
  std::uint64_t confirmed_batch_count_ = 0;
};

}  // namespace blocknat::agent
