// A small region and its log, for the border's tests, fuzzers and benchmark.
#pragma once

#include <string>
#include <vector>

#include "base/check.h"
#include "border/border_core.h"
#include "border/forwarding/forwarder.h"
#include "packet/build.h"
#include "state/resources/underlay.h"
#include "tests/packet/test_packets.h"

namespace blocknat::border {

using test_packets::Bytes;
using test_packets::make_udp_packet;

inline constexpr Ipv4Address kPublicAddress(203, 0, 113, 1);
inline constexpr BlockKey kBlock{kPublicAddress, 1088};
inline constexpr Endpoint kPublicEndpoint{kPublicAddress, 1100};
inline constexpr Endpoint kServer{Ipv4Address(198, 51, 100, 1), 443};

constexpr Endpoint get_host_underlay(HostId host_id) {
  return {Ipv4Address(Ipv4Address(198, 18, 0, 0).get_value() + host_id.get_value()), 6081};
}

constexpr Endpoint get_border_underlay(std::size_t index) {
  return {Ipv4Address(10, 1, 0, static_cast<std::uint8_t>(index + 1)), 6081};
}

inline std::string get_border_name(std::size_t index) {
  return "border-" + std::to_string(index);
}

/// Writes a log as a leader would, one record per entry.
class TestLog {
 public:
  /// Declares the borders and the hosts with IDs from 1, and assigns kPublicAddress.
  TestLog(std::size_t border_count, std::uint32_t host_count) {
    for (std::uint32_t uid = 1; uid <= host_count; ++uid) {
      declare_host(HostId(uid), get_host_underlay(HostId(uid)));
    }
    set_members(border_count);
    assign_address(kPublicAddress, 64);
  }

  void declare_host(HostId host_id, Endpoint underlay) {
    proto::LogRecord record;
    describe_node(*record.mutable_resource_changes()->add_changes()->mutable_host(),
                  "host-" + std::to_string(host_id.get_value()), host_id.get_value(), underlay);
    append_record(record);
  }

  /// Begins the verification of the membership, which set_members ends.
  void revoke_all_blocks() {
    proto::LogRecord record;
    record.mutable_revoke_all()->set_epoch(1);
    append_record(record);
    *record.mutable_border_membership() = get_state().get_border_membership();
    record.mutable_border_membership()->mutable_verification();
    append_record(record);
  }

  /// Makes the first `border_count` borders the members, of which the first `drained_count` drain.
  void set_members(std::size_t border_count, std::size_t drained_count = 0) {
    proto::LogRecord record;
    for (std::uint32_t index = 0; index < border_count; ++index) {
      proto::Border& member = *record.mutable_border_membership()->add_members();
      describe_node(member, get_border_name(index), index + 1, get_border_underlay(index));
      member.set_drained(index < drained_count);
    }
    append_record(record);
  }

  /// A `block_size` of 0 removes the address.
  void assign_address(Ipv4Address address, std::uint32_t block_size) {
    proto::LogRecord record;
    record.mutable_address_assignment()->set_address(address.get_value());
    record.mutable_address_assignment()->set_gateway_id(block_size == 0 ? 0 : 1);
    record.mutable_address_assignment()->set_block_size(block_size);
    append_record(record);
  }

  /// Returns the lease ID of the first block.
  LeaseId grant_blocks(HostId host_id, const std::vector<BlockKey>& keys) {
    proto::LogRecord record;
    if (state_.get_incarnation(host_id).number == 0) {
      record.mutable_registration()->set_host_id(host_id.get_value());
      append_record(record);
    }
    record.mutable_grant()->set_host_id(host_id.get_value());
    for (const BlockKey key : keys) {
      record.mutable_grant()->add_block_keys(key.to_integer());
    }
    append_record(record);
    return state_.get_leases().find_block(keys.front())->lease_id;
  }

  void fence_block(BlockKey key) {
    proto::LogRecord record;
    record.mutable_fence()->add_block_keys(key.to_integer());
    append_record(record);
  }

  void free_block(BlockKey key) {
    proto::LogRecord record;
    record.mutable_free()->add_block_keys(key.to_integer());
    append_record(record);
  }

  /// Appends a settled marker whose witnesses are the first `witness_count` hosts.
  void set_witnesses(std::uint32_t witness_count) {
    proto::LogRecord record;
    proto::WitnessMarker& marker = *record.mutable_witness_marker();
    *marker.mutable_position() = to_proto({epoch_, state_.get_revision().sequence + 1});
    marker.set_settled(true);
    for (std::uint32_t uid = 1; uid <= witness_count; ++uid) {
      proto::Witness& witness = *marker.add_witnesses();
      witness.set_host_id(uid);
      witness.set_underlay_address(get_host_underlay(HostId(uid)).address.get_value());
    }
    append_record(record);
  }

  void start_epoch() {
    ++epoch_;
    proto::LogRecord record;
    record.mutable_takeover();
    append_record(record);
  }

  /// Returns an update with the entries after `sequence`.
  proto::BorderUpdate make_update(std::uint64_t sequence) const {
    proto::BorderUpdate update;
    *update.mutable_head() = to_proto(state_.get_revision());
    for (std::size_t index = sequence; index < entries_.size(); ++index) {
      update.add_entries(entries_[index]);
    }
    return update;
  }

  const ClusterState& get_state() const { return state_; }
  /// Returns the changes since the previous call.
  StateChanges take_changes() { return std::exchange(changes_, {}); }

 private:
  template <typename Node>
  static void describe_node(Node& node, const std::string& name, std::uint32_t uid,
                            Endpoint underlay) {
    node.set_name(name);
    node.set_uid(uid);
    set_underlay(node, underlay);
  }

  void append_record(const proto::LogRecord& record) {
    proto::LogEntry entry;
    entry.set_format_version(kLogFormatVersion);
    entry.set_epoch(epoch_);
    entry.set_sequence(state_.get_revision().sequence + 1);
    entry.set_previous_hash(state_.get_revision().hash);
    *entry.add_records() = record;
    entries_.push_back(entry.SerializeAsString());
    const Status status = state_.apply_entry(decode_entry(entries_.back()).value(), &changes_);
    BLOCKNAT_CHECK(status.has_value(), "{}", status.error().message);
  }

  ClusterState state_;
  StateChanges changes_;
  std::vector<std::string> entries_;
  std::uint64_t epoch_ = 1;
};

/// Installs the changes of `log` and returns the view of a healthy border-0.
inline ForwardingView install_log(TestLog& log, TableInstaller& installer) {
  installer.install_changes(log.get_state(), log.take_changes());
  const Revision& revision = log.get_state().get_revision();
  return {.table = installer.get_table(),
          .revision = {revision.epoch, revision.sequence},
          .border_id = BorderId(1),
          .underlay = get_border_underlay(0),
          .is_forwarding = true,
          .is_uplink_up = true};
}

/// An UplinkSink that keeps a copy of each packet.
struct RecordingUplink final : UplinkSink {
  void send_packets(PacketBatch batch) override {
    for (const auto packet : batch) {
      packets.emplace_back(packet.begin(), packet.end());
    }
  }

  bool can_loop_packets() const override { return can_loop; }

  std::vector<Bytes> packets;
  bool can_loop = false;
};

}  // namespace blocknat::border
