#pragma once

#include <string_view>

#include "agent/nat/translator.h"

namespace blocknat::agent {

/// Adds the flows of the TranslatorSnapshot that an agent of release 0.1.0 has handed over. Their
/// VMs and leases are declared. Its holds are not needed: no flow opens on a block of that release.
Status import_version1_flows(std::string_view serialized_snapshot, nat::Translator& translator,
                             MonotonicTime current_time);

}  // namespace blocknat::agent
