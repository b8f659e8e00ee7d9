#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "io/session/session.h"
#include "protocol/log.pb.h"

namespace blocknat::border {

/// TLS sessions with the other borders. Each border dials every member and also accepts sessions,
/// so one that starts with an empty disk and knows no peers is found by them.
class GossipTransport {
 public:
  using MessageHandler =
      std::function<void(const std::string& peer_name, std::string_view message)>;

  GossipTransport(EventLoop& loop, TlsContext tls, Ipv4Address local_address,
                  MessageHandler on_message)
      : loop_(loop),
        tls_(std::move(tls)),
        local_address_(local_address),
        on_message_(std::move(on_message)) {}

  Status start_listening();
  /// Dials the members and stops dialing other borders. Not to be called from `on_message`.
  void connect_to_members(const proto::BorderMembership& membership);
  /// Drops `message` if the peer has no session or a backlog.
  void send_message(const std::string& peer_name, std::string_view message);

 private:
  SessionHandlers make_handlers();
  /// Returns whether a session that the peer dialed is open.
  bool has_accepted(const std::string& peer_name) const;
  void remove_session(Session& session);

  EventLoop& loop_;
  TlsContext tls_;
  Ipv4Address local_address_;
  MessageHandler on_message_;
  /// The open sessions of each peer, oldest first.
  std::map<std::string, std::vector<Session*>> sessions_;
  std::unique_ptr<SessionListener> listener_;
  std::map<Ipv4Address, std::unique_ptr<SessionClient>> clients_;
};

}  // namespace blocknat::border
