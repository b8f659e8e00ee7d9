#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/identity.h"
#include "io/event_loop.h"
#include "io/transport/tls_context.h"

namespace blocknat {

/// A mutual-TLS connection that carries whole messages. It is valid from `on_open` until
/// `on_close` returns. No member function invokes a handler before it returns.
class Session {
 public:
  virtual ~Session() = default;

  /// Queues `message`. Messages queued in one loop iteration share a TLS record. If more than
  /// `max_queued_bytes` are already queued, the session is closed instead.
  virtual void send(std::string_view message) = 0;
  /// Queues a message that many sessions share, without copying it.
  virtual void send(std::shared_ptr<const std::string> message) = 0;
  /// Discards the queued messages; `on_close` follows.
  virtual void close(std::string_view reason) = 0;

  /// Returns a nonzero ID that is unique within this process.
  virtual std::uint64_t get_id() const = 0;
  virtual std::size_t get_queued_bytes() const = 0;
  virtual const PeerIdentity& get_peer() const = 0;
  virtual Endpoint get_remote_endpoint() const = 0;
};

/// All but `on_message` may be empty.
struct SessionHandlers {
  std::function<void(Session&)> on_open;
  std::function<void(Session&, std::string_view message)> on_message;
  std::function<void(Session&, std::string_view reason)> on_close;
  /// Returns a further limit on the peer's next message. A longer one closes the session unread.
  std::function<std::size_t(const Session&)> get_max_message_bytes;
};

struct SessionLimits {
  /// Closes a session that receives no bytes for this long; zero disables the timeout.
  Duration idle_timeout = 0s;
  /// Limit on a message from a controller or a border, which send snapshots.
  std::size_t max_message_bytes = 512 << 20;
  /// Limit on a message from any other role.
  std::size_t max_agent_message_bytes = 16 << 20;
  std::size_t max_queued_bytes = 256 << 20;
};

/// Accepts sessions from peers whose certificate is signed by the cluster's CA. Destroying the
/// listener closes its sessions without invoking `on_close`.
class SessionListener {
 public:
  struct Options {
    Endpoint endpoint;
    SessionLimits limits;
    std::size_t max_session_count = 32768;
    /// Runs TLS handshakes on two low-priority threads, so that a reconnect storm does not delay
    /// the loop.
    bool offload_handshakes = false;
    /// Lets listeners on several loops share `endpoint`. The kernel spreads the connections.
    bool reuse_port = false;
  };

  static Result<std::unique_ptr<SessionListener>> listen(EventLoop& loop, const TlsContext& tls,
                                                         const Options& options,
                                                         SessionHandlers handlers);
  virtual ~SessionListener() = default;

  /// Returns null if the session is closed.
  virtual Session* find_session(std::uint64_t session_id) = 0;
  virtual std::size_t get_session_count() const = 0;
  virtual Endpoint get_local_endpoint() const = 0;
};

/// Keeps one session open to one of several servers. It starts with a random server, and after
/// each failure tries the next with a jittered, growing delay.
class SessionClient {
 public:
  struct Options {
    std::vector<Endpoint> servers;
    Ipv4Address source_address;
    Role server_role = Role::Controller;
    SessionLimits limits;
    /// It doubles, up to three times, with each consecutive TLS handshake that times out: a
    /// server would otherwise spend a reconnect storm on clients that have already given up.
    Duration connect_timeout = 2s;
    Duration min_retry_delay = 20ms;
    Duration max_retry_delay = 500ms;
  };

  static std::unique_ptr<SessionClient> start(EventLoop& loop, const TlsContext& tls,
                                              Options options, SessionHandlers handlers);
  virtual ~SessionClient() = default;

  /// Returns null while no session is open. Closing the session selects the next server.
  virtual Session* get_session() = 0;
};

}  // namespace blocknat
