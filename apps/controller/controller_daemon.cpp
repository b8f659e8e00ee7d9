#include "apps/controller/controller_daemon.h"

#include <spdlog/spdlog.h>

#include "base/default_ports.h"
#include "controller/log/hash_chain.h"
#include "io/clock.h"
#include "io/entropy.h"

namespace blocknat::controller {
namespace {

/// Borders and peers send several times a second.
constexpr Duration kSessionIdleTimeout = 10s;
/// Reconnecting after a partition is faster than waiting for TCP's retransmission backoff.
constexpr Duration kPeerIdleTimeout = 2s;
constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20;

void send_message(Session* session, const google::protobuf::MessageLite& message) {
  if (session != nullptr) {
    session->send(std::make_shared<const std::string>(message.SerializeAsString()));
  }
}

bool parse_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace

ControllerDaemon::ControllerDaemon(EventLoop& loop, const TlsContext& tls,
                                   const ControllerDaemonOptions& options)
    : loop_(loop),
      timer_(loop, [this] { run_core(); }),
      fence_runner_(loop, options.fence_command,
                    [this](std::uint64_t fence_id, bool is_success) {
                      core_->handle_fence_result(fence_id, is_success, get_monotonic_time());
                      handle_deadline_change();
                    }),
      clock_(loop, tls, options.store.controllers) {}

Result<std::unique_ptr<ControllerDaemon>> ControllerDaemon::start(
    EventLoop& loop, const TlsContext& tls, const ControllerDaemonOptions& options) {
  const PeerIdentity& identity = tls.get_identity();
  const auto member = options.store.controllers.find(identity.name);
  if (identity.role != Role::Controller || member == options.store.controllers.end()) {
    return make_error(
        "--credentials {}: the certificate is for {} {}, expected a controller "
        "that --member names",
        options.daemon.credentials_directory.string(), to_string(identity.role), identity.name);
  }
  std::unique_ptr<ControllerDaemon> daemon(new ControllerDaemon(loop, tls, options));
  daemon->address_ = member->second;
  BLOCKNAT_RETURN_IF_ERROR(daemon->start_sessions(loop, tls, options.store.controllers));
  BLOCKNAT_RETURN_IF_ERROR(daemon->start_core(loop, identity.name, options));
  // The store has locked the data directory.
  daemon->usage_service_.start_thread(
      tls, {options.daemon.data_directory / "usage", options.store.controllers});
  return daemon;
}

Status ControllerDaemon::start_core(EventLoop& loop, const std::string& name,
                                    const ControllerDaemonOptions& options) {
  store::StoreOptions store_options = options.store;
  store_options.name = name;
  store_options.data_directory = options.daemon.data_directory;
  store_options.relays_peer_traffic = !options.daemon.link_faults_path.empty();
  BLOCKNAT_ASSIGN_OR_RETURN(service, store::StoreService::create(
                                         loop, std::move(store_options), *this,
                                         [this] { return core_->get_recovery_reports(); },
                                         controller::verify_hash_chain));
  store_ = std::move(service);
  ControllerOptions core_options{.name = name,
                                 .seed = generate_nonce(),
                                 .zone = options.zone,
                                 .has_fence_command = !options.fence_command.empty(),
                                 .task_runner = &task_runner_};
  for (const auto& [member_name, address] : options.store.controllers) {
    core_options.controller_names.push_back(member_name);
  }
  core_ =
      std::make_unique<ControllerCore>(std::move(core_options), store_->get_log_store(),
                                       static_cast<ControllerOutput&>(*this), get_monotonic_time());
  handle_deadline_change();
  return {};
}

Status ControllerDaemon::start_sessions(EventLoop& loop, const TlsContext& tls,
                                        const std::map<std::string, Ipv4Address>& members) {
  const SessionHandlers handlers{
      .on_open = [this](Session& session) { handle_session_opened(session); },
      .on_message = [this](Session& session,
                           std::string_view bytes) { handle_message(session, bytes); },
      .on_close = [this](Session& session, std::string_view) { handle_session_closed(session); }};
  const SessionListener::Options listener_options{
      .endpoint = {address_, kReplicationPort},
      .limits = {.idle_timeout = kSessionIdleTimeout, .max_queued_bytes = kMaxQueuedBytes}};
  BLOCKNAT_ASSIGN_OR_RETURN(listener,
                            SessionListener::listen(loop, tls, listener_options, handlers));
  listener_ = std::move(listener);
  BLOCKNAT_ASSIGN_OR_RETURN(
      agent_server,
      AgentServer::listen(loop, tls, {address_, kControlPort}, usage_service_,
                          std::bind_front(&ControllerDaemon::handle_agent_event, this)));
  agent_server_ = std::move(agent_server);
  // Of two controllers, the one with the lower name connects.
  for (auto peer = members.upper_bound(tls.get_identity().name); peer != members.end(); ++peer) {
    const SessionClient::Options client_options{
        .servers = {{peer->second, kReplicationPort}},
        .source_address = address_,
        .limits = {.idle_timeout = kPeerIdleTimeout, .max_queued_bytes = kMaxQueuedBytes},
        .connect_timeout = 1s,
        .max_retry_delay = 100ms};
    peer_clients_.push_back(SessionClient::start(loop, tls, client_options, handlers));
  }
  return {};
}

void ControllerDaemon::handle_session_opened(Session& session) {
  if (session.get_peer().role == Role::Controller) {
    if (Session* previous = std::exchange(peer_sessions_[session.get_peer().name], &session)) {
      previous->close("the peer reconnected");
    }
  }
}

void ControllerDaemon::handle_session_closed(const Session& session) {
  const auto peer = peer_sessions_.find(session.get_peer().name);
  if (peer != peer_sessions_.end() && peer->second == &session) {
    peer_sessions_.erase(peer);
    core_->handle_peer_disconnected(session.get_peer().name, get_monotonic_time());
  } else {
    core_->handle_session_closed(session.get_id(), get_monotonic_time());
  }
  handle_deadline_change();
}

void ControllerDaemon::handle_message(Session& session, std::string_view bytes) {
  if (!deliver_message(session, bytes)) {
    spdlog::warn("closing the session of {} {}: invalid message of {} bytes",
                 to_string(session.get_peer().role), session.get_peer().name, bytes.size());
    session.close("invalid message");
  }
  handle_deadline_change();
}

bool ControllerDaemon::deliver_message(const Session& session, std::string_view bytes) {
  const PeerIdentity& peer = session.get_peer();
  if (peer.role == Role::Border && parse_message(bytes, border_report_)) {
    clock_.record_border_time(peer.name, border_report_.time_unix_ms());
    core_->handle_border_report(session.get_id(), peer.name, border_report_, get_monotonic_time());
  } else if (proto::PeerMessage message;
             peer.role == Role::Controller && parse_message(bytes, message)) {
    core_->handle_peer_message(peer.name, std::move(message), get_monotonic_time());
  } else {
    return false;
  }
  return true;
}

void ControllerDaemon::handle_agent_event(const AgentEvent& event) {
  if (event.report) {
    core_->handle_agent_report(event.session_id, event.host_name, *event.report,
                               get_monotonic_time());
  } else {
    core_->handle_session_closed(event.session_id, get_monotonic_time());
  }
  handle_deadline_change();
}

void ControllerDaemon::send_agent_update(SessionId session_id, const proto::AgentUpdate& update) {
  agent_server_->queue_update(session_id, update);
}

void ControllerDaemon::send_border_update(SessionId session_id, const proto::BorderUpdate& update) {
  send_message(listener_->find_session(session_id), update);
}

void ControllerDaemon::send_peer_message(const std::string& peer,
                                         const proto::PeerMessage& message) {
  if (const auto entry = peer_sessions_.find(peer); entry != peer_sessions_.end()) {
    send_message(entry->second, message);
  }
}

std::size_t ControllerDaemon::get_queued_bytes(SessionId session_id) const {
  const Session* session = listener_->find_session(session_id);
  return session != nullptr ? session->get_queued_bytes() : 0;
}

void ControllerDaemon::run_fence_command(std::uint64_t fence_id,
                                         const std::vector<std::string>& borders) {
  fence_runner_.run_command(fence_id, borders);
}

void ControllerDaemon::handle_deadline_change() {
  if (is_run_posted_) {
    return;
  }
  // Posting saves the system calls of a timer, and still follows the inputs that are ready.
  if (const MonotonicTime deadline = core_->get_next_deadline(); deadline > get_monotonic_time()) {
    timer_.set_deadline(deadline);
  } else {
    is_run_posted_ = true;
    loop_.post([this] {
      is_run_posted_ = false;
      run_core();
    });
  }
}

void ControllerDaemon::run_core() {
  core_->handle_timeout(get_monotonic_time(), clock_.get_wall_time());
  agent_server_->flush_updates();
  handle_deadline_change();
}

void ControllerDaemon::log_event(const std::string& message) {
  spdlog::info("{}", message);
}

void ControllerDaemon::handle_store_status(const store::StoreStatus& status) {
  core_->handle_store_status(status, get_monotonic_time());
  handle_deadline_change();
}

void ControllerDaemon::handle_append_result(store::RequestId request_id,
                                            store::AppendOutcome outcome) {
  core_->handle_append_result(request_id, outcome, get_monotonic_time());
  handle_deadline_change();
}

void ControllerDaemon::handle_read_result(store::RequestId request_id,
                                          std::optional<store::ReadResult> result) {
  core_->handle_read_result(request_id, std::move(result), get_monotonic_time());
  handle_deadline_change();
}

void ControllerDaemon::handle_checkpoint_result(store::RequestId /*request_id*/, bool is_written) {
  if (!is_written) {
    spdlog::warn("a checkpoint was not written; the log is trimmed by the next one");
  }
  core_->handle_checkpoint_result();
}

}  // namespace blocknat::controller
