#include "io/session/peer_sessions.h"

namespace blocknat {
namespace {

constexpr Duration kExpiryInterval = 2s;
constexpr std::size_t kMaxQueuedMessageCount = 32;
constexpr std::size_t kMaxSessionCount = 4096;
/// A peer may learn first that the two are to talk. Closing its session would delay them.
constexpr std::size_t kMaxUnexpectedMessageBytes = 256;
constexpr SessionLimits kLimits{.idle_timeout = 3 * kExpiryInterval,
                                .max_message_bytes = 4 << 20,
                                .max_queued_bytes = 32 << 20};

}  // namespace

Status PeerSessions::listen(const TlsContext& tls, SenderPredicate is_expected,
                            MessageHandler handle_message) {
  const Role role = tls.get_identity().role;
  SessionHandlers handlers;
  handlers.get_max_message_bytes = [role, is_expected](const Session& session) {
    return session.get_peer().role == role && is_expected(session.get_peer().name)
               ? kLimits.max_message_bytes
               : kMaxUnexpectedMessageBytes;
  };
  handlers.on_message = [role, is_expected = std::move(is_expected),
                         handle_message = std::move(handle_message)](Session& session,
                                                                     std::string_view message) {
    if (session.get_peer().role != role) {
      session.close("the certificate has another role");
    } else if (is_expected(session.get_peer().name)) {
      handle_message(session.get_peer().name, message);
    }
  };
  BLOCKNAT_ASSIGN_OR_RETURN(
      listener, SessionListener::listen(
                    loop_, tls,
                    {.endpoint = local_, .limits = kLimits, .max_session_count = kMaxSessionCount},
                    std::move(handlers)));
  listener_ = std::move(listener);
  return {};
}

void PeerSessions::send_message(const TlsContext& tls, const Recipient& recipient,
                                std::string message) {
  if (connections_.empty()) {
    expiry_timer_.set_timeout(kExpiryInterval);
  }
  Connection& connection =
      connections_[{recipient.endpoint, recipient.name, tls.get_identity().name}];
  if (!connection.client) {
    SessionHandlers handlers;
    handlers.on_open = [&connection, name = recipient.name](Session& session) {
      if (!name.empty() && session.get_peer().name != name) {
        session.close("the certificate has another name");
      }
      for (const auto& queued : std::exchange(connection.queue, {})) {
        session.send(queued);
      }
    };
    handlers.on_message = [](Session& session, std::string_view /*message*/) {
      session.close("a message in the wrong direction");
    };
    SessionLimits limits = kLimits;
    limits.idle_timeout = 0s;
    connection.client = SessionClient::start(loop_, tls,
                                             {.servers = {recipient.endpoint},
                                              .source_address = local_.address,
                                              .server_role = tls.get_identity().role,
                                              .limits = limits,
                                              .connect_timeout = 1s,
                                              .max_retry_delay = 200ms},
                                             std::move(handlers));
  }
  connection.is_used = true;
  auto shared_message = std::make_shared<const std::string>(std::move(message));
  if (Session* session = connection.client->get_session()) {
    session->send(std::move(shared_message));
    return;
  }
  connection.queue.push_back(std::move(shared_message));
  if (connection.queue.size() > kMaxQueuedMessageCount) {
    connection.queue.pop_front();
  }
}

void PeerSessions::close_unused_connections() {
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    entry =
        std::exchange(entry->second.is_used, false) ? std::next(entry) : connections_.erase(entry);
  }
  if (!connections_.empty()) {
    expiry_timer_.set_timeout(kExpiryInterval);
  }
}

}  // namespace blocknat
