#include "api/move_status.h"

#include <boost/json/object.hpp>

namespace blocknat::api {
namespace {

namespace json = boost::json;

json::object encode_failure(const std::string& vm_name, const std::string& source,
                            const std::string& destination, std::string_view reason) {
  return {{"vm", vm_name}, {"source", source}, {"destination", destination}, {"reason", reason}};
}

void append_failures(const ClusterState& state, const proto::Vm& vm, const auto& is_included,
                     json::array& failures) {
  for (const proto::Move* move : state.get_moves().get_failed_moves().list_vm_moves(vm.uid())) {
    if (!move->failure().empty() && is_included(*move)) {
      failures.push_back(encode_failure(vm.name(), move->source().host(),
                                        move->destination().host(), move->failure()));
    }
  }
}

}  // namespace

json::array encode_failed_moves(const ClusterState& state, const proto::Vm& vm) {
  json::array failures;
  append_failures(state, vm, [](const proto::Move& /*move*/) { return true; }, failures);
  return failures;
}

const proto::Move* find_switched_move(const ClusterState& state, const proto::Vm& vm) {
  const proto::Move* move = state.get_moves().find_announced_move(vm);
  return move != nullptr && move->is_switched() ? move : nullptr;
}

std::string describe_switched_move(const proto::Move& move) {
  return fmt::format(
      "vm {} runs on host {} since its announced switch, but its flows and counters are the last "
      "ones of host {}",
      move.source().name(), move.destination().host(), move.source().host());
}

MoveFailureFinder::MoveFailureFinder(const ResourceSet& resources,
                                     const proto::ApplyRequest& request,
                                     const std::optional<HostMigration>& host_migration)
    : repeated_migration_(request.vm_migrations().empty() ? host_migration : std::nullopt) {
  for (const proto::Vm& vm : request.vms()) {
    if (const proto::Vm* current = resources.get_vms().find_by_name(vm.name());
        current != nullptr && current->host() != vm.host()) {
      moves_[vm.name()] = {current->host(), vm.host()};
    }
  }
  for (const proto::VmMigration& migration : request.vm_migrations()) {
    if (const proto::Vm* current = resources.get_vms().find_by_name(migration.name());
        current != nullptr && (migration.action() == proto::VmMigration::ANNOUNCE ||
                               migration.action() == proto::VmMigration::COMPLETE)) {
      moves_[migration.name()] = {current->host(), migration.host(), migration.action()};
    }
  }
}

json::array MoveFailureFinder::list_failures(const ClusterState& state) const {
  json::array failures;
  if (repeated_migration_) {
    for (const auto& [move_id, move] : state.get_moves().get_failed_moves().get_moves()) {
      const auto& [source, destination] = *repeated_migration_;
      if (!move.failure().empty() && move.source().host() == source &&
          move.destination().host() == destination) {
        failures.push_back(
            encode_failure(move.source().name(), source, destination, move.failure()));
      }
    }
  }
  for (const auto& [name, requested] : moves_) {
    const proto::Vm* vm = state.get_resources().get_vms().find_by_name(name);
    if (vm == nullptr) {
      continue;
    }
    const std::size_t previous_count = failures.size();
    append_failures(
        state, *vm,
        [&](const proto::Move& move) {
          // A source that has not sealed the VM keeps its flows.
          return requested.action == proto::VmMigration::ANNOUNCE
                     ? get_move_id(move) == VmId(vm->announced_destination().attachment_id())
                     : move.is_declared() || move.is_switched();
        },
        failures);
    if (requested.action == proto::VmMigration::COMPLETE && failures.size() == previous_count &&
        requested.source != requested.destination && vm->previous_attachment_id() == 0) {
      failures.push_back(encode_failure(name, requested.source, requested.destination,
                                        "the source's agent is not connected"));
    }
  }
  return failures;
}

}  // namespace blocknat::api
