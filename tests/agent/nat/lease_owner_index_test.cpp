#include "agent/nat/lease_owner_index.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace blocknat::nat {
namespace {

TEST(LeaseOwnerIndexTest, AgreesWithAnArrayWhileItGrowsAndEmpties) {
  constexpr std::size_t kLeaseCount = 500;
  Random random(1);
  std::array<LeaseId, kLeaseCount> lease_ids;
  for (std::size_t index = 1; index < kLeaseCount; ++index) {
    lease_ids[index] = LeaseId(random());
  }
  // The index never dereferences a VM.
  std::array<std::byte, 8> vms{};
  std::array<Vm*, kLeaseCount> expected_owners{};
  LeaseOwnerIndex owners(std::pmr::new_delete_resource());
  for (int step = 0; step < 4000; ++step) {
    const std::size_t changed_index = random.draw_below(kLeaseCount);
    expected_owners[changed_index] = random.draw_bool(step < 2000 ? 0.9 : 0.1)
                                         ? reinterpret_cast<Vm*>(&vms[step % vms.size()])
                                         : nullptr;
    owners.set_owner(lease_ids[changed_index], expected_owners[changed_index]);
    for (std::size_t index = 0; index < kLeaseCount; ++index) {
      ASSERT_EQ(owners.find_owner(lease_ids[index]), expected_owners[index]) << step;
    }
  }
}

}  // namespace
}  // namespace blocknat::nat
