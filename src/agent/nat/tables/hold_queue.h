#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "agent/nat/tables/block_set.h"
#include "agent/nat/tables/slab.h"
#include "agent/nat/tables/stages.h"

namespace blocknat::nat {

/// A tuple whose flow has ended and that no other VM may use yet (S10).
struct [[gnu::packed]] Hold {
  std::uint32_t destination_index : 24 = 0;
  std::uint8_t bit_index = 0;
  std::uint16_t chunk_index = 0;
  VmIndex vm_index = 0;
  /// TCP: CoarseWindow::code of the VM's last receive window.
  std::uint16_t window_code = 0;

  PortPosition get_position() const { return {chunk_index, bit_index}; }
};
static_assert(sizeof(Hold) == 10);

using HoldGroup = boost::container::static_vector<Hold, kStageWidth>;

/// Holds, grouped by the tick at which they end. They have no index by tuple: the destination's
/// bitmap says that a tuple is held, and StrayTable records the packets that restart a hold.
class HoldQueue {
 public:
  void add_hold(std::int64_t tick, const Hold& hold) {
    OpenSegment& open = open_segments_[tick & 1];
    if (open.tick != tick || open.segment->hold_count == open.segment->holds.size()) [[unlikely]] {
      open = {tick, &find_open_segment(tick)};
    }
    open.segment->holds[open.segment->hold_count++] = hold;
  }

  /// Moves holds of `tick` to the empty `holds`. It stays empty only if there are none.
  void take_due_holds(std::int64_t tick, HoldGroup& holds);

  /// Calls `visit(tick, hold)` for each hold.
  template <typename Visitor>
  void visit_holds(Visitor visit) const {
    for (const auto& [tick, first_segment] : first_segments_) {
      for (std::uint32_t index = first_segment; index != kNoIndex;
           index = segments_[index].next_index) {
        for (const Hold& hold : segments_[index].get_holds()) {
          visit(tick, hold);
        }
      }
    }
  }

  bool is_empty() const { return first_segments_.empty(); }
  std::size_t get_memory_usage() const { return segments_.get_memory_usage(); }

 private:
  struct alignas(64) Segment {
    std::uint32_t next_index;
    std::uint16_t hold_count;
    std::array<Hold, 25> holds;

    std::span<const Hold> get_holds() const { return {holds.data(), hold_count}; }
  };

  struct OpenSegment {
    std::int64_t tick = -1;
    Segment* segment = nullptr;
  };

  /// Returns the first segment of `tick`, after prepending one unless it has room.
  Segment& find_open_segment(std::int64_t tick);

  /// A cache by the parity of the tick: the flows that retire together have two adjacent ticks.
  std::array<OpenSegment, 2> open_segments_;
  Slab<Segment, &Segment::next_index> segments_;
  boost::unordered_flat_map<std::int64_t, std::uint32_t> first_segments_;
};

}  // namespace blocknat::nat
