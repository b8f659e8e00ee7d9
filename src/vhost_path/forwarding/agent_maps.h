#pragma once

#include "agent/flow/flow_counts.h"
#include "fastpath/agent/external_path.h"
#include "fastpath/bpf/host_watch.h"

namespace blocknat::vhost_path {

/// The pinned maps of the agent's programs, which outlive the agent. Thread-safe.
class AgentMaps {
 public:
  /// Fails unless an agent with this release's layout has created the maps. It blocks.
  static Result<std::shared_ptr<const AgentMaps>> open(const std::filesystem::path& pin_directory);

  AgentMaps(fastpath::PinDirectory pins, fastpath::AgentMapSet map_set,
            fastpath::BpfObject programs);

  /// Returns false once the agent has given the maps up (S7).
  bool is_open() const {
    return flow::load_shared(external_state.layout_id) == fastpath::kExternalLayoutId;
  }
  /// Returns false once other maps, or none, have their names. It blocks.
  bool is_pinned() const;
  const std::uint32_t& get_key_version(std::uint64_t key) const {
    return external_state.key_versions[fastpath::get_key_version_index(key)];
  }
  /// Returns the table with `key` of `vm_tables`, or an invalid descriptor.
  FileDescriptor find_table(std::uint32_t key) const;

  void submit_event(fastpath::ExternalEvent event) const;
  void submit_flow_counts(flow::CountRecord record) const;
  void add_counts(fastpath::ExternalCounts counts) const;

  const fastpath::AgentMapSet maps;
  fastpath::ExternalPathState& external_state;
  fastpath::AgentSettings& settings;
  const fastpath::HostWatch& host_watch;

 private:
  std::uint64_t query_pin_id() const;

  fastpath::PinDirectory pins_;
  std::uint64_t pin_id_;
  fastpath::BpfObject programs_;
  int event_descriptor_;
  int flow_count_descriptor_;
  int count_descriptor_;
};

}  // namespace blocknat::vhost_path
