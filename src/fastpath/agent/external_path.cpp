#include "fastpath/agent/external_path.h"

namespace blocknat::fastpath {
namespace {

alignas(8) constexpr std::uint8_t kReportObjectFile[] = {
#include "external_report_program.o.inc"
};

alignas(8) constexpr std::uint8_t kSteeringObjectFile[] = {
#include "steering_program.o.inc"
};

}  // namespace

void track_key_versions(AgentMapSet& maps) {
  ExternalPathState& state = get_external_state(maps.external_path);
  const auto increase_version = [owner = maps.external_path](std::uint64_t key,
                                                             const void* /*value*/) {
    flow::add_shared(get_external_state(owner).key_versions[get_key_version_index(key)], 1);
  };
  for (BpfMap* map : {&maps.borders, &maps.direct_addresses, &maps.interface_owners,
                      &maps.lease_owners, &maps.vm_tables}) {
    map->add_change_handler(increase_version);
  }
  // A predecessor may have been killed between a change and its version.
  for (std::uint32_t& version : state.key_versions) {
    flow::add_shared(version, 1);
  }
}

void open_external_path(const AgentMapSet& maps) {
  flow::store_shared(get_external_state(maps.external_path).layout_id, kExternalLayoutId);
}

void close_external_path(const PinDirectory& pins) {
  if (const Result<BpfMap> map = BpfMap::open(pins, kExternalPathPinName)) {
    flow::store_shared(get_external_state(*map).layout_id, 0);
  }
}

std::uint64_t query_external_loss_count(const AgentMapSet& maps, MonotonicTime current_time) {
  ExternalPathState& state = get_external_state(maps.external_path);
  for (auto& [time_ns] : state.deadlines) {
    // No reply is queued for a thread after its deadline, so each one counts once.
    if (const std::uint64_t deadline_ns = flow::load_shared(time_ns);
        deadline_ns != 0 && MonotonicTime(Duration(deadline_ns)) < current_time &&
        flow::replace_shared(time_ns, deadline_ns, std::uint64_t{0})) {
      flow::add_shared(state.loss_count, 1);
    }
  }
  return flow::load_shared(state.loss_count);
}

Result<BpfObject> load_report_programs(const AgentMapSet& maps) {
  return BpfObject::load(kReportObjectFile, {}, maps.descriptors);
}

Result<BpfObject> load_steering_program(const BpfMap& table, const BpfMap& sockets) {
  return BpfObject::load(
      kSteeringObjectFile, {},
      {{"steering_table", table.get_descriptor()}, {"sockets", sockets.get_descriptor()}});
}

}  // namespace blocknat::fastpath
