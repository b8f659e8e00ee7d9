#include "state/resources/resource_table.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "protocol/resources.pb.h"

namespace blocknat {
namespace {

using UidsByName = std::map<std::string, std::uint64_t>;

void expect_contents(const ResourceTable<proto::Vm>& table, const UidsByName& expected_uids) {
  ASSERT_EQ(table.size(), expected_uids.size());
  auto expected = expected_uids.begin();
  for (std::size_t part_index = 0; part_index < kParallelPartCount; ++part_index) {
    for (const proto::Vm& vm : table.get_part(part_index)) {
      ASSERT_EQ(vm.name(), expected->first);
      ASSERT_EQ(table.find_by_name(expected->first), &vm);
      ASSERT_EQ(table.find_by_uid(expected->second), &vm);
      const auto next = table.upper_bound(vm.name());
      ASSERT_EQ(next == table.end() ? "" : next->name(),
                ++expected == expected_uids.end() ? "" : expected->first);
    }
  }
  EXPECT_EQ(expected, expected_uids.end());
}

TEST(ResourceTableTest, EachCopyKeepsItsResourcesWhileChunksSplitAndVanish) {
  Random random(1);
  ResourceTable<proto::Vm> table;
  UidsByName expected_uids;
  std::vector<std::pair<ResourceTable<proto::Vm>, UidsByName>> copies;
  for (std::uint64_t step = 1; step <= 40'000; ++step) {
    proto::Vm vm;
    vm.set_name(fmt::format("vm-{}", random.draw_below(2000)));
    vm.set_uid(step);
    if (random.draw_bool(step < 10'000 ? 0.8 : step < 35'000 ? 0 : 0.5)) {
      table.put(vm);
      expected_uids[vm.name()] = step;
    } else {
      table.erase(vm.name());
      expected_uids.erase(vm.name());
    }
    if (step % 2500 == 0) {
      copies.emplace_back(table, expected_uids);
    }
  }

  for (const auto& [copy, expected_copy] : copies) {
    expect_contents(copy, expected_copy);
  }
}

TEST(ResourceTableTest, SortsTheResourcesOfASnapshot) {
  std::vector<ResourceTable<proto::Vm>::Pointer> vms;
  UidsByName expected_uids;
  for (std::uint64_t uid = 1; uid <= 1500; ++uid) {
    const auto vm = std::make_shared<proto::Vm>();
    vm->set_name(fmt::format("vm-{}", uid));
    vm->set_uid(expected_uids[vm->name()] = uid);
    vms.push_back(vm);
  }

  expect_contents({vms, TaskRunner::get_inline_runner()}, expected_uids);
}

}  // namespace
}  // namespace blocknat
