#include "border/border_core.h"

#include <algorithm>

#include "state/features.h"
#include "state/member_addresses.h"
#include "state/membership_digest.h"
#include "state/resources/underlay.h"

namespace blocknat::border {
namespace {

constexpr Duration kReportInterval = 100ms;
constexpr Duration kLaggingReportDelay = 20ms;
constexpr Duration kLivenessInterval = 500ms;
constexpr Duration kAuditInterval = 50ms;
constexpr Duration kMaxLagBehindAgents = 200ms;
/// Makes a periodic output due at once.
constexpr MonotonicTime kImmediately{};

void describe_membership(const ClusterState& state, ForwardingView& view) {
  const auto& members = state.get_border_membership().members();
  view.membership_digest = compute_membership_digest(members);
  for (const proto::Border& member : members) {
    view.members.push_back({.border_id = BorderId(member.uid()),
                            .underlay = get_underlay(member),
                            .is_drained = member.drained(),
                            .member_count = static_cast<std::uint16_t>(members.size()),
                            .revision = view.revision});
  }
}

struct ReassemblyCandidate {
  Endpoint underlay;
  bool is_preferred = false;
  std::uint32_t heard_border_count = 0;
};

/// Every border must reach the same result, even if it does not hear some of the others.
std::vector<Endpoint> select_reassembly_borders(
    const std::vector<ReassemblyCandidate>& candidates) {
  const auto get_rank = [](const ReassemblyCandidate& candidate) {
    return std::pair(candidate.is_preferred, candidate.heard_border_count);
  };
  const auto best = std::ranges::max_element(candidates, {}, get_rank);
  std::vector<Endpoint> endpoints;
  for (const ReassemblyCandidate& candidate : candidates) {
    if (get_rank(candidate) == get_rank(*best)) {
      endpoints.push_back(candidate.underlay);
    }
  }
  return endpoints;
}

}  // namespace

BorderCore::BorderCore(BorderConfig config, std::string_view state_file, BorderOutputs& outputs,
                       MonotonicTime current_time)
    : config_(std::move(config)),
      outputs_(outputs),
      start_time_(current_time),
      replica_(state_file, outputs_.get_task_runner()),
      loader_(outputs_.get_task_runner()),
      token_clock_(config_.boot_id, current_time),
      gossip_(config_.name, config_.boot_id, token_clock_,
              {outputs_.get_task_runner(), config_.boot_id, config_.snapshot_chunk_bytes}),
      controllers_(config_.boot_id),
      witnesses_(token_clock_, config_.permit_duration, shared_state_.get_witness_mailbox()),
      permit_(token_clock_, config_.permit_duration),
      next_report_time_(current_time),
      next_audit_time_(current_time) {
  replica_.get_persister().spread_compactions(config_.boot_id);
  installer_.install_changes(get_state(), {.reloaded = true}, outputs_.get_task_runner());
  publish_view(current_time);
}

Status BorderCore::apply_log(std::string_view peer_name, const Revision& head, const auto& message,
                             MonotonicTime current_time) {
  const Revision previous = replica_.get_revision();
  if (loader_.is_loading() ||
      (!previous.is_before(head) && (message.snapshot().empty() || get_state().has_full_scope()))) {
    return {};
  }
  std::string snapshot = message.snapshot();
  if (const proto::SnapshotChunk& chunk = message.snapshot_chunk();
      previous.is_before(from_proto(chunk.revision()))) {
    snapshot = loader_.get_receiver().add_chunk(peer_name, chunk, current_time).value_or("");
    if (peer_name.empty()) {
      next_report_time_ = kImmediately;
    }
  }
  if (!snapshot.empty()) {
    loader_.start_loading(std::move(snapshot), previous, installer_);
    BLOCKNAT_RETURN_IF_ERROR(finish_loading());
  }
  if (loader_.is_loading()) {
    return {};
  }
  const Revision first_revision = replica_.get_revision();
  StateChanges changes;
  Status status = replica_.apply_entries(message.entries(), changes);
  if (replica_.get_revision() != first_revision) {
    installer_.install_changes(get_state(), changes, outputs_.get_task_runner());
    publish_changes(changes);
  }
  return status;
}

Status BorderCore::finish_loading() {
  std::optional<Result<SnapshotLoader::LoadedState>> result = loader_.take_result();
  if (!result) {
    return {};
  }
  BLOCKNAT_RETURN_IF_ERROR(*result);
  auto& [state, installer] = **result;
  StateChanges changes;
  replica_.apply_state(std::move(state), changes);
  if (installer) {
    installer_ = std::move(*installer);
    publish_changes(changes);
  }
  return {};
}

void BorderCore::publish_changes(const StateChanges& changes) {
  if (is_caught_up()) {
    outputs_.mirror_changes(get_state(), changes);
  }
  next_report_time_ = kImmediately;
}

Status BorderCore::handle_update(const proto::BorderUpdate& update, MonotonicTime current_time) {
  const Revision head = from_proto(update.head());
  controllers_.record_update(update, replica_.get_revision(), current_time);
  if (update.round_token() != 0 && update.round_token() != round_token_) {
    round_token_ = update.round_token();
    round_token_time_ = current_time - 1us;  // Tokens round times down to microseconds.
    next_report_time_ = kImmediately;
  }
  permit_.record_update(update);
  for (const std::uint32_t host_id : update.silent_host_ids()) {
    shared_state_.request_kernel_echo(HostId(host_id));
  }
  replica_.promise_epoch(update.promised_epoch());
  Status status = apply_log("", head, update, current_time);
  // A report makes the sender repeat what was lost.
  if (replica_.get_revision().is_before(head)) {
    next_report_time_ = std::min(next_report_time_, current_time + kLaggingReportDelay);
  }
  reconcile(current_time);
  return status;
}

Status BorderCore::handle_gossip(std::string_view peer_name, const proto::GossipMessage& message,
                                 MonotonicTime current_time) {
  gossip_.handle_message(peer_name, message, current_time);
  replica_.promise_epoch(message.promised_epoch());
  Status status =
      apply_log(peer_name, from_proto(message.applied_revision()), message, current_time);
  reconcile(current_time);
  return status;
}

void BorderCore::handle_write_completion(bool succeeded, MonotonicTime current_time) {
  StatePersister& persister = replica_.get_persister();
  const bool is_promise_pending =
      persister.get_durable_state().promised_epoch != replica_.get_promised_epoch();
  persister.complete_write(succeeded, current_time);
  if (is_promise_pending || controllers_.is_durability_awaited(current_time)) {
    next_report_time_ = kImmediately;
  }
  reconcile(current_time);
}

void BorderCore::set_uplink_up(bool is_up, MonotonicTime current_time) {
  if (std::exchange(is_uplink_up_, is_up) != is_up) {
    reconcile(current_time);
  }
}

void BorderCore::set_path_condition(BorderCondition condition, MonotonicTime current_time) {
  if (std::exchange(path_condition_, condition) != condition) {
    reconcile(current_time);
  }
}

void BorderCore::handle_timeout(MonotonicTime current_time) {
  if (const Status status = finish_loading(); !status) {
    outputs_.report_invalid_snapshot(status.error());
  }
  reconcile(current_time);
}

MonotonicTime BorderCore::get_next_deadline() const {
  return std::min(
      {next_report_time_, next_audit_time_, replica_.get_persister().get_next_deadline()});
}

bool BorderCore::has_controller(MonotonicTime current_time) const {
  return controllers_.has_controller(current_time);
}

std::size_t BorderCore::count_live_peers(MonotonicTime current_time) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      gossip_.get_peers(), [&](const auto& entry) { return entry.second.is_alive(current_time); }));
}

void BorderCore::reconcile(MonotonicTime current_time) {
  if (current_time >= next_audit_time_) {
    repaired_slot_count_ += loader_.is_loading() ? 0 : installer_.audit_addresses(get_state());
    loader_.get_receiver().discard_obsolete_chunks(replica_.get_revision(), current_time);
    update_relays(current_time);
    next_audit_time_ = current_time + kAuditInterval;
  }
  first_input_time_ = first_input_time_.value_or(current_time);
  witnesses_.collect_replies(current_time);
  apply_host_observations(current_time);
  update_catch_up(current_time);
  update_permit(current_time);
  update_condition(current_time);
  update_witnesses(current_time);
  publish_view(current_time);
  update_resets(current_time);
  // Peers must not report the member as heard for another machine's gossip. Without a controller,
  // the state that names the other address may be outdated.
  if (!is_member_at_other_address() || !has_controller(current_time)) {
    // Before the report, which lets a grant be used: peers without a controller need it first.
    gossip_.send_messages(
        replica_, loader_,
        {.offers_disk = offers_disk(current_time),
         .is_caught_up = is_caught_up(),
         .is_forwarding = is_forwarding(),
         .has_controller = has_controller(current_time),
         .is_preferred = condition_ == BorderCondition::Healthy,
         .is_partially_connected = condition_ != BorderCondition::Drained &&
                                   routing_state_ == link::HelloState::PartiallyConnected,
         .heard_border_count = count_heard_borders(current_time)},
        current_time, outputs_);
  }
  if (current_time >= next_report_time_) {
    send_report(current_time);
  }
  if (auto write = replica_.get_persister().take_write(get_state(), replica_.get_promised_epoch(),
                                                       is_caught_up(), current_time)) {
    outputs_.write_state(std::move(*write));
  }
}

void BorderCore::apply_host_observations(MonotonicTime current_time) {
  const HostObservations observations = shared_state_.get_observations();
  agent_revision_ = {.epoch = observations.probed_revision.epoch,
                     .sequence = observations.probed_revision.sequence,
                     .hash = observations.probed_revision_hash};
  lag_behind_agents_.update_lag(replica_.get_revision(), agent_revision_, current_time);
  const Revision marker = witnesses_.get_newest_marker();
  gossip_.set_agent_revision(agent_revision_.is_before(marker) ? marker : agent_revision_);
  gossip_.set_reach_percent(get_delivery_percent(observations));
  const std::size_t member_count = get_state().get_border_membership().members().size();
  reach_.update_reach(
      {.observations = observations,
       .has_hosts = !get_state().get_resources().get_hosts().empty(),
       .has_controller = has_controller(current_time),
       .hears_most_borders = 2 * (count_live_peers(current_time) + 1) > member_count},
      gossip_.get_peers(), current_time);
}

bool BorderCore::offers_disk(MonotonicTime current_time) const {
  return replica_.has_disk_state() && first_input_time_ &&
         current_time >= *first_input_time_ + kColdStartDelay;
}

bool BorderCore::is_member_at_other_address() const {
  return config_.underlay_address != Ipv4Address() &&
         has_member_at_other_address(get_state(), config_.name, config_.underlay_address);
}

void BorderCore::update_catch_up(MonotonicTime current_time) {
  const std::optional<Revision>& confirmed_head = controllers_.get_confirmed_head();
  if (confirmed_head && !replica_.get_revision().is_before(*confirmed_head)) {
    replica_.get_persister().set_unconfirmed(false);
  }
  // The member's own machine may forward, so no fence may count this one for it (S7). A deleted
  // border may still be running when its name is declared again.
  if (is_member_at_other_address()) {
    catch_up_source_ = CatchUpSource::None;
    has_started_ = false;
    return;
  }
  if (has_started_) {
    return;
  }
  const auto is_attested = [&](bool requires_contact) {
    return is_established(get_state().get_witness_marker()) &&
           witnesses_.get_attestation_time(get_state(), requires_contact) != kNever;
  };
  if (!is_caught_up()) {
    catch_up_source_ =
        evaluate_catch_up({.border_name = config_.name,
                           .state = &get_state(),
                           .peers = &gossip_.get_peers(),
                           .confirmed_head = confirmed_head,
                           .announced_head = controllers_.get_announced_head(current_time),
                           .has_disk_state = offers_disk(current_time),
                           .is_attested = is_attested(false),
                           .is_attested_with_contact = is_attested(true),
                           .uptime = current_time - start_time_,
                           .current_time = current_time});
    if (!is_caught_up()) {
      return;
    }
    outputs_.mirror_changes(get_state(), {.reloaded = true});
    // A fence may be waiting out that peer's permit.
    if (catch_up_source_ != CatchUpSource::Peer) {
      permit_.renew(start_time_);
    }
  }
  // Agents do not probe a border that has left the membership, but its old disk does not show that.
  const bool is_behind_peer_agents =
      catch_up_source_ != CatchUpSource::Controller && catch_up_source_ != CatchUpSource::Peer &&
      (replica_.get_revision().is_before(gossip_.get_peer_agent_revision()) ||
       replica_.get_revision().is_before(witnesses_.get_newest_marker()));
  has_started_ = (!replica_.get_revision().is_before(agent_revision_) && !is_behind_peer_agents) ||
                 is_attested(true);
}

void BorderCore::update_permit(MonotonicTime current_time) {
  if (!is_caught_up()) {
    return;
  }
  permit_.renew(witnesses_.get_attestation_time(get_state(), /*requires_contact=*/false));
  permit_.renew_from_peers(get_state(), config_.name, gossip_.get_peers(), current_time);
  const std::uint64_t previous_token = permit_.get_store_token();
  permit_.renew_from_store(replica_.get_revision(), reset_batch_time_, current_time);
  if (permit_.get_store_token() != previous_token) {
    next_report_time_ = kImmediately;
  }
}

void BorderCore::update_resets(MonotonicTime current_time) {
  // Bounds the quorum reads that they cause.
  constexpr Duration kMinBatchInterval = 200ms;
  ResetQueue& resets = shared_state_.get_resets();
  if (reset_batch_time_ && permit_.get_store_read_time() > *reset_batch_time_) {
    resets.confirm_batch();
    reset_batch_time_.reset();
    next_reset_batch_time_ = current_time + kMinBatchInterval;
  } else if (!reset_batch_time_ && current_time >= next_reset_batch_time_ && resets.start_batch()) {
    reset_batch_time_ = current_time;
  }
}

void BorderCore::update_witnesses(MonotonicTime current_time) {
  const proto::WitnessMarker& marker = get_state().get_witness_marker();
  const bool is_cold_start_pending =
      round_token_ != 0 && replica_.get_promised_epoch() > replica_.get_revision().epoch;
  MonotonicTime required_time = permit_.get_required_time(current_time);
  if (is_cold_start_pending) {
    required_time = std::max(required_time, round_token_time_);
  }
  witnesses_.send_queries(get_state(),
                          {.durable_revision = get_durable_revision(),
                           .is_forwarding = is_forwarding(),
                           .required_time = required_time},
                          current_time);
  if (is_cold_start_pending && attested_round_token_ != round_token_ && is_established(marker) &&
      !marker.reduced_durability() &&
      witnesses_.get_attestation_time(get_state(), /*requires_contact=*/false) >=
          round_token_time_) {
    attested_round_token_ = round_token_;
    next_report_time_ = kImmediately;
  }
  if (witnessed_marker_ != from_proto(marker.position()) &&
      witnesses_.is_marker_witnessed(get_state())) {
    witnessed_marker_ = from_proto(marker.position());
    next_report_time_ = kImmediately;
  }
}

void BorderCore::update_condition(MonotonicTime current_time) {
  const bool was_forwarding = is_forwarding();
  const BorderCondition condition = evaluate_condition(current_time);
  if (std::exchange(condition_, condition) != condition) {
    next_report_time_ = kImmediately;
  }
  routing_state_ = evaluate_routing_state(current_time);
  if (is_forwarding() != was_forwarding) {
    outputs_.mirror_forwarding(is_forwarding());
  }
}

BorderCondition BorderCore::evaluate_condition(MonotonicTime current_time) const {
  if (!has_started_ || current_time >= get_permit_deadline()) {
    return BorderCondition::CatchingUp;
  }
  const proto::Border* member = get_state().find_member_border(config_.name);
  if (member == nullptr) {
    return BorderCondition::NotMember;
  }
  if (!is_uplink_up_) {
    return BorderCondition::UplinkDown;
  }
  if (member->drained()) {
    return BorderCondition::Drained;
  }
  if (lag_behind_agents_.get_lag(current_time) >= kMaxLagBehindAgents) {
    return BorderCondition::Lagging;
  }
  if (!has_controller(current_time) && count_live_peers(current_time) == 0) {
    return BorderCondition::Isolated;
  }
  if (path_condition_ != BorderCondition::Healthy) {
    return path_condition_;
  }
  return reach_.reaches_hosts() ? BorderCondition::Healthy : BorderCondition::HostsUnreachable;
}

link::HelloState BorderCore::evaluate_routing_state(MonotonicTime current_time) const {
  const link::HelloState state =
      std::min(border::get_routing_state(condition_), reach_.get_max_state());
  if (condition_ != BorderCondition::Drained || state != link::HelloState::PartiallyConnected) {
    return state;
  }
  // A drain must move the traffic to a peer of equal priority, unless only this border reaches
  // hosts. That peer also keeps the traffic from the borders that are disconnected.
  const bool reaches_any_host = get_delivery_percent(shared_state_.get_observations()) > 0;
  const bool has_equal_peer = std::ranges::any_of(gossip_.get_peers(), [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_alive(current_time) && peer.is_partially_connected &&
           (peer.reach_percent > 0 || !reaches_any_host);
  });
  return has_equal_peer ? link::HelloState::Disconnected : state;
}

std::vector<Endpoint> BorderCore::list_forwarding_peers(MonotonicTime current_time) const {
  std::vector<Endpoint> endpoints;
  for (const proto::Border& member : get_state().get_border_membership().members()) {
    const Peer* peer = gossip_.find_live_peer(member.name(), current_time);
    if (peer != nullptr && peer->is_forwarding) {
      endpoints.push_back(get_underlay(member));
    }
  }
  return endpoints;
}

std::uint32_t BorderCore::count_heard_borders(MonotonicTime current_time) const {
  return static_cast<std::uint32_t>(list_forwarding_peers(current_time).size() + 1);
}

std::vector<Endpoint> BorderCore::list_reassembly_borders(MonotonicTime current_time) const {
  std::vector<ReassemblyCandidate> candidates;
  for (const proto::Border& member : get_state().get_border_membership().members()) {
    const Peer* peer = gossip_.find_live_peer(member.name(), current_time);
    if (member.name() == config_.name && is_forwarding()) {
      candidates.push_back({get_underlay(member), condition_ == BorderCondition::Healthy,
                            count_heard_borders(current_time)});
    } else if (peer != nullptr && peer->is_forwarding) {
      candidates.push_back({get_underlay(member), peer->is_preferred, peer->heard_border_count});
    }
  }
  return select_reassembly_borders(candidates);
}

void BorderCore::update_relays(MonotonicTime current_time) {
  RelayMap relays = shared_state_.collect_relays(list_forwarding_peers(current_time), current_time);
  if (relays == relays_) {
    return;
  }
  relays_ = std::move(relays);
  std::set<Ipv4Address> host_addresses;
  for (const auto& [host_address, peer] : relays_) {
    host_addresses.insert(host_address);
  }
  outputs_.mirror_relayed_hosts(get_state(), host_addresses);
}

void BorderCore::publish_view(MonotonicTime current_time) {
  ForwardingView view{.table = installer_.get_table(),
                      .revision = replica_.get_revision().get_position(),
                      .is_forwarding = is_forwarding(),
                      .permit_deadline = get_permit_deadline(),
                      .is_uplink_up = is_uplink_up_,
                      // An agent that receives a probe reply is evidently reachable.
                      .prefers_others = condition_ < BorderCondition::HostsUnreachable,
                      .reassembly_borders = list_reassembly_borders(current_time),
                      .forwarding_peers = list_forwarding_peers(current_time),
                      .relays = relays_};
  if (const proto::Border* member = get_state().find_member_border(config_.name)) {
    view.border_id = BorderId(member->uid());
    view.underlay = get_underlay(*member);
  }
  if (is_caught_up()) {
    describe_membership(get_state(), view);
  }
  if (get_state().get_resources().get_settings().direct_egress() &&
      has_feature(get_state().get_enabled_features(), Feature::DirectEgress)) {
    view.revocations = installer_.get_revocations();
  }
  shared_state_.publish_view(std::move(view));
}

void BorderCore::send_report(MonotonicTime current_time) {
  const proto::Border* member = get_state().find_member_border(config_.name);
  proto::BorderReport report;
  *report.mutable_node_version() = make_node_version();
  report.set_boot_id(config_.boot_id);
  report.set_report_sequence(++report_sequence_);
  *report.mutable_applied_revision() = to_proto(replica_.get_revision());
  *report.mutable_durable_revision() = to_proto(get_durable_revision());
  *report.mutable_agent_revision() = to_proto(agent_revision_);
  if (auto replaced_state = replica_.describe_replaced_state(config_.boot_id)) {
    *report.mutable_replaced_state() = std::move(*replaced_state);
  }
  report.set_underlay_address(config_.underlay_address.get_value());
  report.set_has_full_state(get_state().has_full_scope());
  report.set_lease_digest(installer_.get_digest());
  report.set_caught_up(is_caught_up());
  report.set_unconfirmed(is_unconfirmed());
  report.set_drained(is_caught_up() && (member == nullptr || member->drained()));
  report.set_round_token(round_token_);
  report.set_attested_round_token(attested_round_token_);
  *report.mutable_witnessed_marker() = to_proto(witnessed_marker_);
  report.set_permit_token(permit_.get_store_token());
  report.set_promised_epoch(replica_.get_persister().get_durable_state().promised_epoch);
  if (is_caught_up() && current_time >= next_liveness_time_) {
    next_liveness_time_ = current_time + kLivenessInterval;
    *report.mutable_liveness() = collect_liveness(current_time);
  }
  if (const std::optional<Revision> revision = controllers_.take_entry_request()) {
    for (const std::string_view entry : replica_.get_recent_log().list_entries_after(*revision)) {
      report.add_requested_entries(std::string(entry));
    }
    if (report.requested_entries().empty() && !requested_snapshot_.is_pending() &&
        controllers_.take_snapshot_request(current_time)) {
      requested_snapshot_ = {outputs_.get_task_runner(),
                             [state = get_state()] { return state.encode_border_snapshot(); }};
    }
  }
  if (std::optional<std::string> snapshot = requested_snapshot_.take_result()) {
    report.set_requested_snapshot(std::move(*snapshot));
  }
  *report.mutable_snapshot_progress() = loader_.get_progress(current_time);
  next_report_time_ = current_time + kReportInterval;
  outputs_.send_report(report);
}

proto::BorderLiveness BorderCore::collect_liveness(MonotonicTime current_time) {
  proto::BorderLiveness liveness;
  for (const HostId host_id : shared_state_.take_heard_hosts()) {
    liveness.add_heard_host_ids(host_id.get_value());
  }
  for (const HostId host_id : shared_state_.take_forwarding_hosts()) {
    liveness.add_forwarding_host_ids(host_id.get_value());
  }
  for (const proto::Border& other : get_state().get_border_membership().members()) {
    if (gossip_.find_live_peer(other.name(), current_time) != nullptr) {
      liveness.add_heard_border_ids(other.uid());
    }
  }
  return liveness;
}

}  // namespace blocknat::border
