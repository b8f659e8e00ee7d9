#include "agent/migration/flow_record.h"

#include "agent/flow/tracked_words.h"

namespace blocknat::migration {
namespace {

constexpr std::uint8_t kMaxWindowScale = 15;
constexpr std::uint8_t kGuestEpochMask = flow::kGuestEpochCount - 1;

void copy_fields(const auto& source, auto& destination) {
  destination.lease_id = source.lease_id;
  destination.protocol = source.protocol;
  destination.remote_address = source.remote_address;
  destination.public_address = source.public_address;
  destination.private_address = source.private_address;
  destination.remote_port = source.remote_port;
  destination.public_port = source.public_port;
  destination.private_port = source.private_port;
  destination.vm_window_scale = source.vm_window_scale;
  destination.remote_window_scale = source.remote_window_scale;
  destination.vm_end = source.vm_end;
  destination.vm_acknowledgment = source.vm_acknowledgment;
  destination.remote_end = source.remote_end;
  destination.remote_acknowledgment = source.remote_acknowledgment;
  destination.vm_max_window = source.vm_max_window;
  destination.vm_timestamp = source.vm_timestamp;
  destination.remote_max_window = source.remote_max_window;
  destination.syn_digest = source.syn_digest;
  destination.sequence_shift = source.sequence_shift;
  destination.timestamp_shift = source.timestamp_shift;
}

}  // namespace

FlowRecord encode_record(std::uint32_t slot, flow::Flow flow, TableClock clock) {
  FlowRecord record{.slot = slot};
  if (flow.control.state == flow::FlowState::Free) {
    return record;
  }
  if (flow.protocol != IpProtocol::Tcp) {
    record.start_age_ms = clock.time_ms - flow::get_start_time_ms(flow);
    flow::set_start_time_ms(flow, 0);
  }
  record.age_ms = flow.control.get_age_ms(clock.time_ms);
  // The claim has overwritten a hold, and its writer may be dead.
  record.state = flow.control.state == flow::FlowState::Claimed ? flow::FlowState::Foreign
                                                                : flow.control.state;
  record.flags = flow.control.flags;
  record.is_of_former_guest = flow.control.guest_epoch != clock.guest_epoch;
  copy_fields(flow, record);
  return record;
}

std::optional<flow::Flow> decode_record(const FlowRecord& record, TableClock clock) {
  const bool has_valid_protocol =
      record.protocol == IpProtocol::Tcp || record.protocol == IpProtocol::Udp ||
      record.protocol == IpProtocol::Icmp || record.protocol == flow::kMappingProtocol;
  if (record.state == flow::FlowState::Free || record.state > flow::FlowState::Foreign ||
      !has_valid_protocol || record.vm_window_scale > kMaxWindowScale ||
      record.remote_window_scale > kMaxWindowScale) {
    return std::nullopt;
  }
  flow::Flow flow{};
  flow.control.time_ms = clock.time_ms - static_cast<std::uint32_t>(record.age_ms);
  flow.control.flags = record.flags;
  flow.control.state = record.state;
  flow.control.guest_epoch =
      (clock.guest_epoch - (record.is_of_former_guest != 0 ? 1 : 0)) & kGuestEpochMask;
  copy_fields(record, flow);
  if (flow.protocol != IpProtocol::Tcp) {
    flow::set_start_time_ms(flow, clock.time_ms - record.start_age_ms);
  }
  return flow;
}

}  // namespace blocknat::migration
