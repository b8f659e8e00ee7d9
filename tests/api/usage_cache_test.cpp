#include "api/usage_cache.h"

#include <gtest/gtest.h>

#include "tests/controller/test_region.h"

namespace blocknat::api {
namespace {

class UsageCacheTest : public testing::Test, protected controller::TestRegion {
 protected:
  /// Reports vm-0's outbound bytes, or omits the VM, and returns the total of its gateway.
  std::uint64_t report_bytes(std::optional<std::uint64_t> byte_count) {
    const proto::Vm& vm = agents[0].view.get_config().vms(0);
    proto::HostUsage report;
    report.add_vms()->set_vm_id(byte_count ? vm.attachment_id() : 999);
    report.mutable_vms(0)->set_outbound_bytes(byte_count.value_or(1'000'000));
    agents[0].report.set_statistics(report.SerializeAsString());
    run_for(50ms);
    cache_time_ += 1s;
    EXPECT_EQ(cache_.get_vm_usage(vm, cache_time_).outbound_bytes(), byte_count.value_or(0));
    return cache_.get_gateway_traffic(vm.gateway_uid())[1];
  }

 private:
  UsageCache cache_{get_controller(0)};
  MonotonicTime cache_time_;
};

TEST_F(UsageCacheTest, GatewayCountsEachByteOnceAcrossOmissionsAndReboots) {
  EXPECT_EQ(report_bytes(5000), 0);
  EXPECT_EQ(report_bytes(5100), 100);
  EXPECT_EQ(report_bytes(std::nullopt), 100);
  EXPECT_EQ(report_bytes(5300), 300);
  EXPECT_EQ(report_bytes(20), 320);
}

}  // namespace
}  // namespace blocknat::api
