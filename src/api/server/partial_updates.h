// Writes that depend on the current state: PATCH, and the prune of one tenant. A controller turns
// each into a declaration with preconditions, which a leader of any release checks.
#pragma once

#include "api/changes/change_processor.h"

namespace blocknat::api {

/// Handles `POST /v1/apply?prune&tenant=NAME`. May throw ApiError.
void start_tenant_prune(ApiContext& context, ChangeProcessor& processor, Request request,
                        ChangeProcessor::Decoder decode_manifest, const Responder& respond);

}  // namespace blocknat::api
