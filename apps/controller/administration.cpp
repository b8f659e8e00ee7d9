#include "apps/controller/administration.h"

#include <spdlog/spdlog.h>

#include "api/administration/backup_routes.h"
#include "base/default_ports.h"
#include "io/clock.h"
#include "pki/local_renewal.h"

namespace blocknat::controller {

Status renew_expired_certificates(const TlsContext& tls, const ControllerDaemonOptions& options) {
  const PeerIdentity& identity = tls.get_identity();
  const auto member = options.store.controllers.find(identity.name);
  if (options.authority_directory.empty() || identity.role != Role::Controller ||
      member == options.store.controllers.end() ||
      identity.expiry_unix_ms > get_unix_milliseconds()) {
    return {};
  }
  BLOCKNAT_ASSIGN_OR_RETURN(store_tls, TlsContext::load(options.store.credentials_directory));
  BLOCKNAT_ASSIGN_OR_RETURN(authorities, AuthorityStore::load(options.authority_directory));
  BLOCKNAT_RETURN_IF_ERROR(renew_controller_certificates(
      {tls, store_tls}, authorities, member->second, options.certificate_validity));
  spdlog::info("renewed the expired certificates of controller {}", identity.name);
  return {};
}

Result<Administration> start_administration(EventLoop& loop, const TlsContext& tls,
                                            const ControllerDaemonOptions& options,
                                            ControllerDaemon& daemon, api::Router& router) {
  const NodeCredentials credentials{tls, daemon.get_store().get_tls()};
  const std::map<std::string, Ipv4Address>& controllers = options.store.controllers;
  std::vector<Endpoint> endpoints;
  endpoints.reserve(controllers.size());
  for (const auto& [name, address] : controllers) {
    endpoints.push_back({address, kApiPort});
  }
  const Duration validity = options.authority_directory.empty() ? 0s : options.certificate_validity;

  BLOCKNAT_ASSIGN_OR_RETURN(
      updater, CredentialUpdater::start(loop, credentials, endpoints, daemon.get_address()));
  // The updater saves these records, and the other nodes read them at their next poll.
  credentials.apply_identities(tls.get_registry()->list_address_reuses(controllers));
  Administration services{.credential_updater = std::move(updater),
                          .client_inventory = std::make_unique<api::ClientInventory>(
                              loop, router, credentials, controllers)};
  api::ClientInventory* inventory = services.client_inventory.get();
  if (!options.authority_directory.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(authorities, AuthorityStore::load(options.authority_directory));
    services.authorities = std::make_unique<AuthorityStore>(std::move(authorities));
    services.rotation_service = std::make_unique<api::RotationService>(
        loop, router, daemon.get_core(),
        api::RotationService::Options{credentials, controllers, services.authorities.get(),
                                      inventory});
  }
  services.certificate_service = std::make_unique<api::CertificateService>(
      router, api::CertificateService::Options{
                  tls, controllers, services.authorities.get(), validity, inventory,
                  [&daemon] { return daemon.get_store().is_founding(); }, &daemon.get_clock()});
  services.identity_service = std::make_unique<api::IdentityService>(
      loop, router,
      api::IdentityService::Options{credentials, controllers, validity, services.authorities.get(),
                                    inventory, &daemon.get_clock()});
  services.revocation_gate = std::make_unique<api::RevocationGate>(
      loop, router, daemon.get_core(), credentials, controllers, daemon.get_store().is_founding());
  api::add_backup_routes(loop, router, daemon.get_core(), daemon.get_store());
  return services;
}

}  // namespace blocknat::controller
