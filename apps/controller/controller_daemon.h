#pragma once

#include <map>
#include <memory>

#include "api/administration/majority_clock.h"
#include "apps/controller/agent_server.h"
#include "apps/controller/fence_runner.h"
#include "apps/controller/options.h"
#include "controller/controller_core.h"
#include "io/session/session.h"
#include "io/thread_task_runner.h"
#include "store/etcd/store_service.h"

namespace blocknat::controller {

/// Connects a ControllerCore to sessions, the store, the fence command and the clock.
/// The loop must not run after the daemon is destroyed.
class ControllerDaemon : private ControllerOutput, private store::LogStoreObserver {
 public:
  static Result<std::unique_ptr<ControllerDaemon>> start(EventLoop& loop, const TlsContext& tls,
                                                         const ControllerDaemonOptions& options);
  ~ControllerDaemon() override { usage_service_.stop_thread(); }

  ControllerCore& get_core() { return *core_; }
  store::StoreService& get_store() { return *store_; }
  const api::MajorityClock& get_clock() const { return clock_; }
  usage::UsageService& get_usage_service() { return usage_service_; }
  Ipv4Address get_address() const { return address_; }

 private:
  ControllerDaemon(EventLoop& loop, const TlsContext& tls, const ControllerDaemonOptions& options);

  Status start_core(EventLoop& loop, const std::string& name,
                    const ControllerDaemonOptions& options);
  Status start_sessions(EventLoop& loop, const TlsContext& tls,
                        const std::map<std::string, Ipv4Address>& members);
  void run_core();
  void handle_session_opened(Session& session);
  void handle_session_closed(const Session& session);
  void handle_message(Session& session, std::string_view bytes);
  /// Returns false if the message is malformed or the role has no control session.
  bool deliver_message(const Session& session, std::string_view bytes);
  void handle_agent_event(const AgentEvent& event);

  void send_agent_update(SessionId session_id, const proto::AgentUpdate& update) override;
  void send_border_update(SessionId session_id, const proto::BorderUpdate& update) override;
  void send_peer_message(const std::string& peer, const proto::PeerMessage& message) override;
  std::size_t get_queued_bytes(SessionId session_id) const override;
  void run_fence_command(std::uint64_t fence_id, const std::vector<std::string>& borders) override;
  void handle_deadline_change() override;
  void log_event(const std::string& message) override;

  void handle_store_status(const store::StoreStatus& status) override;
  void handle_append_result(store::RequestId request_id, store::AppendOutcome outcome) override;
  void handle_read_result(store::RequestId request_id,
                          std::optional<store::ReadResult> result) override;
  void handle_checkpoint_result(store::RequestId request_id, bool is_written) override;

  Ipv4Address address_;
  EventLoop& loop_;
  Timer timer_;
  bool is_run_posted_ = false;
  ThreadTaskRunner task_runner_{loop_, [this] { run_core(); }};
  FenceRunner fence_runner_;
  api::MajorityClock clock_;
  std::unique_ptr<store::StoreService> store_;
  std::unique_ptr<ControllerCore> core_;
  usage::UsageService usage_service_;
  std::unique_ptr<AgentServer> agent_server_;
  /// For borders and peers.
  std::unique_ptr<SessionListener> listener_;
  std::vector<std::unique_ptr<SessionClient>> peer_clients_;
  std::map<std::string, Session*> peer_sessions_;
  /// Reused, to keep its allocations.
  proto::BorderReport border_report_;
};

}  // namespace blocknat::controller
