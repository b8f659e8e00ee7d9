// Writes: apply, PUT, DELETE, drains, suspensions, migrations and confirm-down.

#include <spdlog/spdlog.h>

#include "api/changes/change_processor.h"
#include "api/server/partial_updates.h"
#include "api/server/routes.h"
#include "api/timestamp.h"
#include "config/json_reader.h"
#include "config/manifest.h"
#include "state/resources/access_scope.h"
#include "state/resources/flow_cuts.h"
#include "state/resources/validation.h"

namespace blocknat::api {
namespace {

using Decoder = ChangeProcessor::Decoder;

template <typename RootDecoder>
auto decode_body(const RootDecoder& decode_root, std::string_view body) {
  return config::parse_json(body)
      .and_then(config::convert_json)
      .and_then([&](const config::Document& document) {
        return config::check_unique_keys(body).and_then(
            [&] { return config::decode_document(*document, decode_root); });
      });
}

const std::string& require_valid_name(const Request& request) {
  if (!is_valid_name(request.name)) {
    throw ApiError(ErrorCode::Invalid, "{} is not a valid resource name",
                   config::quote_input(request.name));
  }
  return request.name;
}

Decoder make_constant_decoder(const proto::ApplyRequest& change) {
  return [change](std::string_view body) -> Result<proto::ApplyRequest> {
    if (!body.empty() && body != "{}") {
      return make_error("this request takes query parameters and no body");
    }
    return change;
  };
}

Decoder make_manifest_decoder(const Request& request) {
  return [prune = request.get_flag("prune")](std::string_view body) {
    auto change = decode_body(config::decode_manifest, body);
    if (change) {
      change->set_prune(prune);
    }
    return change;
  };
}

Decoder make_put_decoder(proto::ResourceKind kind, const Request& request) {
  return [kind, name = request.name](std::string_view body) {
    return decode_body(
        [&](const config::ConfigNode& root) { return config::decode_resource(root, kind, name); },
        body);
  };
}

Decoder make_deletion_decoder(proto::ResourceKind kind, const Request& request) {
  proto::ApplyRequest change;
  proto::ResourceReference& reference = *change.add_deletions() =
      make_reference(kind, kind == proto::RESOURCE_KIND_VM_LIMIT && validate_guest_id(request.name)
                               ? request.name
                               : require_valid_name(request));
  reference.set_uid(request.get_integer("uid", 0));
  reference.set_generation(request.get_integer("generation", 0));
  return make_constant_decoder(change);
}

Decoder make_border_drain_decoder(bool is_drained, const Request& request) {
  proto::ApplyRequest change;
  proto::BorderDrain& drain = *change.add_border_drains();
  drain.set_name(require_valid_name(request));
  drain.set_drained(is_drained);
  return make_constant_decoder(change);
}

Decoder make_suspension_decoder(bool is_suspended, const Request& request) {
  proto::ApplyRequest change;
  proto::VmSuspension& suspension = *change.add_vm_suspensions();
  suspension.set_name(require_valid_name(request));
  suspension.set_suspended(is_suspended);
  return make_constant_decoder(change);
}

Decoder make_tenant_suspension_decoder(bool is_suspended, const Request& request) {
  proto::ApplyRequest change;
  proto::TenantSuspension& suspension = *change.add_tenant_suspensions();
  suspension.set_name(require_valid_name(request));
  suspension.set_suspended(is_suspended);
  return make_constant_decoder(change);
}

Decoder make_migration_decoder(proto::VmMigration::Action action, const Request& request) {
  proto::ApplyRequest change;
  proto::VmMigration& migration = *change.add_vm_migrations();
  migration.set_name(require_valid_name(request));
  migration.set_action(action);
  if (action == proto::VmMigration::ALLOW || action == proto::VmMigration::CANCEL) {
    return make_constant_decoder(change);
  }
  const auto get_parameter = [&](const char* name) {
    std::string value = request.get_text(name);
    // A command with a string that is not UTF-8 could not be decoded.
    if (config::escape_input(value) != value) {
      throw ApiError(ErrorCode::Invalid, "{}: {} is invalid", name, config::quote_input(value));
    }
    return value;
  };
  migration.set_host(get_parameter("host"));
  migration.set_interface(get_parameter("interface"));
  migration.set_guest_id(get_parameter("guest_id"));
  if (!is_valid_name(migration.host())) {
    throw ApiError(ErrorCode::Invalid, "host: {} is not a valid resource name",
                   config::quote_input(migration.host()));
  }
  return make_constant_decoder(change);
}

/// Completes the migration of every VM of a host, in one change.
Decoder make_host_migration_decoder(ApiContext& context, const Request& request) {
  if (!is_unlimited(request.scope)) {
    throw ApiError(ErrorCode::Forbidden, "a tenant or a hypervisor may not migrate a whole host");
  }
  context.require_caught_up();
  const ResourceSet& resources = context.get_resources();
  const auto find_host = [&](const std::string& name) {
    const proto::Host* host = resources.get_hosts().find_by_name(name);
    if (host == nullptr) {
      throw ApiError(ErrorCode::NotFound, "host {} is not declared", config::quote_input(name));
    }
    return host;
  };
  const proto::Host* source = find_host(request.name);
  const proto::Host* destination = find_host(request.get_text("host"));
  if (source == destination) {
    throw ApiError(ErrorCode::Invalid, "host: {} is also the source", source->name());
  }
  proto::ApplyRequest change;
  for (const proto::Vm* vm : resources.list_vms(resources.get_host_vm_uids(source->uid()))) {
    proto::VmMigration& migration = *change.add_vm_migrations();
    migration.set_name(vm->name());
    migration.set_action(proto::VmMigration::COMPLETE);
    migration.set_host(destination->name());
  }
  return make_constant_decoder(change);
}

Decoder make_address_drain_decoder(const ApiContext& context, bool is_drained,
                                   const Request& request) {
  proto::ApplyRequest change;
  proto::AddressDrain& drain = *change.add_address_drains();
  drain.set_address(require_valid("address", parse_ipv4_address(request.name)).get_value());
  const std::int64_t current_unix_ms = context.get_wall_time().unix_ms;
  const std::int64_t deadline_unix_ms =
      request.get_time("deadline", current_unix_ms, TimeDirection::Future)
          .value_or(kNoDrainDeadline);
  if (deadline_unix_ms < current_unix_ms) {
    throw ApiError(ErrorCode::Invalid, "deadline: {} is in the past",
                   format_timestamp(deadline_unix_ms));
  }
  drain.set_deadline_unix_ms(is_drained ? deadline_unix_ms : 0);
  if (const auto timeout = parse_duration(request.get_text("deadline")); timeout && is_drained) {
    change.set_drain_timeout_ms(to_milliseconds(*timeout));
  }
  return make_constant_decoder(change);
}

std::vector<std::string> decode_border_names(const config::ConfigNode& root) {
  root.check_keys({"borders"});
  std::vector<std::string> names;
  for (const config::ConfigNode& item : root.at("borders").get_items()) {
    names.push_back(item.as_string());
  }
  if (names.empty()) {
    root.at("borders").throw_error("expected at least one border");
  }
  return names;
}

void confirm_borders_down(ApiContext& context, bool is_unlisted, const Request& request,
                          const Responder& respond) {
  const std::vector<std::string> names =
      is_unlisted ? std::vector<std::string>()
                  : require_valid("body", decode_body(decode_border_names, request.body));
  context.require_caught_up();
  // A deleted border takes part in the membership change that removes it.
  const proto::BorderMembership& membership =
      context.control_plane.get_state().get_border_membership();
  for (const std::string& name : names) {
    if (std::ranges::count(membership.members(), name, &proto::Border::name) == 0 &&
        std::ranges::count(membership.previous_members(), name, &proto::Border::name) == 0) {
      context.require_resource<proto::Border>(name);
    }
  }
  const auto handle_outcome = [names, respond, actor = request.peer->name](
                                  const controller::CommandOutcome& outcome) {
    if (!outcome) {
      respond(make_error_response(outcome.error()));
      return;
    }
    spdlog::warn("admin/{} confirmed down: {}", actor,
                 names.empty() ? "the unlisted borders" : fmt::to_string(fmt::join(names, ", ")));
    respond(make_json_response({{"borders", boost::json::array(names.begin(), names.end())}}));
  };
  context.control_plane.confirm_borders_down(names, handle_outcome, request.is_abandoned);
}

}  // namespace

void add_change_routes(Router& router, ApiContext& context) {
  const auto processor = std::make_shared<ChangeProcessor>(context);
  const auto add_route = [&](const char* method, const std::string& path,
                             const std::function<Decoder(const Request&)>& make_decoder,
                             std::vector<std::string_view> parameter_names = {}) {
    parameter_names.insert(parameter_names.end(), {"dry_run", "confirm", "wait"});
    const auto handle_request = [processor, make_decoder](Request& request,
                                                          const Responder& respond) {
      processor->start_change(request, make_decoder(request), respond);
    };
    router.add_route(method, path, Access::ScopedWriter, handle_request,
                     std::move(parameter_names));
  };
  const auto apply_manifest = [processor, &context](Request& request, const Responder& respond) {
    Decoder decode = make_manifest_decoder(request);
    if (request.parameters.contains("tenant")) {
      start_tenant_prune(context, *processor, std::move(request), std::move(decode), respond);
    } else {
      processor->start_change(request, std::move(decode), respond);
    }
  };
  router.add_route("POST", "/v1/apply", Access::ScopedWriter, apply_manifest,
                   {"prune", "tenant", "dry_run", "confirm", "wait"});
  add_route("PUT", "/v1/settings",
            std::bind_front(make_put_decoder, proto::RESOURCE_KIND_SETTINGS));
  for (const proto::ResourceKind kind : kNamedKinds) {
    const std::string path = fmt::format("/v1/{}s/{{}}", get_kind_name(kind));
    add_route("PUT", path, std::bind_front(make_put_decoder, kind));
    add_route("DELETE", path, std::bind_front(make_deletion_decoder, kind), {"uid", "generation"});
  }
  add_route("POST", "/v1/vms/{}/suspend", std::bind_front(make_suspension_decoder, true));
  add_route("POST", "/v1/vms/{}/resume", std::bind_front(make_suspension_decoder, false));
  add_route("POST", "/v1/tenants/{}/suspend",
            std::bind_front(make_tenant_suspension_decoder, true));
  add_route("POST", "/v1/tenants/{}/resume",
            std::bind_front(make_tenant_suspension_decoder, false));
  add_route("POST", "/v1/vms/{}/migrate",
            std::bind_front(make_migration_decoder, proto::VmMigration::COMPLETE),
            {"host", "interface", "guest_id"});
  add_route("POST", "/v1/vms/{}/announce-migration",
            std::bind_front(make_migration_decoder, proto::VmMigration::ANNOUNCE),
            {"host", "interface", "guest_id"});
  add_route("POST", "/v1/vms/{}/allow-migration",
            std::bind_front(make_migration_decoder, proto::VmMigration::ALLOW));
  add_route("POST", "/v1/vms/{}/cancel-migration",
            std::bind_front(make_migration_decoder, proto::VmMigration::CANCEL));
  router.add_route("POST", "/v1/hosts/{}/migrate", Access::ScopedWriter,
                   [processor, &context](Request& request, const Responder& respond) {
                     processor->start_change(request, make_host_migration_decoder(context, request),
                                             respond,
                                             HostMigration{request.name, request.get_text("host")});
                   },
                   {"host", "dry_run", "confirm", "wait"});
  add_route("POST", "/v1/borders/{}/drain", std::bind_front(make_border_drain_decoder, true));
  add_route("POST", "/v1/borders/{}/undrain", std::bind_front(make_border_drain_decoder, false));
  add_route("POST", "/v1/addresses/{}/drain",
            std::bind_front(make_address_drain_decoder, std::cref(context), true), {"deadline"});
  add_route("POST", "/v1/addresses/{}/undrain",
            std::bind_front(make_address_drain_decoder, std::cref(context), false));
  router.add_route("POST", "/v1/confirm-down", Access::Admin,
                   std::bind_front(confirm_borders_down, std::ref(context), /*is_unlisted=*/false));
  router.add_route("POST", "/v1/confirm-down/unlisted", Access::Admin,
                   std::bind_front(confirm_borders_down, std::ref(context), /*is_unlisted=*/true));
}

}  // namespace blocknat::api
