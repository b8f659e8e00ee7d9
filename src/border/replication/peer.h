#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "state/revision.h"
#include "state/snapshot_transfer.h"

namespace blocknat::border {

/// What a border knows about the current process of another border.
struct Peer {
  static constexpr Duration kTimeout = 500ms;

  bool is_alive(MonotonicTime current_time) const {
    return boot_id != 0 && current_time - last_receive_time < kTimeout;
  }

  /// 0 until the first message arrives. This and the next fields copy the last GossipMessage.
  std::uint64_t boot_id = 0;
  std::uint64_t sequence = 0;
  Revision revision;
  bool is_forwarding = false;
  bool has_disk_state = false;
  bool has_controller = false;
  bool is_preferred = false;
  bool is_partially_connected = false;
  bool requests_log = false;
  std::uint32_t reach_percent = 0;
  std::uint32_t heard_border_count = 0;
  Revision marker;
  std::uint64_t permit_token = 0;
  std::uint64_t internet_reception_token = 0;
  /// One of this process's permit tokens, if the peer has caught up.
  std::uint64_t returned_token = 0;
  /// The last message named this process's boot ID, so it was written after this process started.
  bool is_fresh = false;
  MonotonicTime last_receive_time;

  /// The highest `reach_percent` of the last seconds before `last_receive_time`, and its time.
  std::uint32_t peak_reach_percent = 0;
  MonotonicTime peak_reach_time;

  /// The revision in the first fresh message in which the peer was forwarding.
  std::optional<Revision> confirmed_revision;

  MonotonicTime next_send_time;
  /// For a peer that takes only whole snapshots.
  MonotonicTime next_snapshot_time;
  SnapshotCursor snapshot_cursor;
};

using PeerMap = std::map<std::string, Peer, std::less<>>;

}  // namespace blocknat::border
