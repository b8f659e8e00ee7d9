#include "api/guest_moves.h"

namespace blocknat::api {

std::optional<GuestMoves::Move> GuestMoves::record_vm(const proto::Vm& vm,
                                                      MonotonicTime current_time) {
  expire_deletions(current_time);
  const Placement placement{{HostId(vm.host_uid()), VmId(vm.attachment_id())},
                            {vm.gateway_uid(), vm.address(), vm.guest_id()}};
  std::optional<Move> move;
  if (const auto [entry, is_new] = placements_.try_emplace(vm.uid(), placement); !is_new) {
    const Placement previous = std::exchange(entry->second, placement);
    erase_guest(previous, declared_guests_);
    if (previous.attachment.host_id != placement.attachment.host_id &&
        previous.guest.address == vm.address() &&
        (previous.guest.guest_id.empty() || previous.guest.guest_id == vm.guest_id())) {
      move = {previous.attachment, placement.attachment};
    }
  } else if (const auto deleted = deleted_guests_.extract(placement.guest)) {
    move = {deleted.mapped(), placement.attachment};
  }
  if (!vm.guest_id().empty()) {
    declared_guests_[placement.guest] = placement.attachment;
  }
  return move;
}

std::optional<GuestMoves::Move> GuestMoves::record_deletion(std::uint64_t uid,
                                                            MonotonicTime current_time) {
  const auto entry = placements_.extract(uid);
  if (!entry || entry.mapped().guest.guest_id.empty()) {
    return std::nullopt;
  }
  const Placement& placement = entry.mapped();
  erase_guest(placement, declared_guests_);
  if (const auto successor = declared_guests_.find(placement.guest);
      successor != declared_guests_.end()) {
    return Move{placement.attachment, successor->second};
  }
  deleted_guests_[placement.guest] = placement.attachment;
  deletions_.push_back({placement, current_time + kMaxGap});
  expire_deletions(current_time);
  return std::nullopt;
}

void GuestMoves::erase_guest(const Placement& placement, std::map<Guest, Attachment>& guests) {
  if (const auto entry = guests.find(placement.guest);
      entry != guests.end() && entry->second == placement.attachment) {
    guests.erase(entry);
  }
}

void GuestMoves::expire_deletions(MonotonicTime current_time) {
  while (!deletions_.empty() && (deletions_.size() > kMaxDeletionCount ||
                                 deletions_.front().expiry_time <= current_time)) {
    erase_guest(deletions_.front().placement, deleted_guests_);
    deletions_.pop_front();
  }
}

}  // namespace blocknat::api
