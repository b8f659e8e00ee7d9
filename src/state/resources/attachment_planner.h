#pragma once

#include "state/resources/move_table.h"
#include "state/resources/table_overlay.h"

namespace blocknat::planning {

/// Decides when a VM gets a new attachment, and whether that continues the flows of the previous
/// one. Internal to plan_apply.
class AttachmentPlanner {
 public:
  AttachmentPlanner(const MoveConditions& conditions, const TableOverlay<proto::Host>& hosts,
                    std::uint64_t& last_vm_uid)
      : conditions_(conditions), hosts_(hosts), last_vm_uid_(last_vm_uid) {}

  /// Sets `attachment_id` of a declared `vm`, and the other fields that last as long as an
  /// attachment. `current` is null for a new VM. Flows move only with an unchanged `guest_id`.
  void assign_attachment(proto::Vm& vm, const proto::Vm* current);
  /// Changes `vm` as `migration` requests.
  PlanStatus apply_migration(const proto::VmMigration& migration, proto::Vm& vm);

  /// Returns null unless `vm` has an announced move that has not ended.
  const proto::Move* find_announced_move(const proto::Vm& vm) const;
  /// Returns the declarations that announced moves have on the host.
  std::vector<const proto::Vm*> list_announced_vms(HostId host_id) const;

 private:
  /// `vm` is the declaration that follows `current`. `is_same_guest` says that the caller knows
  /// both to name one guest.
  void start_attachment(proto::Vm& vm, const proto::Vm& current, bool is_same_guest);
  /// Returns the announced or cancelled move of `current` that leads to the placement of `vm`.
  const proto::Move* find_prepared_move(const proto::Vm& vm, const proto::Vm& current) const;
  bool can_start_move(const proto::Vm& source, const proto::Vm& destination) const;
  /// Gives `vm` a new attachment on its host, to which its flows can return: a seal is final (S13).
  void renew_attachment(proto::Vm& vm);
  PlanStatus select_destination(const proto::VmMigration& migration, proto::Vm& vm);
  PlanStatus check_agents(const proto::Vm& source, const proto::Vm& destination) const;

  const MoveConditions& conditions_;
  const TableOverlay<proto::Host>& hosts_;
  std::uint64_t& last_vm_uid_;
};

}  // namespace blocknat::planning
