// Reads of declared resources.

#include "api/server/page.h"
#include "api/server/routes.h"
#include "api/status/status_encoding.h"
#include "config/manifest.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

class ResourceFilter {
 public:
  ResourceFilter(const ApiContext& context, const Request& request)
      : resources_(context.get_resources()),
        gateway_(context.find_filter<proto::Gateway>(request)),
        host_(context.find_filter<proto::Host>(request)),
        tenant_(request.get_text("tenant")) {}

  bool matches_resource(const proto::Gateway& gateway) const {
    return tenant_.empty() || gateway.tenant() == tenant_;
  }

  bool matches_resource(const proto::Vm& vm) const {
    return (gateway_ == nullptr || vm.gateway_uid() == gateway_->uid()) &&
           (host_ == nullptr || vm.host_uid() == host_->uid()) &&
           matches_resource(*resources_.get_gateways().find_by_uid(vm.gateway_uid()));
  }

  bool matches_resource(const auto& /*node*/) const { return true; }

 private:
  const ResourceSet& resources_;
  const proto::Gateway* gateway_;
  const proto::Host* host_;
  std::string tenant_;
};

json::object encode_with_status(ApiContext& context, const auto& resource) {
  json::object object = config::encode_resource(resource);
  object["status"] = encode_status(context, resource);
  return object;
}

template <typename Resource>
HttpResponse list_resources(ApiContext& context, const Request& request,
                            std::string_view collection) {
  context.require_caught_up();
  const auto& table = ResourceTraits<Resource>::get_table(context.get_resources());
  const ResourceFilter filter(context, request);
  const std::string prefix = request.get_text("prefix");
  Page page(request);
  for (auto resource = table.upper_bound(request.get_text("page_token")); resource != table.end();
       ++resource) {
    if (resource->name().starts_with(prefix) && filter.matches_resource(*resource) &&
        is_in_scope(request.scope, context.get_resources(), *resource) &&
        !page.add_item(encode_with_status(context, *resource), resource->name())) {
      break;
    }
  }
  return std::move(page).make_response(collection);
}

/// A node whose certificate has `node_role` may read the resource with its own name.
template <typename Resource>
void add_read_routes(Router& router, ApiContext& context,
                     std::vector<std::string_view> parameter_names,
                     std::optional<Role> node_role = {}) {
  const std::string collection = fmt::format("{}s", get_kind_name(ResourceTraits<Resource>::kKind));
  parameter_names.insert(parameter_names.end(), {"prefix", "limit", "page_token"});
  const auto handle_list = [&context, collection](Request& request, const Responder& respond) {
    respond(list_resources<Resource>(context, request, collection));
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
  add_read_routes<proto::Vm>(router, context, {"tenant", "gateway", "host"});
}

}  // namespace blocknat::api
