#pragma once

// Linux merges (GRO) no packets inside this tunnel, and a guest's device costs about as much for a
// segment as for 64 KiB. The translated segments of a bulk TCP flow therefore cross a veth pair,
// whose receiving end merges them. See ReplyMerger.

#include "fastpath/bpf/port_access.h"

namespace blocknat::fastpath {

/// In place of the Ethernet addresses. GRO merges only frames that have the same ones, and no
/// device has the destination, so the host's IP stack ignores a frame that misses its program.
struct BLOCKNAT_WIRE_LAYOUT MergeLabel {
  uint32_t zero;
  uint32_t vm_index;
  /// VmPort::version at the translation.
  uint32_t port_version;
};
static_assert(sizeof(MergeLabel) == sizeof(EthernetAddresses));

/// What one CPU has received lately. Times are in units of 2^20 ns, about a millisecond.
struct MergeHistory {
  static constexpr uint32_t kFlowIndexBits = 10;

  /// Of the last large segment, and of the last packet that arrived merged, as from a virtual
  /// device.
  uint64_t segment_time;
  uint64_t merged_packet_time;
  /// The segments that no pair could take.
  uint32_t unmerged_count;
  /// Of the last large segment of the flows with each hash.
  uint16_t flow_times[1U << kFlowIndexBits];
};

}  // namespace blocknat::fastpath

BLOCKNAT_BPF_MAP(merge_history, BPF_MAP_TYPE_PERCPU_ARRAY, blocknat::fastpath::MergeHistory, 1, 0);
// The pair's input and output ends. Linux erases the entry of a device that is deleted or leaves
// the network namespace, before another device can get its interface index.
BLOCKNAT_BPF_MAP(merger_devices, BPF_MAP_TYPE_DEVMAP, uint32_t, 2, 0);

namespace blocknat::fastpath {

/// Returns true if the reply closely follows a large segment of its flow. A small packet then takes
/// the pair too, or it would overtake the queued segments.
inline bool is_in_burst(const __sk_buff& buffer, const PacketState& state, MergeHistory& history) {
  constexpr uint32_t kMinSegmentSize = 1000;
  constexpr uint16_t kBurstDuration = 8;
  // The pair would split a merged packet, and single segments must not queue while those pass.
  constexpr uint64_t kBypassDuration = 1000;
  const uint64_t time = state.context.time_ns >> 20U;
  const bool is_large = state.length >= kMinSegmentSize;
  if (get_segment_size(buffer) != 0) {
    history.merged_packet_time = time;
  }
  if (time - history.merged_packet_time < kBypassDuration ||
      (!is_large && time - history.segment_time >= kBurstDuration)) {
    return false;
  }
  const flow::Key& key = state.context.key;
  const uint32_t hash = (key.remote_address + key.local_port) * 0x9e3779b1U;
  uint16_t& flow_time =
      history.flow_times[make_opaque(hash >> (32U - MergeHistory::kFlowIndexBits)) %
                         (1U << MergeHistory::kFlowIndexBits)];
  const bool is_recent = static_cast<uint16_t>(time - flow_time) < kBurstDuration;
  if (is_large) {
    history.segment_time = time;
    flow_time = static_cast<uint16_t>(time);
  }
  return is_recent;
}

/// Returns true if both ends of the pair with `input_index` are still in the host's namespace (P1).
inline bool has_merger_devices(uint32_t input_index) {
  const uint32_t* input = find_element(merger_devices, 0);
  return input != nullptr && *input == input_index && find_element(merger_devices, 1) != nullptr;
}

/// Returns the interface that merges the reply in `packet_state`, or 0 if it goes to its VM.
// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_BPF_FUNCTION uint32_t select_merger(__sk_buff* buffer) {
  constexpr uint32_t kMinUnmergedCount = 1024;
  // After this long, the pair has been deleted or set down, or has lost its program.
  constexpr int64_t kMaxWaitNs = 50'000'000;
  const PacketState* state = find_element(packet_state, 0);
  MergeHistory* history = find_element(merge_history, 0);
  ProgramSettings* settings = find_element(program_settings, 0);
  if (state == nullptr || history == nullptr || settings == nullptr ||
      !is_in_burst(*buffer, *state, *history)) {
    return 0;
  }
  const uint32_t interface_index = flow::load_shared(settings->merger_index);
  const uint64_t wait_start_ns = flow::load_shared(settings->merger_wait_start_ns);
  const auto wait_ns = static_cast<int64_t>(state->context.time_ns - wait_start_ns);
  if (interface_index == 0 || (wait_start_ns != 0 && wait_ns > kMaxWaitNs)) {
    if (++history->unmerged_count % kMinUnmergedCount == 0) {
      flow::store_shared(settings->needs_merger, 1);
    }
    return 0;
  }
  if (wait_start_ns == 0) {
    flow::store_shared(settings->merger_wait_start_ns, state->context.time_ns);
  }
  return has_merger_devices(interface_index) ? interface_index : 0;
}

/// Sends a translated and decapsulated reply to the VM in `state`.
inline int send_reply(__sk_buff& buffer, const PacketState& state) {
  const uint32_t merger_index =
      state.context.key.protocol == IpProtocol::Tcp ? select_merger(&buffer) : 0;
  auto* label = merger_index != 0 ? find_header<MergeLabel>(buffer, 0) : nullptr;
  if (label == nullptr) {
    return send_to_vm(buffer, state.interface);
  }
  *label = {0, static_cast<uint32_t>(state.context.vm_index), state.port_version};
  return redirect_packet(merger_index);
}

/// Handles a frame that leaves the pair. Its guest may have changed while it was queued (P1).
inline int handle_merged_reply(__sk_buff& buffer, ProgramSettings& settings, PacketState& state) {
  // Before Linux 6.6, the filter is restored on whichever device has the pair's interface index.
  if (const uint32_t* output = find_element(merger_devices, 1);
      output == nullptr || *output != buffer.ifindex) {
    return kContinue;
  }
  if (flow::load_shared(settings.merger_wait_start_ns) != 0) {
    flow::store_shared(settings.merger_wait_start_ns, 0);
  }
  const auto* label = find_header<MergeLabel>(buffer, 0);
  if (label == nullptr || label->zero != 0) {
    return kDrop;
  }
  const VmPort* port = load_port(label->vm_index, state);
  if (port == nullptr || state.port_version != label->port_version ||
      !is_port_unchanged(*port, state)) {
    return drop_packet();
  }
  // The label has marked the frame as for another host.
  call_helper<BPF_FUNC_skb_change_type>(&buffer, kPacketHost);
  return send_to_vm(buffer, state.interface);
}

}  // namespace blocknat::fastpath
