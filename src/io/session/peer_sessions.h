#pragma once

#include <deque>
#include <map>

#include "io/session/session.h"

namespace blocknat {

/// Exchanges messages with other nodes of one's own role, on sessions that exist only while they
/// are used. Each session carries messages in one direction. Any message may be lost.
class PeerSessions {
 public:
  using MessageHandler = std::function<void(const std::string& sender, std::string_view message)>;
  using SenderPredicate = std::function<bool(const std::string& sender)>;

  struct Recipient {
    Endpoint endpoint;
    /// The name that its certificate must have. If it is empty, the role suffices.
    std::string name;
  };

  /// Sessions to peers originate from the address of `local`.
  PeerSessions(EventLoop& loop, Endpoint local) : loop_(loop), local_(local) {}

  /// The messages of a sender for which `is_expected` returns false are discarded. One that exceeds
  /// a heartbeat's size closes its session before it is read.
  Status listen(const TlsContext& tls, SenderPredicate is_expected, MessageHandler handle_message);
  /// Requires a successful listen.
  Endpoint get_local_endpoint() const { return listener_->get_local_endpoint(); }
  /// Sends `message` as the node that `tls` identifies.
  void send_message(const TlsContext& tls, const Recipient& recipient, std::string message);

 private:
  struct Connection {
    /// The newest messages, until the session is open.
    std::deque<std::shared_ptr<const std::string>> queue;
    bool is_used = true;
    std::unique_ptr<SessionClient> client;
  };

  void close_unused_connections();

  EventLoop& loop_;
  Endpoint local_;
  std::unique_ptr<SessionListener> listener_;
  /// By the recipient's endpoint and name, and the sender's name.
  std::map<std::tuple<Endpoint, std::string, std::string>, Connection> connections_;
  Timer expiry_timer_{loop_, [this] { close_unused_connections(); }};
};

}  // namespace blocknat
