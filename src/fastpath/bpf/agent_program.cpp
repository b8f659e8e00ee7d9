// The agent's tc programs. They open, track and translate the flows of TCP and UDP in the VMs'
// tables, also while no daemon runs. Every other packet goes to the daemon unchanged.

#include "fastpath/bpf/guest_frame.h"
#include "fastpath/bpf/inbound_packet.h"
#include "fastpath/bpf/shared_port.h"

using namespace blocknat;
using namespace blocknat::fastpath;

/// The filter of the daemon's socket on a bridge port. Returns the number of bytes to accept.
extern "C" [[gnu::section("socket")]] uint32_t filter_bridge_port(__sk_buff* context) {
  if (context->protocol == convert_byte_order(uint16_t{ETH_P_ARP}) || is_recirculated(*context)) {
    return UINT32_MAX;
  }
  if (context->protocol == convert_byte_order(uint16_t{ETH_P_IP})) {
    set_declining_interface(context->ifindex);
  }
  return 0;
}

/// Runs on the packets that a VM sends.
BLOCKNAT_TC_PROGRAM int forward_outbound(__sk_buff* context) {
  __sk_buff& buffer = *context;
  PacketState* state = find_element(packet_state, 0);
  if (state == nullptr) {
    return kContinue;
  }
  state->context.time_ns = read_clock();
  const uint32_t vm_index = find_interface_owner(buffer.ifindex);
  const VmPort* port = vm_index != 0 ? load_port(vm_index, *state) : nullptr;
  const bool has_port = port != nullptr && state->interface.interface_index == buffer.ifindex;
  if (is_recirculated(buffer)) {
    static_cast<volatile __sk_buff&>(buffer).mark = 0;
    return has_port ? kConsumed : kContinue;
  }
  int verdict = has_port ? handle_vm_frame(buffer, *port, *state) : handle_disabled_port(context);
  if (verdict == kContinue) {
    verdict = return_declined_frame(buffer, has_port ? &state->interface : nullptr);
  }
  set_declining_interface(0);
  return verdict;
}

/// Runs on the packets that arrive from the underlay.
BLOCKNAT_TC_PROGRAM int forward_inbound(__sk_buff* context) {
  __sk_buff& buffer = *context;
  AgentSettings* settings = find_element(settings_map, 0);
  if (settings == nullptr ||
      !prepare_ipv4_frame(buffer, kInnerPacketOffset + sizeof(PacketHeaders))) {
    return kContinue;
  }
  const int verdict = handle_underlay_packet(buffer, *settings);
  return verdict == kContinue ? assign_daemon_socket(context) : verdict;
}

/// Runs on the packets that leave the veth pair of a ReplyMerger.
BLOCKNAT_TC_PROGRAM int deliver_merged(__sk_buff* context) {
  ProgramSettings* settings = find_element(program_settings, 0);
  PacketState* state = find_element(packet_state, 0);
  return settings != nullptr && state != nullptr ? handle_merged_reply(*context, *settings, *state)
                                                 : kDrop;
}
