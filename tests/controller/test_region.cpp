#include "tests/controller/test_region.h"

#include "base/check.h"
#include "base/default_ports.h"
#include "controller/log/hash_chain.h"
#include "state/features.h"
#include "state/resources/defaults.h"
#include "state/resources/underlay.h"

namespace blocknat::controller {
namespace {

constexpr Duration kStep = 10ms;
constexpr std::size_t kControllerCount = 3;
constexpr std::size_t kHostCount = 4;

std::string make_name(const char* kind, std::size_t index) {
  return fmt::format("{}-{}", kind, index);
}

proto::ApplyRequest make_manifest(std::size_t border_count) {
  proto::ApplyRequest manifest;
  manifest.mutable_settings()->set_host_timeout_ms(to_milliseconds(kHostTimeout));
  for (const auto& [name, address] : {std::pair("shop", kShopAddress), {"bank", kBankAddress}}) {
    proto::Gateway& gateway = *manifest.add_gateways() = make_default_gateway();
    gateway.set_name(name);
    gateway.set_tenant(name);
    gateway.add_addresses(address.get_value());
    gateway.set_udp_timeout_ms(5000);
    gateway.set_icmp_timeout_ms(4000);
    gateway.set_reuse_delay_ms(3000);
  }
  for (std::size_t index = 0; index < border_count; ++index) {
    declare_node(*manifest.add_borders(), make_name("border", index),
                 {Ipv4Address(10, 1, index, 1), kTunnelPort});
  }
  for (std::size_t index = 0; index < kHostCount; ++index) {
    declare_node(*manifest.add_hosts(), make_name("host", index),
                 {Ipv4Address(10, 2, index, 1), kTunnelPort});
    proto::Vm& vm = *manifest.add_vms();
    vm.set_name(make_name("vm", index));
    vm.set_host(make_name("host", index));
    vm.set_gateway(index < 2 ? "shop" : "bank");
    vm.set_address(Ipv4Address(10, 0, index, 5).get_value());
    vm.set_interface("vnet0");
  }
  return manifest;
}

store::AppendRequest make_old_takeover_entry() {
  proto::LogEntry entry;
  entry.set_format_version(kLogFormatVersion);
  entry.set_epoch(1);
  entry.set_sequence(1);
  entry.add_records()->mutable_takeover()->set_term(1);
  store::AppendRequest request{.entry = entry.SerializeAsString()};
  request.new_head = to_log_head(decode_entry(request.entry)->revision);
  return request;
}

proto::NodeVersion make_version(const TestRegion& region, const std::string& name) {
  proto::NodeVersion version = make_node_version();
  if (region.old_nodes.contains(name)) {
    version.set_features(region.old_node_features);
  }
  return region.unsupported_nodes.contains(name) ? proto::NodeVersion() : version;
}

}  // namespace

void TestAgent::request_blocks(std::uint32_t gateway_id, std::uint32_t block_count) {
  report.clear_demands();
  proto::BlockDemand& demand = *report.add_demands();
  demand.set_gateway_id(gateway_id);
  demand.set_desired_blocks(block_count);
  demand.set_required_blocks(block_count);
}

std::size_t TestAgent::count_probations() const {
  return std::ranges::count_if(view.get_leases(),
                               [](const auto& entry) { return entry.second.needs_probation(); });
}

void TestAgent::release_all_leases() {
  report.clear_demands();
  for (const auto& [lease_id, lease] : view.get_leases()) {
    proto::ReleasedLease& released = *report.add_released_leases();
    released.set_lease_id(lease.lease_id());
    released.set_address(lease.address());
    released.set_first_port(lease.first_port());
  }
}

/// One controller process: its core, its store client and its queue of inputs.
class TestRegion::Node : public ControllerOutput, public store::LogStore {
 public:
  Node(TestRegion& region, const ControllerOptions& options)
      : core(options, *this, *this, region.current_time_), region_(region), name_(options.name) {}

  void run_step() {
    if (!region_.storeless_controllers.contains(name_)) {
      core.handle_store_status({.epoch = region_.log.epoch, .local_head = region_.log.get_head()},
                               get_time());
    }
    if (!region_.delayed_senders.contains(name_)) {
      for (const auto& [peer, message] : std::exchange(delayed_messages_, {})) {
        send_peer_message(peer, message);
      }
    }
    for (const auto& input : std::exchange(inputs_, {})) {
      input();
    }
    WallTime wall_time = region_.wall_clock_error;
    wall_time.unix_ms += to_milliseconds(get_time().time_since_epoch());
    core.handle_timeout(get_time(), wall_time);
  }

  bool reaches_border(const TestBorder& border) const {
    return !border.unreachable_controllers.contains(name_);
  }

  void send_agent_update(SessionId session_id, const proto::AgentUpdate& update) override {
    region_.deliver_agent_update(session_id, update);
  }
  void send_border_update(SessionId session_id, const proto::BorderUpdate& update) override {
    if (TestBorder& border = region_.borders.at(session_id - 1); reaches_border(border)) {
      region_.deliver_border_update(border, update);
    }
  }
  void send_peer_message(const std::string& peer,
                         const proto::PeerMessage& original_message) override {
    if (region_.delayed_senders.contains(name_)) {
      delayed_messages_.emplace_back(peer, original_message);
      return;
    }
    proto::PeerMessage message = original_message;
    *message.mutable_status()->mutable_node_version() = make_version(region_, name_);
    for (const auto& node : region_.nodes_) {
      if (node && node->name_ == peer && !region_.disconnected_receivers.contains(peer)) {
        node->inputs_.emplace_back([target = node.get(), name = name_, message] {
          target->core.handle_peer_message(name, message, target->get_time());
        });
      }
    }
  }
  void run_fence_command(std::uint64_t fence_id, const std::vector<std::string>& names) override {
    region_.fenced_borders = names;
    inputs_.emplace_back([this, fence_id] {
      core.handle_fence_result(fence_id, region_.fence_command_succeeds, get_time());
    });
  }

  void append_entry(store::RequestId request_id, store::AppendRequest request) override {
    TestLog& shared_log = region_.log;
    if (shared_log.accepts_appends && request.expected_head == shared_log.get_head() &&
        request.new_head.epoch == shared_log.epoch) {
      shared_log.entries.push_back(request);
    }
    auto outcome = request.new_head == shared_log.get_head() ? store::AppendOutcome::Committed
                                                             : store::AppendOutcome::Conflict;
    if (!shared_log.accepts_appends) {
      outcome = store::AppendOutcome::Unknown;
    } else if (shared_log.unknown_outcome_count > 0) {
      --shared_log.unknown_outcome_count;
      outcome = store::AppendOutcome::Unknown;
    }
    inputs_.emplace_back([=, this] { core.handle_append_result(request_id, outcome, get_time()); });
  }
  void read_log(store::RequestId request_id, std::uint64_t after_sequence) override {
    if (region_.storeless_controllers.contains(name_)) {
      inputs_.emplace_back([=, this] { core.handle_read_result(request_id, {}, get_time()); });
      return;
    }
    const TestLog& shared_log = region_.log;
    store::ReadResult result{.epoch = shared_log.epoch,
                             .forced_epoch = shared_log.forced_epoch,
                             .head = shared_log.get_head()};
    if (shared_log.checkpoint && shared_log.checkpoint->sequence > after_sequence) {
      result.checkpoint = shared_log.checkpoint;
      after_sequence = shared_log.checkpoint->sequence;
    }
    for (std::size_t index = after_sequence; index < shared_log.entries.size(); ++index) {
      result.entries.push_back(shared_log.entries[index].entry);
    }
    inputs_.emplace_back([=, this] { core.handle_read_result(request_id, result, get_time()); });
  }
  void write_checkpoint(store::RequestId /*request_id*/, std::uint64_t /*epoch*/,
                        std::uint64_t sequence, std::shared_ptr<const std::string> data) override {
    region_.log.checkpoint = store::Checkpoint{sequence, *data};
    inputs_.emplace_back([this] { core.handle_checkpoint_result(); });
  }

  ControllerCore core;
  bool is_paused = false;

 private:
  MonotonicTime get_time() const { return region_.current_time_; }

  TestRegion& region_;
  std::string name_;
  std::vector<std::function<void()>> inputs_;
  std::vector<std::pair<std::string, proto::PeerMessage>> delayed_messages_;
};

TestRegion::TestRegion(bool is_old_release, std::size_t border_count)
    : manifest(make_manifest(border_count)),
      agents(kHostCount),
      borders(border_count),
      nodes_(kControllerCount) {
  if (is_old_release) {
    log.entries.push_back(make_old_takeover_entry());
    for (std::size_t index = 0; index < kHostCount; ++index) {
      old_nodes.insert(
          {make_name("controller", index), make_name("border", index), make_name("host", index)});
    }
  }
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    start_controller(index);
  }
  for (std::size_t index = 0; index < border_count; ++index) {
    restart_border_empty(index);
  }
  for (std::size_t index = 0; index < kHostCount; ++index) {
    restart_agent(index, /*proves_predecessor_dead=*/false);
  }
  const CommandOutcome outcome = apply_request(manifest);
  BLOCKNAT_CHECK(outcome.has_value(), "{}", outcome.error().message());
  run_for(500ms);
}

TestRegion::~TestRegion() = default;

void TestRegion::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool TestRegion::run_until(const std::function<bool()>& predicate, Duration timeout) {
  for (const MonotonicTime deadline = current_time_ + timeout; current_time_ < deadline;) {
    run_step();
    if (predicate()) {
      return true;
    }
  }
  return false;
}

CommandOutcome TestRegion::run_command(const std::function<void(CommandCallback)>& submit) {
  std::optional<CommandOutcome> outcome;
  submit([&](CommandOutcome result) { outcome = std::move(result); });
  run_until([&] { return outcome.has_value(); }, kCommandTimeout + 1s);
  return outcome.value();
}

CommandOutcome TestRegion::apply_request(const proto::ApplyRequest& request,
                                         std::size_t controller_index) {
  return run_command([&](CommandCallback callback) {
    get_controller(controller_index).submit_apply(request, std::move(callback), {});
  });
}

CommandOutcome TestRegion::confirm_down(const std::vector<std::string>& names) {
  return run_command([&](CommandCallback callback) {
    get_controller(1).confirm_borders_down(names, std::move(callback), {});
  });
}

CommandOutcome TestRegion::confirm_zone_down(const std::string& zone) {
  return run_command([&](CommandCallback callback) {
    get_controller(1).confirm_zone_down(zone, std::move(callback), {});
  });
}

bool TestRegion::restore_backup(ClusterState backup, std::size_t controller_index) {
  ControllerCore& controller = get_controller(controller_index);
  std::optional<bool> is_history_known;
  controller.await_current_state([&](bool is_current) {
    is_history_known = controller.prepare_override(is_current, &backup);
  });
  run_until([&] { return is_history_known.has_value(); }, 2s);
  run_for(2 * kStep);
  const store::RestoredLog restored = encode_restored_log(backup);
  log.entries.assign(restored.contents.head.sequence, {.new_head = restored.contents.head});
  log.checkpoint = {restored.contents.head.sequence, restored.checkpoint};
  log.epoch = log.forced_epoch = log.epoch + 100;
  return is_history_known.value();
}

bool TestRegion::lease_blocks(std::size_t host_index, std::uint32_t block_count, Duration timeout) {
  TestAgent& agent = agents[host_index];
  agent.request_blocks(host_index < 2 ? 1 : 2, block_count);
  const auto is_granted = [&] {
    // Only blocks that need probation are granted beyond the demand.
    return agent.get_lease_count() >= block_count &&
           agent.get_lease_count() - agent.count_probations() <= block_count;
  };
  return run_until(is_granted, timeout);
}

void TestRegion::start_controller(std::size_t index) {
  nodes_[index] = std::make_unique<Node>(
      *this, ControllerOptions{.name = make_name("controller", index),
                               .controller_names = {"controller-0", "controller-1", "controller-2"},
                               .seed = ++last_id_,
                               .has_fence_command = true,
                               .max_entries_per_checkpoint = max_entries_per_checkpoint,
                               .task_runner = task_runner});
}

void TestRegion::kill_controller(std::size_t index) {
  nodes_[index].reset();
}

void TestRegion::set_controller_paused(std::size_t index, bool is_paused) {
  nodes_[index]->is_paused = is_paused;
}

void TestRegion::restart_agent(std::size_t index, bool proves_predecessor_dead) {
  TestAgent& agent = agents[index];
  const std::uint64_t previous_nonce = agent.report.process_nonce();
  agent = {.name = make_name("host", index),
           .session_id = ++last_id_,
           .controller_index = index % kControllerCount};
  agent.report.set_process_nonce(++last_id_);
  agent.report.set_dead_process_nonce(proves_predecessor_dead ? previous_nonce : 0);
}

void TestRegion::restart_border_empty(std::size_t index) {
  borders[index] = {.name = make_name("border", index)};
  borders[index].report.set_boot_id(++last_id_);
}

ControllerCore& TestRegion::get_controller(std::size_t index) {
  return nodes_[index]->core;
}

std::size_t TestRegion::get_leader_index() {
  const auto leader = std::ranges::find_if(
      nodes_, [](const auto& node) { return node && !node->is_paused && node->core.is_leader(); });
  BLOCKNAT_CHECK(leader != nodes_.end());
  return leader - nodes_.begin();
}

bool TestRegion::has_alert(const std::string& name) {
  return std::ranges::count(get_leader().get_cluster_status().alerts, name, &Alert::name) != 0;
}

void TestRegion::run_step() {
  current_time_ += kStep;
  for (TestAgent& agent : agents) {
    send_agent_report(agent);
  }
  for (std::size_t index = 0; index < borders.size(); ++index) {
    send_border_report(index);
  }
  for (const auto& node : nodes_) {
    if (node && !node->is_paused) {
      node->run_step();
    }
  }
}

void TestRegion::send_agent_report(TestAgent& agent) {
  const auto& node = nodes_[agent.controller_index];
  if (agent.is_connected && node && !node->is_paused) {
    agent.report.set_report_sequence(agent.report.report_sequence() + 1);
    agent.view.fill_report(agent.report);
    *agent.report.mutable_node_version() = make_version(*this, agent.name);
    for (proto::BlockDemand& demand : *agent.report.mutable_demands()) {
      const auto& vms = agent.view.get_config().vms();
      if (demand.vm_id() == 0 && !vms.empty()) {
        demand.set_vm_id(vms[0].attachment_id());
      }
    }
    node->core.handle_agent_report(agent.session_id, agent.name, agent.report, current_time_);
  }
}

void TestRegion::send_border_report(std::size_t index) {
  TestBorder& border = borders[index];
  proto::BorderReport& report = border.report;
  report.set_report_sequence(report.report_sequence() + 1);
  *report.mutable_node_version() = make_version(*this, border.name);
  *report.mutable_applied_revision() =
      to_proto(border.reported_revision.value_or(border.follower.get_revision()));
  *report.mutable_replaced_state() =
      border.follower.describe_replaced_state(report.boot_id()).value_or(proto::StateSummary());
  if (border.syncs_disk) {
    *report.mutable_durable_revision() = report.applied_revision();
  }
  if (border.syncs_disk && border.reaches_witnesses) {
    *report.mutable_witnessed_marker() =
        border.follower.get_state().get_witness_marker().position();
  }
  report.mutable_liveness()->mutable_heard_host_ids()->Assign(border_heard_hosts.begin(),
                                                              border_heard_hosts.end());
  for (const auto& node : nodes_) {
    if (border.is_connected && node && !node->is_paused && node->reaches_border(border)) {
      node->core.handle_border_report(index + 1, border.name, report, current_time_);
    }
  }
  report.mutable_liveness()->clear_forwarding_host_ids();
}

void TestRegion::deliver_agent_update(SessionId session_id, const proto::AgentUpdate& update) {
  const auto agent = std::ranges::find(agents, session_id, &TestAgent::session_id);
  if (agent == agents.end() || !agent->is_connected || !agent->receives_updates) {
    return;
  }
  agent->last_update = update;
  if (!agent->view.apply_update(update) || update.status() != proto::AgentUpdate::OK) {
    return;
  }
  agent->full_update_count += update.base_lease_digest() == 0 || update.has_config() ? 1 : 0;
  if (update.process_nonce() == agent->report.process_nonce()) {
    agent->report.set_incarnation(update.incarnation());
    agent->report.clear_expected_incarnation();
  } else if (agent->report.incarnation() == 0) {
    agent->report.set_expected_incarnation(update.incarnation());
  }
}

void TestRegion::deliver_border_update(TestBorder& border, const proto::BorderUpdate& update) {
  if (!border.is_connected || !border.receives_updates) {
    return;
  }
  border.was_durability_requested |= update.awaits_durability();
  for (const std::uint32_t host_id : update.silent_host_ids()) {
    if (forwarding_hosts.contains(host_id)) {
      border.report.mutable_liveness()->add_forwarding_host_ids(host_id);
    }
  }
  StateChanges changes;
  if (!update.snapshot().empty()) {
    border.snapshot_count += border.follower.apply_snapshot(update.snapshot(), changes).value();
  }
  for (const std::string& entry : update.entries()) {
    BLOCKNAT_CHECK(border.follower.apply_entry(entry, changes).has_value());
  }
  if (update.confirmed_boot_id() == border.report.boot_id() &&
      !border.follower.get_revision().is_before(from_proto(update.confirmed_head()))) {
    border.report.set_caught_up(true);
    border.follower.set_confirmed(true);
  }
  if (update.round_token() != 0 && border.answers_second_round) {
    border.report.set_round_token(update.round_token());
  }
}

}  // namespace blocknat::controller
