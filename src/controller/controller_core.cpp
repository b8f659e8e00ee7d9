#include "controller/controller_core.h"

#include "controller/nodes/watermark.h"

namespace blocknat::controller {
namespace {

/// A leader whose append stays unresolved for this long lets another controller try.
constexpr Duration kAppendTimeout = 5s;

}  // namespace

ControllerCore::ControllerCore(ControllerOptions options, store::LogStore& store,
                               ControllerOutput& output, MonotonicTime current_time)
    : options_(std::move(options)),
      store_(store),
      output_(output),
      random_(options_.seed),
      boot_id_(random_() | 1),
      log_(*options_.task_runner),
      loader_(store, log_, *options_.task_runner),
      history_(log_, loader_),
      checkpointer_(store, *options_.task_runner, options_.max_entries_per_checkpoint),
      peers_(options_.name, options_.controller_names),
      hosts_(current_time),
      border_publisher_(log_, loader_, output,
                        {*options_.task_runner, boot_id_, options_.snapshot_chunk_bytes}),
      agent_publisher_(log_.get_revealed_state(), output),
      queries_(agent_publisher_, peers_),
      election_(options_, peers_, loader_, current_time),
      current_time_(current_time),
      tick_time_(current_time) {
  log_.add_observer(agent_publisher_);
  log_.add_observer(checkpointer_);
}

void ControllerCore::handle_timeout(MonotonicTime current_time, WallTime wall_time) {
  advance_time(current_time);
  has_new_input_ = false;
  if (loader_.has_read_result()) {
    apply_read_result();
  }
  if (current_time >= tick_time_) {
    handle_tick();
  }
  checkpointer_.write_encoded_checkpoint();
  collect_border_snapshot();
  update_leadership();
  advance_watermark();
  // Borders go before the next entry: a snapshot needs a head state without staged records.
  update_borders();
  route_commands();
  if (leader_) {
    leader_->append_next_entry(wall_time, current_time);
  }
  queries_.process_queries(current_time);
  flush_peer_messages();
  agent_publisher_.publish_updates(
      {.is_ready = is_ready_, .is_leader_unreachable = election_.is_isolated(current_time)},
      current_time);
  commands_.complete_commands(log_, get_leader_term(), election_.is_isolated(current_time),
                              current_time);
  loader_.start_read(current_time);
  reads_.complete_reads(is_ready_ ? get_leader_term() : 0, to_revision(store_status_.local_head),
                        current_time);
}

MonotonicTime ControllerCore::get_next_deadline() const {
  if (has_new_input_ || agent_publisher_.has_pending_updates()) {
    return current_time_;
  }
  const MonotonicTime batch_time = leader_ ? leader_->get_next_deadline() : kNoDeadline;
  // A batch that is overdue is waiting for the watermark, which only an input or a tick advances.
  return std::min(tick_time_, batch_time > current_time_ ? batch_time : kNoDeadline);
}

void ControllerCore::handle_tick() {
  tick_time_ = current_time_ + kTickInterval;
  peers_.request_broadcast();
  agent_publisher_.check_pools(current_time_);
  borders_.remove_departed_borders(log_.get_head_state(), current_time_);
  hosts_.remove_undeclared_hosts(log_.get_head_state().get_resources());
  election_.record_border_reach(
      ClusterView{log_, peers_, borders_, hosts_}.has_better_connected_peer(current_time_),
      current_time_);
  if (leader_) {
    leader_->get_writer().retry_append();
    if (log_.get_revealed_revision().epoch == leader_->get_epoch()) {
      checkpointer_.start_checkpoint_if_due(log_.get_revealed_state());
    }
  }
  // An entry that has not arrived within a tick was lost, or its leader died before pushing it.
  if (log_.get_committed_revision().is_before(announced_revision_)) {
    loader_.request_read();
  }
  announced_revision_ = to_revision(store_status_.local_head);
  for (const Peer& peer : peers_.get_peers()) {
    const Revision revision = from_proto(peer.status.committed_revision());
    if (peer.is_reachable(current_time_) && announced_revision_.is_before(revision)) {
      announced_revision_ = revision;
    }
  }
}

void ControllerCore::update_leadership() {
  election_.update_timers(leader_ != nullptr, log_.get_committed_revision(), current_time_);
  if (leader_) {
    const auto& append_time = leader_->get_writer().get_append_time();
    if (election_.is_in_minority(current_time_)) {
      step_down("no majority of the controllers is reachable");
    } else if (append_time && current_time_ - *append_time > kAppendTimeout) {
      step_down("the store does not complete an append");
      election_.defer_takeover(current_time_);
    } else if (election_.take_handover_request(current_time_)) {
      step_down("another controller hears more borders");
    }
  } else if (election_.should_take_over(store_status_, current_time_)) {
    leader_ = std::make_unique<Leader>(Leader::Dependencies{
        options_, ClusterView{log_, peers_, borders_, hosts_}, loader_, history_, override_, log_,
        store_, output_, random_,
        [this](HostId host_id) { return get_host_status(host_id).has_current_config; }});
    for (HostRequestQueue& queue = forwarder_.get_queue(); !queue.is_empty();) {
      leader_->add_host_request(queue.take_request(), current_time_);
    }
    ++takeover_count_;
    peers_.request_broadcast();
  }
}

void ControllerCore::handle_writer_outcome(LogWriter::Outcome outcome) {
  if (outcome == LogWriter::Outcome::Conflict) {
    step_down("the log head changed");
  } else if (outcome == LogWriter::Outcome::Committed) {
    leader_->handle_commit(current_time_);
    if (const RetainedEntry* entry = log_.find_entry(log_.get_committed_revision().sequence)) {
      for (Peer& peer : peers_.get_peers()) {
        peer.outbox.add_entries(entry->bytes);
      }
    }
    peers_.request_broadcast();
  }
}

void ControllerCore::step_down(std::string_view reason) {
  if (leader_->is_established()) {
    output_.log_event(fmt::format("no longer leading: {}", reason));
  }
  leader_.reset();
  log_.discard_staged_records();
  loader_.request_read();
  peers_.request_broadcast();
}

void ControllerCore::advance_watermark() {
  if (!loader_.is_loaded()) {
    is_ready_ = false;
    return;
  }
  if (log_.get_committed_revision().epoch == loader_.get_epoch() &&
      log_.get_revealed_revision() != log_.get_committed_revision()) {
    const bool may_reduce_durability =
        is_leader() && leader_->find_revoker()->get_witnesses().may_reduce_durability();
    has_new_input_ |=
        !log_.publish_entries(compute_watermark(log_, to_revision(store_status_.local_head), peers_,
                                                borders_, may_reduce_durability, current_time_));
  }
  is_ready_ = log_.get_revealed_revision().epoch == loader_.get_epoch() &&
              !log_.get_revealed_revision().is_before(loader_.get_loaded_revision());
}

void ControllerCore::update_borders() {
  // A leader may not have noticed yet that its own member seeds a cold start.
  const bool runs_fences = is_leader() && store_status_.requested_epoch_promise == 0;
  const BorderAnnouncement announcement{
      .round_token = runs_fences ? leader_->find_revoker()->get_barrier().get_round_token()
                                 : store_status_.round_token,
      .promised_epoch = store_status_.requested_epoch_promise,
      .awaits_durability =
          is_leader() && needs_border_durability(log_, to_revision(store_status_.local_head),
                                                 peers_, current_time_)};
  std::vector<HostId> silent_host_ids;
  if (is_leader()) {
    silent_host_ids =
        leader_->find_revoker()->get_silence_monitor().take_hosts_to_echo(current_time_);
  }
  border_publisher_.publish_updates(is_leader(), announcement, silent_host_ids, current_time_);
}

void ControllerCore::route_commands() {
  const auto send_command = [this](const proto::Command& command) {
    if (leader_ && leader_->get_term() == command.leader_term()) {
      leader_->get_commands().add_command(options_.name, command, current_time_);
    } else if (Peer* leader = find_leader_peer()) {
      proto::Command& forwarded = *leader->outbox.add_commands() = command;
      forwarded.set_needs_confirmation(true);
      leader->needs_flush = true;
    }
  };
  commands_.send_commands(get_leader_term(), send_command, current_time_);
  if (!leader_) {
    return;
  }
  for (RoutedResult& routed_result : leader_->get_commands().take_results()) {
    if (Peer* origin = peers_.find_peer(routed_result.origin)) {
      *origin->outbox.add_command_results() = std::move(routed_result.result);
      origin->needs_flush = true;
    } else {
      commands_.handle_result(std::move(routed_result.result));
    }
  }
}

void ControllerCore::flush_peer_messages() {
  if (Peer* leader = find_leader_peer()) {
    forwarder_.forward_requests(*leader, message_sequence_ + 1);
  }
  if (!peers_.has_pending_messages()) {
    return;
  }
  proto::PeerStatus status = make_peer_status();
  status.set_message_sequence(++message_sequence_);
  const Duration grace_period = leader_ ? leader_->get_commands().take_grace_period() : 0s;
  if (grace_period > 0s) {
    peers_.start_grace_period(grace_period, current_time_);
    status.set_grace_period_ms(to_milliseconds(grace_period));
    peers_.request_broadcast();
  }
  peers_.flush_messages(status, output_);
}

Peer* ControllerCore::find_leader_peer() {
  const Peer* leader = peers_.find_leader(current_time_);
  return leader != nullptr ? peers_.find_peer(leader->name) : nullptr;
}

std::uint64_t ControllerCore::get_leader_term() const {
  const Peer* peer = peers_.find_leader(current_time_);
  const std::uint64_t logged_term = log_.get_head_state().get_leader().term();
  return is_leader() || (peer != nullptr && peer->status.leader_term() == logged_term) ? logged_term
                                                                                       : 0;
}

}  // namespace blocknat::controller
