#pragma once

#include "api/administration/certificate_service.h"
#include "api/administration/identity_service.h"
#include "api/administration/revocation_gate.h"
#include "api/administration/rotation_service.h"
#include "apps/controller/controller_daemon.h"
#include "pki/credential_updater.h"

namespace blocknat::controller {

/// The services that maintain the cluster itself: certificates, revocations and backups.
struct Administration {
  std::shared_ptr<CredentialUpdater> credential_updater;
  /// Null, as is `rotation_service`, on a controller that issues no certificates.
  std::unique_ptr<AuthorityStore> authorities;
  std::unique_ptr<api::ClientInventory> client_inventory;
  std::unique_ptr<api::CertificateService> certificate_service;
  std::unique_ptr<api::IdentityService> identity_service;
  std::unique_ptr<api::RotationService> rotation_service;
  std::unique_ptr<api::RevocationGate> revocation_gate;
};

/// Renews this controller's certificate files if they have expired and it has the CAs' keys.
Status renew_expired_certificates(const TlsContext& tls, const ControllerDaemonOptions& options);

Result<Administration> start_administration(EventLoop& loop, const TlsContext& tls,
                                            const ControllerDaemonOptions& options,
                                            ControllerDaemon& daemon, api::Router& router);

}  // namespace blocknat::controller
