#include "state/resources/attachment_planner.h"

namespace blocknat::planning {
namespace {

bool has_same_addresses(const proto::Vm& first, const proto::Vm& second) {
  return first.gateway_uid() == second.gateway_uid() && first.address() == second.address() &&
         first.next_hop() == second.next_hop();
}

bool has_same_placement(const proto::Vm& first, const proto::Vm& second) {
  return first.host_uid() == second.host_uid() && first.interface() == second.interface();
}

void clear_migration_fields(proto::Vm& vm) {
  vm.clear_previous_attachment_id();
  vm.clear_announced_destination();
  vm.clear_allows_migration();
  vm.clear_has_late_guest_id();
  vm.clear_former_attachments();
}

/// Lets `vm` take over the blocks of `current`, and those that `current` has yet to take over.
void record_former_attachment(proto::Vm& vm, const proto::Vm& current) {
  constexpr int kMaxFormerAttachmentCount = 2;
  if (vm.host_uid() != current.host_uid()) {
    proto::FormerAttachment& former = *vm.add_former_attachments();
    former.set_host_uid(current.host_uid());
    former.set_attachment_id(current.attachment_id());
  }
  for (const proto::FormerAttachment& former : current.former_attachments()) {
    if (vm.former_attachments_size() < kMaxFormerAttachmentCount) {
      *vm.add_former_attachments() = former;
    }
  }
}

}  // namespace

void AttachmentPlanner::assign_attachment(proto::Vm& vm, const proto::Vm* current) {
  clear_migration_fields(vm);
  if (current == nullptr) {
    vm.set_attachment_id(vm.uid());
    return;
  }
  const bool has_same_guest_id = current->guest_id() == vm.guest_id();
  if (!has_same_addresses(*current, vm) || !has_same_placement(*current, vm) ||
      (!current->guest_id().empty() && !has_same_guest_id)) {
    start_attachment(vm, *current, has_same_guest_id && !vm.guest_id().empty());
    return;
  }
  vm.set_attachment_id(current->attachment_id());
  vm.set_has_late_guest_id(!has_same_guest_id || current->has_late_guest_id());
  vm.set_previous_attachment_id(current->previous_attachment_id());
  vm.set_allows_migration(current->allows_migration());
  *vm.mutable_former_attachments() = current->former_attachments();
  if (current->has_announced_destination()) {
    *vm.mutable_announced_destination() = current->announced_destination();
  }
}

void AttachmentPlanner::start_attachment(proto::Vm& vm, const proto::Vm& current,
                                         bool is_same_guest) {
  clear_migration_fields(vm);
  // Without a `guest_id`, the interface identifies the guest, as it does after a host's reboot.
  if (has_same_addresses(current, vm) &&
      (is_same_guest || (current.guest_id().empty() && current.interface() == vm.interface()))) {
    record_former_attachment(vm, current);
  }
  const bool may_move = conditions_.moves != nullptr && is_same_guest &&
                        has_same_addresses(current, vm) && current.host_uid() != vm.host_uid();
  // The source may have sealed the VM for that move already.
  const proto::Move* prepared = may_move ? find_prepared_move(vm, current) : nullptr;
  vm.set_attachment_id(prepared != nullptr ? prepared->destination().attachment_id()
                                           : ++last_vm_uid_);
  if (prepared != nullptr || (may_move && can_start_move(current, vm))) {
    vm.set_previous_attachment_id(current.attachment_id());
    // The holds of an earlier guest move too.
    vm.set_has_late_guest_id(current.has_late_guest_id());
  }
}

const proto::Move* AttachmentPlanner::find_prepared_move(const proto::Vm& vm,
                                                         const proto::Vm& current) const {
  for (const proto::Move* move : conditions_.moves->list_vm_moves(current.uid())) {
    if (!move->is_declared() && move->source().attachment_id() == current.attachment_id() &&
        has_same_placement(move->destination(), vm)) {
      return move;
    }
  }
  return nullptr;
}

// A VM that leaves a dead host must not wait for its flows.
bool AttachmentPlanner::can_start_move(const proto::Vm& source,
                                       const proto::Vm& destination) const {
  const HostMoveSupport support = conditions_.get_host_support(HostId(source.host_uid()));
  return support.has_feature && support.is_connected &&
         conditions_.get_host_support(HostId(destination.host_uid())).has_feature;
}

void AttachmentPlanner::renew_attachment(proto::Vm& vm) {
  const bool is_announced = find_announced_move(vm) != nullptr;
  vm.set_previous_attachment_id(vm.attachment_id());
  vm.set_attachment_id(++last_vm_uid_);
  if (is_announced) {
    vm.mutable_announced_destination()->set_attachment_id(++last_vm_uid_);
  }
}

const proto::Move* AttachmentPlanner::find_announced_move(const proto::Vm& vm) const {
  return conditions_.moves != nullptr ? conditions_.moves->find_announced_move(vm) : nullptr;
}

std::vector<const proto::Vm*> AttachmentPlanner::list_announced_vms(HostId host_id) const {
  std::vector<const proto::Vm*> vms;
  if (conditions_.moves == nullptr) {
    return vms;
  }
  for (const proto::Move* move : conditions_.moves->list_host_moves(host_id)) {
    if (!move->is_declared() && !move->is_cancelled() &&
        HostId(move->destination().host_uid()) == host_id) {
      vms.push_back(&move->destination());
    }
  }
  return vms;
}

PlanStatus AttachmentPlanner::apply_migration(const proto::VmMigration& migration, proto::Vm& vm) {
  if (conditions_.moves == nullptr) {
    return reject_resource(
        ApplyError::CONFLICT, vm,
        "a migration needs the feature migration: upgrade the nodes that `blocknat status` names");
  }
  if (!migration.guest_id().empty() && migration.guest_id() != vm.guest_id()) {
    return reject_resource(ApplyError::PRECONDITION_FAILED, vm,
                           fmt::format("guest_id: it is not {:?}", migration.guest_id()));
  }
  const proto::Move* announced = find_announced_move(vm);
  const bool is_switched = announced != nullptr && announced->is_switched();
  switch (migration.action()) {
    case proto::VmMigration::ALLOW:
      vm.set_allows_migration(true);
      return {};
    case proto::VmMigration::CANCEL:
      vm.clear_allows_migration();
      vm.clear_announced_destination();
      if (is_switched) {
        renew_attachment(vm);
      }
      return {};
    case proto::VmMigration::REATTACH:
      renew_attachment(vm);
      return {};
    case proto::VmMigration::ANNOUNCE:
      if (is_switched && migration.host() != vm.host() &&
          migration.host() != announced->destination().host()) {
        // The second move starts on the host that has the flows.
        vm = make_announced_vm(vm);
      }
      return select_destination(migration, vm);
    case proto::VmMigration::COMPLETE:
      return select_destination(migration, vm);
    default:
      return reject_resource(ApplyError::INVALID, vm, "the migration has no action");
  }
}

PlanStatus AttachmentPlanner::select_destination(const proto::VmMigration& migration,
                                                 proto::Vm& vm) {
  const proto::Host* host = hosts_.find(migration.host());
  if (host == nullptr) {
    return reject_resource(ApplyError::INVALID, vm,
                           fmt::format("host: {:?} is not declared", migration.host()));
  }
  proto::Vm moved = vm;
  moved.set_host(host->name());
  moved.set_host_uid(host->uid());
  if (!migration.interface().empty()) {
    moved.set_interface(migration.interface());
  } else if (vm.announced_destination().host_uid() == host->uid()) {
    moved.set_interface(vm.announced_destination().interface());
  }
  if (moved.host_uid() == vm.host_uid()) {
    // A repeated request finds the move complete.
    return moved.interface() == vm.interface()
               ? PlanStatus()
               : reject_resource(ApplyError::CONFLICT, vm,
                                 fmt::format("is already on host {:?}", vm.host()));
  }
  if (const Status status = validate_resource(moved); !status) {
    return reject_resource(ApplyError::INVALID, vm, status.error().message);
  }
  if (find_prepared_move(moved, vm) == nullptr) {
    BLOCKNAT_RETURN_IF_ERROR(check_agents(vm, moved));
  }
  start_attachment(moved, vm, /*is_same_guest=*/true);
  if (migration.action() == proto::VmMigration::COMPLETE) {
    vm = std::move(moved);
    return {};
  }
  if (moved.previous_attachment_id() == 0) {
    return reject_resource(
        ApplyError::CONFLICT, vm,
        fmt::format("its flows cannot be copied: the agent of host {:?} is not connected",
                    vm.host()));
  }
  proto::VmDestination& destination = *vm.mutable_announced_destination();
  destination.set_host(moved.host());
  destination.set_host_uid(moved.host_uid());
  destination.set_interface(moved.interface());
  destination.set_attachment_id(moved.attachment_id());
  return {};
}

PlanStatus AttachmentPlanner::check_agents(const proto::Vm& source,
                                           const proto::Vm& destination) const {
  for (const proto::Vm* vm : {&source, &destination}) {
    const HostMoveSupport support = conditions_.get_host_support(HostId(vm->host_uid()));
    if (!support.has_feature && (support.is_connected || vm == &destination)) {
      return reject_resource(
          ApplyError::CONFLICT, source,
          fmt::format(
              "the agent of host {:?} {}; a change of `host` moves the VM without its flows",
              vm->host(),
              support.is_connected ? "does not support the feature migration"
                                   : "is not connected"));
    }
  }
  return {};
}

}  // namespace blocknat::planning
