// Reads of declared resources.

#include "api/server/page.h"
#include "api/server/resource_filter.h"
#include "api/server/routes.h"
#include "api/status/policy_status.h"
#include "api/status/status_encoding.h"
#include "config/manifest.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

json::object encode_with_status(ApiContext& context, const auto& resource) {
  json::object object = config::encode_resource(resource);
  object["status"] = encode_status(context, resource);
  return object;
}

/// A connector lists its host's VMs after each event, which must not scan the region. Returns false
/// without a host, or for one with too many VMs for one step.
bool visit_host_vms(const ResourceSet& resources, std::uint32_t host_uid,
                    const std::string& last_name, const auto& visit) {
  constexpr std::size_t kMaxVmCount = 500;
  const VmUidSet& vm_uids = resources.get_host_vm_uids(host_uid);
  if (host_uid == 0 || vm_uids.size() > kMaxVmCount) {
    return false;
  }
  std::vector<const proto::Vm*> vms = resources.list_vms(vm_uids);
  std::ranges::sort(vms, {}, &proto::Vm::name);
  auto vm = std::ranges::upper_bound(vms, last_name, {}, &proto::Vm::name);
  while (vm != vms.end() && visit(**vm)) {
    ++vm;
  }
  return true;
}

template <typename Resource>
void list_resources(ApiContext& context, const Request& request, const std::string& collection,
                    const Responder& respond) {
  context.require_caught_up();
  const ResourceFilter filter(context, request);
  const auto page = std::make_shared<Page>(request);
  const std::string prefix = request.get_text("prefix");
  const std::string page_token = request.get_text("page_token");
  const auto visit = [&context, filter, page, prefix](const Resource& resource) {
    return filter.matches_resource(resource)
               ? page->add_item(encode_with_status(context, resource), resource.name())
               : resource.name().compare(0, prefix.size(), prefix) <= 0;
  };
  const auto finish = [page, collection, respond] {
    respond(std::move(*page).make_response(collection));
  };
  if constexpr (std::is_same_v<Resource, proto::Vm>) {
    if (visit_host_vms(context.get_resources(), filter.get_host_uid(), page_token, visit)) {
      finish();
      return;
    }
  }
  // Every name with `prefix` follows the second text.
  context.steps.visit_resources<Resource>(std::max(page_token, prefix.substr(0, prefix.size() - 1)),
                                          visit, finish);
}

/// A node whose certificate has `node_role` may read the resource with its own name.
template <typename Resource>
void add_read_routes(Router& router, ApiContext& context,
                     std::vector<std::string_view> parameter_names,
                     std::optional<Role> node_role = {}) {
  const std::string collection = fmt::format("{}s", get_kind_name(ResourceTraits<Resource>::kKind));
  parameter_names.insert(parameter_names.end(), {"prefix", "limit", "page_token"});
  const auto handle_list = [&context, collection](Request& request, const Responder& respond) {
    list_resources<Resource>(context, request, collection, respond);
  };
  const auto handle_get = [&context, node_role](Request& request, const Responder& respond) {
    if (request.peer->role != node_role || request.peer->name != request.name) {
      check_access(request.peer, Access::ScopedViewer, "read other resources than itself");
    }
    respond(make_json_response(encode_with_status(
        context, context.require_resource<Resource>(request.name, request.scope))));
  };
  router.add_route("GET", "/v1/" + collection, Access::ScopedViewer, handle_list,
                   std::move(parameter_names));
  router.add_route("GET", "/v1/" + collection + "/{}", Access::Authenticated, handle_get);
}

void get_settings(const ApiContext& context, const Request& /*request*/, const Responder& respond) {
  context.require_caught_up();
  respond(make_json_response(config::encode_resource(context.get_resources().get_settings())));
}

}  // namespace

void add_resource_routes(Router& router, ApiContext& context) {
  router.add_route("GET", "/v1/settings", Access::Viewer,
                   std::bind_front(get_settings, std::cref(context)));
  add_read_routes<proto::Border>(router, context, {}, Role::Border);
  add_read_routes<proto::Host>(router, context, {}, Role::Agent);
  add_read_routes<proto::Gateway>(router, context, {"tenant"});
  add_read_routes<proto::Vm>(router, context, {"tenant", "gateway", "host", "guest_id"});
  add_read_routes<proto::Tenant>(router, context, {});
  add_read_routes<proto::VmLimit>(router, context, {});
  add_read_routes<proto::AddressPool>(router, context, {});
}

}  // namespace blocknat::api
