#pragma once

#include <set>
#include <string>

#include "protocol/resources.pb.h"
#include "sim/deterministic/node.h"

namespace blocknat::deterministic {

class HostNode;

/// The hypervisors' live migrations. A guest is identified by its interface, which it keeps.
class Migrations {
 public:
  explicit Migrations(World& world) : world_(world) {}

  /// Starts to migrate a random VM, with or without an announcement, or announces a migration that
  /// does not take place. Its flows are exempt from P4, because other faults may interfere.
  void start_migration();
  /// Migrates VMs in a healthy region, beside one fault that a move must tolerate. No flow may end.
  void run_strict_phase();
  /// Starts a stream after the switch of an announced move, one of whose hosts then loses its
  /// power. The log must get the long hold before the block gets another lease.
  void run_failed_move_phase();

 private:
  /// Returns the manifest's VM with `interface`, or null if it has been replaced.
  const proto::Vm* find_vm(const std::string& interface) const;
  HostNode& draw_destination(const proto::Vm& vm);
  void submit_migration(const proto::Vm& vm, proto::VmMigration::Action action,
                        const HostNode& destination);
  void switch_guest(const std::string& interface, HostNode& destination);
  /// Switches the guest, and declares its new host shortly before or after.
  void complete_migration(const std::string& interface, HostNode& destination);
  void inject_tolerated_fault(HostNode& source, HostNode& destination);
  /// Returns whether both agents have the move of `vm` to `destination`.
  bool is_move_known(const proto::Vm& vm, const HostNode& destination) const;
  /// Cancels a move after its switch and then declares it, before the source can report its seal.
  void resume_cancelled_migration(const proto::Vm& vm, HostNode& destination);
  void migrate_without_controllers(const proto::Vm& vm, HostNode& destination);
  void announce_migration(const proto::Vm& vm, HostNode& destination);
  /// Moves the VM again as soon as its first move is declared.
  void start_second_move(const std::string& interface);
  void wait_for_moves();

  World& world_;
  /// The guests between the start of a migration and its declaration.
  std::set<std::string> busy_interfaces_;
  /// Whether the last switch_guest removes the interface on its source.
  bool has_removed_interface_ = false;
};

}  // namespace blocknat::deterministic
