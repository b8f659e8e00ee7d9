#include "apps/agent/agent_daemon.h"

#include <spdlog/spdlog.h>

#include "apps/agent/handover.h"
#include "apps/agent/monitoring.h"
#include "io/clock.h"
#include "io/entropy.h"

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
    fast_path_driver_->apply_core_changes();
    fit_kernel_table();
  }
  core_timer_.set_deadline(core_->get_next_deadline());
}

void AgentDaemon::fit_kernel_table() {
  fast_path_loader_.fit_table(core_->get_hosts().front()->get_translator().get_counters());
}

void AgentDaemon::set_fast_path(fastpath::AgentFastPath* fast_path) {
  if (fast_path_driver_) {
    fast_path_driver_->stop_forwarding();
  }
  devices_.set_fast_path(fast_path);
  fast_path_driver_.reset();
  tunnel_sender_->set_fast_path(fast_path);
  if (fast_path == nullptr) {
    core_->set_offload(0, nullptr, get_monotonic_time());
  } else {
    fast_path_driver_.emplace(loop_, *core_, *fast_path, [this] { apply_core_changes(); });
  }
  apply_core_changes();
}

Result<std::unique_ptr<AgentDaemon>> AgentDaemon::start(
    EventLoop& loop, Configuration configuration, const proto::HandoverProcess* inherited_state) {
  std::unique_ptr<AgentDaemon> daemon(new AgentDaemon(loop, std::move(configuration)));
  BLOCKNAT_ASSIGN_OR_RETURN(
      updater, CredentialUpdater::start(loop, {daemon->configuration_.credentials.front()},
                                        daemon->configuration_.controllers,
                                        daemon->configuration_.underlay.address));
  daemon->credential_updater_ = std::move(updater);
  BLOCKNAT_RETURN_IF_ERROR(daemon->open_sockets(inherited_state));
  BLOCKNAT_RETURN_IF_ERROR(daemon->create_core(inherited_state));
  if (inherited_state == nullptr) {
    BLOCKNAT_RETURN_IF_ERROR(daemon->fast_path_loader_.load());
  } else {
    daemon->fit_kernel_table();
    daemon->fast_path_loader_.load_in_background();
  }
  const MonitoredComponents components{*daemon->core_,    *daemon->tunnel_socket_,
                                       daemon->devices_,  daemon->send_workers_,
                                       daemon->flow_log_, daemon->fast_path_loader_};
  BLOCKNAT_ASSIGN_OR_RETURN(server, start_monitoring_server(loop, daemon->configuration_.metrics,
                                                            make_monitoring_handlers(components)));
  daemon->monitoring_server_ = std::move(server);
  daemon->watch_sockets();
  for (HostIndex index = 0; index < daemon->configuration_.credentials.size(); ++index) {
    daemon->start_session(index);
  }
  return daemon;
}

AgentDaemon::AgentDaemon(EventLoop& loop, Configuration configuration)
    : loop_(loop),
      configuration_(std::move(configuration)),
      send_workers_(configuration_.worker_count),
      fast_path_loader_(loop, configuration_.fast_path_mode, configuration_.fast_path,
                        {.on_change = std::bind_front(&AgentDaemon::set_fast_path, this),
                         .on_growth =
                             [this](const std::function<void()>& replace_table) {
                               call_core(&AgentCore::rebuild_offload, 0, replace_table);
                             }}),
      devices_(loop, {configuration_.data_directory, configuration_.underlay.address},
               {.on_packets =
                    [this](VmId vm_id, std::span<const std::span<std::uint8_t>> packets) {
                      // The upcalls are usually older.
                      if (!fast_path_driver_ || fast_path_driver_->receive_upcalls()) {
                        call_core(&AgentCore::handle_device_packets, vm_id, packets);
                      }
                    },
                .on_loss = [this](VmId vm_id) { call_core(&AgentCore::handle_device_loss, vm_id); },
                .send_packets = std::bind_front(&SendWorkers::send_packets, &send_workers_),
                .finish_sends = [this] { send_workers_.wait_until_idle(); }}),
      flow_log_(configuration_.flow_log_path),
      core_timer_(loop, [this] { call_core(&AgentCore::handle_timeout); }) {}

proto::HandoverProcess AgentDaemon::export_state() {
  BLOCKNAT_CHECK(!fast_path_driver_, "an offloaded flow could advance after its export");
  proto::HandoverProcess state;
  *state.mutable_core() = core_->export_state(get_monotonic_time());
  state.set_lock_descriptor(host_lock_->get_descriptor());
  state.set_tunnel_descriptor(tunnel_socket_->get_descriptor());
  state.set_link_descriptor(link_socket_ ? link_socket_->get_descriptor() : -1);
  devices_.export_devices(state);
  send_workers_.wait_until_idle();
  flow_log_.close();
  return state;
}

Status AgentDaemon::open_sockets(const proto::HandoverProcess* inherited_state) {
  BLOCKNAT_ASSIGN_OR_RETURN(lock, inherited_state
                                      ? duplicate_descriptor(inherited_state->lock_descriptor())
                                      : HostLock::lock_directory(configuration_.data_directory));
  // On real networks each datagram is one standard Geneve frame, which a tc program can forward.
  const DatagramSocketOptions tunnel_options{
      .local = configuration_.underlay,
      .max_bundle_size = configuration_.link ? kMaxDatagramSize : 0,
      .offloads_segmentation = !configuration_.link};
  BLOCKNAT_ASSIGN_OR_RETURN(
      tunnel,
      open_socket(tunnel_options, inherited_state ? inherited_state->tunnel_descriptor() : -1));
  tunnel_socket_ = std::move(tunnel);
  BLOCKNAT_ASSIGN_OR_RETURN(sender,
                            TunnelSender::create(*tunnel_socket_, tunnel_options, send_workers_));
  tunnel_sender_ = std::move(sender);
  if (configuration_.link) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        link, open_socket({.local = *configuration_.link, .uses_shared_memory = true},
                          inherited_state ? inherited_state->link_descriptor() : -1));
    link_socket_ = std::move(link);
  }
  host_lock_.emplace(std::move(lock), configuration_.underlay);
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
  AgentEnvironment& environment = *this;
  core_.emplace(std::move(hosts), environment, *tunnel_sender_, link_socket_.get(),
                get_monotonic_time());
  if (inherited_state != nullptr) {
    devices_.import_devices(*inherited_state);
    BLOCKNAT_RETURN_IF_ERROR(core_->import_state(inherited_state->core(), get_monotonic_time()));
  }
  core_timer_.set_deadline(core_->get_next_deadline());
  return {};
}

void AgentDaemon::start_session(HostIndex host_index) {
  SessionHandlers handlers;
  handlers.on_open = [this, host_index](Session& /*session*/) {
    call_core(&AgentCore::handle_session_open, host_index);
  };
  handlers.on_message = [this, host_index](Session& session, std::string_view message) {
    proto::AgentUpdate update;
    if (update.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
      call_core(&AgentCore::handle_update, host_index, update);
    } else {
      session.close("malformed AgentUpdate");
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

void AgentDaemon::watch_sockets() {
  socket_reader_.emplace(loop_, *core_, SocketReader::Sockets{*tunnel_socket_, link_socket_.get()},
                         configuration_.batch_interval, [this] { apply_core_changes(); });
}

void AgentDaemon::send_report(HostIndex host_index, const proto::AgentReport& report) {
  if (Session* session = sessions_[host_index]->get_session()) {
    session->send(report.SerializeAsString());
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

std::size_t AgentDaemon::discard_queued_packets() {
  if (fast_path_driver_) {
    fast_path_driver_->discard_queued();
  }
  return tunnel_socket_->discard_queued() + (link_socket_ ? link_socket_->discard_queued() : 0) +
         devices_.discard_queued();
}

void AgentDaemon::log_event(std::string_view message) {
  spdlog::info(message);
}

}  // namespace blocknat::agent
