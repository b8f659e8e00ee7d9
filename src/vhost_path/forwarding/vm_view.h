#pragma once

#include "agent/flow/context.h"
#include "vhost_path/forwarding/forwarding_state.h"
#include "vhost_path/nic/memory_mapping.h"

namespace blocknat::vhost_path {

/// One thread's mappings of a VM's tables, and its copy of the VM's port.
///
/// The agent waits for kernel programs before it frees a table, but not for a thread, which can be
/// descheduled anywhere. So a mapping keeps its table's memory, is padded to the size of the
/// largest table, and a packet is sent only if is_unchanged holds after its flow was used.
class VmView final : private flow::FlowListener {
 public:
  VmView(const AgentMaps& maps, std::uint32_t vm_index);

  /// Applies the kernel programs' checks of the port. Returns false unless it is enabled and
  /// belongs to a guest of `state`. The accessors require a true result.
  bool load_port(const ForwardingState& state, std::uint64_t round_number) {
    return round_number == round_number_ && is_unchanged() ? guest_ != nullptr
                                                           : reload_port(state, round_number);
  }
  /// Returns false if the guest or the tables may have changed since load_port (P1), or if the
  /// flows are frozen.
  bool is_unchanged() const {
    return flow::load_shared(port_.version) == port_version_ &&
           flow::load_shared(view_.state->is_attached) &&
           flow::have_same_bits(flow::load_shared(view_.state->tables), table_set_) &&
           tables_[0].is_current() && tables_[1].is_current();
  }
  /// Returns false if the VM's replies must pass its TAP device, or wait for the agent.
  bool accepts_replies(std::uint64_t time_ns) const {
    const std::uint64_t deadline_ns = flow::load_shared(port_.reply_deadline_ns);
    return !has_egress_rules_ && (deadline_ns == 0 || time_ns < deadline_ns);
  }

  bool has_guest() const { return guest_ != nullptr; }
  /// Changes whenever a pointer into the tables may become invalid.
  std::uint32_t get_mapping_count() const { return mapping_count_; }
  const Guest& get_guest() const { return *guest_; }
  const fastpath::VmInterface& get_interface() const { return interface_; }
  const flow::TableView& get_tables() const { return view_; }
  flow::VmState& get_state() const { return *view_.state; }

  /// For the Forwarder: where the guest's replies of the current burst probably are.
  std::size_t delivery_index = 0;

 private:
  struct Table {
    bool is_current() const { return flow::load_shared(*shared_version) == version; }

    /// Points to `version` while the VM has no such table.
    const std::uint32_t* shared_version = &version;
    std::uint32_t version = 0;
  };

  bool reload_port(const ForwardingState& state, std::uint64_t round_number);
  bool is_port_usable(std::uint64_t vm_id, std::uint32_t watch_index, std::uint64_t device_id);
  bool is_device_of_guest(const Guest& guest);
  bool map_table(std::uint32_t table_number);
  void handle_flow_event(flow::FlowEvent event, const flow::Flow& flow) override;
  void handle_signal() override;
  /// Only the agent has the exact set, so every match of a range's filter counts (S10).
  bool check_long_hold(const flow::Key& /*key*/) override { return true; }

  const fastpath::VmPort& port_;
  std::uint64_t round_number_ = 0;
  std::uint32_t port_version_ = 0;
  std::uint32_t mapping_count_ = 0;
  bool has_egress_rules_ = false;
  flow::TableSet table_set_{};
  std::array<Table, 2> tables_;
  const Guest* guest_ = nullptr;
  flow::TableView view_;
  fastpath::VmInterface interface_{};
  const AgentMaps& maps_;
  std::uint32_t vm_index_;
  std::uint64_t vm_id_ = 0;
  /// The version of the port at which its interface index was that of a guest's device, or 0.
  std::uint32_t confirmed_version_ = 0;
  std::array<MemoryMapping, 2> mappings_;
};

}  // namespace blocknat::vhost_path
