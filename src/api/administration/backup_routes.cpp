#include "api/administration/backup_routes.h"

#include <spdlog/spdlog.h>

#include "api/administration/backup_file.h"
#include "controller/log/hash_chain.h"
#include "io/clock.h"

namespace blocknat::api {
namespace {

void save_backup(const controller::ControlPlane& control_plane, const Request& /*request*/,
                 const Responder& respond) {
  if (const controller::ClusterStatus status = control_plane.get_cluster_status();
      !status.is_ready || status.leader.empty()) {
    throw ApiError(ErrorCode::Unavailable, "controller {} has not caught up with a leader",
                   status.name);
  }
  respond({.content_type = "application/octet-stream",
           .body = encode_backup(control_plane.get_state(), get_unix_milliseconds())});
}

void verify_backup(const Request& request, const Responder& respond) {
  respond(make_json_response(describe_backup(require_valid("body", decode_backup(request.body)))));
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

void add_backup_routes(Router& router, controller::ControlPlane& control_plane,
                       store::StoreService& store) {
  router.add_route("GET", "/v1/backup", Access::Admin,
                   std::bind_front(save_backup, std::cref(control_plane)));
  router.add_route("POST", "/v1/backup/verify", Access::Admin, verify_backup);
  router.add_route("POST", "/v1/restore", Access::Admin,
                   std::bind_front(restore_backup, std::ref(control_plane), std::ref(store)),
                   {"confirm"});
  router.add_route(
      "POST", "/v1/force-cold-start", Access::Admin,
      std::bind_front(override_store, std::ref(control_plane), std::ref(store), nullptr),
      {"confirm"});
}

}  // namespace blocknat::api
