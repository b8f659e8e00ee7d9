#include "api/administration/rotation_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>

#include "api/status/service_alerts.h"
#include "io/clock.h"

namespace blocknat::api {

BOOST_DESCRIBE_STRUCT(RotationReport, (), (state, certificate_number, needs_restart, certificates))

namespace {

constexpr Duration kExchangeTimeout = 5s;
constexpr std::array<std::string_view, AuthorityState::kStageCount> kStageNames{
    "stable", "trusting", "migrating_peers", "migrating_controllers"};

std::uint32_t read_authority_number(const TlsContext& tls) {
  return load_certificate(tls.get_directory() / "node.crt")
      .and_then([](const Certificate& certificate) { return read_identity(certificate.get()); })
      .map(get_authority_number)
      .value_or(0);
}

HttpResponse make_rotation_response(const AuthorityState& state,
                                    const std::vector<std::string>& obstacles) {
  return make_json_response(
      {{"stage", kStageNames.at(state.step % AuthorityState::kStageCount)},
       {"completed_rotations", state.get_number()},
       {"waiting_for", boost::json::array(obstacles.begin(), obstacles.end())}});
}

}  // namespace

RotationService::RotationService(EventLoop& loop, Router& router,
                                 const controller::ControlPlane& control_plane, Options options)
    : control_plane_(control_plane),
      options_(std::move(options)),
      peers_(loop, options_.credentials.tls, options_.controllers) {
  // Completes a change that a crash interrupted.
  if (const Status status = apply_state(options_.authorities->get_state()); !status) {
    spdlog::warn("the trusted authorities were not updated: {}", status.error().message);
  }
  router.add_route("POST", "/v1/authority/rotate", Access::Admin,
                   std::bind_front(&RotationService::advance_rotation, this), {"start", "force"});
  router.add_route("PUT", "/v1/authority", Access::Authenticated,
                   [this](Request& request, const Responder& respond) {
                     if (request.peer->role != Role::Controller) {
                       throw ApiError(ErrorCode::Forbidden,
                                      "only controllers exchange the authorities");
                     }
                     require_valid("body", merge_report(request.body));
                     respond({.body = serialize_json(make_report())});
                   });
}

void RotationService::advance_rotation(const Request& request, const Responder& respond) {
  if (!control_plane_.get_cluster_status().is_ready) {
    throw ApiError(ErrorCode::Unavailable, "this controller does not know the declared nodes yet");
  }
  const bool may_start = request.get_flag("start");
  const bool is_forced = request.get_flag("force");
  exchange_reports([=, this, actor = request.peer->name](const Reports& reports) {
    const AuthorityState state = options_.authorities->get_state();
    const std::vector<std::string> obstacles = list_obstacles(reports, is_forced);
    if (!obstacles.empty() || (state.get_stage() == RotationStage::Stable && !may_start)) {
      respond(make_rotation_response(state, obstacles));
      return;
    }
    const Status status =
        state.make_successor().and_then(std::bind_front(&RotationService::apply_state, this));
    if (!status) {
      respond(make_error_response(ErrorCode::Conflict, status.error().message));
      return;
    }
    spdlog::info("actor={} advanced the rotation of the authorities to step {}", actor,
                 state.step + 1);
    exchange_reports([=, this](const Reports& new_reports) {
      respond(make_rotation_response(options_.authorities->get_state(),
                                     list_obstacles(new_reports, is_forced)));
    });
  });
}

void RotationService::exchange_reports(const std::function<void(const Reports&)>& on_complete) {
  peers_.send_to_peers(
      {.method = "PUT", .target = "/v1/authority", .body = serialize_json(make_report())},
      kExchangeTimeout, [this, on_complete](const PeerBodies& bodies) {
        Reports reports;
        for (const auto& [name, body] : bodies) {
          if (Result<RotationReport> report = merge_report(body)) {
            reports[name] = std::move(*report);
          }
        }
        if (apply_state(options_.authorities->get_state())) {
          reports[options_.credentials.tls.get_identity().name] = make_report();
        }
        on_complete(reports);
      });
}

Result<RotationReport> RotationService::merge_report(const std::string& encoded_report) {
  BLOCKNAT_ASSIGN_OR_RETURN(report, deserialize_json<RotationReport>(encoded_report));
  for (const ClientCertificate& certificate : report.certificates) {
    options_.inventory->record_certificate(certificate);
  }
  BLOCKNAT_RETURN_IF_ERROR(apply_state(report.state));
  return report;
}

RotationReport RotationService::make_report() const {
  const NodeCredentials& credentials = options_.credentials;
  RotationReport report{.state = options_.authorities->get_state(),
                        .certificate_number = std::min(
                            read_authority_number(credentials.tls),
                            read_authority_number(credentials.store_tls.value_or(credentials.tls))),
                        .needs_restart = needs_restart_};
  if (report.state.get_stage() == RotationStage::MigratingPeers) {
    report.certificates = options_.inventory->list_certificates();
  }
  return report;
}

Status RotationService::apply_state(const AuthorityState& state) {
  if (state > options_.authorities->get_state()) {
    BLOCKNAT_RETURN_IF_ERROR(options_.authorities->replace_state(state));
  }
  const AuthorityState& newest = options_.authorities->get_state();
  if (newest.step == 0) {
    return {};
  }
  BLOCKNAT_RETURN_IF_ERROR(
      save_trusted_authorities(options_.credentials.tls, newest.get_cluster_bundle()));
  if (const auto& store_tls = options_.credentials.store_tls) {
    BLOCKNAT_ASSIGN_OR_RETURN(is_changed,
                              save_trusted_authorities(*store_tls, newest.get_store_bundle()));
    needs_restart_ |= is_changed;
  }
  return {};
}

std::vector<std::string> RotationService::list_obstacles(const Reports& reports,
                                                         bool ignores_peers) const {
  const AuthorityState& state = options_.authorities->get_state();
  std::vector<std::string> obstacles;
  for (const auto& [name, address] : options_.controllers) {
    const auto report = reports.find(name);
    if (report == reports.end() || report->second.state != state) {
      obstacles.push_back(fmt::format(
          "{} to answer and save the authorities; it must run this release, with `authority`",
          name));
    } else if (report->second.needs_restart && state.get_stage() != RotationStage::Trusting) {
      obstacles.push_back(fmt::format("a restart of {}", name));
    } else if (report->second.certificate_number < state.get_issuer_number(Role::Controller)) {
      obstacles.push_back(fmt::format("{} to renew its certificates", name));
    }
  }
  if (state.get_stage() == RotationStage::MigratingPeers && !ignores_peers) {
    if (const std::vector<std::string> names = list_unmigrated_peers(); !names.empty()) {
      obstacles.push_back("a renewal by " + summarize_items(names, ", "));
    }
  }
  return obstacles;
}

std::vector<std::string> RotationService::list_unmigrated_peers() const {
  const ResourceSet& resources = control_plane_.get_state().get_resources();
  std::set<std::pair<Role, std::string>> pending;
  for (const proto::Border& border : resources.get_borders()) {
    pending.emplace(Role::Border, border.name());
  }
  for (const proto::Host& host : resources.get_hosts()) {
    pending.emplace(Role::Agent, host.name());
  }
  const std::uint32_t new_number = options_.authorities->get_state().get_number() + 1;
  for (const ClientCertificate& certificate : options_.inventory->list_certificates()) {
    if (certificate.authority_number == new_number) {
      pending.erase({certificate.role, certificate.name});
    } else if (!is_daemon_role(certificate.role) &&
               certificate.expiry_unix_ms > get_unix_milliseconds()) {
      pending.emplace(certificate.role, certificate.name);
    }
  }
  std::vector<std::string> names;
  names.reserve(pending.size());
  for (const auto& [role, name] : pending) {
    names.push_back(fmt::format("{} {}", to_string(role), name));
  }
  return names;
}

}  // namespace blocknat::api
