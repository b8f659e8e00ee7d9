#include "controller/leader/feature_rollout.h"

#include <fmt/format.h>

#include "state/features.h"
#include "state/resources/vm_policy.h"

namespace blocknat::controller {
namespace {

std::optional<std::string> find_unsupporting_border(const ClusterView& view, Feature feature) {
  const auto is_unsupporting = [&](const proto::Border& border) {
    const BorderRecord* record = view.borders.find_record(border.name());
    return record == nullptr || !has_feature(record->report.node_version().features(), feature);
  };
  for (const proto::Border& border : view.get_member_borders()) {
    if (is_unsupporting(border)) {
      return "border " + border.name();
    }
  }
  for (const proto::Border& border : view.get_state().get_resources().get_borders()) {
    if (is_unsupporting(border)) {
      return "border " + border.name();
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_unsupporting_host(const ClusterView& view, Feature feature) {
  const ClusterState& state = view.get_state();
  for (const proto::Host& host : state.get_resources().get_hosts()) {
    const HostId host_id(host.uid());
    if (!has_feature(view.hosts.get_record(host_id).node_version.features(), feature) &&
        !state.get_leases().get_host_blocks(host_id).empty()) {
      return "host " + host.name();
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_unsupporting_node(const ClusterView& view,
                                                  const FeatureDefinition& definition) {
  for (const Peer& peer : view.peers.get_peers()) {
    if (!has_feature(peer.status.node_version().features(), definition.feature)) {
      return "controller " + peer.name;
    }
  }
  if (definition.concerns_borders) {
    if (auto border = find_unsupporting_border(view, definition.feature)) {
      return border;
    }
  }
  return definition.concerns_agents ? find_unsupporting_host(view, definition.feature)
                                    : std::nullopt;
}

}  // namespace

std::vector<PendingFeature> list_pending_features(const ClusterView& view) {
  std::vector<PendingFeature> features;
  for (const FeatureDefinition& definition : kFeatureDefinitions) {
    if (!has_feature(view.get_state().get_enabled_features(), definition.feature)) {
      features.push_back({.name = std::string(definition.name),
                          .unsupporting_node = find_unsupporting_node(view, definition)});
    }
  }
  return features;
}

std::uint64_t compute_available_features(const ClusterView& view) {
  const bool is_new_cluster = view.log.get_committed_revision().sequence == 0;
  std::uint64_t features = view.get_state().get_enabled_features();
  for (const FeatureDefinition& definition : kFeatureDefinitions) {
    if (!has_feature(features, definition.feature) &&
        (is_new_cluster || !find_unsupporting_node(view, definition))) {
      features |= to_mask(definition.feature);
    }
  }
  return features;
}

std::optional<Alert> find_outdated_agent_alert(const ClusterView& view) {
  const ResourceSet& resources = view.get_state().get_resources();
  for (const HostId host_id : view.hosts.get_outdated_hosts()) {
    const HostRecord& record = view.hosts.get_record(host_id);
    const proto::Host* host = resources.get_hosts().find_by_uid(host_id.get_value());
    if (host != nullptr && record.config_digest != 0 && has_restricted_vm(resources, *host)) {
      return Alert{"AgentOutdated",
                   fmt::format("upgrade host {}: release {} cannot check a guest_id or enforce "
                               "operator policy, so its VMs that have either are detached",
                               host->name(), get_release(record.node_version))};
    }
  }
  return std::nullopt;
}

std::string get_release(const proto::NodeVersion& version) {
  return version.release().empty() ? "0.1.0" : version.release();
}

}  // namespace blocknat::controller
