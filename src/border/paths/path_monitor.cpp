#include "border/paths/path_monitor.h"

#include <algorithm>
#include <utility>

#include "protocol/tunnel.h"

namespace blocknat::border {
namespace {

constexpr std::size_t kReferenceCount = 2;
constexpr Duration kIdleProbeInterval = 250ms;
constexpr Duration kUnmonitoredProbeInterval = 2s;
/// After this many unanswered probes to each reference, every peer is probed.
constexpr std::uint64_t kSuspectProbeCount = 3;
/// An answer shows that this border was connected only if it is this much younger than a silence.
constexpr Duration kConfirmationDelay = 20ms;
/// Longer than the silence that causes a notice, because a change of routes costs more.
constexpr Duration kCutOffDelay = 80ms;
/// Until the echoes to the hosts decide the condition.
constexpr Duration kCutOffDuration = 500ms;
/// A border that is cut off has noticed the silence of the other nodes by then.
constexpr Duration kLoneConfirmationDelay = 2 * kCutOffDuration;
/// A false alarm then expires soon, even if its revocation is lost.
constexpr Duration kMinNoticeLifetime = 500ms;
/// A notice costs a datagram and a wake-up per host. Beyond this rate, a notice is left to expire
/// instead of being revoked, so a flapping peer causes no more notices than a dead one.
constexpr TokenRate kRevocationRate{.token_interval = 5s, .burst_duration = 4 * 5s};
/// A border that was overloaded this recently may share that overload with its unusable peers. Its
/// notices would take the CPU from its workers, and so sustain it.
constexpr Duration kMinUsableDuration = 1s;
/// It still reports a peer that has been unusable for this long.
constexpr Duration kMaxNoticeDelay = 5s;
/// A peer that answers again within this time has not failed.
constexpr Duration kMaxFalseSilence = 1s;
constexpr Duration kMinHoldDown = 5s;
constexpr Duration kMaxHoldDown = 320s;
constexpr Duration kRelapseInterval = 60s;

}  // namespace

void PathMonitor::set_config(const PathConfig& config, MonotonicTime current_time) {
  update_departed_peers(config, current_time);
  std::vector<Peer> peers;
  for (const Ipv4Address address : config.peers) {
    const auto known = std::ranges::find(peers_, address, &Peer::address);
    peers.push_back(known != peers_.end() ? *known : Peer{.address = address});
  }
  peers_ = std::move(peers);
  config_ = config;
  next_deadline_ = current_time;
}

void PathMonitor::update_departed_peers(const PathConfig& config, MonotonicTime current_time) {
  const auto is_member = [&](Ipv4Address address) {
    return std::ranges::count(config.peers, address) != 0;
  };
  for (const DepartedPeer& peer : departed_peers_) {
    if (is_member(peer.address)) {
      outputs_.send_notices(peer.address, 0s);
    }
  }
  std::erase_if(departed_peers_, [&](const DepartedPeer& peer) { return is_member(peer.address); });
  for (const Peer& peer : peers_) {
    if (peer.is_monitored && !is_member(peer.address)) {
      departed_peers_.push_back(
          {peer.address, current_time, current_time + kDepartureNoticeDuration});
    }
  }
}

void PathMonitor::send_departure_notices(MonotonicTime current_time) {
  std::erase_if(departed_peers_,
                [&](const DepartedPeer& peer) { return current_time >= peer.end_time; });
  for (DepartedPeer& peer : departed_peers_) {
    // A border that is not usable may have an old membership.
    if (current_time >= peer.next_notice_time && get_status().is_usable) {
      outputs_.send_notices(peer.address, tunnel::BorderNotice::kMaxLifetime);
      peer.next_notice_time = current_time + tunnel::BorderNotice::kMaxLifetime / 3;
    }
  }
}

void PathMonitor::reset_uplinks(std::size_t uplink_count) {
  uplinks_.resize(uplink_count);
  std::ranges::for_each(uplinks_, &LossDetector::reset_window);
}

void PathMonitor::handle_peer_probe(Ipv4Address sender, const PeerProbe& probe,
                                    MonotonicTime current_time) {
  const auto peer = std::ranges::find(peers_, sender, &Peer::address);
  if (peer == peers_.end() || (probe.is_answer && !peer->loss.record_answer(probe.sequence))) {
    return;
  }
  if (std::exchange(peer->status, probe.status) != probe.status ||
      (probe.is_answer && !peer->is_answering())) {
    next_deadline_ = std::min(next_deadline_, current_time);
  }
  if (!probe.is_answer) {
    outputs_.send_peer_probe(
        sender, {.is_answer = true, .status = get_status(), .sequence = probe.sequence});
    return;
  }
  peer->round_trip.record_answer(probe.sequence, current_time);
  if (peer->is_silent && !peer->status.claims_loss &&
      current_time < peer->first_unanswered_time + kMaxFalseSilence) {
    backoff_.record_false_alarm(current_time);
  }
  if (std::ranges::none_of(peers_, &Peer::is_answering)) {
    // This border may have been the one that was cut off.
    for (Peer& other : peers_) {
      other.is_silent = other.is_silent && other.first_notice_time;
      other.forgiven_sequence = other.loss.get_last_sent_sequence();
    }
  }
  peer->is_silent = false;
  peer->last_answer_time = current_time;
  peer->first_unanswered_time = current_time;
}

void PathMonitor::handle_uplink_echo(std::size_t uplink_index, std::uint64_t sequence) {
  if (uplink_index < uplinks_.size()) {
    uplinks_[uplink_index].record_answer(sequence);
  }
}

void PathMonitor::handle_timeout(MonotonicTime current_time) {
  if (current_time < next_deadline_) {
    return;
  }
  if (is_withdrawn_) {
    backoff_ = {};  // It sends no notices, and returns after a number of answers.
  }
  backoff_.advance_time(current_time);
  for (Peer& peer : peers_) {
    if (current_time >= peer.last_probe_time + backoff_.get_interval()) {
      update_silence(peer);
    }
  }
  const std::vector<Peer*> references = select_references();
  update_claim(references, current_time);
  has_been_usable_ |= get_status().is_usable;
  is_overloaded_ =
      has_been_usable_ && !get_status().is_usable && (is_overloaded_ || is_router_late_);
  if (is_overloaded_) {
    last_overload_time_ = current_time;
  }
  report_.condition = BorderCondition::Healthy;
  if (is_withdrawn_) {
    report_.condition = BorderCondition::Lossy;
  } else if (is_cut_off(current_time)) {
    report_.condition = BorderCondition::HostsUnreachable;
  }
  send_probes(references, current_time);
  for (Peer& peer : peers_) {
    update_notices(peer, current_time);
  }
  send_departure_notices(current_time);
}

PeerStatus PathMonitor::get_status() const {
  return {.is_usable =
              config_.condition > BorderCondition::UplinkDown && !is_withdrawn_ && !is_router_late_,
          .is_preferred = config_.condition == BorderCondition::Healthy && !is_withdrawn_,
          .claims_loss = claims_loss_};
}

std::vector<PathMonitor::Peer*> PathMonitor::select_references() {
  std::vector<Peer*> references;
  for (Peer& peer : peers_) {
    peer.is_monitored = references.size() < kReferenceCount;
    if (peer.status.claims_loss && !claims_loss_) {
      peer.loss.reset_window();  // The loss on this path is the peer's.
    } else if (peer.is_monitored && peer.is_answering() && peer.status.is_usable) {
      references.push_back(&peer);
    }
  }
  return references;
}

std::uint64_t PathMonitor::count_overdue_probes(const Peer& peer) const {
  const std::uint64_t in_flight_count = peer.round_trip.get_round_trip() / backoff_.get_interval();
  return peer.count_unanswered() - std::min(peer.count_unanswered(), in_flight_count);
}

void PathMonitor::update_silence(Peer& peer) {
  if (peer.is_answering() && count_overdue_probes(peer) >= kSilentProbeCount) {
    peer.is_silent = true;
    ++report_.peer_timeout_count;
  }
}

bool PathMonitor::is_silence_confirmed(const Peer& peer, MonotonicTime current_time) const {
  // If all peers have failed together, only other nodes show that this border is not cut off.
  if (config_.hears_other_nodes &&
      current_time >= peer.first_unanswered_time + kLoneConfirmationDelay) {
    return true;
  }
  bool had_other_peer = false;
  for (const Peer& other : peers_) {
    if (&other == &peer || !other.last_answer_time) {
      continue;
    }
    if (*other.last_answer_time > peer.first_unanswered_time + kConfirmationDelay) {
      return true;
    }
    had_other_peer |= !other.is_silent ||
                      other.first_unanswered_time + kCutOffDuration > peer.first_unanswered_time;
  }
  return !had_other_peer;
}

bool PathMonitor::is_cut_off(MonotonicTime current_time) const {
  const auto is_newly_silent = [=](const Peer& peer) {
    const Duration silence = current_time - peer.first_unanswered_time;
    return peer.is_silent && silence >= kCutOffDelay && silence < kCutOffDuration;
  };
  return std::ranges::none_of(peers_, &Peer::is_answering) &&
         std::ranges::count_if(peers_, is_newly_silent) >= std::ptrdiff_t{kReferenceCount};
}

void PathMonitor::update_notices(Peer& peer, MonotonicTime current_time) {
  const bool has_failed = peer.is_silent ? is_silence_confirmed(peer, current_time)
                                         : peer.is_answering() && !peer.status.is_usable;
  if (!has_failed) {
    // The revocation after a restart also makes the hosts renew their relays.
    const bool was_long_failure =
        peer.failure_time && current_time >= *peer.failure_time + kMinNoticeLifetime;
    peer.failure_time.reset();
    if (peer.first_notice_time &&
        (was_long_failure || revocations_.try_consume_token(current_time, kRevocationRate))) {
      peer.first_notice_time.reset();
      outputs_.send_notices(peer.address, 0s);
    }
    return;
  }
  peer.failure_time = peer.failure_time.value_or(current_time);
  // A border that loses packets itself is no judge of others.
  if (!peer.is_monitored || !get_status().is_usable || claims_loss_ ||
      (peer.first_notice_time && current_time < peer.next_notice_time)) {
    return;
  }
  if (!peer.is_silent && current_time < last_overload_time_ + kMinUsableDuration &&
      current_time < *peer.failure_time + kMaxNoticeDelay) {
    return;
  }
  peer.first_notice_time = peer.first_notice_time.value_or(current_time);
  const Duration lifetime =
      std::min(kMinNoticeLifetime + 3 * (current_time - *peer.first_notice_time),
               tunnel::BorderNotice::kMaxLifetime);
  outputs_.send_notices(peer.address, lifetime);
  peer.next_notice_time = current_time + lifetime / 3;
}

void PathMonitor::update_claim(std::span<Peer* const> references, MonotonicTime current_time) {
  if (config_.is_congested && !claims_loss_) {
    std::ranges::for_each(peers_, [](Peer& peer) { peer.loss.reset_window(); });
    std::ranges::for_each(uplinks_, &LossDetector::reset_window);
  }
  const auto is_lossy = [](const Peer* peer) { return peer->loss.is_lossy(); };
  const auto is_clean = [](const Peer& peer) {
    return peer.is_answering() && peer.loss.has_full_window() && peer.loss.is_clean();
  };
  if (report_.is_underlay_lossy) {
    report_.is_underlay_lossy = !peers_.empty() && std::ranges::none_of(peers_, is_clean);
    if (!report_.is_underlay_lossy) {
      std::ranges::for_each(peers_, [](Peer& peer) { peer.loss.reset_window(); });
    }
  } else {
    report_.is_underlay_lossy =
        references.size() == kReferenceCount && std::ranges::all_of(references, is_lossy);
  }
  report_.is_uplink_lossy = report_.is_uplink_lossy
                                ? !std::ranges::all_of(uplinks_, &LossDetector::is_clean)
                                : std::ranges::any_of(uplinks_, &LossDetector::is_lossy);
  const bool has_loss = report_.is_underlay_lossy || report_.is_uplink_lossy;
  if (has_loss && !claims_loss_) {
    const bool is_relapse = current_time < claim_change_time_ + kRelapseInterval;
    hold_down_ = is_relapse ? std::min(2 * hold_down_, kMaxHoldDown) : kMinHoldDown;
    claims_loss_ = true;
    claim_change_time_ = current_time;
    for (Peer& peer : peers_) {
      peer.claim_sequence = peer.loss.get_last_sent_sequence() + 1;
    }
  } else if (!has_loss && claims_loss_ && current_time >= claim_change_time_ + hold_down_) {
    claims_loss_ = false;
    claim_change_time_ = current_time;
  }
  is_withdrawn_ = claims_loss_ && (is_withdrawn_ || may_withdraw());
}

bool PathMonitor::may_withdraw() const {
  const auto may_be_out = [](const Peer& peer) {
    return !peer.is_answering() || peer.loss.get_last_answered_sequence() < peer.claim_sequence ||
           peer.status.claims_loss || !peer.status.is_preferred;
  };
  return std::cmp_less(std::ranges::count_if(peers_, may_be_out), (peers_.size() + 1) / 3);
}

void PathMonitor::send_probes(std::span<Peer* const> references, MonotonicTime current_time) {
  const auto is_overdue = [=, this](const Peer& peer) {
    return peer.is_answering() && peer.count_unanswered() != 0 &&
           current_time >= peer.first_unanswered_time + peer.round_trip.get_round_trip() +
                               backoff_.get_interval();
  };
  const auto is_suspect = [this](const Peer* peer) {
    return count_overdue_probes(*peer) >= kSuspectProbeCount;
  };
  const bool is_fast =
      config_.has_traffic || claims_loss_ || std::ranges::any_of(peers_, is_overdue);
  const bool probes_all =
      claims_loss_ || (!references.empty() && std::ranges::all_of(references, is_suspect));
  const PeerStatus status = get_status();
  const bool has_new_status = std::exchange(announced_status_, status) != status;
  for (Peer& peer : peers_) {
    Duration interval = peer.is_monitored ? kIdleProbeInterval : kUnmonitoredProbeInterval;
    if (is_fast && peer.is_answering() && (peer.is_monitored || probes_all || is_overdue(peer))) {
      interval = backoff_.get_interval();
    }
    if (has_new_status || current_time >= peer.last_probe_time + interval) {
      if (peer.count_unanswered() == 0) {
        peer.first_unanswered_time = current_time;
      }
      peer.last_probe_time = current_time;
      const std::uint64_t sequence = peer.loss.take_sequence();
      peer.round_trip.record_probe(sequence, current_time);
      outputs_.send_peer_probe(peer.address, {.status = status, .sequence = sequence});
    }
  }
  const Duration interval = is_fast ? backoff_.get_interval() : kIdleProbeInterval;
  if (current_time >= last_echo_time_ + interval) {
    last_echo_time_ = current_time;
    for (std::size_t index = 0; index < uplinks_.size(); ++index) {
      outputs_.send_uplink_echo(index, uplinks_[index].take_sequence());
    }
  }
  next_deadline_ = current_time + interval;
}

}  // namespace blocknat::border
