#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_map>
#include <vector>

#include "controller/interface/controller_output.h"
#include "io/session/session.h"
#include "usage/usage_service.h"

namespace blocknat::controller {

/// The latest report of a session, or without one, the end of the session.
struct AgentEvent {
  SessionId session_id = 0;
  std::string host_name;
  std::optional<proto::AgentReport> report;
  /// A packet or an API client may be waiting for it.
  bool is_awaited = false;
};

/// Serves agent sessions on its own threads, so that their TLS and system calls never delay the
/// controller's loop. A report states a level, so a newer one replaces one that is still queued:
/// the backlog is at most one event per session, however overloaded the controller is.
class AgentServer {
 public:
  /// `handle_event` runs on `loop`, for a bounded number of events per iteration. The agents' usage
  /// reports and the peers' pulls go straight to `usage_service`, whose thread must stop before
  /// this server is destroyed.
  static Result<std::unique_ptr<AgentServer>> listen(
      EventLoop& loop, const TlsContext& tls, Endpoint endpoint, usage::UsageService& usage_service,
      std::function<void(const AgentEvent&)> handle_event);
  ~AgentServer();

  /// The update is dropped if the session has closed or its agent is not reading.
  void queue_update(SessionId session_id, const proto::AgentUpdate& update);
  void flush_updates();

 private:
  class Shard;

  AgentServer(EventLoop& loop, usage::UsageService& usage_service,
              std::function<void(const AgentEvent&)> handle_event);

  /// Called on the shards' threads.
  void push_event(AgentEvent event);
  void deliver_events();

  EventLoop& loop_;
  usage::UsageService& usage_service_;
  std::function<void(const AgentEvent&)> handle_event_;
  Timer delivery_timer_;

  std::mutex mutex_;
  std::deque<SessionId> event_order_;
  std::unordered_map<SessionId, AgentEvent> events_;
  enum class Delivery { Idle, Delayed, Immediate };
  Delivery delivery_ = Delivery::Idle;

  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace blocknat::controller
