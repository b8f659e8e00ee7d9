// Starts an agent's live handover, and reports its outcome.

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "api/server/routes.h"
#include "api/status/agent_queries.h"
#include "io/entropy.h"

namespace blocknat::api {
namespace {

HttpResponse encode_reload(const std::string& host_name, const AgentResponses& result) {
  if (result.responses.empty()) {
    return make_error_response(ErrorCode::Unavailable,
                               fmt::format("the agent of host {} did not answer", host_name));
  }
  const proto::ReloadStatus& reload = result.responses.begin()->second.reload();
  return make_json_response(
      {{"host", host_name},
       {"id", fmt::format("{:016x}", reload.reload_id())},
       {"state", boost::to_lower_copy(proto::ReloadStatus::State_Name(reload.state()))},
       {"error", reload.error()},
       {"version", reload.version()}});
}

void query_reload(ApiContext& context, bool starts_reload, const Request& request,
                  const Responder& respond) {
  const auto& host = context.require_resource<proto::Host>(request.name);
  proto::DiagnosticsRequest query;
  if (starts_reload) {
    // The query of an attempt that has timed out can reach the agent after that of its retry.
    query.set_reload_id(request.id != 0 ? request.id : generate_nonce() | 1U);
    spdlog::info("reload of host={} requested by {}", host.name(),
                 request.peer.value_or(PeerIdentity()).name);
  }
  query_agents(context, {{HostId(host.uid()), query}},
               [host_name = host.name(), respond](const AgentResponses& result) {
                 respond(encode_reload(host_name, result));
               });
}

}  // namespace

void add_reload_routes(Router& router, ApiContext& context) {
  router.add_route("POST", "/v1/hosts/{}/reload", Access::Admin,
                   std::bind_front(query_reload, std::ref(context), /*starts_reload=*/true));
  router.add_route("GET", "/v1/hosts/{}/reload", Access::Viewer,
                   std::bind_front(query_reload, std::ref(context), /*starts_reload=*/false));
}

}  // namespace blocknat::api
