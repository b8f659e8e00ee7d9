#pragma once

#include <map>
#include <string>

#include "pki/certificate_authority.h"

namespace blocknat {

inline constexpr Duration kDefaultTokenValidity = 1h;

struct ControllerAddress {
  std::string name;
  Ipv4Address address;
};

/// Lets its holder obtain a certificate for one role and name, until it expires or that identity is
/// revoked. It also tells the holder where the cluster is and how to authenticate it.
struct JoinToken {
  Role role = Role::Viewer;
  std::string name;
  std::uint32_t generation = 0;
  std::int64_t expiry_unix_ms = 0;
  /// Issued by `cluster init`, for a founding controller.
  bool bootstrap = false;
  std::vector<ControllerAddress> controllers;
  /// The CA certificates to trust. If empty, sign_join_token sets it to the signer's.
  std::string authority_certificate;
};

std::string sign_join_token(JoinToken token, const CertificateAuthority& authority);

/// Reads a token without checking its signature. Ignores white space, such as line wrapping.
Result<JoinToken> decode_join_token(std::string_view text);

/// Reads a token that `authority` signed and that has not expired.
Result<JoinToken> verify_join_token(std::string_view text, const CertificateAuthority& authority,
                                    std::int64_t current_unix_ms);

}  // namespace blocknat
