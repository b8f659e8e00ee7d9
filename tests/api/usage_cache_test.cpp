#include "api/usage_cache.h"

#include <gtest/gtest.h>

#include "tests/controller/test_region.h"

namespace blocknat::api {
namespace {

std::uint64_t rank_vm(std::uint64_t refusal_count, Duration age) {
  proto::VmUsage usage;
  (*usage.mutable_refusals())["pool_exhausted"] = refusal_count;
  usage.set_last_refusal_age_ms(to_milliseconds(age));
  return rank_refusals(usage);
}

TEST(RefusalRankTest, PutsCurrentRefusalsBeforeOldOnes) {
  EXPECT_GT(rank_vm(2, 50s), rank_vm(1, 1s));
  EXPECT_GT(rank_vm(1, 1s), rank_vm(1'000'000, 2min));
  EXPECT_GT(rank_vm(1, 2min), rank_refusals({}));
}

class UsageCacheTest : public testing::Test, protected controller::TestRegion {
 protected:
  void count_hosts(MonotonicTime current_time) {
    for (const proto::Host& host : get_leader().get_state().get_resources().get_hosts()) {
      cache.count_host(host.uid(), current_time);
    }
  }

  UsageCacheTest() { run_for(1s); }

  proto::Vm get_vm(const std::string& name) {
    return *get_leader().get_state().get_resources().get_vms().find_by_name(name);
  }

  /// Sends a report of host-0 with the outbound bytes of each attachment ID, and as many refusals.
  void send_report(const std::map<std::uint64_t, std::uint64_t>& byte_counts,
                   bool is_complete = true) {
    proto::HostUsage report;
    report.set_is_complete(is_complete);
    for (const auto& [attachment_id, byte_count] : byte_counts) {
      proto::VmUsage& usage = *report.add_vms();
      usage.set_vm_id(attachment_id);
      usage.set_outbound_bytes(byte_count);
      (*usage.mutable_refusals())["pool_exhausted"] = byte_count;
    }
    agents[0].report.set_statistics(report.SerializeAsString());
    run_for(1s);
  }

  /// Sends a report and decodes it.
  void report_bytes(const std::map<std::uint64_t, std::uint64_t>& byte_counts,
                    bool is_complete = true) {
    send_report(byte_counts, is_complete);
    count_hosts(cache_time += 1s);
  }

  void delete_vm(const std::string& name) {
    proto::ApplyRequest request;
    proto::ResourceReference& deletion = *request.add_deletions();
    deletion.set_kind(proto::RESOURCE_KIND_VM);
    deletion.set_name(name);
    ASSERT_TRUE(apply_request(request));
  }

  std::uint64_t count_gateway_refusals() {
    return cache.get_gateway_refusals(vm.gateway_uid()).at("pool_exhausted");
  }

  UsageCache cache{get_leader()};
  MonotonicTime cache_time{1h};
  const proto::Vm vm = get_vm("vm-0");
};

TEST_F(UsageCacheTest, ControllerAcceptsTheReportOfACrowdedHost) {
  std::map<std::uint64_t, std::uint64_t> byte_counts{{vm.attachment_id(), 5}};
  for (std::uint64_t index = 1; index < 4000; ++index) {
    byte_counts[vm.attachment_id() + index] = 1000;
  }
  report_bytes(byte_counts);
  ASSERT_GT(agents[0].report.statistics().size(), 16 << 10);
  EXPECT_EQ(cache.get_vm_usage(vm, cache_time).outbound_bytes(), 5);
}

TEST_F(UsageCacheTest, VmIsStaleUntilAReportCoversIt) {
  count_hosts(cache_time);
  EXPECT_TRUE(cache.is_vm_stale(vm));
  report_bytes({}, /*is_complete=*/false);
  EXPECT_TRUE(cache.is_vm_stale(vm));
  report_bytes({{vm.attachment_id(), 5}}, /*is_complete=*/false);
  EXPECT_FALSE(cache.is_vm_stale(vm));
  report_bytes({});
  EXPECT_FALSE(cache.is_vm_stale(vm));
}

TEST_F(UsageCacheTest, CountersRestartAfterAReboot) {
  report_bytes({{vm.attachment_id(), 100}});
  report_bytes({});
  EXPECT_EQ(cache.get_vm_usage(vm, cache_time).outbound_bytes(), 0);
  report_bytes({{vm.attachment_id(), 300}});
  EXPECT_EQ(count_gateway_refusals(), 300);
}

TEST_F(UsageCacheTest, CountsTheFinalCountersOfTheLastVmOfAHost) {
  report_bytes({{vm.attachment_id(), 100}});
  delete_vm("vm-0");
  report_bytes({{vm.attachment_id(), 350}});
  report_bytes({});
  EXPECT_EQ(count_gateway_refusals(), 250);
}

TEST_F(UsageCacheTest, CountsFinalCountersThatAreReplacedBeforeTheNextRefresh) {
  report_bytes({{vm.attachment_id(), 100}});
  delete_vm("vm-0");
  send_report({{vm.attachment_id(), 350}});
  report_bytes({});
  EXPECT_EQ(count_gateway_refusals(), 250);
}

TEST_F(UsageCacheTest, CountsTheLastReportBeforeARebootAndTheTrafficAfterIt) {
  report_bytes({{vm.attachment_id(), 100}});
  send_report({{vm.attachment_id(), 350}});
  send_report({});
  report_bytes({{vm.attachment_id(), 200}});
  EXPECT_EQ(count_gateway_refusals(), 450);
}

TEST_F(UsageCacheTest, CountsAVmThatNoRefreshSawButNoVmOfAnotherHost) {
  report_bytes({});
  proto::ApplyRequest request;
  proto::Vm& job = *request.add_vms() = manifest.vms(0);
  job.set_name("job");
  job.set_interface("vnet1");
  ASSERT_TRUE(apply_request(request));
  const std::uint64_t attachment_id = get_vm("job").attachment_id();
  delete_vm("job");
  report_bytes({{attachment_id, 70}, {get_vm("vm-1").attachment_id(), 1000}});
  EXPECT_EQ(count_gateway_refusals(), 70);
}

}  // namespace
}  // namespace blocknat::api
