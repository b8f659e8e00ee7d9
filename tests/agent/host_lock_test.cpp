#include "agent_runtime/host_lock.h"

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"

namespace blocknat::agent {
namespace {

constexpr Endpoint kUnderlay{{10, 2, 0, 1}, 6081};

class HostLockTest : public testing::Test {
 protected:
  HostLock acquire_lock(Endpoint underlay = kUnderlay,
                        const char* memory_location = "private") const {
    return {HostLock::lock_directory(directory.get_path()).value(), underlay, memory_location};
  }

  TemporaryDirectory directory;
};

TEST_F(HostLockTest, ExcludesSecondAgent) {
  const HostLock lock = acquire_lock();
  EXPECT_FALSE(HostLock::lock_directory(directory.get_path()));
}

TEST_F(HostLockTest, KeepsNoncesThroughCrashLoop) {
  acquire_lock().record_nonce("host-0", 1);
  acquire_lock().record_nonce("host-0", UINT64_MAX);
  acquire_lock().record_nonce("host-1", 3);
  EXPECT_THAT(acquire_lock().get_dead_nonces("host-0"), testing::ElementsAre(1, UINT64_MAX));
}

TEST_F(HostLockTest, FileFromAnotherUnderlayEndpointProvesNothing) {
  acquire_lock().record_nonce("host-0", 1);
  EXPECT_TRUE(acquire_lock({{10, 2, 0, 2}, 6081}).get_dead_nonces("host-0").empty());
}

TEST_F(HostLockTest, HolderWithOtherMemoryIsNotProvedDead) {
  acquire_lock().record_nonce("host-0", 1);
  EXPECT_TRUE(acquire_lock(kUnderlay, "/sys/fs/bpf/other").get_dead_nonces("host-0").empty());
}

}  // namespace
}  // namespace blocknat::agent
