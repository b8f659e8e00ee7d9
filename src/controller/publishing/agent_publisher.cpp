#include "controller/publishing/agent_publisher.h"

#include <utility>

namespace blocknat::controller {
namespace {

constexpr Duration kRetransmitTimeout = 150ms;
constexpr Duration kMaxAnswerDelay = 50ms;
/// Limits a region's reports ahead of need to 4,000 a second, up to 3,000 hosts.
constexpr std::size_t kHostsPerSpacingMillisecond = 4;
constexpr std::size_t kMaxReportSpacingMs = 750;
constexpr std::size_t kMaxQueuedQueries = 16;
// Each limit keeps one publish_updates call to a fraction of a millisecond.
constexpr std::size_t kMaxUpdatesPerCall = 64;
constexpr std::size_t kMaxResyncsPerCall = 4;

}  // namespace

bool AgentPublisher::handle_report(SessionId session_id, const std::string& host_name,
                                   const proto::AgentReport& report, MonotonicTime current_time) {
  const auto [iterator, inserted] = sessions_.try_emplace(session_id);
  Session& session = iterator->second;
  if (inserted) {
    session.host_name = host_name;
    resolve_host(session_id, session);
  } else if (report.process_nonce() == session.process_nonce &&
             report.report_sequence() <= session.report_sequence) {
    return false;
  }
  reconcile_baseline(session, report, current_time);
  session.process_nonce = report.process_nonce();
  session.report_sequence = report.report_sequence();
  session.applied_revision = from_proto(report.applied_revision());
  session.unanswered_time = session.unanswered_time.value_or(current_time);
  session.features = report.node_version().features();
  session.needs_answer = true;
  queue_session(session_id, session);
  return true;
}

void AgentPublisher::reconcile_baseline(Session& session, const proto::AgentReport& report,
                                        MonotonicTime current_time) {
  if (report.config_digest() == session.baseline.config_digest &&
      report.lease_digest() == session.baseline.lease_digest) {
    session.stall_time.reset();
    return;
  }
  const Revision applied_revision = from_proto(report.applied_revision());
  if (session.stall_time && report.process_nonce() == session.process_nonce) {
    // The report may have crossed the updates in flight.
    if (session.applied_revision.is_before(applied_revision) &&
        applied_revision.is_before(session.baseline_revision)) {
      session.stall_time = current_time;
    }
    if (current_time - *session.stall_time < kRetransmitTimeout) {
      return;
    }
  }
  session.stall_time.reset();
  session.baseline = {.config_digest = report.config_digest(),
                      .lease_digest = report.lease_digest()};
}

void AgentPublisher::handle_session_closed(SessionId session_id) {
  if (const auto entry = sessions_.find(session_id); entry != sessions_.end()) {
    unlink_host(session_id, entry->second);
    sessions_.erase(entry);
  }
}

const proto::Host* AgentPublisher::find_host(SessionId session_id) const {
  return state_.get_resources().get_hosts().find_by_uid(
      sessions_.at(session_id).host_id.get_value());
}

bool AgentPublisher::send_query(HostId host_id, const proto::AgentQuery& query) {
  bool is_sent = false;
  for (auto [entry, end] = host_sessions_.equal_range(host_id); entry != end; ++entry) {
    Session& session = sessions_.at(entry->second);
    if (session.process_nonce == state_.get_incarnation(host_id).process_nonce &&
        session.queries.size() < kMaxQueuedQueries) {
      session.queries.push_back(query);
      queue_changed_session(entry->second, session);
      is_sent = true;
    }
  }
  return is_sent;
}

void AgentPublisher::check_pools(MonotonicTime current_time) {
  std::vector<HostId> host_ids;
  views_.collect_pool_changes(current_time, host_ids);
  queue_hosts(host_ids);
}

void AgentPublisher::publish_updates(const ServingStatus& status, MonotonicTime current_time) {
  if (!std::exchange(status_, status).is_ready && status.is_ready) {
    queue_all_sessions();
  }
  const std::uint64_t build_limit = views_.get_pool_build_count() + kMaxPoolBuildsPerStep;
  for (std::size_t count = 0; count < kMaxUpdatesPerCall && !update_queue_.empty() &&
                              views_.get_pool_build_count() < build_limit;
       ++count) {
    if (const auto entry = sessions_.find(update_queue_.front()); entry != sessions_.end()) {
      if (!is_update_due(entry->second, current_time)) {
        entry->second.is_queued = false;
      } else if (needs_resync(entry->second)) {
        resync_queue_.push_back(entry->first);
      } else {
        send_update(entry->first, entry->second, current_time);
      }
    }
    update_queue_.pop_front();
  }
  for (std::size_t count = 0; count < kMaxResyncsPerCall && !resync_queue_.empty() &&
                              views_.get_pool_build_count() < build_limit;
       ++count) {
    if (const auto entry = sessions_.find(resync_queue_.front()); entry != sessions_.end()) {
      send_update(entry->first, entry->second, current_time);
      ++resync_count_;
    }
    resync_queue_.pop_front();
  }
}

void AgentPublisher::handle_state_reloaded(const ClusterState& /*state*/) {
  apply_changes({.reloaded = true});
}

void AgentPublisher::handle_entry_revealed(const DecodedEntry& /*entry*/,
                                           const StateChanges& changes,
                                           const ClusterState& /*state*/) {
  apply_changes(changes);
}

void AgentPublisher::apply_changes(const StateChanges& changes) {
  if (changes.reloaded || changes.host_declarations_changed) {
    for (auto& [session_id, session] : sessions_) {
      resolve_host(session_id, session);
    }
  }
  std::vector<HostId> host_ids;
  if (views_.apply_changes(changes, host_ids)) {
    queue_all_sessions();
  } else {
    queue_hosts(host_ids);
  }
}

void AgentPublisher::resolve_host(SessionId session_id, Session& session) {
  const proto::Host* host = state_.get_resources().get_hosts().find_by_name(session.host_name);
  const HostId host_id(host != nullptr ? host->uid() : 0);
  if (host_id == session.host_id) {
    return;
  }
  unlink_host(session_id, session);
  session.host_id = host_id;
  if (host_id.is_valid()) {
    host_sessions_.emplace(host_id, session_id);
  }
  queue_changed_session(session_id, session);
}

void AgentPublisher::unlink_host(SessionId session_id, const Session& session) {
  for (auto [entry, end] = host_sessions_.equal_range(session.host_id); entry != end; ++entry) {
    if (entry->second == session_id) {
      host_sessions_.erase(entry);
      return;
    }
  }
}

void AgentPublisher::queue_session(SessionId session_id, Session& session) {
  if (!std::exchange(session.is_queued, true)) {
    update_queue_.push_back(session_id);
  }
}

void AgentPublisher::queue_changed_session(SessionId session_id, Session& session) {
  session.has_changes = true;
  queue_session(session_id, session);
}

bool AgentPublisher::is_update_due(const Session& session, MonotonicTime current_time) {
  return session.has_changes || session.needs_answer || !session.baseline.leases ||
         current_time - session.unanswered_time.value_or(current_time) >= kMaxAnswerDelay;
}

void AgentPublisher::queue_hosts(const std::vector<HostId>& host_ids) {
  for (const HostId host_id : host_ids) {
    for (auto [entry, end] = host_sessions_.equal_range(host_id); entry != end; ++entry) {
      queue_changed_session(entry->second, sessions_.at(entry->second));
    }
  }
}

void AgentPublisher::queue_all_sessions() {
  for (auto& [session_id, session] : sessions_) {
    queue_changed_session(session_id, session);
  }
}

bool AgentPublisher::can_serve(const Session& session) const {
  return status_.is_ready && !state_.get_revision().is_before(session.applied_revision);
}

bool AgentPublisher::needs_resync(const Session& session) {
  if (session.baseline.leases || !can_serve(session)) {
    return false;
  }
  const auto* host = state_.get_resources().get_hosts().find_by_uid(session.host_id.get_value());
  return host != nullptr &&
         (session.baseline.lease_digest != views_.compute_lease_digest(session.host_id) ||
          session.baseline.config_digest != views_.get_config_digest(*host));
}

void AgentPublisher::send_update(SessionId session_id, Session& session,
                                 MonotonicTime current_time) {
  session.is_queued = false;
  session.has_changes = false;
  session.needs_answer = false;
  session.unanswered_time.reset();
  update_.Clear();
  // A loading controller discards requests, so they must be repeated soon.
  if (status_.is_ready) {
    update_.set_report_spacing_ms(
        std::min(state_.get_resources().get_hosts().size() / kHostsPerSpacingMillisecond,
                 kMaxReportSpacingMs));
  }
  update_.set_leader_unreachable(status_.is_leader_unreachable);
  *update_.mutable_revision() = to_proto(state_.get_revision());
  update_.mutable_queries()->Add(session.queries.begin(), session.queries.end());
  session.queries.clear();
  const proto::Host* host = find_host(session_id);
  if (!can_serve(session)) {
    update_.set_status(proto::AgentUpdate::NOT_READY);
  } else if (host == nullptr) {
    update_.set_status(proto::AgentUpdate::UNKNOWN_HOST);
    session.baseline = {};
  } else if (views_.build_update(*host, session.features, session.baseline, update_)) {
    session.baseline_revision = state_.get_revision();
    session.stall_time = session.stall_time.value_or(current_time);
  }
  output_.send_agent_update(session_id, update_);
}

}  // namespace blocknat::controller
