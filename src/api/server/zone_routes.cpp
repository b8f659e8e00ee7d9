// The confirmation that a whole zone is down.

#include <spdlog/spdlog.h>

#include <list>

#include "api/server/routes.h"
#include "api/status/zone_summary.h"
#include "io/clock.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// It covers a new leader's wait for the hosts, or the wait for egress permits.
constexpr Duration kConfirmationTimeout = 10s;
constexpr Duration kAttemptInterval = 100ms;

/// Returns what a confirmation of `zone` would end. The flows are those of the last reports.
json::object preview_confirmation(ApiContext& context, const ZoneSummary& zone) {
  const ResourceSet& resources = context.get_resources();
  const MonotonicTime current_time = get_monotonic_time();
  std::size_t vm_count = 0;
  std::size_t block_count = 0;
  std::uint64_t flow_count = 0;
  for (const proto::Host& host : resources.get_hosts()) {
    if (host.zone() != zone.name) {
      continue;
    }
    block_count += std::ranges::count_if(
        context.get_leases().get_host_blocks(HostId(host.uid())),
        [](const HostBlock& block) { return block.state != BlockState::Quarantined; });
    for (const proto::Vm* vm : resources.list_vms(resources.get_host_vm_uids(host.uid()))) {
      ++vm_count;
      flow_count += context.usage_cache.get_vm_usage(*vm, current_time).live_flows();
    }
  }
  return {{"zone", zone.name},         {"borders", zone.borders.total},
          {"hosts", zone.hosts.total}, {"blocks", block_count},
          {"vms", vm_count},           {"affected_flows", flow_count}};
}

/// Repeats each confirmation until the leader has completed it. The client waits meanwhile, so its
/// statement still holds.
class ZoneConfirmer {
 public:
  explicit ZoneConfirmer(ApiContext& context) : context_(context) {}

  void start_confirmation(const Request& request, const Responder& respond) {
    context_.require_caught_up();
    const std::vector<ZoneSummary> zones =
        summarize_zones(context_.control_plane, summarize_borders(context_.control_plane));
    const auto zone = std::ranges::find(zones, request.name, &ZoneSummary::name);
    if (zone == zones.end()) {
      throw ApiError(ErrorCode::NotFound, "zone {} not found", config::quote_input(request.name));
    }
    if (zone->controllers.connected + zone->borders.connected + zone->hosts.connected != 0) {
      throw ApiError(ErrorCode::Conflict,
                     "zone {} is not down: {} of its controllers, {} of its borders and {} of its "
                     "hosts are connected",
                     zone->name, zone->controllers.connected, zone->borders.connected,
                     zone->hosts.connected);
    }
    json::object preview = preview_confirmation(context_, *zone);
    const bool is_confirmed = request.get_flag("confirm");
    if (request.get_flag("dry_run")) {
      respond(make_json_response(preview));
    } else if (const auto vm_count = preview.at("vms").to_number<std::size_t>();
               vm_count != 0 && !is_confirmed) {
      const std::string impact = fmt::format(
          "the confirmation would end the flows of the {} VMs that are still declared in zone {}",
          vm_count, zone->name);
      respond(make_error_response(
          ErrorCode::ConfirmationRequired, impact + "; repeat it with confirm=true",
          {{"impact", impact}, {"affected_flows", preview.at("affected_flows")}}));
    } else {
      const auto operation =
          operations_.emplace(operations_.end(), request, respond, std::move(preview));
      operation->timer.emplace(context_.loop, [this, operation] { submit_attempt(operation); });
      spdlog::warn("admin/{} confirms zone {} down", request.peer->name, zone->name);
      submit_attempt(operation);
    }
  }

 private:
  struct Operation {
    Operation(Request confirmed_request, Responder responder, json::object preview)
        : request(std::move(confirmed_request)),
          respond(std::move(responder)),
          result(std::move(preview)) {}

    Request request;
    Responder respond;
    json::object result;
    MonotonicTime deadline = get_monotonic_time() + kConfirmationTimeout;
    std::optional<Timer> timer;
  };
  using OperationIterator = std::list<Operation>::iterator;

  void submit_attempt(OperationIterator operation) {
    context_.control_plane.confirm_zone_down(
        operation->request.name,
        [this, operation](const controller::CommandOutcome& outcome) {
          handle_outcome(operation, outcome);
        },
        operation->request.is_abandoned);
  }

  void handle_outcome(OperationIterator operation, const controller::CommandOutcome& outcome) {
    const auto& is_abandoned = operation->request.is_abandoned;
    if (outcome) {
      operation->respond(make_json_response(operation->result));
    } else if (outcome.error().code() != proto::ApplyError::UNAVAILABLE) {
      operation->respond(make_error_response(ErrorCode::Conflict, outcome.error().message()));
    } else if (get_monotonic_time() < operation->deadline && !(is_abandoned && is_abandoned())) {
      operation->timer->set_timeout(kAttemptInterval);
      return;
    } else {
      operation->respond(make_error_response(
          ErrorCode::Conflict,
          fmt::format("the blocks of zone {} may be revoked, but are not reclaimed after {}: {}",
                      operation->request.name, format_duration(kConfirmationTimeout),
                      outcome.error().message())));
    }
    operations_.erase(operation);
  }

  ApiContext& context_;
  std::list<Operation> operations_;
};

}  // namespace

void add_zone_routes(Router& router, ApiContext& context) {
  router.add_route(
      "POST", "/v1/zones/{}/confirm-down", Access::Admin,
      std::bind_front(&ZoneConfirmer::start_confirmation, std::make_shared<ZoneConfirmer>(context)),
      {"dry_run", "confirm"});
}

}  // namespace blocknat::api
