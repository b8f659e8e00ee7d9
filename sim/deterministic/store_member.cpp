#include "sim/deterministic/store_member.h"

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {
namespace {

void replace_entries(const store::RestoredLog& source, MemberLog& log) {
  const store::SeedContents& contents = source.contents;
  // Of the entries that a checkpoint covers, only the head and the border names are read.
  log.entries.assign(contents.head.sequence,
                     std::make_shared<const store::AppendRequest>(store::AppendRequest{
                         .new_head = contents.head, .border_names = contents.border_names}));
  log.checkpoint =
      std::make_shared<const store::Checkpoint>(contents.head.sequence, source.checkpoint);
}

}  // namespace

StoreMember::StoreMember(World& world, ControllerNode& node, StoreDisk& disk)
    : world_(world),
      node_(node),
      disk_(disk),
      recovery_({.name = node.get_name(),
                 .controller_names = world.list_controller_names(),
                 .random_seed = world.random(),
                 .promised_epoch = disk.promised_epoch},
                *this) {
  stop_member();
  node_.post(0s, [this] { poll_member(); });
}

void StoreMember::catch_up() {
  if (is_voting() && local_head_ != group_->get_log().get_head() && group_->has_quorum(node_)) {
    write_log(group_->get_log(), true);
  }
}

void StoreMember::broadcast_status(const proto::RecoveryStatus& status) {
  for (ControllerNode& peer : world_.controllers) {
    if (&peer != &node_) {
      world_.network.send_message(node_, peer, [&sender = node_, &peer, status] {
        peer.get_member().recovery_.handle_peer_status(sender.get_name(), status, peer.get_time());
        peer.get_member().publish_status();
      });
    }
  }
}

bool StoreMember::save_promise(std::uint64_t epoch) {
  disk_.promised_epoch = epoch;
  return true;
}

void StoreMember::stop_member() {
  ++stop_count_;
  leave_group();
  if (restored_log_) {
    restore_epoch_ = recovery_.get_promised_epoch();
  } else {
    finish_stopping();
  }
}

void StoreMember::restore_log(store::RestoredLog log) {
  if (restored_log_ || !recovery_.reaches_majority()) {
    node_.get_core().cancel_override();
    return;
  }
  restored_log_ = std::move(log);
  recovery_.request_override(kStartUnixMilliseconds, node_.get_time(),
                             restored_log_->contents.head.epoch);
  publish_status();
}

void StoreMember::continue_restore() {
  if (!restored_log_) {
    return;
  }
  if (!recovery_.requests_override() || recovery_.get_promised_epoch() != restore_epoch_) {
    recovery_.cancel_override();
    node_.get_core().cancel_override();
  } else if (recovery_.has_majority_promise()) {
    disk_.log = {.epoch = restore_epoch_, .forced_epoch = restore_epoch_};
    replace_entries(*restored_log_, *disk_.log);
    world_.lease_checker.accept_restore(restore_epoch_, restored_log_->contents.head);
  } else {
    return;
  }
  restored_log_.reset();
  finish_stopping();
}

void StoreMember::finish_stopping() {
  schedule_step([this] {
    recovery_.handle_member_stopped(
        disk_.log ? std::optional(disk_.log->get_position()) : std::nullopt, node_.get_time());
  });
}

void StoreMember::start_seed(std::uint64_t /*epoch*/, bool is_forced) {
  is_seed_forced_ = is_forced;
  seed_log_ = *disk_.log;
  extend_seed({});
}

void StoreMember::extend_seed(std::vector<store::AppendRequest> appends) {
  for (store::AppendRequest& append : appends) {
    world_.count_event("entries recovered from a border");
    seed_log_.entries.push_back(std::make_shared<const store::AppendRequest>(std::move(append)));
  }
  schedule_step([this] {
    store::SeedContents contents{.head = seed_log_.get_head()};
    if (!seed_log_.entries.empty()) {
      contents.border_names = seed_log_.entries.back()->border_names;
    }
    recovery_.handle_seed_ready(contents, node_.get_time());
  });
}

void StoreMember::replace_seed(std::shared_ptr<const store::RestoredLog> log) {
  world_.count_event("states recovered from a border");
  replace_entries(*log, seed_log_);
  extend_seed({});
}

bool StoreMember::adopt_seed() {
  MemberLog log = seed_log_;
  log.epoch = recovery_.get_promised_epoch();
  if (is_seed_forced_) {
    log.forced_epoch = log.epoch;
  }
  enter_group(
      world_.raft_groups.try_emplace(log.epoch, world_.network, world_.random, log).first->second);
  return true;
}

void StoreMember::start_join(std::uint64_t epoch, const std::string& sponsor_name) {
  const auto promote_learner = [=, this] {
    if (RaftGroup* group = find_group_to_join(epoch, sponsor_name)) {
      enter_group(*group);
      recovery_.handle_member_promoted(node_.get_time());
    }
  };
  schedule_step([=, this] {
    if (RaftGroup* group = find_group_to_join(epoch, sponsor_name)) {
      group->remove_voter(node_);
      schedule_step(promote_learner);
    }
  });
}

void StoreMember::schedule_step(Action step) {
  node_.post(world_.random.draw_duration(5ms, 200ms),
             [this, stop_count = stop_count_, step = std::move(step)] {
               if (stop_count == stop_count_) {
                 step();
                 publish_status();
               }
             });
}

RaftGroup* StoreMember::find_group_to_join(std::uint64_t epoch, const std::string& sponsor_name) {
  const Node& sponsor = find_node(world_.controllers, sponsor_name);
  RaftGroup& group = world_.raft_groups.at(epoch);
  if (world_.network.are_connected(node_, sponsor) && group.has_quorum(sponsor)) {
    return &group;
  }
  recovery_.handle_member_failure(node_.get_time());
  return nullptr;
}

void StoreMember::enter_group(RaftGroup& group) {
  world_.trace("{} votes in epoch {} from sequence {}", node_.get_name(), group.get_log().epoch,
               group.get_log().entries.size());
  group_ = &group;
  group.add_voter(node_, std::bind_front(&StoreMember::write_log, this));
  write_log(group.get_log(), true);
}

void StoreMember::leave_group() {
  if (is_voting()) {
    std::exchange(group_, nullptr)->stop_voter(node_);
  }
  local_head_ = {};
}

void StoreMember::write_log(const MemberLog& log, bool is_committed) {
  disk_.log = log;
  if (is_committed) {
    local_head_ = log.get_head();
    node_.post(0s, [this] { publish_status(); });
  }
}

void StoreMember::poll_member() {
  node_.post(50ms, [this] { poll_member(); });
  catch_up();
  if (is_voting()) {
    recovery_.handle_member_health(group_->has_quorum(node_), node_.get_time());
  }
  recovery_.handle_recovery_reports(node_.get_core().get_recovery_reports(), node_.get_time());
  publish_status();
}

void StoreMember::publish_status() {
  continue_restore();
  const store::StoreStatus status = recovery_.get_store_status(local_head_, false);
  if (status.wait_reason != status_.wait_reason && !status.wait_reason.empty()) {
    world_.trace("{}: {}", node_.get_name(), status.wait_reason);
  }
  if (std::exchange(status_, status) != status) {
    node_.get_core().handle_store_status(status, node_.get_time());
  }
}

}  // namespace blocknat::deterministic
