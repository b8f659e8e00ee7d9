#include "store/etcd/recovery_transport.h"

#include "base/default_ports.h"

namespace blocknat::store {
namespace {

constexpr SessionLimits kSessionLimits{.idle_timeout = 2s,
                                       .max_message_bytes = 4096,
                                       .max_agent_message_bytes = 4096,
                                       .max_queued_bytes = 65536};

}  // namespace

Result<std::unique_ptr<RecoveryTransport>> RecoveryTransport::start(
    EventLoop& loop, const TlsContext& tls, const StoreOptions& options,
    const StatusHandler& on_status, const DisconnectHandler& on_disconnect) {
  if (tls.get_identity().name != options.name) {
    return make_error("the certificate in {} is for {}, expected {}",
                      options.credentials_directory.native(), tls.get_identity().name,
                      options.name);
  }
  auto transport = std::make_unique<RecoveryTransport>();
  SessionHandlers handlers;
  handlers.on_open = [self = transport.get()](Session& session) {
    self->sessions_.push_back(&session);
    session.send(self->encoded_status_);
  };
  handlers.on_message = [on_status](Session& session, std::string_view message) {
    proto::RecoveryStatus status;
    if (session.get_peer().role != Role::Controller ||
        !status.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
      session.close("expected a controller's recovery status");
    } else if (!message.empty()) {
      on_status(session.get_peer().name, status);
    }
  };
  handlers.on_close = [self = transport.get(), on_disconnect](Session& session, std::string_view) {
    std::erase(self->sessions_, &session);
    const PeerIdentity& peer = session.get_peer();
    if (peer.role == Role::Controller &&
        std::ranges::none_of(self->sessions_, [&](const Session* other) {
          return other->get_peer().name == peer.name;
        })) {
      on_disconnect(peer.name);
    }
  };

  const Ipv4Address own_address = options.controllers.at(options.name);
  const SessionListener::Options listener_options{.endpoint = {own_address, kStoreRecoveryPort},
                                                  .limits = kSessionLimits,
                                                  .max_session_count = 64};
  BLOCKNAT_ASSIGN_OR_RETURN(listener,
                            SessionListener::listen(loop, tls, listener_options, handlers));
  transport->listener_ = std::move(listener);
  for (const auto& [name, address] : options.controllers) {
    if (name != options.name) {
      transport->clients_.push_back(
          SessionClient::start(loop, tls,
                               {.servers = {{address, kStoreRecoveryPort}},
                                .source_address = own_address,
                                .limits = kSessionLimits},
                               handlers));
    }
  }
  return transport;
}

void RecoveryTransport::broadcast_status(const proto::RecoveryStatus& status) {
  encoded_status_ = status.SerializeAsString();
  for (Session* session : sessions_) {
    session->send(encoded_status_);
  }
}

}  // namespace blocknat::store
