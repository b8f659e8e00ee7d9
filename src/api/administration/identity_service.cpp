#include "api/administration/identity_service.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"
#include "pki/enrollment_messages.h"
#include "state/resources/validation.h"

namespace blocknat::api {
namespace {

constexpr Duration kExchangeTimeout = 1s;
/// Longer than an agent takes to poll every controller.
constexpr Duration kObservationLifetime = 1h;

}  // namespace

IdentityRecord parse_identity(const std::string& role, const std::string& name) {
  if (!is_valid_name(name)) {
    throw ApiError(ErrorCode::Invalid, "name: expected 1 to 63 letters, digits, '.', '_' or '-'");
  }
  return {require_valid("role", parse_role(role)), name};
}

void add_expiry_metric(Role role, const std::string& name, std::int64_t expiry_unix_ms,
                       MetricsWriter& writer) {
  writer.add_gauge("blocknat_certificate_expiry_timestamp_seconds",
                   "Earliest expiry among the certificates of a role's running daemons or clients",
                   static_cast<double>(expiry_unix_ms) / 1000,
                   {{"role", std::string(to_string(role))}, {"node", name}});
}

std::vector<IdentityRecord> list_visible_identities(const IdentityRegistry& registry, Role role) {
  std::vector<IdentityRecord> records = registry.get_records();
  if (role != Role::Controller && !has_access(role, Access::Viewer)) {
    std::erase_if(records,
                  [](const IdentityRecord& record) { return !is_daemon_role(record.role); });
  }
  return records;
}

IdentityService::IdentityService(EventLoop& loop, Router& router, Options options)
    : options_(std::move(options)), peers_(loop, options_.credentials.tls, options_.controllers) {
  observe_certificate(options_.credentials.tls.get_identity());
  router.add_route("GET", "/v1/identities", Access::Authenticated,
                   [this](Request& request, const Responder& respond) {
                     observe_certificate(*request.peer);
                     respond(list_identities(*request.peer));
                   });
  router.add_route("PUT", "/v1/identities", Access::Authenticated,
                   [this](Request& request, const Responder& respond) {
                     if (request.peer->role != Role::Controller) {
                       throw ApiError(ErrorCode::Forbidden, "only controllers merge identities");
                     }
                     if (const Status status = merge_identities(request.body); !status) {
                       throw ApiError(ErrorCode::Invalid, "{}", status.error().message);
                     }
                     respond(list_identities(*request.peer));
                   });
  router.add_route("POST", "/v1/revoke", Access::Admin,
                   std::bind_front(&IdentityService::revoke_identity, this), {"role", "name"});
  router.add_route("POST", "/v1/controllers/{}/replace", Access::Authenticated,
                   std::bind_front(&IdentityService::replace_controller, this), {"address"});
}

void IdentityService::collect_metrics(MetricsWriter& writer) const {
  for (const auto& [role, observation] : earliest_expiries_) {
    add_expiry_metric(role, observation.identity.name, observation.identity.expiry_unix_ms, writer);
  }
}

void IdentityService::observe_certificate(const PeerIdentity& identity) {
  if (!is_daemon_role(identity.role)) {
    return;
  }
  const Observation latest{identity, get_monotonic_time()};
  Observation& earliest = earliest_expiries_.try_emplace(identity.role, latest).first->second;
  if (identity.name == earliest.identity.name ||
      identity.expiry_unix_ms < earliest.identity.expiry_unix_ms ||
      latest.time - earliest.time > kObservationLifetime) {
    earliest = latest;
  }
}

HttpResponse IdentityService::list_identities(const PeerIdentity& reader) const {
  IdentityList list{
      .identities = list_visible_identities(*options_.credentials.tls.get_registry(), reader.role),
      .time_unix_ms = get_unix_milliseconds(),
      .confirmed_time_unix_ms = options_.clock->get_confirmed_unix_milliseconds(),
      .certificate_validity_ms = to_milliseconds(options_.certificate_validity)};
  if (options_.authorities != nullptr && options_.authorities->get_state().step != 0) {
    const AuthorityState& state = options_.authorities->get_state();
    list.trusted_authorities = state.get_cluster_bundle();
    list.issuer_retiring = get_authority_number(reader) < state.get_issuer_number(reader.role);
  }
  return {.body = serialize_json(list)};
}

Status IdentityService::merge_identities(const std::string& body) const {
  BLOCKNAT_ASSIGN_OR_RETURN(list, parse_identity_list(body));
  return options_.credentials.merge_identities(list.identities);
}

void IdentityService::revoke_identity(const Request& request, const Responder& respond) {
  const IdentityRecord identity =
      parse_identity(request.get_text("role"), request.get_text("name"));
  if (identity.role == Role::Controller) {
    throw ApiError(ErrorCode::Invalid, "role: use `blocknat controller replace` for a controller");
  }
  if (identity.role == request.peer->role && identity.name == request.peer->name) {
    throw ApiError(ErrorCode::Conflict, "admin {} cannot revoke itself; use another admin",
                   identity.name);
  }
  const auto revoke = [=, this, actor = request.peer->name] {
    advance_generation(identity, actor, [](auto&&...) {}, respond);
  };
  if (options_.inventory->has_certificate(identity.role, identity.name)) {
    revoke();
  } else {
    // A peer may have seen the certificate since the last poll, and omits it once it is revoked.
    options_.inventory->fetch_certificates(kExchangeTimeout, revoke);
  }
}

void IdentityService::replace_controller(const Request& request, const Responder& respond) {
  // Without a majority, RevocationGate admits only a controller's credentials.
  if (request.peer->role != Role::Controller) {
    check_access(request.peer, Access::Admin, "replace a controller");
  }
  const IdentityRecord identity = parse_identity("controller", request.name);
  if (!options_.controllers.contains(identity.name)) {
    throw ApiError(ErrorCode::NotFound, "controller {} not found", identity.name);
  }
  std::optional<Ipv4Address> new_address;
  if (request.parameters.contains("address")) {
    new_address = require_valid("address", parse_ipv4_address(request.get_text("address")));
  }
  const auto edit_record = [=, this](IdentityRecord& record, const auto& reached_names) {
    if (reached_names.contains(record.name)) {
      throw ApiError(ErrorCode::Conflict, "controller {} is running; stop it first", record.name);
    }
    if (!new_address) {
      return;
    }
    const auto registry = options_.credentials.tls.get_registry();
    for (const auto& [name, address] : options_.controllers) {
      if (name != record.name &&
          registry->resolve_address(address) == registry->resolve_address(*new_address)) {
        throw ApiError(ErrorCode::Conflict, "address: {} is or was the address of {}",
                       to_string(*new_address), name);
      }
    }
    if (record.addresses.empty()) {
      record.addresses.push_back(options_.controllers.at(record.name));
    }
    std::erase(record.addresses, *new_address);
    record.addresses.push_back(*new_address);
  };
  advance_generation(identity, request.peer->name, edit_record, respond);
}

void IdentityService::advance_generation(const IdentityRecord& identity, const std::string& actor,
                                         const RecordEditor& edit_record,
                                         const Responder& respond) {
  // A generation that is computed from a stale registry would revoke nothing.
  exchange_with_peers([=, this](const std::set<std::string>& reached_names) {
    const auto registry = options_.credentials.tls.get_registry();
    IdentityRecord record = registry->get_record(identity.role, identity.name);
    try {
      if (record.generation == 0 &&
          registry->get_record_count() >= IdentityRegistry::kMaxRecordCount) {
        throw ApiError(ErrorCode::Conflict, "the limit of {} revoked identities is reached",
                       IdentityRegistry::kMaxRecordCount);
      }
      record.generation =
          compute_next_generation(record.generation, options_.clock->get_unix_milliseconds());
      edit_record(record, reached_names);
      publish_record(record, respond);
      spdlog::info("actor={} revoked {} {} below generation {}", actor, to_string(record.role),
                   record.name, record.generation);
    } catch (const ApiError& error) {
      respond(make_error_response(error.get_code(), error.what()));
    }
  });
}

void IdentityService::publish_record(const IdentityRecord& record, const Responder& respond) {
  if (const Status status = options_.credentials.merge_identities({&record, 1}); !status) {
    throw ApiError(ErrorCode::Unavailable, "{}", status.error().message);
  }
  exchange_with_peers([=, this](const std::set<std::string>& reached_names) {
    boost::json::object body = encode_json(record).as_object();
    body["saved_on"] = boost::json::value_from(reached_names);
    boost::json::array warnings;
    if (2 * reached_names.size() <= options_.controllers.size()) {
      warnings.emplace_back(fmt::format(
          "saved on only {} of {} controllers; the others receive it when they are reachable",
          reached_names.size(), options_.controllers.size()));
    }
    if (record.role != Role::Controller &&
        !options_.inventory->has_certificate(record.role, record.name)) {
      warnings.emplace_back(fmt::format(
          "no certificate of {} {} is on record: check the role and the name. The revocation "
          "still covers any join token or unrecorded certificate of that name",
          to_string(record.role), record.name));
    }
    if (!warnings.empty()) {
      body["warnings"] = std::move(warnings);
    }
    respond(make_json_response(body));
  });
}

void IdentityService::exchange_with_peers(const ExchangeCallback& on_complete) {
  const PeerIdentity& own_identity = options_.credentials.tls.get_identity();
  peers_.send_to_peers(
      {.method = "PUT", .target = "/v1/identities", .body = list_identities(own_identity).body},
      kExchangeTimeout, [=, this](const PeerBodies& bodies) {
        std::set<std::string> reached_names{own_identity.name};
        for (const auto& [name, body] : bodies) {
          if (merge_identities(body)) {
            reached_names.insert(name);
          }
        }
        on_complete(reached_names);
      });
}

}  // namespace blocknat::api
