#include "api/administration/backup_routes.h"

#include <spdlog/spdlog.h>

#include "api/administration/backup_file.h"
#include "controller/log/hash_chain.h"
#include "io/clock.h"
#include "io/worker_thread.h"

namespace blocknat::api {
namespace {

/// Each backup in progress takes memory that grows with the state.
constexpr std::size_t kMaxPendingBackupCount = 8;

void require_capacity(const WorkerThread& worker) {
  if (worker.get_pending_count() >= kMaxPendingBackupCount) {
    throw ApiError(ErrorCode::TooManyRequests, "{} backups are in progress; retry later",
                   worker.get_pending_count());
  }
}

void save_backup(const controller::ControlPlane& control_plane,
                 const std::shared_ptr<WorkerThread>& worker, const Request& /*request*/,
                 const Responder& respond) {
  if (const controller::ClusterStatus status = control_plane.get_cluster_status();
      !status.is_ready || status.leader.empty()) {
    throw ApiError(ErrorCode::Unavailable, "controller {} has not caught up with a leader",
                   status.name);
  }
  require_capacity(*worker);
  worker->submit_job(
      [state = control_plane.get_state(), unix_ms = get_unix_milliseconds()] {
        return HttpResponse{.content_type = "application/octet-stream",
                            .body = encode_backup(state, unix_ms)};
      },
      respond);
}

void verify_backup(const std::shared_ptr<WorkerThread>& worker, Request& request,
                   const Responder& respond) {
  require_capacity(*worker);
  worker->submit_job(
      [bytes = std::move(request.body)] {
        const Result<Backup> backup = decode_backup(bytes);
        return backup ? make_json_response(describe_backup(*backup))
                      : make_error_response(ErrorCode::Invalid, "body: " + backup.error().message);
      },
      respond);
}

/// `backup` is null for a forced cold start. Any controller may accept: what it does not know of
/// the replaced state, the next leader learns from the borders before it grants a block (S4).
void override_store(controller::ControlPlane& control_plane, store::StoreService& store,
                    const std::shared_ptr<ClusterState>& backup, const Request& request,
                    const Responder& respond) {
  if (!request.get_flag("confirm")) {
    throw ApiError(ErrorCode::ConfirmationRequired,
                   "this revokes every block, cuts every flow, and refuses new connections until "
                   "the quarantine ends; repeat it with --yes (confirm=true)");
  }
  spdlog::warn("actor={} requested a {}", request.peer->name,
               backup ? "restore from backup" : "forced cold start");
  control_plane.await_current_state([&control_plane, &store, backup, respond](bool is_current) {
    const bool is_history_known = control_plane.prepare_override(is_current, backup.get());
    const auto on_saved = [&control_plane, respond, is_history_known](const Status& status) {
      if (status) {
        respond(make_json_response({{"started", true}, {"history_known", is_history_known}}));
        return;
      }
      control_plane.cancel_override();
      respond(make_error_response(ErrorCode::Unavailable, status.error().message));
    };
    store.force_cold_start(
        backup ? std::optional(controller::encode_restored_log(*backup)) : std::nullopt, on_saved);
  });
}

void restore_backup(controller::ControlPlane& control_plane, store::StoreService& store,
                    const Request& request, const Responder& respond) {
  Backup backup = require_valid("body", decode_backup(request.body));
  override_store(control_plane, store, std::make_shared<ClusterState>(std::move(backup.state)),
                 request, respond);
}

}  // namespace

void add_backup_routes(EventLoop& loop, Router& router, controller::ControlPlane& control_plane,
                       store::StoreService& store) {
  const auto worker = std::make_shared<WorkerThread>(loop);
  router.add_route("GET", "/v1/backup", Access::Admin,
                   std::bind_front(save_backup, std::cref(control_plane), worker));
  router.add_route("POST", "/v1/backup/verify", Access::Admin,
                   std::bind_front(verify_backup, worker));
  router.add_route("POST", "/v1/restore", Access::Admin,
                   std::bind_front(restore_backup, std::ref(control_plane), std::ref(store)),
                   {"confirm"});
  router.add_route(
      "POST", "/v1/force-cold-start", Access::Admin,
      std::bind_front(override_store, std::ref(control_plane), std::ref(store), nullptr),
      {"confirm"});
}

}  // namespace blocknat::api
