#include "apps/controller/administration.h"

#include "api/administration/backup_routes.h"
#include "base/default_ports.h"

namespace blocknat::controller {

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
  auto inventory = std::make_unique<api::ClientInventory>(loop, router, tls, controllers);
  BLOCKNAT_ASSIGN_OR_RETURN(certificate_service, api::CertificateService::create(
                                                     router, daemon.get_core(),
                                                     {tls, controllers, options.authority_directory,
                                                      validity, inventory.get()}));
  api::add_backup_routes(router, daemon.get_core(), daemon.get_store());
  return Administration{
      std::move(updater), std::move(inventory), std::move(certificate_service),
      std::make_unique<api::IdentityService>(
          loop, router, api::IdentityService::Options{credentials, controllers, validity})};
}

}  // namespace blocknat::controller
