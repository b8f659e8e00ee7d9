// Gives the destination of a move a slice from its source, and then lets it use the table.

#include "agent/migration/flow_record.h"
#include "tests/agent/moving_harness.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace blocknat;
  using namespace blocknat::agent;
  constexpr std::uint32_t kMaxSlotCount = 4096;
  proto::MigrationMessage message;
  proto::FlowSlice& slice = *message.mutable_slice();
  if (!slice.ParseFromArray(data, static_cast<int>(size))) {
    slice.Clear();
    slice.set_records(data, size - size % sizeof(migration::FlowRecord));
    slice.set_slot_count(kMaxSlotCount);
    slice.set_is_final(true);
  }
  slice.set_sequence(1);
  slice.set_slot_count(std::min(slice.slot_count(), kMaxSlotCount));
  slice.set_record_format_version(migration::kRecordFormatVersion);
  slice.set_guest_address(kGuestAddress);
  message.set_move_id(kMovedVmId.get_value());
  message.set_recipient_host_id(kHostId.get_value());

  MovingHarness host;
  host.start_process();
  host.commit();
  host.commit_registration();
  host.announce_move(/*is_source=*/false);
  host.set_guest(kGuestAddress);
  host.core->handle_peer_message("peer", std::move(message), host.current_time);
  host.advance_time(50ms);
  host.send_request(5000, kMovedVmId);
  host.committed.mutable_config()->clear_moves();
  host.commit();
  host.advance_time(50ms);
  return 0;
}
