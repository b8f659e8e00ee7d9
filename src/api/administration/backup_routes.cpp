#include "api/administration/backup_routes.h"

#include <spdlog/spdlog.h>

#include "api/administration/backup_file.h"
#include "api/headers.h"
#include "base/check.h"
#include "controller/log/hash_chain.h"
#include "io/clock.h"
#include "state/member_addresses.h"
#include "state/restored_membership.h"
#include "state/restored_probations.h"

namespace blocknat::api {
namespace {

/// The time that running borders and peers get to report to a controller that has started. It is
/// below ApiClient::Options::retry_timeout.
constexpr Duration kFirstReportTimeout = 3s;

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

void override_store(store::StoreService& store, std::optional<store::RestoredLog> restored_log,
                    const Request& request, const Responder& respond) {
  if (!request.get_flag("confirm")) {
    throw ApiError(ErrorCode::ConfirmationRequired,
                   "this revokes every block, cuts every flow, and refuses new connections until "
                   "the quarantine ends; repeat it with --yes (confirm=true)");
  }
  spdlog::warn("actor={} requested a {}", request.peer->name,
               restored_log ? "restore from backup" : "forced cold start");
  store.force_cold_start(std::move(restored_log), [respond](const Status& status) {
    respond(status ? make_json_response({{"started", true}})
                   : make_error_response(ErrorCode::Unavailable, status.error().message));
  });
}

/// Throws if this controller lacks the latest epoch, and another node may have a later state than
/// `replaced_revision`, whose timeouts and border members a restore must keep (P1). The client then
/// retries, and the controller with the latest epoch accepts.
void require_replaced_state(const controller::ClusterStatus& status,
                            const Revision& replaced_revision) {
  for (const controller::ControllerStatus& other : status.controllers) {
    if (other.is_reachable && other.revealed_revision.epoch > status.revealed_revision.epoch &&
        replaced_revision.is_before(other.revealed_revision)) {
      throw ApiError(ErrorCode::Unavailable,
                     "controller {} lacks the state that the restore replaces; send it to {}",
                     status.name, other.name);
    }
  }
}

void restore_backup(const controller::ControlPlane& control_plane, store::StoreService& store,
                    const Request& request, const Responder& respond) {
  const Backup backup = require_valid("body", decode_backup(request.body));
  const controller::ClusterStatus status = control_plane.get_cluster_status();
  // The first border that reports may be stale, and so may the controller that a client tries next.
  if (status.revealed_revision == Revision() && status.uptime < kFirstReportTimeout) {
    HttpResponse response = make_error_response(
        ErrorCode::Unavailable,
        fmt::format("controller {} has just started, and awaits the state of the other nodes",
                    status.name));
    response.headers.emplace(kRetryAfterHeader, "1");
    respond(std::move(response));
    return;
  }
  proto::Snapshot snapshot;
  BLOCKNAT_CHECK(snapshot.ParseFromString(backup.snapshot));
  BLOCKNAT_CHECK(inherit_probations(
                     collect_probation_durations(control_plane.get_state().get_leases()), snapshot)
                     .has_value());
  // After a restart without a quorum, only the borders know the replaced state.
  Revision replaced_revision = control_plane.get_state().get_revision();
  proto::BorderMembership membership = control_plane.get_state().get_border_membership();
  for (const controller::BorderStatus& border : control_plane.get_border_statuses()) {
    BLOCKNAT_CHECK(inherit_probations(border.probation_durations, snapshot).has_value());
    if (!border.membership.members().empty() &&
        replaced_revision.is_before(border.applied_revision)) {
      replaced_revision = border.applied_revision;
      membership = border.membership;
    }
  }
  require_replaced_state(status, replaced_revision);
  inherit_border_membership(replaced_revision, membership, snapshot);
  // A border does not report its marker, so a state that only borders have counts as bound.
  const ClusterState& own_state = control_plane.get_state();
  inherit_address_binding(replaced_revision,
                          own_state.get_revision().epoch != replaced_revision.epoch ||
                              are_addresses_bound(own_state.get_witness_marker()),
                          snapshot);
  store::RestoredLog log{
      controller::describe_seed(backup.state.get_revision(), snapshot.border_membership()),
      snapshot.SerializeAsString()};
  override_store(store, std::move(log), request, respond);
}

}  // namespace

void add_backup_routes(Router& router, const controller::ControlPlane& control_plane,
                       store::StoreService& store) {
  router.add_route("GET", "/v1/backup", Access::Admin,
                   std::bind_front(save_backup, std::cref(control_plane)));
  router.add_route("POST", "/v1/backup/verify", Access::Admin, verify_backup);
  router.add_route("POST", "/v1/restore", Access::Admin,
                   std::bind_front(restore_backup, std::cref(control_plane), std::ref(store)),
                   {"confirm"});
  router.add_route("POST", "/v1/force-cold-start", Access::Admin,
                   std::bind_front(override_store, std::ref(store), std::nullopt), {"confirm"});
}

}  // namespace blocknat::api
