#include "api/guest_moves.h"

namespace blocknat::api {

GuestMoves::Placement GuestMoves::get_placement(const proto::Vm& vm) {
  return {{HostId(vm.host_uid()), VmId(vm.attachment_id())},
          {vm.gateway_uid(), vm.address(), vm.guest_id()}};
}

void GuestMoves::add_earlier_vm(const proto::Vm& vm) {
  if (!vm.guest_id().empty()) {
    const Placement placement = get_placement(vm);
    declared_guests_.try_emplace(placement.guest, placement.attachment);
  }
}

std::optional<GuestMoves::Move> GuestMoves::record_vm(const proto::Vm* previous_vm,
                                                      const proto::Vm& vm,
                                                      MonotonicTime current_time) {
  expire_deletions(current_time);
  const Placement placement = get_placement(vm);
  std::optional<Move> move;
  if (previous_vm != nullptr) {
    const Placement previous = get_placement(*previous_vm);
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

std::optional<GuestMoves::Move> GuestMoves::record_deletion(const proto::Vm& vm,
                                                            MonotonicTime current_time) {
  if (vm.guest_id().empty()) {
    return std::nullopt;
  }
  const Placement placement = get_placement(vm);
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
