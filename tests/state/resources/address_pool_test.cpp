#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

#include "state/resources/apply_planner.h"
#include "tests/support/manifests.h"

namespace blocknat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class AddressPoolTest : public testing::Test {
 protected:
  /// The sample's gateways have .1, .2 and .3 of the pool.
  void SetUp() override {
    ASSERT_EQ(apply_manifest(kSampleRegion), "");
    ASSERT_EQ(apply_manifest("address_pools: [{name: public, prefixes: [203.0.113.0/29]}]"), "");
  }

  /// Returns the error message, or an empty string.
  std::string apply_request(const proto::ApplyRequest& request) {
    const auto plan = plan_apply(resources, request, {}, rate_address);
    if (plan) {
      resources.apply_changes(*plan);
      change_count = plan->changes_size();
    }
    return plan ? "" : plan.error().message();
  }

  std::string apply_manifest(const std::string& text) {
    const Result<proto::ApplyRequest> request = parse_manifest(text);
    return request ? apply_request(*request) : request.error().message;
  }

  std::string declare_gateway(const std::string& name, const std::string& fields) {
    return apply_manifest(fmt::format(
        "gateways: [{{name: {}, tenant: acme, address_pool: public, {}}}]", name, fields));
  }

  std::vector<int> list_last_octets(std::string_view name) const {
    std::vector<int> octets;
    for (const std::uint32_t address : resources.get_gateways().find_by_name(name)->addresses()) {
      octets.push_back(static_cast<int>(address & 255));
    }
    return octets;
  }

  ResourceSet resources;
  AddressRater rate_address;
  int change_count = 0;
};

TEST_F(AddressPoolTest, GatewaysOfOneRequestGetDistinctFreeAddresses) {
  const std::string manifest = R"(gateways:
  - {name: a, address_pool: public, address_count: 2-8}
  - {name: b, address_pool: public}
  - {name: c, addresses: [203.0.113.4]})";
  ASSERT_EQ(apply_manifest(manifest), "");
  EXPECT_THAT(list_last_octets("a"), ElementsAre(0, 5));
  EXPECT_THAT(list_last_octets("b"), ElementsAre(6));

  ASSERT_EQ(apply_manifest(manifest), "");
  EXPECT_EQ(change_count, 0);
  EXPECT_THAT(declare_gateway("d", "address_count: 2"),
              HasSubstr("needs 2 more, and address_pool \"public\" has 1 free"));
}

TEST_F(AddressPoolTest, AddressThatIsUsableAtOnceComesFirst) {
  rate_address = [](Ipv4Address address) {
    const std::uint32_t octet = address.get_value() & 255;
    return octet == 7   ? AddressReadiness::Ready
           : octet == 5 ? AddressReadiness::InProbation
                        : AddressReadiness::Pending;
  };
  ASSERT_EQ(declare_gateway("a", "address_count: 2"), "");
  EXPECT_THAT(list_last_octets("a"), ElementsAre(5, 7));
}

TEST_F(AddressPoolTest, ExistingGatewayAdoptsAPoolAndLosesNoAddress) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(declare_gateway("shop", "addresses: [203.0.113.1], address_count: 3"), "");
    EXPECT_THAT(list_last_octets("shop"), ElementsAre(0, 1, 2));
  }
  EXPECT_THAT(declare_gateway("shop", "addresses: [203.0.113.6/31]"),
              HasSubstr("exceed the address_count"));
}

TEST_F(AddressPoolTest, QuotaCountsTheAllocatedAddresses) {
  ASSERT_EQ(apply_manifest("tenants: [{name: acme, max_addresses: 3}]"), "");
  EXPECT_THAT(declare_gateway("a", "address_count: 2"), HasSubstr("max_addresses"));
  EXPECT_EQ(declare_gateway("a", "address_count: 1-5"), "");
}

TEST_F(AddressPoolTest, TenantCanNeitherGrowNorRotateItsAddresses) {
  ASSERT_EQ(declare_gateway("a", "address_count: 1"), "");
  const auto declare_as_tenant = [&](const std::string& fields) {
    proto::ApplyRequest request =
        parse_valid_manifest("gateways: [{name: a, tenant: acme, " + fields + "}]");
    request.mutable_scope()->set_tenant("acme");
    return apply_request(request);
  };
  proto::ApplyRequest drain;
  drain.mutable_scope()->set_tenant("acme");
  drain.add_address_drains()->set_address(Ipv4Address(203, 0, 113, 0).get_value());
  drain.mutable_address_drains(0)->set_deadline_unix_ms(1);

  EXPECT_EQ(declare_as_tenant("address_pool: public, max_flows_per_vm: 5"), "");
  EXPECT_THAT(declare_as_tenant("address_pool: public, address_count: 1-2"),
              HasSubstr("may change only"));
  EXPECT_THAT(declare_as_tenant("addresses: []"), HasSubstr("may change only"));
  EXPECT_THAT(declare_as_tenant("address_pool: public, addresses: [203.0.113.7]"),
              HasSubstr("does not belong"));
  EXPECT_THAT(apply_request(drain), HasSubstr("only an operator may drain"));
}

TEST_F(AddressPoolTest, RejectsBadInputWithItsCause) {
  ASSERT_EQ(declare_gateway("a", "address_count: 1"), "");
  for (const auto& [manifest, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {"address_pools: [{name: b, prefixes: [203.0.113.0/24]}]", "overlaps"},
           {"address_pools: [{name: b, prefixes: [203.0.113.0/29]}]", "overlaps"},
           {"address_pools: [{name: b, prefixes: [198.18.0.0/15]}]", "length from 16 to 32"},
           {"address_pools: [{name: b, prefixes: [127.0.0.0/24]}]", "loopback"},
           {"address_pools: [{name: b, prefixes: [10.2.0.0/24]}]", "underlay: 10.2.0.1 is in"},
           {"hosts: [{name: b, underlay: 203.0.113.7}]", "underlay: 203.0.113.7 is in"},
           {"address_pools: [{name: public, prefixes: [203.0.113.0/31, 203.0.113.2]}]",
            "\"blog\" still has 203.0.113.3"},
           {"delete: [{kind: address_pool, name: public}]", "gateway \"a\" refers to it"},
           {"gateways: [{name: b, address_pool: private}]", "\"private\" is not declared"},
           {"gateways: [{name: b, addresses: [], address_count: 2}]", "needs an address_pool"},
           {"gateways: [{name: b, address_pool: public, address_count: 3-2}]", "range such as"},
           {"gateways: [{name: b, address_pool: public, address_count: 0}]", "range such as"},
           {"gateways: [{name: b, address_pool: public, address_count: 1-257}]",
            "range such as"}}) {
    EXPECT_THAT(apply_manifest(manifest), HasSubstr(cause));
  }
}

TEST_F(AddressPoolTest, ManifestAndSnapshotKeepEveryKey) {
  const proto::ApplyRequest request = parse_valid_manifest(R"(
address_pools: [{name: b, prefixes: [198.18.1.0/24, 198.18.0.7]}]
gateways: [{name: a, address_pool: b, address_count: 2-3}])");
  ASSERT_EQ(apply_request(request), "");

  EXPECT_EQ(
      parse_valid_manifest(boost::json::serialize(config::encode_manifest(request))).DebugString(),
      request.DebugString());
  EXPECT_TRUE(plan_apply(ResourceSet(resources.export_snapshot()), request)->changes().empty());
}

}  // namespace
}  // namespace blocknat
