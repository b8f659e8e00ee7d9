#include "vhost_path/forwarding/vm_view.h"

#include "io/clock.h"

namespace blocknat::vhost_path {
namespace {

constexpr std::size_t kMaxTableSize = std::size_t{flow::kMaxBucketCount} * sizeof(flow::Bucket);

}  // namespace

VmView::VmView(const AgentMaps& maps, std::uint32_t vm_index)
    : port_(maps.maps.vm_ports.get_elements<fastpath::VmPort>()[vm_index]),
      view_{.state = &maps.maps.vm_states.get_elements<flow::VmState>()[vm_index]},
      maps_(maps),
      vm_index_(vm_index) {
  view_.limits = &maps.maps.vm_limits.get_elements<flow::VmLimits>()[vm_index];
  view_.may_lack_agent = true;
  view_.listener = this;
}

bool VmView::reload_port(const ForwardingState& state, std::uint64_t round_number) {
  round_number_ = round_number;
  guest_ = nullptr;
  port_version_ = flow::load_shared(port_.version);
  table_set_ = flow::load_shared(view_.state->tables);
  interface_ = port_.interface;
  vm_id_ = flow::load_shared(port_.vm_id);
  const auto guest = state.guests.find(interface_.interface_index);
  if (guest == state.guests.end()) {
    mappings_ = {};
    ++mapping_count_;
    for (Table& table : tables_) {
      table.shared_version = &table.version;
    }
    return false;
  }
  // The last check also rejects a copy of the port that the agent has changed meanwhile.
  if (map_table(0) && map_table(1) &&
      is_port_usable(vm_id_, flow::load_shared(port_.watch_index),
                     flow::load_shared(port_.device_id)) &&
      is_device_of_guest(*guest->second) && is_unchanged()) {
    guest_ = guest->second;
  }
  return guest_ != nullptr;
}

bool VmView::is_port_usable(std::uint64_t vm_id, std::uint32_t watch_index,
                            std::uint64_t device_id) {
  const flow::VmState& vm = *view_.state;
  if (port_version_ % 2 == 0 || flow::load_shared(port_.has_other_guest) != 0 ||
      flow::load_shared(vm.vm_id) != vm_id || table_set_.bucket_count == 0 ||
      watch_index >= fastpath::kMaxGuestWatchCount) {
    return false;
  }
  has_egress_rules_ =
      (flow::load_shared(maps_.host_watch.rule_states[watch_index]) & fastpath::kEgressRules) != 0;
  const auto watches = maps_.maps.guest_watches.get_elements<fastpath::GuestWatch>();
  return watch_index == 0 || (flow::load_shared(watches[watch_index].device_id) == device_id &&
                              fastpath::may_forward(maps_.host_watch, vm_index_, watch_index));
}

// Another VM's device may get the index of a removed TAP, but its port then has a later version.
bool VmView::is_device_of_guest(const Guest& guest) {
  if (confirmed_version_ != port_version_ && guest.has_device()) {
    confirmed_version_ = port_version_;
  }
  return confirmed_version_ == port_version_;
}

bool VmView::map_table(std::uint32_t table_number) {
  Table& table = tables_[table_number];
  MemoryMapping& mapping = mappings_[table_number];
  const std::size_t size = table_set_.get_bucket_count(table_number) * sizeof(flow::Bucket);
  const bool is_mapped = table.shared_version != &table.version;
  if (mapping && (size != 0 ? is_mapped && table.is_current() : !is_mapped)) {
    return true;
  }
  table.shared_version = &table.version;
  ++mapping_count_;
  // The flow code reads VmState::tables again, and may then index a newer and larger table. It
  // finds no flow and no port in the padding.
  Result<MemoryMapping> padding = map_memory(kMaxTableSize);
  if (!padding) {
    mapping.reset();
    return false;
  }
  mapping = std::move(*padding);
  view_.tables[table_number] = reinterpret_cast<flow::Bucket*>(mapping.get());
  if (size == 0) {
    return true;
  }
  const std::uint32_t key = 2 * vm_index_ + table_number;
  const std::uint32_t version = flow::load_shared(maps_.get_key_version(key));
  if (const FileDescriptor descriptor = maps_.find_table(key);
      !descriptor.is_valid() || mmap(mapping.get(), size, PROT_READ | PROT_WRITE,
                                     MAP_SHARED | MAP_FIXED, descriptor.get(), 0) == MAP_FAILED) {
    mapping.reset();
    return false;
  }
  table.shared_version = &maps_.get_key_version(key);
  table.version = version;
  // The version belongs to this table only if the agent still uses one of this size.
  if (!flow::have_same_bits(flow::load_shared(view_.state->tables), table_set_)) {
    mapping.reset();
  }
  return mapping != nullptr;
}

void VmView::handle_flow_event(flow::FlowEvent event, const flow::Flow& flow) {
  const std::uint64_t time_ns = get_monotonic_time().time_since_epoch().count();
  maps_.submit_event({.record = {vm_index_, vm_id_, time_ns, flow, event}, .has_flow = 1});
}

void VmView::handle_signal() {
  maps_.submit_event({.record = {.vm_index = vm_index_}});
}

}  // namespace blocknat::vhost_path
