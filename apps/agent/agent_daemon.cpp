#include "apps/agent/agent_daemon.h"

#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>

#include "agent_runtime/arena_preparer.h"
#include "agent_runtime/handover.h"
#include "agent_runtime/monitoring.h"
#include "base/version.h"
#include "io/clock.h"
#include "io/entropy.h"
#include "state/resources/underlay.h"

namespace blocknat::agent {
namespace {

/// `inherited_descriptor` is -1 if there is none.
Result<std::unique_ptr<DatagramSocket>> open_socket(const DatagramSocketOptions& options,
                                                    int inherited_descriptor) {
  if (inherited_descriptor < 0) {
    return DatagramSocket::open(options);
  }
  auto socket = DatagramSocket::adopt(duplicate_descriptor(inherited_descriptor), options);
  if (socket && (*socket)->get_local_endpoint() != options.local) {
    return DatagramSocket::open(options);
  }
  return socket;
}

}  // namespace

template <typename Handler, typename... Arguments>
void AgentDaemon::call_core(Handler handler, const Arguments&... arguments) {
  std::invoke(handler, *core_, arguments..., get_monotonic_time());
  apply_core_changes();
}

void AgentDaemon::apply_core_changes() {
  if (fast_path_driver_) {
    fast_path_driver_->apply_core_changes(get_monotonic_time());
  }
  if (uplink_sampler_) {
    uplink_sampler_->check_traffic(core_->get_last_event_time());
  }
  core_timer_.set_deadline(core_->get_next_deadline());
}

void AgentDaemon::handle_device_packets(VmId vm_id,
                                        std::span<const std::span<std::uint8_t>> packets) {
  if (fast_path_) {
    fast_path_->refresh_vm(vm_id);
  }
  call_core(&AgentCore::handle_device_packets, vm_id, packets);
}

void AgentDaemon::handle_device_loss(VmId vm_id) {
  if (fast_path_) {
    fast_path_->disable_vm(vm_id);
  }
  call_core(&AgentCore::handle_device_loss, vm_id);
}

Result<std::unique_ptr<AgentDaemon>> AgentDaemon::start(
    EventLoop& loop, Configuration configuration, const proto::HandoverProcess* inherited_state) {
  if (inherited_state != nullptr &&
      inherited_state->core().format_version() != AgentCore::kHandoverFormatVersion) {
    return make_error(
        "cannot take over from an agent with handover format_version={}, expected {}: the oldest "
        "release that upgrades live is {}",
        inherited_state->core().format_version(), AgentCore::kHandoverFormatVersion,
        kOldestLiveRelease);
  }
  std::unique_ptr<AgentDaemon> daemon(new AgentDaemon(loop, std::move(configuration)));
  BLOCKNAT_RETURN_IF_ERROR(daemon->initialize(inherited_state));
  return daemon;
}

AgentDaemon::AgentDaemon(EventLoop& loop, Configuration configuration)
    : loop_(loop),
      configuration_(std::move(configuration)),
      send_workers_(configuration_.worker_count),
      devices_(loop,
               {configuration_.data_directory, configuration_.underlay.address,
                configuration_.translator.vm_mtu},
               {.on_packets = std::bind_front(&AgentDaemon::handle_device_packets, this),
                .on_loss = std::bind_front(&AgentDaemon::handle_device_loss, this),
                .on_guest_change = [this] { call_core(&AgentCore::handle_guest_change); },
                .request_confirmation =
                    [this](VmId vm_id) { call_core(&AgentCore::request_report, vm_id); },
                .save_owners =
                    [this](const proto::FlowOwners& owners) {
                      if (memory_) {
                        memory_->save_flow_owners(owners);
                      }
                    },
                .send_packets = std::bind_front(&SendWorkers::send_packets, &send_workers_),
                .finish_sends = [this] { send_workers_.wait_until_idle(); }}),
      flow_log_(configuration_.flow_log_path),
      core_timer_(loop, [this] { call_core(&AgentCore::handle_timeout); }) {}

Status AgentDaemon::initialize(const proto::HandoverProcess* inherited_state) {
  BLOCKNAT_ASSIGN_OR_RETURN(
      updater,
      CredentialUpdater::start(loop_, {configuration_.credentials.front()},
                               configuration_.controllers, configuration_.underlay.address));
  credential_updater_ = std::move(updater);
  BLOCKNAT_ASSIGN_OR_RETURN(lock, inherited_state
                                      ? duplicate_descriptor(inherited_state->lock_descriptor())
                                      : HostLock::lock_directory(configuration_.data_directory));
  BLOCKNAT_RETURN_IF_ERROR(open_sockets(inherited_state));
  configuration_.memory.owner_id = HostLock::identify_file(lock);
  BLOCKNAT_RETURN_IF_ERROR(open_memory(inherited_state));
  host_lock_.emplace(std::move(lock), configuration_.underlay,
                     memory_ ? memory_->get_location() : "private");
  BLOCKNAT_RETURN_IF_ERROR(create_core(inherited_state));
  BLOCKNAT_RETURN_IF_ERROR(start_fast_path(inherited_state != nullptr));
  if (!configuration_.link) {
    uplink_sampler_.emplace(loop_, *core_, configuration_.underlay.address,
                            configuration_.fair_sharing, [this] { apply_core_changes(); });
  }
  const MonitoredComponents components{*core_,
                                       *tunnel_socket_,
                                       socket_reader_,
                                       devices_,
                                       send_workers_,
                                       flow_log_,
                                       fast_path_driver_ ? &*fast_path_driver_ : nullptr,
                                       uplink_sampler_ ? &uplink_sampler_->get_sharing() : nullptr};
  BLOCKNAT_ASSIGN_OR_RETURN(server, start_monitoring_server(loop_, configuration_.metrics,
                                                            make_monitoring_handlers(components)));
  monitoring_server_ = std::move(server);
  if (inherited_state != nullptr) {
    const auto& lines = inherited_state->flow_log_lines();
    flow_log_.add_lines({lines.begin(), lines.end()});
    flow_counts_.import_counts(inherited_state->flow_counts());
  }
  watch_sockets();
  for (HostIndex index = 0; index < configuration_.credentials.size(); ++index) {
    start_session(index);
  }
  listen_for_peers();
  apply_core_changes();
  return {};
}

proto::HandoverProcess AgentDaemon::export_state() {
  proto::HandoverProcess state;
  *state.mutable_core() = core_->export_state(get_monotonic_time());
  apply_core_changes();
  state.set_lock_descriptor(host_lock_->get_descriptor());
  state.set_tunnel_descriptor(tunnel_socket_->get_descriptor());
  state.set_link_descriptor(link_socket_ ? link_socket_->get_descriptor() : -1);
  if (memory_) {
    state.set_memory_location(memory_->get_location());
    state.set_private_memory_descriptor(memory_->get_private_descriptor());
  }
  devices_.export_devices(state);
  send_workers_.wait_until_idle();
  state.set_flow_counts(flow_counts_.export_counts());
  flow_log_.close();
  for (std::string& line : flow_log_.list_unwritten_lines()) {
    state.add_flow_log_lines(std::move(line));
  }
  return state;
}

void AgentDaemon::stop_recording() {
  for (const auto& recorder : usage_recorders_) {
    recorder->stop_recording(fast_path_ && configuration_.fast_path_mode != fastpath::Mode::Off);
  }
}

Status AgentDaemon::open_sockets(const proto::HandoverProcess* inherited_state) {
  // On real networks each datagram is one standard Geneve frame, which a tc program can forward.
  const DatagramSocketOptions tunnel_options{
      .local = configuration_.underlay,
      .max_bundle_size = configuration_.link ? kMaxDatagramSize : 0,
      .offloads_segmentation = !configuration_.link,
      .counts_each_loss = true};
  BLOCKNAT_ASSIGN_OR_RETURN(
      tunnel,
      open_socket(tunnel_options, inherited_state ? inherited_state->tunnel_descriptor() : -1));
  tunnel_socket_ = std::move(tunnel);
  host_drops_.set_baseline(tunnel_socket_->query_loss_count());
  BLOCKNAT_ASSIGN_OR_RETURN(sender,
                            TunnelSender::create(*tunnel_socket_, tunnel_options, send_workers_));
  tunnel_sender_ = std::move(sender);
  if (configuration_.link) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        link, open_socket({.local = *configuration_.link},
                          inherited_state ? inherited_state->link_descriptor() : -1));
    link_socket_ = std::move(link);
  }
  return {};
}

Status AgentDaemon::open_memory(const proto::HandoverProcess* inherited_state) {
  const bool has_inherited_memory =
      inherited_state != nullptr && inherited_state->has_private_memory_descriptor();
  // Stand-in VMs need no BPF maps, unless those have the flows already.
  if (configuration_.link && (!has_inherited_memory || inherited_state->memory_location() ==
                                                           configuration_.memory.memory_file)) {
    configuration_.memory.pin_directory.clear();
  }
  if (configuration_.credentials.size() == 1) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        memory, AgentMemory::open(
                    configuration_.memory,
                    has_inherited_memory ? inherited_state->private_memory_descriptor() : -1));
    memory_ = std::move(memory);
    declaration_file_.emplace(loop_, configuration_.data_directory, "declaration",
                              configuration_.credentials.front().get_identity().name);
  }
  if (!memory_) {
    arena_preparer_ = start_arena_preparer();
  }
  if (has_inherited_memory &&
      (!memory_ || memory_->get_location() != inherited_state->memory_location())) {
    return make_error("a reload cannot move the flows out of memory_location={}",
                      inherited_state->memory_location());
  }
  if (configuration_.fast_path_mode == fastpath::Mode::On && memory_->get_pins() == nullptr) {
    return make_error("--fast-path on: {}", memory_->get_bpf_error());
  }
  if (configuration_.fast_path_mode == fastpath::Mode::Auto && memory_->get_pins() == nullptr) {
    spdlog::warn("forwarding in user space only: {}", memory_->get_bpf_error());
  }
  return {};
}

Status AgentDaemon::create_core(const proto::HandoverProcess* inherited_state) {
  std::vector<HostOptions> hosts;
  for (const TlsContext& credentials : configuration_.credentials) {
    const std::string& name = credentials.get_identity().name;
    hosts.push_back({.name = name,
                     .seed = generate_nonce(),
                     .dead_process_nonces = host_lock_->get_dead_nonces(name),
                     .translator = configuration_.translator});
  }
  SavedState saved_state;
  if (memory_) {
    saved_state.checkpoint = memory_->load_checkpoint(hosts.front().name);
    if (saved_state.checkpoint) {
      memory_->record_resume_start();
    } else {
      erase_memory_keeping_usage(*memory_, configuration_.data_directory, hosts.front().name);
    }
    BLOCKNAT_ASSIGN_OR_RETURN(store, memory_->open_table_store());
    hosts.front().table_store = store;
    if (const fastpath::KernelTableStore* kernel_store = memory_->get_kernel_store()) {
      fast_path_.emplace(*memory_->get_pins(), kernel_store->get_maps(), configuration_.fast_path);
      devices_.set_fast_path(&*fast_path_);
      devices_.set_guest_watcher(
          std::make_shared<fastpath::GuestWatcher>(*memory_->get_pins(), kernel_store->get_maps()));
    }
  }
  AgentEnvironment& environment = *this;
  core_.emplace(std::move(hosts), environment, *tunnel_sender_, link_socket_.get(),
                get_monotonic_time());
  for (const auto& host : core_->get_hosts()) {
    usage_recorders_.push_back(std::make_unique<UsageRecorder>(loop_, *host, memory_.get(),
                                                               configuration_.data_directory));
  }
  if (inherited_state != nullptr) {
    devices_.import_devices(*inherited_state);
    saved_state.handover = inherited_state->core();
  }
  devices_.start_resumption(memory_ ? memory_->load_flow_owners() : proto::FlowOwners());
  if (saved_state.checkpoint && saved_state.checkpoint->incarnation() == 0) {
    saved_state.checkpoint.reset();
  }
  BLOCKNAT_RETURN_IF_ERROR(core_->import_state(saved_state, get_monotonic_time()));
  devices_.finish_resumption();
  if (memory_) {
    memory_->record_resume_end();
  }
  if (declaration_file_ && !core_->get_hosts().front()->is_registered()) {
    if (proto::HostConfig config; declaration_file_->load_message(config)) {
      core_->apply_stored_declaration(0, config, get_monotonic_time());
    }
  }
  devices_.finish_import();
  return {};
}

Status AgentDaemon::start_fast_path(bool is_reload) {
  if (!fast_path_) {
    return {};
  }
  fastpath::KernelTableStore& store = *memory_->get_kernel_store();
  BLOCKNAT_ASSIGN_OR_RETURN(events, fastpath::EventRing::open(store.get_maps().events));
  fast_path_driver_.emplace(
      loop_, configuration_.fast_path_mode,
      FastPathDriver::Components{*core_, *fast_path_, store, std::move(events)},
      FastPathDriver::Handlers{
          .on_core_input = [this] { apply_core_changes(); },
          .on_lost_events = std::bind_front(&FlowLog::record_lost_events, &flow_log_),
          .on_flow_counts = std::bind_front(&FlowCountBuffer::add_counts, &flow_counts_),
          .on_load_failure =
              [this, is_reload] {
                if (!is_reload) {
                  loop_.stop();
                }
              },
          .has_checked_interfaces = [this] { return devices_.has_checked_interfaces(); }});
  return {};
}

const proto::Vm* AgentDaemon::find_vm(VmId vm_id) const {
  if (!core_) {
    return nullptr;
  }
  for (const auto& host : core_->get_hosts()) {
    if (const proto::Vm* vm = host->get_vms().find_declaration(vm_id)) {
      return vm;
    }
  }
  return nullptr;
}

void AgentDaemon::start_session(HostIndex host_index) {
  SessionHandlers handlers;
  handlers.on_open = [this, host_index](Session& /*session*/) {
    call_core(&AgentCore::handle_session_open, host_index);
  };
  handlers.on_message = [this, host_index](Session& session, std::string_view message) {
    proto::AgentUpdate update;
    if (!update.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
      session.close("malformed AgentUpdate");
    } else if (!update.usage().empty()) {
      usage_recorders_[host_index]->handle_receipt(update.usage());
    } else {
      // The update may remove the VMs of queued flow events.
      if (fast_path_driver_ && update.has_config()) {
        fast_path_driver_->read_events();
      }
      call_core(&AgentCore::handle_update, host_index, update);
      if (update.status() == proto::AgentUpdate::OK && !update.leader_unreachable()) {
        devices_.confirm_declarations();
      }
      socket_reader_->receive_due_batch();
    }
  };
  handlers.on_close = [this, host_index](Session& session, std::string_view reason) {
    spdlog::info("host={} lost its session to controller={}: {}",
                 core_->get_hosts()[host_index]->get_name(),
                 to_string(session.get_remote_endpoint()), reason);
    call_core(&AgentCore::handle_session_close, host_index);
  };
  sessions_.push_back(SessionClient::start(
      loop_, configuration_.credentials[host_index],
      {.servers = configuration_.controllers, .source_address = configuration_.underlay.address},
      std::move(handlers)));
}

void AgentDaemon::listen_for_peers() {
  const auto handle_message = [this](const std::string& sender, std::string_view bytes) {
    if (proto::MigrationMessage message;
        message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      core_->handle_peer_message(sender, std::move(message), get_monotonic_time());
      apply_core_changes();
    }
  };
  const auto is_expected = [this](const std::string& sender) { return core_->has_peer(sender); };
  if (const Status status =
          peer_sessions_.listen(configuration_.credentials.front(), is_expected, handle_message);
      !status) {
    spdlog::error("migrations will end their VMs' flows: {}", status.error().message);
  }
}

void AgentDaemon::send_to_peer(HostIndex host_index, const proto::Host& peer,
                               const proto::MigrationMessage& message) {
  // Stand-in hosts share a process, which listens with the certificate of one of them.
  peer_sessions_.send_message(configuration_.credentials[host_index],
                              {get_underlay(peer), configuration_.link ? "" : peer.name()},
                              message.SerializeAsString());
}

GuestStatus AgentDaemon::get_guest_status(VmId vm_id) const {
  const attachment::GuestPort* guest = devices_.find_guest(vm_id);
  if (guest == nullptr) {
    return {};
  }
  const attachment::FlowOwner owner = guest->get_saved_owner().value_or(attachment::FlowOwner());
  return {boost::endian::load_big_u48(owner.mac_address.data()), guest->has_accepted_guest()};
}

void AgentDaemon::set_seeking_guest(VmId vm_id, bool is_seeking) {
  if (attachment::GuestPort* guest = devices_.find_guest(vm_id)) {
    guest->set_seeking_guest(is_seeking);
  }
}

void AgentDaemon::set_ending_guest(VmId vm_id, std::optional<std::uint64_t> address) {
  std::optional<MacAddress> mac_address;
  if (address) {
    boost::endian::store_big_u48(mac_address.emplace().data(), *address);
  }
  if (attachment::GuestPort* guest = devices_.find_guest(vm_id)) {
    guest->set_ending_guest(mac_address);
  }
}

void AgentDaemon::watch_sockets() {
  socket_reader_.emplace(loop_, *core_, SocketReader::Sockets{*tunnel_socket_, link_socket_.get()},
                         configuration_.batch_interval, [this] { apply_core_changes(); });
}

void AgentDaemon::send_report(HostIndex host_index, const proto::AgentReport& report) {
  if (Session* session = sessions_[host_index]->get_session()) {
    // The concatenation of encoded messages is the encoding of their merge.
    proto::AgentReport usage_report;
    usage_report.set_usage(usage_recorders_[host_index]->take_report());
    session->send(report.SerializeAsString() + usage_report.SerializeAsString());
  }
}

void AgentDaemon::switch_controller(HostIndex host_index, std::string_view reason) {
  if (Session* session = sessions_[host_index]->get_session()) {
    session->close(reason);
  }
}

void AgentDaemon::record_process_nonce(HostIndex host_index, std::uint64_t nonce) {
  host_lock_->record_nonce(configuration_.credentials[host_index].get_identity().name, nonce);
}

void AgentDaemon::save_checkpoint(HostIndex /*host_index*/, const proto::HandoverHost& checkpoint) {
  // A successor continues from the previous checkpoint, of which nothing is outdated yet.
  if (const Status status = memory_->save_checkpoint(checkpoint); !status) {
    spdlog::critical("cannot save the host's checkpoint: {}", status.error().message);
    _exit(EXIT_FAILURE);
  }
}

void AgentDaemon::save_declaration(HostIndex host_index, const proto::HostConfig& config) {
  usage_recorders_[host_index]->handle_config_change();
  if (declaration_file_) {
    declaration_file_->save_message(config);
  }
}

std::size_t AgentDaemon::discard_queued_packets() {
  return tunnel_socket_->discard_queued() + (link_socket_ ? link_socket_->discard_queued() : 0) +
         devices_.discard_queued();
}

void AgentDaemon::add_queue_drops(std::span<proto::VmUsage> usages, MonotonicTime current_time) {
  host_drops_.sample_counter(
      tunnel_socket_->query_loss_count() + core_->get_counters().drops[IngressDrop::Stalled],
      current_time);
  for (proto::VmUsage& usage : usages) {
    devices_.add_drops(usage, current_time);
    if (usage.created_flows() != 0) {
      host_drops_.add_record("host_overload", current_time, usage);
    }
  }
}

void AgentDaemon::log_event(std::string_view message) {
  spdlog::info(message);
}

}  // namespace blocknat::agent
