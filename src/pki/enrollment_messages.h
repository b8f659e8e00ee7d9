#pragma once

// Bodies of the API calls that issue, renew and revoke certificates. Keys and certificates are PEM.

#include <map>

#include "base/identity_registry.h"
#include "pki/json_codec.h"

namespace blocknat {

BOOST_DESCRIBE_STRUCT(IdentityRecord, (), (role, name, generation, addresses))

/// The body of /v1/identities, and the file identities.json in a credentials directory.
struct IdentityList {
  std::uint32_t format_version = 1;
  std::vector<IdentityRecord> identities;
  /// The controller's wall clock.
  std::int64_t time_unix_ms = 0;
  /// The time by a majority of the controllers' clocks, or 0 if the controller cannot tell.
  std::int64_t confirmed_time_unix_ms = 0;
  /// The validity of a new certificate, or 0 if the controller issues none.
  std::int64_t certificate_validity_ms = 0;
  /// The CA certificates that the reader must trust. Empty until the first rotation.
  std::string trusted_authorities;
  /// The reader's certificate is from a CA that is being retired.
  bool issuer_retiring = false;

  /// Returns whether the issuer is retiring, or less than half the validity of a new certificate
  /// remains.
  bool is_renewal_due(std::int64_t expiry_unix_ms) const {
    return issuer_retiring || (certificate_validity_ms > 0 &&
                               expiry_unix_ms - time_unix_ms < certificate_validity_ms / 2);
  }
};
BOOST_DESCRIBE_STRUCT(IdentityList, (),
                      (format_version, identities, time_unix_ms, confirmed_time_unix_ms,
                       certificate_validity_ms, trusted_authorities, issuer_retiring))

inline Result<IdentityList> parse_identity_list(std::string_view text) {
  BLOCKNAT_ASSIGN_OR_RETURN(list, deserialize_json<IdentityList>(text));
  if (list.format_version != IdentityList().format_version) {
    return make_error("the identity list has format_version={}, expected {}", list.format_version,
                      IdentityList().format_version);
  }
  return list;
}

/// The request body of /v1/join and /v1/renew.
struct CertificateRequest {
  /// For /v1/join only.
  std::string token;
  std::string public_key;
  /// For a controller only.
  std::string store_public_key;
  /// The sender saves CertificateResponse::trusted_authorities. Only then may it get a certificate
  /// from a new CA, which the controllers take as proof that it trusts that CA.
  bool saves_authorities = false;
};
BOOST_DESCRIBE_STRUCT(CertificateRequest, (),
                      (token, public_key, store_public_key, saves_authorities))

struct CertificateResponse {
  std::string certificate;
  std::string store_certificate;
  /// The contents of ca.crt beside each of the two certificates. Empty until the first rotation.
  std::string trusted_authorities;
  std::string trusted_store_authorities;
  /// For a joining controller: the files of the authority directory, by relative path.
  std::map<std::string, std::string> authority_files;
  /// The joining controller is a founding member, and starts with the empty log.
  bool bootstrap = false;
  std::vector<IdentityRecord> identities;
};
BOOST_DESCRIBE_STRUCT(CertificateResponse, (),
                      (certificate, store_certificate, trusted_authorities,
                       trusted_store_authorities, authority_files, bootstrap, identities))

inline constexpr const char* kAuthorityFiles[] = {"cluster/ca.crt", "cluster/ca.key",
                                                  "store/ca.crt", "store/ca.key"};

}  // namespace blocknat
