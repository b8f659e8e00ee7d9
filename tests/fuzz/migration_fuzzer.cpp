// Runs both agents of a move, and puts the input's messages, frames and faults between their own.

#include <fuzzer/FuzzedDataProvider.h>

#include "agent/migration/flow_record.h"
#include "agent/migration/lease_alias.h"
#include "base/check.h"
#include "tests/agent/moving_harness.h"

namespace blocknat::agent {
namespace {

constexpr std::uint32_t kMaxSlotCount = 4096;
constexpr int kMaxStepCount = 24;

enum class Step : std::uint8_t {
  SendMessage,
  SendRecords,
  EditNextMessage,
  SendFrame,
  SendRequest,
  SwitchGuest,
  DeclareMove,
  Restart,
  kMaxValue = Restart,
};

class FuzzedMove {
 public:
  FuzzedMove(const std::uint8_t* data, std::size_t size) : input_(data, size) {
    for (MovingHarness& host : hosts_) {
      host.start_process();
      host.commit();
      host.commit_registration();
    }
    source_.set_guest(kGuestAddress);
    source_.add_lease(1);
    if (input_.ConsumeBool()) {
      source_.committed.mutable_leases(0)->add_vm_ids(0);
    }
    source_.commit();
    source_.send_request(5000);
    source_.announce_move(/*is_source=*/true);
    destination_.announce_move(/*is_source=*/false, source_.committed.leases());
  }

  void run_steps() {
    for (int index = 0; index < kMaxStepCount && input_.remaining_bytes() != 0; ++index) {
      run_step(input_.ConsumeEnum<Step>(), hosts_[input_.ConsumeBool() ? 1 : 0]);
      exchange_messages();
    }
    destination_.set_guest(kGuestAddress);
    exchange_messages();
    destination_.send_request(5000, kMovedVmId);
    for (MovingHarness& host : hosts_) {
      host.committed.mutable_config()->clear_moves();
      host.commit(50ms);
    }
  }

 private:
  void run_step(Step step, MovingHarness& host) {
    const std::string bytes = step <= Step::SendFrame ? input_.ConsumeRandomLengthString() : "";
    switch (step) {
      case Step::SendMessage:
        if (proto::MigrationMessage message; message.ParseFromString(bytes)) {
          deliver_message(std::move(message), host);
        }
        break;
      case Step::SendRecords:
        edit_.mutable_slice()->set_records(
            bytes.substr(bytes.size() % sizeof(migration::FlowRecord)));
        break;
      case Step::EditNextMessage:
        if (!edit_.ParseFromString(bytes)) {
          edit_.Clear();
        }
        break;
      case Step::SendFrame:
        send_frame(bytes, host);
        break;
      case Step::SendRequest:
        if (const auto request = host.send_request(5001, &host == &source_ ? kVmId : kMovedVmId)) {
          send_frame({request->bytes.begin(), request->bytes.end()}, source_);
          source_.send_reply({.lease_id = LeaseId(1), .public_endpoint = request->public_endpoint});
        }
        break;
      case Step::SwitchGuest:
        host.set_guest(kGuestAddress + input_.ConsumeIntegralInRange(0, 1));
        break;
      case Step::DeclareMove:
        host.get_move().set_is_declared(true);
        host.commit();
        break;
      case Step::Restart:
        BLOCKNAT_CHECK(host.resume_process().has_value());
        break;
    }
  }

  static void send_frame(const std::string& packet, MovingHarness& host) {
    host.deliver_frames([&](Bundler& bundler) {
      const std::size_t size = std::min<std::size_t>(packet.size(), 1500);
      std::copy_n(packet.begin(), size,
                  tunnel::append_data(bundler, kPeerEndpoint, kHostId,
                                      migration::make_lease_alias(kMovedVmId, 1), size));
    });
  }

  static void deliver_message(proto::MigrationMessage message, MovingHarness& host) {
    message.set_move_id(kMovedVmId.get_value());
    message.set_recipient_host_id(kHostId.get_value());
    if (message.has_slice()) {
      proto::FlowSlice& slice = *message.mutable_slice();
      // A valid maximum would exceed libFuzzer's memory limit.
      slice.set_slot_count(std::min(slice.slot_count(), kMaxSlotCount));
      slice.set_record_format_version(migration::kRecordFormatVersion);
    }
    host.core->handle_peer_message("peer", std::move(message), host.current_time);
  }

  /// Merges `edit_` into the next message of its kind.
  void exchange_messages() {
    for (std::size_t round = 0; round < 4; ++round) {
      hosts_[round % 2].advance_time(20ms);
      for (proto::MigrationMessage& message : std::exchange(hosts_[round % 2].peer_messages, {})) {
        if (message.content_case() == edit_.content_case() &&
            (message.has_status() || message.slice().sequence() != 0)) {
          message.MergeFrom(std::exchange(edit_, {}));
        }
        deliver_message(std::move(message), hosts_[1 - round % 2]);
      }
    }
  }

  FuzzedDataProvider input_;
  std::array<MovingHarness, 2> hosts_;
  MovingHarness& source_ = hosts_[0];
  MovingHarness& destination_ = hosts_[1];
  proto::MigrationMessage edit_;
};

}  // namespace
}  // namespace blocknat::agent

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  blocknat::agent::FuzzedMove(data, size).run_steps();
  return 0;
}
