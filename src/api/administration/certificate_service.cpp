#include "api/administration/certificate_service.h"

#include <spdlog/spdlog.h>

#include "api/administration/identity_service.h"
#include "api/timestamp.h"
#include "io/clock.h"
#include "io/file.h"
#include "pki/enrollment_messages.h"
#include "pki/join_token.h"

namespace blocknat::api {
namespace {

constexpr Duration kMaxTokenValidity = 30 * 24h;

std::string sign_public_key(const CertificateAuthority& authority,
                            const CertificateSubject& subject, std::string_view field,
                            const std::string& pem) {
  const Key key = require_valid(field, decode_public_key(pem));
  return require_valid(field, authority.issue_certificate(subject, key));
}

}  // namespace

Result<std::unique_ptr<CertificateService>> CertificateService::create(
    Router& router, const controller::ControlPlane& control_plane, Options options) {
  std::unique_ptr<CertificateService> service(
      new CertificateService(control_plane, std::move(options)));
  if (const auto& directory = service->options_.authority_directory; !directory.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(cluster_authority, CertificateAuthority::load(directory / "cluster"));
    BLOCKNAT_ASSIGN_OR_RETURN(store_authority, CertificateAuthority::load(directory / "store"));
    service->cluster_authority_ = cluster_authority;
    service->store_authority_ = store_authority;
  }
  router.add_route("POST", "/v1/tokens", Access::Authenticated,
                   std::bind_front(&CertificateService::create_token, service.get()),
                   {"role", "name", "validity"});
  router.add_route("POST", "/v1/join", Access::Public,
                   std::bind_front(&CertificateService::join_node, service.get()));
  router.add_route("POST", "/v1/renew", Access::Authenticated,
                   std::bind_front(&CertificateService::renew_certificates, service.get()));
  return service;
}

void CertificateService::create_token(const Request& request, const Responder& respond) const {
  // A controller holds the CA key anyway. This is how lost admin credentials are replaced.
  if (request.peer->role != Role::Controller) {
    check_access(request.peer, Access::Admin, "create join tokens");
  }
  const IdentityRecord identity =
      parse_identity(request.get_text("role"), request.get_text("name"));
  if (identity.role == Role::Controller) {
    get_controller_address(identity.name);
  }
  const Duration validity =
      request.get_duration("validity", kDefaultTokenValidity, kMaxTokenValidity);
  JoinToken token{
      .role = identity.role,
      .name = identity.name,
      .generation =
          options_.tls.get_registry()->get_record(identity.role, identity.name).generation,
      .expiry_unix_ms = get_unix_milliseconds() + to_milliseconds(validity)};
  for (const auto& [name, address] : options_.controllers) {
    token.controllers.push_back({name, get_controller_address(name)});
  }
  respond(make_json_response({{"token", sign_join_token(token, get_cluster_authority())},
                              {"expires", format_timestamp(token.expiry_unix_ms)}}));
  spdlog::info("actor={} created a join token for {} {}", request.peer->name, to_string(token.role),
               token.name);
}

void CertificateService::join_node(const Request& request, const Responder& respond) const {
  const auto body = require_valid("body", deserialize_json<CertificateRequest>(request.body));
  const Result<JoinToken> token =
      verify_join_token(body.token, get_cluster_authority(), get_unix_milliseconds());
  if (!token) {
    throw ApiError(ErrorCode::Unauthenticated, "{}", token.error().message);
  }
  const PeerIdentity identity{
      .role = token->role, .name = token->name, .generation = token->generation};
  const auto registry = options_.tls.get_registry();
  if (registry->is_revoked(identity)) {
    throw ApiError(ErrorCode::Unauthenticated, "the join token for {} is revoked", token->name);
  }
  CertificateResponse response = issue_certificates(identity, body);
  response.identities = list_visible_identities(*registry, token->role);
  if (token->role == Role::Controller) {
    response.bootstrap =
        token->bootstrap && control_plane_.get_cluster_status().committed_revision.sequence == 0;
    for (const char* file : kAuthorityFiles) {
      response.authority_files[file] =
          require_valid(file, read_file(options_.authority_directory / file));
    }
  }
  respond({.body = serialize_json(response)});
}

void CertificateService::renew_certificates(const Request& request,
                                            const Responder& respond) const {
  const auto body = require_valid("body", deserialize_json<CertificateRequest>(request.body));
  respond({.body = serialize_json(issue_certificates(*request.peer, body))});
}

CertificateResponse CertificateService::issue_certificates(
    const PeerIdentity& identity, const CertificateRequest& request) const {
  const CertificateAuthority& authority = get_cluster_authority();
  CertificateSubject subject{.role = identity.role,
                             .name = identity.name,
                             .validity = options_.certificate_validity,
                             .generation = identity.generation};
  CertificateResponse response;
  if (identity.role == Role::Controller) {
    subject.addresses = {get_controller_address(identity.name)};
    response.store_certificate =
        sign_public_key(*store_authority_, subject, "store_public_key", request.store_public_key);
  }
  response.certificate = sign_public_key(authority, subject, "public_key", request.public_key);
  options_.inventory->record_certificate(
      {identity.role, identity.name, identity.generation,
       get_unix_milliseconds() + to_milliseconds(subject.validity)});
  spdlog::info("issued a certificate to {} {}", to_string(identity.role), identity.name);
  return response;
}

const CertificateAuthority& CertificateService::get_cluster_authority() const {
  if (!cluster_authority_) {
    throw ApiError(ErrorCode::Conflict,
                   "controller {} issues no certificates: it was started without --authority",
                   options_.tls.get_identity().name);
  }
  return *cluster_authority_;
}

Ipv4Address CertificateService::get_controller_address(const std::string& name) const {
  const auto controller = options_.controllers.find(name);
  if (controller == options_.controllers.end()) {
    throw ApiError(ErrorCode::NotFound, "controller {} not found", name);
  }
  return options_.tls.get_registry()->resolve_address(controller->second);
}

}  // namespace blocknat::api
