#pragma once

#include "api/client/api_client.h"

/// Renewal of the certificate with which a client calls the API.
namespace blocknat::install {

/// A certificate that expires within this time gets a warning.
inline constexpr Duration kExpiryWarningPeriod = 30 * 24h;

struct RenewalResult {
  bool is_renewed = false;
  std::int64_t expiry_unix_ms = 0;
};

/// Renews the certificate in `credentials_directory`. With `only_if_due`, it does so only when
/// IdentityList::is_renewal_due, but always updates the trusted CAs.
Result<RenewalResult> renew_client_certificate(api::ApiClient& client,
                                               const std::filesystem::path& credentials_directory,
                                               bool only_if_due);

/// Renews a client's certificate if that is due, with no request while over half a year remains.
/// Fails if the certificate expires within kExpiryWarningPeriod and could not be renewed.
Status maintain_client_certificate(api::ApiClient& client,
                                   const std::filesystem::path& credentials_directory);

}  // namespace blocknat::install
