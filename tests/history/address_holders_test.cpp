#include "history/address_holders.h"

#include "tests/history/history_fixture.h"

namespace blocknat::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr BlockKey kOtherBlock{kBlock.address, 2048};

/// The parameter is the segment size: one segment for everything, or one per flush.
class AddressHoldersTest : public HistoryFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  AddressHoldersTest() : HistoryFixture(GetParam()) {}

  VmId get_vm_id(const char* name) const {
    return VmId(state.get_resources().get_vms().find_by_name(name)->attachment_id());
  }

  void declare_neighbor(std::int64_t unix_ms) {
    commit_manifest("vms: [{name: vm-2, gateway: shop, host: host-0, address: 10.0.9.5}]", unix_ms);
  }

  /// Returns "TENANT/HOST/VM FIRST-LAST" for each holder, and "gap" for each gap.
  std::vector<std::string> list_holders(std::int64_t start_unix_ms, std::int64_t end_unix_ms) {
    const AddressHolders result = find_address_holders(
        options.directory, kBlock.address, {start_unix_ms, end_unix_ms, flush_recorder()});
    std::vector<std::string> lines(result.gaps.size(), "gap");
    for (const auto& [key, holder] : result.holders) {
      lines.push_back(fmt::format("{}/{}/{} {}-{}", key.tenant, key.host,
                                  holder.vm ? holder.vm->name() : "?", holder.first_unix_ms,
                                  holder.last_unix_ms));
    }
    return lines;
  }
};

INSTANTIATE_TEST_SUITE_P(SegmentSizes, AddressHoldersTest, testing::Values(1, 1 << 20));

TEST_P(AddressHoldersTest, ListsTheOwnersOfEveryBlockAndSliceWithinThePeriod) {
  declare_neighbor(50);
  grant_block(1, 100, {get_vm_id("vm-0")});
  proto::LogRecord record;
  append_owners({VmId(), get_vm_id("vm-2")}, *record.mutable_grant()->mutable_vm_ids());
  record.mutable_grant()->set_host_id(1);
  record.mutable_grant()->add_block_keys(kOtherBlock.to_integer());
  commit_record(record, 150);
  free_block(200);
  grant_block(1, 300, {get_vm_id("vm-0")});
  free_block(400);
  grant_block(2, 500);

  EXPECT_THAT(list_holders(60, 99), IsEmpty());
  EXPECT_THAT(list_holders(60, 450),
              ElementsAre("acme/host-0/vm-0 100-400", "acme/host-0/vm-2 150-450"));
  EXPECT_THAT(list_holders(120, 140), ElementsAre("acme/host-0/vm-0 120-140"));
  EXPECT_THAT(list_holders(201, 299), ElementsAre("acme/host-0/vm-2 201-299"));
  EXPECT_THAT(list_holders(450, 9000),
              ElementsAre("acme/host-0/vm-2 450-9000", "acme/host-1/? 500-9000"));
  EXPECT_THAT(list_holders(-100, 99), ElementsAre("gap"));
}

TEST_P(AddressHoldersTest, NamesAVmThatWasDeletedBeforeThePeriod) {
  grant_block(1, 100, {get_vm_id("vm-0")});
  commit_manifest("delete: [{kind: vm, name: vm-0}]", 200);
  declare_neighbor(300);
  free_block(500);

  EXPECT_THAT(list_holders(400, 600), ElementsAre("acme/host-0/vm-0 400-500"));
}

TEST_P(AddressHoldersTest, NamesTheTenantOfAGatewayThatWasDeletedBeforeThePeriod) {
  grant_block(1, 100, {get_vm_id("vm-0")});
  commit_manifest("delete: [{kind: vm, name: vm-0}, {kind: gateway, name: shop}]", 200);
  commit_manifest("gateways: [{name: shop, tenant: successor, addresses: [203.0.113.77]}]", 300);
  free_block(500);

  EXPECT_THAT(list_holders(400, 600), ElementsAre("acme/host-0/vm-0 400-500"));
  EXPECT_THAT(list_holders(60, 600), ElementsAre("acme/host-0/vm-0 100-500"));
  const LeaseMatches matches = look_up_leases(options.directory, {kEndpoint, 400, 400}).leases;
  ASSERT_EQ(matches.size(), 1U);
  EXPECT_EQ(matches.begin()->second.gateway, "shop");
  EXPECT_EQ(matches.begin()->second.tenant, "acme");
}

TEST_P(AddressHoldersTest, TruncatedSearchesCoverThePeriodInTurn) {
  declare_neighbor(50);
  for (std::int64_t unix_ms = 100; unix_ms < 1000; unix_ms += 100) {
    grant_block(1, unix_ms, {get_vm_id(unix_ms == 900 ? "vm-2" : "vm-0")});
    free_block(unix_ms + 50);
  }

  std::set<std::string> names;
  std::size_t query_count = 0;
  for (std::optional<std::int64_t> start_unix_ms = 60; start_unix_ms; ++query_count) {
    const AddressHolders result = find_address_holders(options.directory, kBlock.address,
                                                       {*start_unix_ms, 2000}, {.max_bytes = 1});
    for (const auto& [key, holder] : result.holders) {
      names.insert(holder.vm.value().name());
    }
    ASSERT_GT(result.truncation_unix_ms.value_or(INT64_MAX), *start_unix_ms);
    start_unix_ms = result.truncation_unix_ms;
  }
  EXPECT_THAT(names, ElementsAre("vm-0", "vm-2"));
  EXPECT_EQ(query_count > 1, GetParam() == 1);
}

}  // namespace
}  // namespace blocknat::history
