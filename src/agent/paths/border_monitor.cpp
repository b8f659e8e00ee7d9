#include "agent/paths/border_monitor.h"

#include <algorithm>

#include "state/resources/underlay.h"

namespace blocknat::agent {
namespace {

/// A border that was heard this recently needs no probe to show that its replies arrive.
constexpr Duration kReceptionLifetime = 300ms;
constexpr int kTimedPathCheckCount = 3;
/// Below the keepalive interval, so that each keepalive of a single host has a path check.
constexpr Duration kPathCheckInterval = 500ms;
constexpr TokenRate kScanRate{.token_interval = 10s, .burst_duration = 6 * 10s};
constexpr TokenRate kLogRate{.token_interval = 10s, .burst_duration = 32 * 10s};

/// A probe's sequence number is its time of transmission, so a reply states its own round trip.
std::uint32_t to_sequence(MonotonicTime time) {
  return static_cast<std::uint32_t>(to_microseconds(time.time_since_epoch()));
}

}  // namespace

BorderMonitor::BorderMonitor(Bundler& tunnel, BorderSelector& selector, EventLog& log)
    : tunnel_(tunnel), selector_(selector), log_(log) {}

void BorderMonitor::set_borders(const proto::HostConfig& config, tunnel::LogPosition revision) {
  if (revision < membership_revision_) {
    return;
  }
  membership_revision_ = revision;
  learner_.set_membership(config, revision);
  if (rendezvous_key_ == 0) {
    rendezvous_key_ = config.host().uid();
  }
  if (config.host().uid() == rendezvous_key_) {
    zone_ = config.host().zone();
  }
  std::vector<Border> borders;
  for (const proto::Border& declared : config.borders()) {
    const BorderId id(declared.uid());
    const Endpoint endpoint = get_underlay(declared);
    const auto known = std::ranges::find(borders_, id, &Border::id);
    const bool is_known = known != borders_.end() && known->endpoint == endpoint;
    borders.push_back(is_known ? *known
                               : Border{.id = id, .endpoint = endpoint, .name = declared.name()});
    borders.back().is_drained = declared.drained();
    borders.back().is_local = !zone_.empty() && declared.zone() == zone_;
  }
  // A border that is declared again at its old endpoint starts as healthy, which is a change too.
  const auto get_identity = [](const Border& border) {
    return std::tuple(border.id, border.endpoint, border.is_local);
  };
  borders_.swap(borders);
  if (!std::ranges::equal(borders, borders_, {}, get_identity, get_identity)) {
    publish_change();
  }
  for (Border& border : borders_) {
    update_health(border);
  }
  update_deadline();
}

bool BorderMonitor::record_reception(Ipv4Address source, MonotonicTime current_time) {
  Border* border = find_border(source);
  if (border != nullptr) {
    border->last_reception_time = std::max(border->last_reception_time, current_time);
  }
  return border != nullptr;
}

std::set<Ipv4Address> BorderMonitor::list_addresses() const {
  std::set<Ipv4Address> addresses;
  for (const Border& border : borders_) {
    addresses.insert(border.endpoint.address);
  }
  return addresses;
}

void BorderMonitor::publish_change() {
  ++generation_;
  std::vector<BorderCandidate> candidates;
  candidates.reserve(borders_.size());
  // Borders that are cut off from each other report each other. One that lags is then no choice.
  const bool has_current_border = std::ranges::any_of(borders_, [](const Border& border) {
    return border.health == BorderHealth::ReportedDown && !border.is_lagging;
  });
  for (const Border& border : borders_) {
    const bool is_avoided =
        has_current_border && border.health == BorderHealth::ReportedDown && border.is_lagging;
    candidates.push_back({.id = border.id,
                          .endpoint = border.endpoint,
                          .health = is_avoided ? BorderHealth::Silent : border.health,
                          .is_local = border.is_local});
  }
  selector_.select_borders(candidates, rendezvous_key_);
}

bool BorderMonitor::can_probe_addresses() const {
  const BorderSelection& selection = selector_.get_selection();
  return selection.is_empty || std::ranges::any_of(selection.indexes, [this](std::uint16_t index) {
           const tunnel::ProbeReply& reply = borders_[index].last_reply;
           return reply.loops_address_probes || reply.lacks_router_hop || !reply.is_forwarding ||
                  !reply.border_id.is_valid();
         });
}

void BorderMonitor::request_egress_permit(const tunnel::EgressRequest& request) {
  const BorderSelection& selection = selector_.get_selection();
  for (std::size_t index = 0; index < kSelectedBorderCount && !selection.is_empty; ++index) {
    tunnel::append_control(tunnel_, selection.endpoints[index], request);
  }
}

void BorderMonitor::send_address_probe(const tunnel::AddressProbe& probe) {
  const BorderSelection& selection = selector_.get_selection();
  for (std::size_t step = 0; step < kSelectedBorderCount && !selection.is_empty; ++step) {
    const Border& border = borders_[selection.indexes[(probe.token + step) % kSelectedBorderCount]];
    if (border.last_reply.loops_address_probes) {
      tunnel::append_control(tunnel_, border.endpoint, probe);
      return;
    }
  }
}

void BorderMonitor::probe_selected(const tunnel::Probe& sender, MonotonicTime current_time) {
  const BorderSelection& selection = selector_.get_selection();
  if (selection.is_empty) {
    return;
  }
  current_time_ = current_time;
  const Duration interval = scale_interval(kTrafficProbeInterval);
  for (const std::uint16_t index : selection.indexes) {
    if (current_time < borders_[index].last_probe_time + interval) [[likely]] {
      continue;
    }
    sender_ = sender;
    probe_if_due(borders_[index], interval, current_time);
    if (borders_[index].health >= BorderHealth::Lagging) {
      probe_next_in_rotation(current_time);
    }
    update_deadline();
  }
}

void BorderMonitor::send_keepalives(const tunnel::Probe& sender, bool has_live_flows,
                                    MonotonicTime current_time) {
  const BorderSelection& selection = selector_.get_selection();
  if (selection.is_empty) {
    return;
  }
  current_time_ = current_time;
  sender_ = sender;
  earlier_revision_ = std::exchange(last_revision_, sender.revision);
  for (const std::uint16_t index : selection.indexes) {
    probe_if_due(borders_[index], 0s, current_time);
  }
  for (const std::uint16_t index : selection.preferred_indexes) {
    probe_if_due(borders_[index], kTrafficProbeInterval, current_time);
  }
  probe_next_in_rotation(current_time);
  if (has_live_flows && !is_congested()) {
    probe_reply_paths(current_time);
  }
  send_path_checks(current_time);
  update_deadline();
}

void BorderMonitor::handle_probe_reply(Ipv4Address source, const tunnel::ProbeReply& reply,
                                       MonotonicTime current_time) {
  learner_.handle_probe_reply(source, reply, current_time);
  const auto border = std::ranges::find(borders_, reply.border_id, &Border::id);
  const Duration round_trip = (to_sequence(current_time) - reply.sequence) * 1us;
  const MonotonicTime probe_time =
      std::chrono::floor<std::chrono::microseconds>(current_time) - round_trip;
  if (border == borders_.end() || border->endpoint.address != source ||
      probe_time < border->last_answered_probe_time) {
    return;
  }
  current_time_ = current_time;
  if (round_trip > kProbeTimeout + (probe_time < stall_end_time_ ? stall_duration_ : 0s)) {
    record_late_reply(border->id);
  }
  border->last_answered_probe_time = probe_time;
  border->last_reply = reply;
  border->is_behind = reply.revision < earlier_revision_;
  border->drops_replies &= border->is_behind;
  border->is_silent = false;
  border->timed_path_check_count = 0;
  border->unanswered_since.reset();
  if (reply.is_forwarding) {
    last_reply_time_ = current_time;
  }
  exchange_uplink_history(*border);
  update_health(*border);
  update_deadline();
}

void BorderMonitor::exchange_uplink_history(const Border& border) {
  using enum tunnel::UplinkHistory;
  if (border.last_reply.uplink_history != Unknown) {
    uplink_history_ = NoSteadyTraffic;
    for (const Border& other : borders_) {
      if (!other.is_silent && other.last_reply.uplink_history != Unknown) {
        uplink_history_ = std::max(uplink_history_, other.last_reply.uplink_history);
      }
    }
  } else if (uplink_history_ != NoSteadyTraffic) {
    tunnel::append_control(tunnel_, border.endpoint,
                           tunnel::UplinkReport{border.last_reply.host_id, uplink_history_});
  }
}

void BorderMonitor::handle_member(const tunnel::BorderMember& member) {
  if (const std::optional<proto::HostConfig> config = learner_.add_member(member)) {
    set_borders(*config, member.revision);
  }
}

void BorderMonitor::send_witness_reply(Ipv4Address destination, const tunnel::WitnessReply& reply) {
  if (const Border* border = find_border(destination)) {
    tunnel::append_control(tunnel_, border->endpoint, reply);
  }
}

void BorderMonitor::handle_echo(Ipv4Address source, HostId host_id) {
  if (const Border* border = find_border(source)) {
    tunnel::append_control(tunnel_, border->endpoint, tunnel::Echo{host_id});
  }
}

void BorderMonitor::handle_path_check(Ipv4Address source, MonotonicTime current_time) {
  if (Border* border = find_border(source); border != nullptr && border->is_silent) {
    border->timed_path_check_count = 0;
    // The border must not take the next check for a repetition.
    border->next_path_check_time = current_time + tunnel::PathCheck::kLifetime + kPathCheckInterval;
    probe_if_due(*border, kProbeRetryInterval, current_time);
    update_deadline();
  }
}

void BorderMonitor::handle_notice(const tunnel::BorderNotice& notice, MonotonicTime current_time) {
  if (Border* border = find_border(notice.border_address)) {
    current_time_ = current_time;
    if (border->is_silent && border->notice_end_time && notice.lifetime == 0s) {
      // A restarted border has lost its relays, and the router is about to use it again.
      border->timed_path_check_count = kTimedPathCheckCount;
      border->next_path_check_time = current_time;
    }
    border->notice_end_time =
        notice.lifetime > 0s ? std::optional(current_time + notice.lifetime) : std::nullopt;
    update_health(*border);
    update_deadline();
  }
}

void BorderMonitor::mark_lagging(Ipv4Address source, tunnel::LogPosition revision,
                                 tunnel::LogPosition required_revision) {
  if (Border* border = find_border(source)) {
    border->required_revision = std::max(border->required_revision, required_revision);
    // A border that restarted may be behind the revision that it last reported.
    border->last_reply.revision = revision;
    update_health(*border);
    update_deadline();
  }
}

std::vector<BorderId> BorderMonitor::list_failed_borders() const {
  std::vector<BorderId> border_ids;
  for (const Border& border : borders_) {
    if (border.health >= BorderHealth::ReportedDown) {
      border_ids.push_back(border.id);
    }
  }
  return border_ids;
}

void BorderMonitor::assume_failure(BorderId border_id, MonotonicTime current_time) {
  if (const auto border = std::ranges::find(borders_, border_id, &Border::id);
      border != borders_.end()) {
    current_time_ = current_time;
    border->is_silent = true;
    update_health(*border);
    update_deadline();
  }
}

void BorderMonitor::handle_stall(Duration duration, MonotonicTime current_time) {
  stall_duration_ = duration;
  stall_end_time_ = current_time;
  for (Border& border : borders_) {
    if (border.unanswered_since) {
      border.unanswered_since = current_time;
    }
  }
  update_deadline();
}

void BorderMonitor::handle_timeout(MonotonicTime current_time) {
  current_time_ = current_time;
  if (current_time < next_deadline_) {
    return;
  }
  for (Border& border : borders_) {
    if (border.notice_end_time && current_time >= *border.notice_end_time) {
      border.notice_end_time.reset();
      update_health(border);
    }
    if (!border.unanswered_since) {
      continue;
    }
    if (current_time < *border.unanswered_since + scale_interval(kProbeTimeout)) {
      probe_if_due(border, scale_interval(kProbeRetryInterval), current_time);
      continue;
    }
    border.is_silent = true;
    border.unanswered_since.reset();
    border.timed_path_check_count = kTimedPathCheckCount;
    border.next_path_check_time = current_time;
    update_health(border);
  }
  send_path_checks(current_time);
  if (is_scan_requested_ && current_time >= next_scan_time_) {
    scan_borders(current_time);
  }
  update_deadline();
}

std::size_t BorderMonitor::count_forwarding_borders() const {
  return std::ranges::count_if(
      borders_, [](const Border& border) { return border.health < BorderHealth::Silent; });
}

tunnel::LogPosition BorderMonitor::get_forwarding_revision() const {
  tunnel::LogPosition revision;
  for (const Border& border : borders_) {
    if (border.health < BorderHealth::Silent) {
      revision = std::max(revision, border.last_reply.revision);
    }
  }
  return revision;
}

bool BorderMonitor::has_forwarding_border_before(tunnel::LogPosition revision) const {
  return std::ranges::any_of(borders_, [&](const Border& border) {
    return border.health < BorderHealth::Silent && border.last_reply.revision < revision;
  });
}

tunnel::LogPosition BorderMonitor::get_routed_revision() const {
  tunnel::LogPosition revision = get_forwarding_revision();
  for (const Border& border : borders_) {
    if (border.drops_replies && border.health < BorderHealth::Silent) {
      revision = std::min(revision, border.last_reply.revision);
    }
  }
  return revision;
}

void BorderMonitor::record_router_use(Ipv4Address source) {
  if (Border* const border = find_border(source)) {
    border->drops_replies = border->is_behind;
  }
}

std::size_t BorderMonitor::count_borders(BorderHealth health) const {
  return std::ranges::count(borders_, health, &Border::health);
}

std::optional<MonotonicTime> BorderMonitor::find_failure_time() const {
  MonotonicTime time = MonotonicTime::max();
  for (const Border& border : borders_) {
    time = std::min(time, border.failure_time.value_or(time));
  }
  return time != MonotonicTime::max() ? std::optional(time) : std::nullopt;
}

bool BorderMonitor::are_uplinks_idle() const {
  return std::ranges::all_of(borders_,
                             [](const Border& border) {
                               return border.health >= BorderHealth::Silent ||
                                      border.last_reply.is_uplink_idle ||
                                      !border.last_reply.border_id.is_valid();
                             }) &&
         std::ranges::any_of(borders_,
                             [](const Border& border) { return border.last_reply.is_uplink_idle; });
}

bool BorderMonitor::suspects_uplink_outage() const {
  return are_uplinks_idle() && std::ranges::any_of(borders_, [](const Border& border) {
           return border.health < BorderHealth::Silent && border.last_reply.suspects_uplink_outage;
         });
}

BorderMonitor::Border* BorderMonitor::find_border(Ipv4Address address) {
  const auto found = std::ranges::find_if(
      borders_, [&](const Border& border) { return border.endpoint.address == address; });
  return found == borders_.end() ? nullptr : &*found;
}

void BorderMonitor::probe_if_due(Border& border, Duration interval, MonotonicTime current_time) {
  if (current_time < border.last_probe_time + interval || !sender_.host_id.is_valid()) {
    return;
  }
  ++probe_count_;
  sender_.sequence = to_sequence(current_time);
  tunnel::append_control(tunnel_, border.endpoint, sender_);
  border.last_probe_time = current_time;
  if (!border.is_silent && !border.unanswered_since) {
    border.unanswered_since = current_time;
  }
}

void BorderMonitor::probe_next_in_rotation(MonotonicTime current_time) {
  const std::size_t index = (sender_.host_id.get_value() + rotation_count_++) % borders_.size();
  probe_if_due(borders_[index], scale_interval(kTrafficProbeInterval), current_time);
}

void BorderMonitor::probe_reply_paths(MonotonicTime current_time) {
  for (Border& border : borders_) {
    if (!border.is_silent && current_time >= border.last_reception_time + kReceptionLifetime) {
      probe_if_due(border, kReceptionLifetime, current_time);
    }
  }
}

void BorderMonitor::scan_borders(MonotonicTime current_time) {
  is_scan_requested_ = false;
  next_scan_time_ = current_time + kScanInterval;
  if (is_congested() || !scan_budget_.try_consume_token(current_time, kScanRate)) {
    return;
  }
  for (Border& border : borders_) {
    probe_if_due(border, kProbeRetryInterval, current_time);
  }
}

void BorderMonitor::send_path_checks(MonotonicTime current_time) {
  // Relaying would add to the load of congested borders.
  const bool may_relay = !is_congested() && count_forwarding_borders() > 0;
  const bool may_have_inherited_relays = current_time < inherited_relay_end_time_;
  bool has_new_silence = false;
  for (Border& border : borders_) {
    if (!border.is_silent || current_time < border.next_path_check_time) {
      continue;
    }
    const bool is_first_check = border.timed_path_check_count == kTimedPathCheckCount;
    has_new_silence |= border.timed_path_check_count > 0;
    border.timed_path_check_count = std::max(border.timed_path_check_count - 1, 0);
    border.next_path_check_time =
        current_time + (border.timed_path_check_count > 0 ? kProbeTimeout : kPathCheckInterval);
    if (may_relay) {
      send_path_check(border, /*uses_every_border=*/is_first_check && may_have_inherited_relays);
      if (!is_first_check) {
        border.relay_end_time = current_time + tunnel::PathCheck::kLifetime;
      }
    }
  }
  // A recovered border's relay may pass through the silent one. A check gives it another.
  for (Border& border : borders_) {
    if (may_relay && has_new_silence && !border.is_silent && current_time < border.relay_end_time) {
      send_path_check(border, /*uses_every_border=*/false);
      border.relay_end_time = current_time + tunnel::PathCheck::kLifetime;
    }
  }
}

void BorderMonitor::send_path_check(const Border& border, bool uses_every_border) {
  // Some of the ranked borders may be cut off from that one too.
  const auto& endpoints = selector_.get_selection().endpoints;
  std::set relays(endpoints.begin(), endpoints.end());
  for (const Border& other : borders_) {
    if (uses_every_border && !other.is_silent) {
      relays.insert(other.endpoint);
    }
  }
  for (const Endpoint relay : relays) {
    if (relay != border.endpoint) {
      tunnel::append_control(tunnel_, relay,
                             tunnel::PathCheck{sender_.host_id, border.endpoint.address});
    }
  }
}

void BorderMonitor::record_late_reply(BorderId border_id) {
  // A single slow border is a failure, which calls for fast failover.
  if (border_id != last_late_border_ && current_time_ < last_late_reply_time_ + kCongestionPeriod) {
    congestion_end_time_ = current_time_ + kCongestionPeriod;
  }
  last_late_border_ = border_id;
  last_late_reply_time_ = current_time_;
}

void BorderMonitor::update_health(Border& border) {
  const bool was_lagging =
      std::exchange(border.is_lagging, border.last_reply.revision < border.required_revision);
  BorderHealth health = BorderHealth::Healthy;
  if (border.is_silent) {
    health = BorderHealth::Silent;
  } else if (!border.last_reply.is_forwarding) {
    health = BorderHealth::NotForwarding;
  } else if (border.notice_end_time) {
    health = BorderHealth::ReportedDown;
  } else if (border.is_lagging) {
    health = BorderHealth::Lagging;
  } else if (border.is_drained || border.last_reply.prefers_others) {
    health = BorderHealth::PrefersOthers;
  }
  if (health == border.health) {
    if (health == BorderHealth::ReportedDown && border.is_lagging != was_lagging) {
      publish_change();
    }
    return;
  }
  // What is known of the other borders may be many seconds old. A notice reaches every host at
  // once, and so must not make each of them probe every border.
  is_scan_requested_ |= health > border.health && health != BorderHealth::ReportedDown;
  // Borders that fell silent together may have returned together, and until then no hold advances.
  is_scan_requested_ |=
      border.health == BorderHealth::Silent && count_borders(BorderHealth::Silent) > 1;
  const bool has_failed = border.health < BorderHealth::ReportedDown &&
                          (health == BorderHealth::ReportedDown || health == BorderHealth::Silent);
  failure_count_ += has_failed ? 1 : 0;
  if (health < BorderHealth::ReportedDown) {
    border.failure_time.reset();
  } else if (!border.failure_time) {
    // An idle host probes one border a second.
    const Duration max_detection_delay = std::ssize(borders_) * 1s;
    border.failure_time = std::max(border.last_reception_time, current_time_ - max_detection_delay);
  }
  border.health = health;
  publish_change();
  if (log_budget_.try_consume_token(current_time_, kLogRate)) {
    log_.log_event(fmt::format("border={} health={}", border.name, to_string(health)));
  }
}

void BorderMonitor::update_deadline() {
  next_deadline_ = is_scan_requested_ ? next_scan_time_ : kNoDeadline;
  for (const Border& border : borders_) {
    next_deadline_ = std::min(next_deadline_, border.notice_end_time.value_or(kNoDeadline));
    if (border.timed_path_check_count > 0) {
      next_deadline_ = std::min(next_deadline_, border.next_path_check_time);
    }
    if (border.unanswered_since) {
      next_deadline_ =
          std::min({next_deadline_, border.last_probe_time + scale_interval(kProbeRetryInterval),
                    *border.unanswered_since + scale_interval(kProbeTimeout)});
    }
  }
}

}  // namespace blocknat::agent
