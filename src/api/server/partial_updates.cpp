#include "api/server/partial_updates.h"

#include <boost/json/serialize.hpp>

#include "api/changes/resource_patch.h"
#include "api/changes/tenant_prune.h"
#include "api/server/routes.h"
#include "config/json_reader.h"
#include "io/clock.h"
#include "state/resources/tenant_limits.h"
#include "state/resources/validation.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// A patch is merged on the controller's main thread.
constexpr std::size_t kMaxPatchBytes = 64 << 10;
constexpr Duration kMaxRetryDuration = 10s;
constexpr unsigned kPreconditionFailed = 412;

/// Calls `start` once the state includes every confirmed write. `start` may throw ApiError.
void run_on_current_state(ApiContext& context, const Responder& respond,
                          std::function<void()> start) {
  context.control_plane.await_current_state([respond, start = std::move(start)](bool is_current) {
    try {
      if (!is_current) {
        throw ApiError(ErrorCode::Unavailable, "the controller has not caught up with the others");
      }
      start();
    } catch (const ApiError& error) {
      respond(make_error_response(error.get_code(), error.what()));
    }
  });
}

json::object parse_patch(const std::string& body) {
  if (body.size() > kMaxPatchBytes) {
    throw ApiError(ErrorCode::Invalid, "body: {} bytes exceed the limit of {} for a patch",
                   body.size(), kMaxPatchBytes);
  }
  json::value patch = require_valid(
      "body", config::check_unique_keys(body).and_then([&] { return config::parse_json(body); }));
  if (!patch.is_object()) {
    throw ApiError(ErrorCode::Invalid, "body: a merge patch must be a JSON object");
  }
  return std::move(patch.get_object());
}

/// A decoder takes a number also as a string.
std::string format_number(const json::value& value) {
  return value.is_string() ? std::string(value.get_string()) : json::serialize(value);
}

/// Reads the resource as its client would, merges the patch, and writes the result. It starts again
/// if another write has come between.
class PatchOperation : public std::enable_shared_from_this<PatchOperation> {
 public:
  /// `path_pattern` is the route's. May throw ApiError.
  PatchOperation(const Router& router, ApiContext& context, ChangeProcessor& processor,
                 proto::ResourceKind kind, const std::string& path_pattern, Request request,
                 Responder respond)
      : router_(router),
        context_(context),
        processor_(processor),
        kind_(kind),
        request_(std::move(request)),
        respond_(std::move(respond)),
        patch_(parse_patch(std::exchange(request_.body, {}))) {
    std::string encoded_name;
    for (const char character : request_.name) {
      encoded_name += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
    path_ = fmt::format(fmt::runtime(path_pattern), encoded_name);
  }

  void start_attempt() {
    run_on_current_state(context_, respond_, [self = shared_from_this()] {
      self->router_.dispatch_request({.target = self->path_,
                                      .peer = self->request_.peer,
                                      .remote_endpoint = self->request_.remote_endpoint},
                                     std::bind_front(&PatchOperation::handle_read, self));
    });
  }

 private:
  void handle_read(HttpResponse response) {
    if (response.status != 200) {
      respond_(std::move(response));
      return;
    }
    const json::object current = config::parse_json(response.body)->as_object();
    const auto is_required_value = [&](const char* key) {
      const json::value* value = patch_.if_contains(key);
      return value == nullptr || value->is_null() ||
             (current.contains(key) && format_number(*value) == format_number(current.at(key)));
    };
    meets_preconditions_ = is_required_value("uid") && is_required_value("generation");
    try {
      processor_.start_change(
          request_, [change = decode_change(current)](std::string_view /*body*/) { return change; },
          std::bind_front(&PatchOperation::handle_write, shared_from_this()));
    } catch (const ApiError& error) {
      respond_(make_error_response(error.get_code(), error.what()));
    }
  }

  Result<proto::ApplyRequest> decode_change(const json::object& current) const {
    BLOCKNAT_ASSIGN_OR_RETURN(change,
                              decode_patched_resource(kind_, request_.name, current, patch_));
    // A read omits `operator_limits`. For a tenant's request, the planner replaces them.
    for (proto::Gateway& gateway : *change.mutable_gateways()) {
      if (const auto* stored =
              context_.get_resources().get_gateways().find_by_name(gateway.name())) {
        patch_operator_limits(
            *stored, [&](std::string_view key) { return patch_.contains(key); }, gateway);
      }
    }
    return change;
  }

  void handle_write(HttpResponse response) {
    if (response.status != kPreconditionFailed || !meets_preconditions_) {
      respond_(std::move(response));
    } else if (get_monotonic_time() < deadline_ && !request_.is_abandoned()) {
      start_attempt();
    } else {
      respond_(make_error_response(ErrorCode::TooManyRequests,
                                   "other writes kept changing the resource; retry later"));
    }
  }

  const Router& router_;
  ApiContext& context_;
  ChangeProcessor& processor_;
  proto::ResourceKind kind_;
  Request request_;
  Responder respond_;
  json::object patch_;
  std::string path_;
  MonotonicTime deadline_ = get_monotonic_time() + kMaxRetryDuration;
  /// The last read had the `uid` and the `generation` that the patch names, if any.
  bool meets_preconditions_ = false;
};

}  // namespace

void add_patch_routes(Router& router, ApiContext& context) {
  const auto processor = std::make_shared<ChangeProcessor>(context);
  const auto add_route = [&](proto::ResourceKind kind, const std::string& path) {
    const auto handle_request = [&router, &context, processor, kind, path](
                                    Request& request, const Responder& respond) {
      std::make_shared<PatchOperation>(router, context, *processor, kind, path, std::move(request),
                                       respond)
          ->start_attempt();
    };
    router.add_route("PATCH", path, Access::ScopedWriter, handle_request,
                     {"dry_run", "confirm", "wait"});
  };
  add_route(proto::RESOURCE_KIND_SETTINGS, "/v1/settings");
  for (const proto::ResourceKind kind : kNamedKinds) {
    add_route(kind, fmt::format("/v1/{}s/{{}}", get_kind_name(kind)));
  }
}

void start_tenant_prune(ApiContext& context, ChangeProcessor& processor, Request request,
                        ChangeProcessor::Decoder decode_manifest, const Responder& respond) {
  check_access(request.peer, Access::Orchestrator, "prune a tenant");
  const std::string tenant = request.get_text("tenant");
  if (!is_valid_name(tenant) || !request.get_flag("prune")) {
    throw ApiError(ErrorCode::Invalid, "tenant: {} must be a tenant's name, and needs prune=true",
                   config::quote_input(tenant));
  }
  const auto shared_request = std::make_shared<Request>(std::move(request));
  run_on_current_state(context, respond,
                       [&context, &processor, shared_request, tenant, respond,
                        decode_manifest = std::move(decode_manifest)] {
                         const auto decode = [resources = std::make_shared<const ResourceSet>(
                                                  context.get_resources()),
                                              tenant, decode_manifest](std::string_view body) {
                           return decode_manifest(body).and_then([&](proto::ApplyRequest manifest) {
                             manifest.clear_prune();
                             return add_tenant_deletions(*resources, tenant, std::move(manifest));
                           });
                         };
                         processor.start_change(*shared_request, decode, respond);
                       });
}

}  // namespace blocknat::api
