#include "apps/controller/agent_server.h"

#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>
#include <thread>

#include "controller/leader/host_request_queue.h"
#include "io/clock.h"

namespace blocknat::controller {
namespace {

constexpr std::size_t kShardCount = 2;
constexpr int kShardIndexShift = 56;
/// A peer or border session moves one TLS record per iteration, so iterations must be short.
constexpr std::size_t kMaxEventsPerIteration = 24;
/// Reports that nobody waits for wake the controller's loop at most this often.
constexpr Duration kDeliveryInterval = 8ms;
constexpr std::int64_t kSessionsPerPauseMillisecond = 50;
/// An urgent request can wait this long to be read.
constexpr Duration kMaxPause = 1ms;
/// Longer than the commit of an urgent request.
constexpr Duration kUnpausedPeriod = 10ms;
/// An agent reports at least once a second.
constexpr Duration kIdleTimeout = 10s;
constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 10;

/// Keeps the parts of `replaced` that the next report does not repeat.
void carry_over_fields(proto::AgentReport& replaced, proto::AgentReport& report) {
  constexpr int kMaxQueryResults = 64;
  if (replaced.query_results_size() < kMaxQueryResults) {
    report.mutable_query_results()->MergeFrom(replaced.query_results());
  }
  if (report.statistics().empty()) {
    report.mutable_statistics()->swap(*replaced.mutable_statistics());
  }
}

}  // namespace

/// One thread and its sessions. The high bits of a SessionId hold the index of its shard.
class AgentServer::Shard {
 public:
  Shard(AgentServer& server, std::size_t index) : server_(server), index_(index) {}
  ~Shard() { loop_.stop(); }

  Status start(const TlsContext& tls, Endpoint endpoint) {
    const SessionListener::Options options{.endpoint = endpoint,
                                           .limits = {.idle_timeout = kIdleTimeout},
                                           .offload_handshakes = true,
                                           .reuse_port = true};
    const SessionHandlers handlers{.on_message = std::bind_front(&Shard::handle_message, this),
                                   .on_close = [this](Session& session, std::string_view) {
                                     config_digests_.erase(session.get_id());
                                     server_.push_event({.session_id = get_session_id(session)});
                                   }};
    BLOCKNAT_ASSIGN_OR_RETURN(listener, SessionListener::listen(loop_, tls, options, handlers));
    listener_ = std::move(listener);
    thread_ = std::jthread([this] {
      pthread_setname_np(pthread_self(), "agent-sessions");
      loop_.run_in_batches([this] { pause_thread(); });
    });
    return {};
  }

  void queue_update(SessionId session_id, const proto::AgentUpdate& update) {
    has_awaited_update_ |= update.has_config() || !update.queries().empty();
    outbox_.emplace_back(session_id ^ index_ << kShardIndexShift, update.SerializeAsString());
  }

  void flush_messages() {
    if (outbox_.empty()) {
      return;
    }
    loop_.post([this, messages = std::exchange(outbox_, {})] {
      for (const auto& [id, bytes] : messages) {
        send_message(id, bytes);
      }
    });
    if (std::exchange(has_awaited_update_, false)) {
      suspend_pauses();
    }
  }

 private:
  SessionId get_session_id(const Session& session) const {
    return session.get_id() | index_ << kShardIndexShift;
  }

  void send_message(std::uint64_t session_id, std::string_view bytes) {
    Session* session = listener_->find_session(session_id);
    if (session != nullptr && session->get_queued_bytes() <= kMaxQueuedBytes) {
      session->send(bytes);
    }
  }

  void submit_usage_request(const Session& session, std::string request) {
    const auto respond = [this, session_id = session.get_id(),
                          role = session.get_peer().role](std::string response) {
      if (role == Role::Agent) {
        proto::AgentUpdate update;
        update.set_usage(std::move(response));
        response = update.SerializeAsString();
      }
      if (!response.empty()) {
        loop_.post(std::bind_front(&Shard::send_message, this, session_id, std::move(response)));
      }
    };
    server_.usage_service_.submit_request(session.get_peer(), std::move(request), respond);
  }

  /// Lets messages accumulate, which pays only with many sessions.
  void pause_thread() {
    const auto session_count = static_cast<std::int64_t>(listener_->get_session_count());
    const Duration pause =
        std::min<Duration>(session_count / kSessionsPerPauseMillisecond * 1ms, kMaxPause);
    if (pause > 0s) {
      std::unique_lock lock(pause_mutex_);
      pause_condition_.wait_for(lock, pause,
                                [this] { return get_monotonic_time() < unpaused_until_; });
    }
  }

  /// Ends the current pause and prevents others for kUnpausedPeriod. Thread-safe.
  void suspend_pauses() {
    const std::scoped_lock lock(pause_mutex_);
    unpaused_until_ = get_monotonic_time() + kUnpausedPeriod;
    pause_condition_.notify_one();
  }

  void handle_message(Session& session, std::string_view bytes) {
    const PeerIdentity& peer = session.get_peer();
    AgentEvent event{.session_id = get_session_id(session), .host_name = peer.name};
    if (peer.role == Role::Controller) {
      submit_usage_request(session, std::string(bytes));
    } else if (peer.role == Role::Agent && event.report.emplace().ParseFromArray(
                                               bytes.data(), static_cast<int>(bytes.size()))) {
      proto::AgentReport& report = *event.report;
      if (!report.usage().empty()) {
        submit_usage_request(session, std::exchange(*report.mutable_usage(), {}));
      }
      const bool acknowledges_config =
          std::exchange(config_digests_[session.get_id()], report.config_digest()) !=
          report.config_digest();
      event.is_awaited =
          acknowledges_config || is_urgent(report) || !report.query_results().empty();
      if (event.is_awaited) {
        suspend_pauses();
      }
      server_.push_event(std::move(event));
    } else {
      spdlog::warn("closing the session of {} {}: port {} takes only agent reports",
                   to_string(peer.role), peer.name, listener_->get_local_endpoint().port);
      session.close("invalid message");
    }
  }

  AgentServer& server_;
  std::size_t index_;
  /// The last one that each session reported.
  boost::unordered_flat_map<std::uint64_t, std::uint64_t> config_digests_;
  std::mutex pause_mutex_;
  std::condition_variable pause_condition_;
  MonotonicTime unpaused_until_;
  /// These two are used on the controller's loop only.
  bool has_awaited_update_ = false;
  std::vector<std::pair<std::uint64_t, std::string>> outbox_;
  EventLoop loop_;
  std::unique_ptr<SessionListener> listener_;
  std::jthread thread_;
};

AgentServer::AgentServer(EventLoop& loop, usage::UsageService& usage_service,
                         std::function<void(const AgentEvent&)> handle_event)
    : loop_(loop),
      usage_service_(usage_service),
      handle_event_(std::move(handle_event)),
      delivery_timer_(loop, [this] { deliver_events(); }) {}

AgentServer::~AgentServer() = default;

Result<std::unique_ptr<AgentServer>> AgentServer::listen(
    EventLoop& loop, const TlsContext& tls, Endpoint endpoint, usage::UsageService& usage_service,
    std::function<void(const AgentEvent&)> handle_event) {
  std::unique_ptr<AgentServer> server(
      new AgentServer(loop, usage_service, std::move(handle_event)));
  for (std::size_t index = 0; index < kShardCount; ++index) {
    server->shards_.push_back(std::make_unique<Shard>(*server, index));
    BLOCKNAT_RETURN_IF_ERROR(server->shards_.back()->start(tls, endpoint));
  }
  return server;
}

void AgentServer::queue_update(SessionId session_id, const proto::AgentUpdate& update) {
  shards_[session_id >> kShardIndexShift]->queue_update(session_id, update);
}

void AgentServer::flush_updates() {
  for (const auto& shard : shards_) {
    shard->flush_messages();
  }
}

void AgentServer::push_event(AgentEvent event) {
  const bool is_event_awaited = event.is_awaited;
  const std::scoped_lock lock(mutex_);
  const auto [entry, inserted] = events_.try_emplace(event.session_id);
  if (inserted) {
    event_order_.push_back(event.session_id);
  } else if (event.report && entry->second.report) {
    carry_over_fields(*entry->second.report, *event.report);
  }
  entry->second = std::move(event);
  if (delivery_ == Delivery::Idle || (delivery_ == Delivery::Delayed && is_event_awaited)) {
    delivery_ = Delivery::Immediate;
    loop_.post([this] { deliver_events(); });
  }
}

void AgentServer::deliver_events() {
  std::vector<AgentEvent> events;
  {
    const std::scoped_lock lock(mutex_);
    while (!event_order_.empty() && events.size() < kMaxEventsPerIteration) {
      events.push_back(std::move(events_.extract(event_order_.front()).mapped()));
      event_order_.pop_front();
    }
    if (events.empty()) {
      delivery_ = Delivery::Idle;
      return;
    }
    delivery_ = event_order_.empty() ? Delivery::Delayed : Delivery::Immediate;
    delivery_timer_.set_timeout(event_order_.empty() ? kDeliveryInterval : 0s);
  }
  for (const AgentEvent& event : events) {
    handle_event_(event);
  }
}

}  // namespace blocknat::controller
