#include "api/administration/backup_routes.h"

#include <gtest/gtest.h>

#include "api/administration/backup_file.h"
#include "api/headers.h"
#include "state/member_addresses.h"
#include "state/restored_probations.h"
#include "tests/controller/test_region.h"

namespace blocknat::api {
namespace {

using controller::TestRegion;

/// Restores the backup of a region with three borders.
class RestoreRouteTest : public testing::Test, store::StoreService {
 protected:
  /// Returns whether `control_plane` gives a log to the store. Otherwise it must answer with 503.
  bool accepts_restore(const controller::ControlPlane& control_plane) {
    restored_log_.reset();
    Router router;
    add_backup_routes(router, control_plane, *this);
    HttpRequest request{.method = "POST", .target = "/v1/restore?confirm=true", .body = backup_};
    request.peer = PeerIdentity{.role = Role::Admin, .name = "client"};
    has_retry_after = false;
    router.dispatch_request(request, [this](const HttpResponse& response) {
      EXPECT_EQ(response.status, 503);
      has_retry_after = response.headers.contains(kRetryAfterHeader);
    });
    return restored_log_.has_value();
  }

  /// Returns the number of border members in the log that `control_plane` gives to the store.
  std::size_t count_restored_members(const controller::ControlPlane& control_plane) {
    EXPECT_TRUE(accepts_restore(control_plane));
    return restored_log_.value().contents.border_names.size();
  }

  Duration get_restored_probation(Ipv4Address address) const {
    return ClusterState::decode_snapshot(restored_log_.value().checkpoint, StateScope::Full)
        .value()
        .get_leases()
        .get_probation_duration(address);
  }

  /// Returns whether the log that `control_plane` gives to the store binds the members' addresses.
  bool restores_bound_addresses(const controller::ControlPlane& control_plane) {
    EXPECT_TRUE(accepts_restore(control_plane));
    return are_addresses_bound(
        ClusterState::decode_snapshot(restored_log_.value().checkpoint, StateScope::Full)
            .value()
            .get_witness_marker());
  }

  void save_backup(TestRegion& region) {
    backup_ = encode_backup(region.get_leader().get_state(), 0);
  }

  /// Restarts a controller of `small_region` that then loads no log and hears no border.
  void restart_without_state(std::size_t index) {
    const std::string name = fmt::format("controller-{}", index);
    small_region.storeless_controllers.insert(name);
    for (controller::TestBorder& border : small_region.borders) {
      border.unreachable_controllers.insert(name);
    }
    small_region.start_controller(index);
  }

  /// Describes the response to the last restore.
  bool has_retry_after = false;
  TestRegion small_region;
  TestRegion large_region{/*is_old_release=*/false, /*border_count=*/5};

 private:
  store::LogStore& get_log_store() override { std::abort(); }
  const TlsContext& get_tls() const override { std::abort(); }
  bool is_founding() const override { return false; }
  void force_cold_start(std::optional<store::RestoredLog> restored_log,
                        std::function<void(const Status&)> /*on_saved*/) override {
    restored_log_ = std::move(restored_log);
  }
  void collect_metrics(MetricsWriter& /*writer*/) const override {}

  std::string backup_ = encode_backup(small_region.get_leader().get_state(), 0);
  std::optional<store::RestoredLog> restored_log_;
};

TEST_F(RestoreRouteTest, KeepsTheBorderMembersOfTheController) {
  ASSERT_TRUE(large_region.lease_blocks(0, 1));
  EXPECT_EQ(count_restored_members(large_region.get_leader()), 5);
}

TEST_F(RestoreRouteTest, KeepsTheBorderMembersOfABorderThatIsAheadOfTheController) {
  ASSERT_TRUE(large_region.lease_blocks(0, 1));
  const ClusterState& newer_state = large_region.get_leader().get_state();
  controller::ControllerCore& controller = small_region.get_leader();
  ASSERT_EQ(count_restored_members(controller), 3);
  proto::BorderReport report = small_region.borders[0].report;
  report.set_report_sequence(report.report_sequence() + 1);
  *report.mutable_applied_revision() = to_proto(newer_state.get_revision());
  *report.mutable_border_membership() = newer_state.get_border_membership();

  controller.handle_border_report(1, small_region.borders[0].name, report, MonotonicTime{2h});

  EXPECT_EQ(count_restored_members(controller), 5);
}

TEST_F(RestoreRouteTest, KeepsTheTimeoutsThatOnlyABorderKnowsForTheirAddresses) {
  large_region.manifest.mutable_gateways(0)->set_udp_timeout_ms(3'600'000);
  ASSERT_TRUE(large_region.apply_request(large_region.manifest).has_value());
  large_region.run_for(1s);
  proto::BorderReport report = small_region.borders[0].report;
  report.set_report_sequence(report.report_sequence() + 1);
  *report.mutable_probation_durations() =
      collect_probation_durations(large_region.borders[0].follower.get_state().get_leases());
  controller::ControllerCore& controller = small_region.get_leader();
  controller.handle_border_report(1, small_region.borders[0].name, report, MonotonicTime{2h});

  ASSERT_EQ(count_restored_members(controller), 3);

  EXPECT_EQ(get_restored_probation(controller::kShopAddress), 1h + controller::kReuseDelay);
  EXPECT_EQ(get_restored_probation(controller::kBankAddress), controller::kQuarantine);
}

TEST_F(RestoreRouteTest, ControllerWithoutTheStateDefersToAPeerThatHasIt) {
  restart_without_state(0);
  restart_without_state(1);
  small_region.run_for(10s);
  EXPECT_FALSE(accepts_restore(small_region.get_controller(0)));
  EXPECT_TRUE(accepts_restore(small_region.get_controller(2)));

  small_region.kill_controller(2);
  small_region.run_for(1s);
  EXPECT_TRUE(accepts_restore(small_region.get_controller(0)));
}

TEST_F(RestoreRouteTest, ControllerWithAStaleBordersStateDefersToAPeer) {
  proto::BorderReport report = small_region.borders[0].report;
  *report.mutable_border_membership() =
      small_region.get_leader().get_state().get_border_membership();
  restart_without_state(0);
  restart_without_state(1);
  small_region.run_for(10s);
  const Revision peer_revision = small_region.get_controller(2).get_state().get_revision();
  controller::ControllerCore& controller = small_region.get_controller(0);
  for (const std::uint64_t lag : {1, 0}) {
    report.set_report_sequence(report.report_sequence() + 1);
    *report.mutable_applied_revision() = to_proto(peer_revision);
    report.mutable_applied_revision()->set_sequence(peer_revision.sequence - lag);
    controller.handle_border_report(1, small_region.borders[0].name, report,
                                    small_region.get_time());

    EXPECT_EQ(accepts_restore(controller), lag == 0) << "lag=" << lag;
  }
  EXPECT_TRUE(accepts_restore(small_region.get_controller(2)));
}

TEST_F(RestoreRouteTest, ControllerThatStartsWithoutTheStateAwaitsABordersReport) {
  proto::BorderReport report = small_region.borders[0].report;
  *report.mutable_border_membership() =
      small_region.get_leader().get_state().get_border_membership();
  for (std::size_t index = 0; index < 3; ++index) {
    restart_without_state(index);
  }
  small_region.run_for(2s);
  EXPECT_FALSE(accepts_restore(small_region.get_controller(0)));

  small_region.get_controller(0).handle_border_report(1, small_region.borders[0].name, report,
                                                      small_region.get_time());
  EXPECT_FALSE(accepts_restore(small_region.get_controller(0))) << "that border may be stale";

  EXPECT_FALSE(accepts_restore(small_region.get_controller(1)));
  small_region.run_for(2s);
  EXPECT_TRUE(accepts_restore(small_region.get_controller(0)));
  EXPECT_TRUE(accepts_restore(small_region.get_controller(1)));
}

TEST_F(RestoreRouteTest, ControllerThatHasJustStartedSendsNoClientToAPeer) {
  restart_without_state(0);
  restart_without_state(1);
  small_region.run_for(2s);
  EXPECT_FALSE(accepts_restore(small_region.get_controller(0)));
  EXPECT_TRUE(has_retry_after) << "the peer may be behind a border that has yet to report";

  small_region.run_for(2s);
  EXPECT_FALSE(accepts_restore(small_region.get_controller(0)));
  EXPECT_FALSE(has_retry_after);
}

TEST_F(RestoreRouteTest, BindsAddressesOnlyIfTheReplacedStateHasBoundThem) {
  EXPECT_TRUE(restores_bound_addresses(small_region.get_leader()));

  TestRegion unbound_region{/*is_old_release=*/true};
  unbound_region.log.epoch = unbound_region.log.forced_epoch = 9;
  unbound_region.run_for(10s);
  ASSERT_EQ(unbound_region.get_leader().get_state().get_revision().epoch, 9);
  EXPECT_FALSE(restores_bound_addresses(unbound_region.get_leader()));

  save_backup(unbound_region);
  EXPECT_FALSE(restores_bound_addresses(small_region.get_leader())) << "the backup is newer";
}

TEST_F(RestoreRouteTest, EmptyControllerBindsAddressesOnlyIfABorderHasTheReplacedState) {
  proto::BorderReport report = small_region.borders[0].report;
  *report.mutable_border_membership() =
      small_region.get_leader().get_state().get_border_membership();
  for (std::size_t index = 0; index < 3; ++index) {
    restart_without_state(index);
  }
  small_region.run_for(4s);
  EXPECT_FALSE(restores_bound_addresses(small_region.get_controller(0)));

  small_region.get_controller(0).handle_border_report(1, small_region.borders[0].name, report,
                                                      small_region.get_time());
  EXPECT_TRUE(restores_bound_addresses(small_region.get_controller(0)));
}

}  // namespace
}  // namespace blocknat::api
