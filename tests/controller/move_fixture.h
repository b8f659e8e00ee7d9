#pragma once

#include <gtest/gtest.h>

#include "tests/controller/test_region.h"

namespace blocknat::controller {

/// The VM of host-0 has two blocks.
class MovePlanningTest : public testing::Test, protected TestRegion {
 protected:
  explicit MovePlanningTest(bool is_old_release = false) : TestRegion(is_old_release) {}

  void SetUp() override {
    ASSERT_TRUE(lease_blocks(0, 2));
    agents[0].report.clear_demands();
    old_leases = agents[0].view.get_leases();
  }

  static proto::ApplyRequest make_migration(proto::VmMigration::Action action,
                                            const std::string& host) {
    proto::ApplyRequest request;
    proto::VmMigration& migration = *request.add_vm_migrations();
    migration.set_name("vm-0");
    migration.set_action(action);
    migration.set_host(host);
    migration.set_interface("moved");
    return request;
  }

  void commit_request(const proto::ApplyRequest& request) {
    const CommandOutcome outcome = apply_request(request);
    ASSERT_TRUE(outcome.has_value()) << outcome.error().message();
    run_for(50ms);
  }

  void migrate_vm(proto::VmMigration::Action action, const std::string& host = {}) {
    commit_request(make_migration(action, host));
  }

  void declare_vm(const std::string& host, const std::string& guest_id) {
    proto::Vm& vm = *manifest.mutable_vms(0);
    vm.set_host(host);
    vm.set_interface("moved");
    vm.set_guest_id(guest_id);
    commit_request(manifest);
  }

  void suspend_vm() {
    proto::ApplyRequest request;
    request.add_vm_suspensions()->set_name("vm-0");
    request.mutable_vm_suspensions(0)->set_suspended(true);
    commit_request(request);
  }

  /// Returns the message of the leader's rejection, or an empty string.
  std::string get_rejection(proto::ApplyRequest request, const std::string& hypervisor = {}) {
    if (!hypervisor.empty()) {
      request.mutable_scope()->set_host(hypervisor);
    }
    const CommandOutcome outcome = apply_request(request);
    return outcome ? "" : outcome.error().message();
  }

  const proto::Vm& get_vm() {
    return *get_leader().get_state().get_resources().get_vms().find_by_name("vm-0");
  }

  const auto& get_moves() { return get_leader().get_state().get_moves().get_moves(); }

  void report_move(std::size_t host_index, proto::MoveReport::State state) {
    agents[host_index].report.clear_moves();
    proto::MoveReport& report = *agents[host_index].report.add_moves();
    report.set_move_id(get_moves().begin()->first.get_value());
    report.set_state(state);
    report.set_source_generation(get_moves().begin()->second.source().generation());
    for (const auto& [lease_id, lease] : old_leases) {
      report.add_lease_ids(lease_id.get_value());
    }
    run_for(500ms);
  }

  /// Reports a long hold on the first of `old_leases`. Returns true if the log then has a hold.
  bool report_long_hold(std::size_t host_index) {
    const proto::Lease& lease = old_leases.begin()->second;
    agents[host_index].report.set_long_hold_batch_id(7);
    append_long_hold({.group_endpoint = {Ipv4Address(lease.address()),
                                         static_cast<std::uint16_t>(lease.first_port() & -64)},
                      .port_bits = LongHold::make_port_bits(lease.first_port(), 1),
                      .protocol = 17,
                      .end_time = 100s},
                     0s, *agents[host_index].report.mutable_long_holds());
    run_for(500ms);
    return !get_leader().get_state().get_long_holds().get_holds().is_empty();
  }

  std::decay_t<decltype(HostView().get_leases())> old_leases;
};

}  // namespace blocknat::controller
