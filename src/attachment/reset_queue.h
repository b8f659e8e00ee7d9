#pragma once

#include <span>
#include <vector>

#include "io/device/ethernet.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::attachment {

/// The resets of one guest's TCP connections that ended while it may not have been there. An idle
/// connection notices nothing else. It performs no I/O.
class ResetQueue {
 public:
  /// A connection needs one or two. Further ones are dropped.
  static constexpr int kMaxResetCount = 16384;

  /// Keeps `packet` if it is a TCP reset. `mac_address` is that of its guest, or zero for a guest
  /// with a `guest_id`. Only that one is known on its next device, so the others' resets wait for
  /// a move of their VM.
  void add_packet(std::span<const std::uint8_t> packet, const MacAddress& mac_address);
  /// Adds the resets of the VM's previous attachment.
  void add_moved_resets(const proto::GuestResets& resets);

  const proto::GuestResets& get_resets() const { return resets_; }
  bool has_deliverable_resets() const { return is_deliverable_ && !resets_.resets().empty(); }
  /// Returns the only station that may get them, or zero for the guest with the VM's `guest_id`.
  MacAddress get_mac_address() const;
  /// Returns the packets of the last `max_count` resets. If they are not for the station with
  /// `mac_address`, it removes all and returns none.
  std::vector<std::vector<std::uint8_t>> build_packets(const MacAddress& mac_address,
                                                       int max_count);
  /// Removes the resets of the `packet_count` packets that build_packets has just returned.
  void remove_resets(int packet_count);

 private:
  /// Returns false if the queue is full.
  bool prepare_for_guest(std::uint64_t mac_address);

  proto::GuestResets resets_;
  bool is_deliverable_ = false;
};

}  // namespace blocknat::attachment
