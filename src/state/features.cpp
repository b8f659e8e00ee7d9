#include "state/features.h"

#include "base/version.h"

namespace blocknat {

proto::NodeVersion make_node_version() {
  proto::NodeVersion version;
  version.set_release(get_version());
  for (const FeatureDefinition& definition : kFeatureDefinitions) {
    version.set_features(version.features() | to_mask(definition.feature));
  }
  return version;
}

}  // namespace blocknat
