#pragma once

#include "pki/authority_store.h"
#include "pki/node_credentials.h"

namespace blocknat {

/// Issues a controller's two certificates from `authorities`, for the same keys and generation, and
/// saves them. A renewal through the API needs a certificate that is still valid.
/// `address` is the controller's declared one. Fails if the controller is known to be replaced.
[[nodiscard]] Status renew_controller_certificates(const NodeCredentials& credentials,
                                                   const AuthorityStore& authorities,
                                                   Ipv4Address address, Duration validity);

}  // namespace blocknat
