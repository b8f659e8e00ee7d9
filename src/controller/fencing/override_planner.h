#pragma once

#include <optional>
#include <vector>

#include "base/random.h"
#include "controller/log/history_monitor.h"
#include "controller/nodes/peer_directory.h"

namespace blocknat::controller {

/// Decides what a restore or a forced cold start knows of the history that it replaces (S4).
///
/// That history is known only if the controller that takes the request has just read it from a
/// quorum. That controller tells the next leader so, from its memory. In every other case, the
/// leader sets kUnknownHistoryProbation, and its MembershipVerifier needs the borders' evidence.
class OverridePlanner {
 public:
  OverridePlanner(const LogReplica& log, const PeerDirectory& peers, const HistoryMonitor& history)
      : log_(log), peers_(peers), history_(history) {}

  /// See ControlPlane::prepare_override.
  bool prepare_override(bool is_current, ClusterState* backup, Random& random,
                        MonotonicTime current_time);
  void cancel_override() { known_override_.reset(); }
  /// Sets PeerStatus.override_revision.
  void fill_status(proto::PeerStatus& status, MonotonicTime current_time) const;

  /// Returns the records with which the first leader of the forced `epoch` revokes every block.
  std::vector<proto::LogRecord> plan_revocation(std::uint64_t epoch, Random& random,
                                                MonotonicTime current_time) const;

 private:
  /// An override that followed a quorum read.
  struct KnownOverride {
    /// See PeerStatus.override_revision.
    Revision revision;
    std::uint64_t replaced_epoch = 0;
    MonotonicTime expiry_time;
  };

  /// Returns null once the override has been served, or has expired.
  const Revision* find_override_revision(MonotonicTime current_time) const;
  bool is_history_known(MonotonicTime current_time) const;

  const LogReplica& log_;
  const PeerDirectory& peers_;
  const HistoryMonitor& history_;
  std::optional<KnownOverride> known_override_;
};

}  // namespace blocknat::controller
