#include "state/resources/move_table.h"

#include <algorithm>

#include "state/resources/resource_kind.h"

namespace blocknat {
namespace {

proto::Move make_move(const proto::Vm& source, const proto::Vm& destination, bool is_declared) {
  proto::Move move;
  *move.mutable_source() = source;
  *move.mutable_destination() = destination;
  move.set_is_declared(is_declared);
  return move;
}

}  // namespace

proto::Vm make_announced_vm(const proto::Vm& vm) {
  const proto::VmDestination& destination = vm.announced_destination();
  proto::Vm announced = vm;
  announced.set_host(destination.host());
  announced.set_host_uid(destination.host_uid());
  announced.set_interface(destination.interface());
  announced.set_attachment_id(destination.attachment_id());
  announced.set_previous_attachment_id(vm.attachment_id());
  announced.clear_announced_destination();
  announced.clear_allows_migration();
  return announced;
}

Status MoveTable::import_snapshot(const proto::Snapshot& snapshot) {
  std::vector<HostId> changed_hosts;
  const auto import_moves = [&](const auto& moves, MoveSet& output) -> Status {
    for (const proto::Move& move : moves) {
      if (!get_move_id(move).is_valid() ||
          move.source().host_uid() == move.destination().host_uid()) {
        return make_error("the snapshot's move with move_id={} is invalid",
                          get_move_id(move).get_value());
      }
      output.put_move(move, changed_hosts);
    }
    return {};
  };
  BLOCKNAT_RETURN_IF_ERROR(import_moves(snapshot.moves(), *this));
  return import_moves(snapshot.failed_moves(), failed_moves_);
}

void MoveTable::export_snapshot(proto::Snapshot& snapshot) const {
  for (const auto& [move_id, move] : get_moves()) {
    *snapshot.add_moves() = move;
  }
  for (const auto& [move_id, move] : failed_moves_.get_moves()) {
    *snapshot.add_failed_moves() = move;
  }
}

bool MoveTable::awaits_long_holds(HostId host_id, std::span<const VmId> owners) const {
  // An announced move fails before its sealed blocks are revoked, and may last for any time.
  const auto may_have_holds = [&](const proto::Move* move) {
    return (move->awaits_long_holds() || (move->is_declared() && find_move(get_move_id(*move)))) &&
           std::ranges::count(owners, VmId(move->source().attachment_id())) != 0;
  };
  return std::ranges::any_of(list_host_moves(host_id), may_have_holds) ||
         std::ranges::any_of(failed_moves_.list_host_moves(host_id), may_have_holds);
}

std::vector<proto::LogRecord> MoveTable::plan_updates(
    const ResourceSet& resources, const proto::ResourceChangeSet& change_set) const {
  std::vector<proto::LogRecord> records;
  for (const proto::ResourceChange& change : change_set.changes()) {
    const proto::Vm& vm = change.vm();
    const proto::Vm* previous =
        is_vm_change(change)
            ? resources.get_vms().find_by_uid(change.has_vm() ? vm.uid() : change.deletion().uid())
            : nullptr;
    if (previous == nullptr ||
        (vm.previous_attachment_id() != previous->attachment_id() &&
         !vm.has_announced_destination() && list_vm_moves(previous->uid()).empty() &&
         failed_moves_.list_vm_moves(previous->uid()).empty())) {
      continue;
    }
    proto::MoveUpdate& update = *records.emplace_back().mutable_move_update();
    update.set_step(proto::MoveUpdate::CHANGE_VM);
    *update.mutable_previous_vm() = *previous;
    if (change.has_vm()) {
      *update.mutable_vm() = vm;
    }
  }
  return records;
}

void MoveTable::apply_vm_change(const proto::Vm& previous, const proto::Vm& vm,
                                std::vector<HostId>& changed_hosts) {
  const VmId attachment_id(vm.attachment_id());
  const VmId announced_id(vm.announced_destination().attachment_id());
  const VmId old_announced_id(previous.announced_destination().attachment_id());
  const bool has_moved = vm.previous_attachment_id() == previous.attachment_id();
  const bool keeps_flows = has_moved || vm.attachment_id() == previous.attachment_id();
  if (vm.attachment_id() != previous.attachment_id() || announced_id != old_announced_id) {
    clear_outdated_failures(previous, vm, changed_hosts);
  }
  for (const proto::Move* move : list_vm_moves(previous.uid())) {
    const VmId move_id = get_move_id(*move);
    if (!keeps_flows) {
      fail_move(*move, /*failure=*/{}, changed_hosts);
    } else if (move_id == old_announced_id && move_id != announced_id && move_id != attachment_id) {
      proto::Move cancelled =
          make_move(previous, make_announced_vm(previous), /*is_declared=*/false);
      cancelled.set_is_switched(move->is_switched());
      cancelled.set_is_cancelled(true);
      put_move(cancelled, changed_hosts);
    }
  }
  if (has_moved) {
    put_move(make_move(previous, vm, /*is_declared=*/true), changed_hosts);
  }
  // The destination follows the VM's suspension and prefixes. An ended move does not start again.
  if (const proto::Move* announced = find_move(announced_id);
      announced != nullptr || (announced_id.is_valid() && announced_id != old_announced_id)) {
    proto::Move move = make_move(vm, make_announced_vm(vm), /*is_declared=*/false);
    move.set_is_switched(announced != nullptr && announced->is_switched());
    move.set_is_connected(announced != nullptr && announced->is_connected());
    put_move(move, changed_hosts);
  }
  chain_moves(previous.uid(), changed_hosts);
}

void MoveTable::clear_outdated_failures(const proto::Vm& previous, const proto::Vm& vm,
                                        std::vector<HostId>& changed_hosts) {
  for (const proto::Move* failed : failed_moves_.list_vm_moves(previous.uid())) {
    const proto::Vm& destination = failed->destination();
    // The declaration that completes such an announcement finds no flow left to move.
    const bool is_completed =
        failed->is_switched() && destination.host_uid() == vm.host_uid() &&
        destination.attachment_id() == previous.announced_destination().attachment_id();
    if (!is_completed) {
      proto::Move move = *failed;
      move.clear_failure();
      put_failed_move(move, changed_hosts);
    }
  }
}

void MoveTable::chain_moves(std::uint64_t vm_uid, std::vector<HostId>& changed_hosts) {
  const std::vector<const proto::Move*> moves = list_vm_moves(vm_uid);
  for (const proto::Move* first : moves) {
    const auto second = std::ranges::find_if(moves, [&](const proto::Move* move) {
      return move->is_declared() &&
             move->source().attachment_id() == first->source().attachment_id();
    });
    if (!first->is_switched() || second == moves.end()) {
      continue;
    }
    const proto::Vm intermediate = first->destination();
    if (intermediate.host_uid() == (*second)->destination().host_uid()) {
      erase_move(get_move_id(*first), changed_hosts);  // No move stays within one host.
    } else {
      put_move(make_move(intermediate, (*second)->destination(), /*is_declared=*/true),
               changed_hosts);
      put_move(make_move(first->source(), intermediate, /*is_declared=*/true), changed_hosts);
    }
    return;
  }
}

Status MoveTable::apply_update(const proto::MoveUpdate& update, std::uint64_t sequence,
                               std::vector<HostId>& changed_hosts) {
  if (update.step() == proto::MoveUpdate::CHANGE_VM) {
    apply_vm_change(update.previous_vm(), update.vm(), changed_hosts);
    return {};
  }
  const MoveSet& moves =
      update.step() == proto::MoveUpdate::CONFIRM_LONG_HOLDS ? failed_moves_ : *this;
  const proto::Move* current = moves.find_move(VmId(update.move_id()));
  if (current == nullptr) {
    return make_error("move_id={} is not in progress", update.move_id());
  }
  proto::Move move = *current;
  switch (update.step()) {
    case proto::MoveUpdate::SWITCH:
      move.set_is_switched(true);
      break;
    case proto::MoveUpdate::TRANSFER:
      move.set_transfer_sequence(sequence);
      move.set_failure(update.failure());
      break;
    case proto::MoveUpdate::CONNECT:
      move.set_is_connected(true);
      break;
    case proto::MoveUpdate::END:
      if (update.failure().empty() && move.failure().empty()) {
        erase_move(VmId(update.move_id()), changed_hosts);
      } else {
        fail_move(move, update.failure().empty() ? move.failure() : update.failure(),
                  changed_hosts);
      }
      return {};
    case proto::MoveUpdate::CONFIRM_LONG_HOLDS:
      confirm_long_holds(move, changed_hosts);
      return {};
    default:
      return make_error("the update of move_id={} has an unknown step", update.move_id());
  }
  put_move(move, changed_hosts);
  chain_moves(move.source().uid(), changed_hosts);
  return {};
}

void MoveTable::end_host_moves(HostId host_id, std::vector<HostId>& changed_hosts) {
  for (const proto::Move* move : list_host_moves(host_id)) {
    if (HostId(move->destination().host_uid()) == host_id) {
      fail_move(*move, "the destination has rebooted, or was deleted", changed_hosts);
    } else if (move->transfer_sequence() == 0) {
      fail_move(*move, "the source has rebooted, or was deleted", changed_hosts);
    } else {
      fail_move(*move, move->failure(), changed_hosts);
    }
  }
  for (const proto::Move* move : failed_moves_.list_host_moves(host_id)) {
    if (HostId(move->destination().host_uid()) == host_id) {
      confirm_long_holds(*move, changed_hosts);
    }
  }
}

void MoveTable::fail_move(proto::Move move, std::string_view failure,
                          std::vector<HostId>& changed_hosts) {
  move.set_failure(std::string(failure));
  move.set_awaits_long_holds(true);
  erase_move(get_move_id(move), changed_hosts);
  put_failed_move(move, changed_hosts);
}

void MoveTable::confirm_long_holds(proto::Move move, std::vector<HostId>& changed_hosts) {
  move.clear_awaits_long_holds();
  put_failed_move(move, changed_hosts);
}

void MoveTable::put_failed_move(const proto::Move& move, std::vector<HostId>& changed_hosts) {
  if (move.awaits_long_holds() || !move.failure().empty()) {
    failed_moves_.put_move(move, changed_hosts);
  } else {
    failed_moves_.erase_move(get_move_id(move), changed_hosts);
  }
}

}  // namespace blocknat
