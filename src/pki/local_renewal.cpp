#include "pki/local_renewal.h"

#include "pki/enrollment_messages.h"

namespace blocknat {

Status renew_controller_certificates(const NodeCredentials& credentials,
                                     const AuthorityStore& authorities, Ipv4Address address,
                                     Duration validity) {
  BLOCKNAT_RETURN_IF_ERROR(credentials.load_identities());
  const PeerIdentity& identity = credentials.tls.get_identity();
  const auto registry = credentials.tls.get_registry();
  if (registry->is_revoked(identity)) {
    return make_error("controller {} has been replaced", identity.name);
  }
  // The same CA signs again: a later one must not certify a key that its rotation replaces.
  const std::uint32_t number = get_authority_number(identity);
  const AuthorityState& state = authorities.get_state();
  if (number < state.get_number() || number > state.get_issuer_number(Role::Controller)) {
    return make_error("the certificate is from authority {}, expected {}", number,
                      state.get_issuer_number(Role::Controller));
  }
  const CertificateSubject subject{.role = Role::Controller,
                                   .name = identity.name,
                                   .addresses = {registry->resolve_address(address)},
                                   .validity = validity,
                                   .generation = identity.generation,
                                   .authority_number = number};
  const AuthorityStore::Issuers& issuers = authorities.get_issuers(number);
  BLOCKNAT_ASSIGN_OR_RETURN(renewal, credentials.prepare_renewal(/*replaces_keys=*/false));
  BLOCKNAT_ASSIGN_OR_RETURN(certificate, issuers.cluster.issue_certificate(subject, renewal.key));
  BLOCKNAT_ASSIGN_OR_RETURN(store_certificate,
                            issuers.store.issue_certificate(subject, renewal.store_key));
  CertificateResponse response;
  response.certificate = certificate;
  response.store_certificate = store_certificate;
  return credentials.save_certificates(renewal, response);
}

}  // namespace blocknat
