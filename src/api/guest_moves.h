#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/resources.pb.h"

namespace blocknat::api {

/// Finds the changes of VMs in which a guest keeps its address and gets another attachment: a new
/// `host`, or a deletion and a creation, in either order, with one gateway and `guest_id`. It
/// performs no I/O.
class GuestMoves {
 public:
  struct Attachment {
    HostId host_id;
    VmId vm_id;

    bool operator==(const Attachment&) const = default;
  };
  struct Move {
    Attachment source;
    Attachment destination;

    bool operator==(const Move&) const = default;
  };

  /// How long after a deletion a creation counts as a move, and for how many deletions at most.
  static constexpr Duration kMaxGap = 10min;
  static constexpr std::size_t kMaxDeletionCount = 65536;

  /// `previous_vm` is null for a new VM.
  std::optional<Move> record_vm(const proto::Vm* previous_vm, const proto::Vm& vm,
                                MonotonicTime current_time);
  std::optional<Move> record_deletion(const proto::Vm& vm, MonotonicTime current_time);
  /// Adds a VM that was declared before the first recorded change. Only a deletion in its gateway
  /// needs it.
  void add_earlier_vm(const proto::Vm& vm);

 private:
  struct Guest {
    std::uint32_t gateway_uid = 0;
    std::uint32_t address = 0;
    std::string guest_id;

    auto operator<=>(const Guest&) const = default;
  };
  struct Placement {
    Attachment attachment;
    Guest guest;
  };
  struct Deletion {
    Placement placement;
    MonotonicTime expiry_time;
  };

  static Placement get_placement(const proto::Vm& vm);
  static void erase_guest(const Placement& placement, std::map<Guest, Attachment>& guests);
  void expire_deletions(MonotonicTime current_time);

  /// The last declared attachment, and the last deleted one, of each guest with an ID.
  std::map<Guest, Attachment> declared_guests_;
  std::map<Guest, Attachment> deleted_guests_;
  std::deque<Deletion> deletions_;
};

}  // namespace blocknat::api
