#pragma once

#include <deque>
#include <optional>
#include <set>

#include "tests/border/test_region.h"

namespace blocknat::border {

/// One border with its disk and its unsent outputs.
struct TestBorder final : BorderOutputs {
  void send_report(const proto::BorderReport& report) override { last_report = report; }
  void send_gossip(const std::string& peer_name, const proto::GossipMessage& message) override {
    gossip_queue.emplace_back(peer_name, message);
  }
  void write_state(StateWrite write) override { pending_write = std::move(write); }
  TaskRunner& get_task_runner() override { return *task_runner; }
  void mirror_forwarding(bool is_forwarding) override { is_mirror_forwarding = is_forwarding; }

  /// Null while the process is down.
  std::unique_ptr<BorderCore> core;
  std::string disk;
  /// Takes effect at the next start.
  TaskRunner* task_runner = &TaskRunner::get_inline_runner();
  /// See BorderConfig.
  Ipv4Address underlay_address;
  std::optional<StateWrite> pending_write;
  proto::BorderReport last_report;
  std::vector<std::pair<std::string, proto::GossipMessage>> gossip_queue;
  bool is_mirror_forwarding = false;

  bool reaches_controller = true;
  bool reaches_peers = true;
  /// The names of the peers that this border's gossip does not reach.
  std::set<std::string> unreachable_peers;
  bool reaches_witnesses = true;
  /// Out of 10.
  int answered_echo_count = 10;
  bool is_disk_working = true;
};

/// Border cores on a virtual clock, with a scripted controller.
class BorderTier {
 public:
  /// Returns once every border has caught up with a log that leases kBlock to host 1.
  explicit BorderTier(std::size_t border_count, std::uint32_t host_count = 2)
      : log(border_count, host_count), borders(border_count) {
    log.grant_blocks(HostId(1), {kBlock});
    restart_all_borders();
    run_for(1s);
  }

  void restart_border(std::size_t index) {
    TestBorder& border = borders[index];
    border.pending_write.reset();
    border.last_report.Clear();
    border.is_mirror_forwarding = false;
    border.core = std::make_unique<BorderCore>(
        BorderConfig{get_border_name(index), ++last_boot_id_, kPermitDuration,
                     border.underlay_address, /*snapshot_chunk_bytes=*/64},
        border.disk, border, time);
  }

  void restart_all_borders() {
    for (std::size_t index = 0; index < borders.size(); ++index) {
      restart_border(index);
    }
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = time + duration; time < end_time; time += 5ms) {
      for (std::size_t index = 0; index < borders.size(); ++index) {
        if (borders[index].core) {
          step_border(borders[index]);
          deliver_gossip(index);
        }
      }
    }
  }

  BorderCore& get_core(std::size_t index) { return *borders[index].core; }

  bool is_forwarding_at_head(std::size_t index) {
    return get_core(index).is_forwarding() &&
           get_core(index).get_state().get_revision() == log.get_state().get_revision() &&
           get_core(index).get_installed_table().get_digest() ==
               log.get_state().get_leases().get_digest();
  }

  TestLog log;
  std::deque<TestBorder> borders;
  MonotonicTime time{100s};
  bool is_controller_up = true;
  /// The hosts with IDs up to this one answer witness queries, with the log's marker.
  std::uint32_t running_witness_count = 0;
  Duration witness_contact_age{};

 private:
  void step_border(TestBorder& border) const {
    BorderCore& core = *border.core;
    core.get_shared_state().start_echo_round(10);
    for (int count = 0; count < border.answered_echo_count; ++count) {
      core.get_shared_state().record_echo(HostId(count + 1));
    }
    core.get_shared_state().finish_echo_round();
    if (border.reaches_witnesses) {
      answer_witness_queries(core.get_shared_state().get_witness_mailbox());
    }
    if (time >= core.get_next_deadline()) {
      core.handle_timeout(time);
    }
    if (const auto write = std::exchange(border.pending_write, std::nullopt)) {
      if (border.is_disk_working) {
        border.disk = (write->replaces_file ? "" : border.disk) + write->encode_bytes();
      }
      core.handle_write_completion(border.is_disk_working, time);
    }
    if (is_controller_up && border.reaches_controller) {
      proto::BorderUpdate update =
          log.make_update(border.last_report.applied_revision().sequence());
      *update.mutable_confirmed_head() = update.head();
      update.set_confirmed_boot_id(border.last_report.boot_id());
      BLOCKNAT_CHECK(core.handle_update(update, time).has_value());
    }
  }

  void answer_witness_queries(WitnessMailbox& mailbox) const {
    const Revision marker = from_proto(log.get_state().get_witness_marker().position());
    for (const auto& [destination, query] : mailbox.take_queries()) {
      if (query.host_id.get_value() <= running_witness_count) {
        mailbox.post_reply({destination.address,
                            {.host_id = query.host_id,
                             .token = query.token,
                             .marker = marker.get_position(),
                             .contact_age = witness_contact_age}});
      }
    }
  }

  void deliver_gossip(std::size_t sender_index) {
    for (const auto& [name, message] : std::exchange(borders[sender_index].gossip_queue, {})) {
      TestBorder& recipient = borders[std::stoul(name.substr(name.find('-') + 1))];
      if (recipient.core && recipient.reaches_peers && borders[sender_index].reaches_peers &&
          !borders[sender_index].unreachable_peers.contains(name)) {
        BLOCKNAT_CHECK(recipient.core->handle_gossip(get_border_name(sender_index), message, time)
                           .has_value());
      }
    }
  }

  std::uint64_t last_boot_id_ = 0;
};

}  // namespace blocknat::border
