#pragma once

#include <cstdint>
#include <optional>

#include "agent/flow/layout.h"

namespace blocknat::migration {

/// Changes with FlowRecord, and with the meaning of flow::Control::flags.
inline constexpr std::uint32_t kRecordFormatVersion = 1;

/// One slot of the source's table on the wire, little-endian. It does not depend on the layout of
/// that table, so agents of different releases can exchange it.
struct __attribute__((packed, may_alias)) FlowRecord {
  std::uint32_t slot;
  /// Negative for a hold that starts in the future.
  std::int32_t age_ms;
  std::uint64_t lease_id;
  /// Never Claimed. With FlowState::Free the slot has become empty, and the other fields are 0.
  flow::FlowState state;
  std::uint8_t flags;
  std::uint8_t is_of_former_guest;
  IpProtocol protocol;
  std::uint32_t remote_address;
  std::uint32_t public_address;
  std::uint32_t private_address;
  std::uint16_t remote_port;
  std::uint16_t public_port;
  std::uint16_t private_port;
  std::uint8_t vm_window_scale;
  std::uint8_t remote_window_scale;
  /// For UDP and ICMP, the age of the flow. `remote_max_window` and `syn_digest` are then 0.
  std::uint32_t start_age_ms;
  std::uint32_t vm_end;
  std::uint32_t vm_acknowledgment;
  std::uint32_t remote_end;
  std::uint32_t remote_acknowledgment;
  std::uint16_t vm_max_window;
  std::uint16_t vm_timestamp;
  std::uint16_t remote_max_window;
  std::uint16_t syn_digest;
  std::uint16_t sequence_shift;
  std::uint16_t timestamp_shift;
};
static_assert(sizeof(FlowRecord) == 72);

/// What the control words of one VM's table are relative to.
struct TableClock {
  std::uint32_t time_ms = 0;
  std::uint8_t guest_epoch = 0;
};

FlowRecord encode_record(std::uint32_t slot, flow::Flow flow, TableClock clock);
/// Returns nothing for an empty slot, and for a record that no table can have.
std::optional<flow::Flow> decode_record(const FlowRecord& record, TableClock clock);

}  // namespace blocknat::migration
