// A snapshot that decodes must encode to one that decodes to the same leases.

#include "base/check.h"
#include "state/cluster_state.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* bytes, std::size_t size) {
  const auto* data = reinterpret_cast<const char*>(bytes);
  using blocknat::ClusterState;
  constexpr auto kScope = blocknat::StateScope::Full;
  if (const auto state = ClusterState::decode_snapshot({data, size}, kScope)) {
    const auto copy = ClusterState::decode_snapshot(state->encode_snapshot(kScope), kScope);
    BLOCKNAT_CHECK(copy && copy->get_leases().get_digest() == state->get_leases().get_digest());
  }
  if (const auto state =
          ClusterState::decode_snapshot({data, size}, blocknat::StateScope::Border)) {
    BLOCKNAT_CHECK(
        ClusterState::decode_snapshot(state->encode_border_snapshot(), blocknat::StateScope::Border)
            .has_value());
  }
  return 0;
}
