#include "vhost_path/forwarding/agent_maps.h"

#include <bpf/bpf.h>
#include <sys/stat.h>

#include <cstring>

namespace blocknat::vhost_path {
namespace {

template <typename Input>
void run_program(int descriptor, Input& input) {
  bpf_test_run_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf rejects nonzero padding.
  options.sz = sizeof options;
  options.ctx_in = &input;
  options.ctx_size_in = sizeof input;
  bpf_prog_test_run_opts(descriptor, &options);
}

}  // namespace

Result<std::shared_ptr<const AgentMaps>> AgentMaps::open(
    const std::filesystem::path& pin_directory) {
  if (std::error_code error;
      !std::filesystem::exists(pin_directory / fastpath::kExternalPathPinName, error)) {
    return make_error("{} has no maps of an agent of this release", pin_directory.string());
  }
  BLOCKNAT_ASSIGN_OR_RETURN(pins, fastpath::PinDirectory::open(pin_directory));
  // The agent sets the ID after it has created every map, and clears it before it removes any.
  BLOCKNAT_ASSIGN_OR_RETURN(state, fastpath::BpfMap::open(pins, fastpath::kExternalPathPinName));
  const auto check_layout = [&]() -> Status {
    const std::uint64_t layout_id = flow::load_shared(state.get_elements<std::uint64_t>().front());
    if (layout_id != fastpath::kExternalLayoutId) {
      return make_error("the agent's maps have layout_id={:#x}, expected {:#x}", layout_id,
                        fastpath::kExternalLayoutId);
    }
    return {};
  };
  BLOCKNAT_RETURN_IF_ERROR(check_layout());
  BLOCKNAT_ASSIGN_OR_RETURN(map_set, fastpath::AgentMapSet::find(pins));
  BLOCKNAT_ASSIGN_OR_RETURN(programs, fastpath::load_report_programs(map_set));
  auto maps = std::make_shared<const AgentMaps>(pins, std::move(map_set), std::move(programs));
  BLOCKNAT_RETURN_IF_ERROR(check_layout());
  return maps;
}

AgentMaps::AgentMaps(fastpath::PinDirectory pins, fastpath::AgentMapSet map_set,
                     fastpath::BpfObject programs)
    : maps(std::move(map_set)),
      external_state(fastpath::get_external_state(maps.external_path)),
      settings(maps.settings.get_elements<fastpath::AgentSettings>().front()),
      host_watch(maps.host_watch.get_elements<fastpath::HostWatch>().front()),
      pins_(std::move(pins)),
      pin_id_(query_pin_id()),
      programs_(std::move(programs)),
      event_descriptor_(programs_.get_program_descriptor("submit_event")),
      flow_count_descriptor_(programs_.get_program_descriptor("submit_counts")),
      count_descriptor_(programs_.get_program_descriptor("add_counts")) {}

std::uint64_t AgentMaps::query_pin_id() const {
  struct stat status{};
  return stat((pins_.get_path() / fastpath::kExternalPathPinName).c_str(), &status) == 0
             ? status.st_ino
             : 0;
}

bool AgentMaps::is_pinned() const {
  return pin_id_ != 0 && query_pin_id() == pin_id_;
}

// Opening the element of `vm_tables` by its ID would need CAP_SYS_ADMIN.
FileDescriptor AgentMaps::find_table(std::uint32_t key) const {
  FileDescriptor descriptor = pins_.find_object(fmt::format("region-table-{}", key));
  return is_open() && is_pinned() ? std::move(descriptor) : FileDescriptor();
}

void AgentMaps::submit_event(fastpath::ExternalEvent event) const {
  run_program(event_descriptor_, event);
}

void AgentMaps::submit_flow_counts(flow::CountRecord record) const {
  run_program(flow_count_descriptor_, record);
}

void AgentMaps::add_counts(fastpath::ExternalCounts counts) const {
  run_program(count_descriptor_, counts);
}

}  // namespace blocknat::vhost_path
