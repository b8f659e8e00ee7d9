#pragma once

#include <optional>

#include "base/time.h"
#include "protocol/handover.pb.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// Keeps the newest marker that a border has shown to one host, and attests it to others (S9).
class Witness {
 public:
  /// Nothing is attested before the host has registered. A registration follows, in the log, every
  /// marker that an earlier incarnation has attested.
  void record_registration(tunnel::LogPosition revision) { raise_marker(revision); }

  /// Returns whether the marker changed. It must then be saved with the incarnation, if that
  /// outlives the process, before a reply is sent.
  bool raise_marker(tunnel::LogPosition marker);
  /// Requires that the marker of `query` has been raised.
  tunnel::WitnessReply answer_query(const tunnel::WitnessQuery& query, MonotonicTime current_time);

  /// Returns whether a successor would get a contact that is over 1 s older than the latest.
  bool has_unsaved_contact() const;

  void export_state(proto::HandoverHost& state);
  void import_state(const proto::HandoverHost& state);

 private:
  tunnel::LogPosition marker_;
  /// After this time, a forwarding border had no marker above `marker_`.
  std::optional<MonotonicTime> contact_time_;
  std::optional<MonotonicTime> saved_contact_time_;
  /// An earlier clock value comes from another process.
  std::optional<MonotonicTime> first_reply_time_;
};

}  // namespace blocknat::agent
