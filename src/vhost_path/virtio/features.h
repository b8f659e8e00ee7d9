// Feature bits of virtio-net and vhost-user. The kernel's header does not compile as C++.
#pragma once

#include "vhost_path/nic/nic.h"

namespace blocknat::vhost_path {

inline constexpr std::uint64_t kChecksumFeature = 1ULL << 0U;
inline constexpr std::uint64_t kGuestChecksumFeature = 1ULL << 1U;
inline constexpr std::uint64_t kGuestTcpSegmentationFeature = 1ULL << 7U;
inline constexpr std::uint64_t kGuestTcpSegmentationOverIpv6Feature = 1ULL << 8U;
inline constexpr std::uint64_t kHostTcpSegmentationFeature = 1ULL << 11U;
inline constexpr std::uint64_t kHostTcpSegmentationOverIpv6Feature = 1ULL << 12U;
inline constexpr std::uint64_t kMergeableBuffersFeature = 1ULL << 15U;
inline constexpr std::uint64_t kGuestAnnouncementFeature = 1ULL << 21U;
inline constexpr std::uint64_t kMultiqueueFeature = 1ULL << 22U;
inline constexpr std::uint64_t kDirtyLogFeature = 1ULL << 26U;
inline constexpr std::uint64_t kAnyLayoutFeature = 1ULL << 27U;
inline constexpr std::uint64_t kIndirectDescriptorsFeature = 1ULL << 28U;
inline constexpr std::uint64_t kEventIndexFeature = 1ULL << 29U;
inline constexpr std::uint64_t kProtocolFeaturesFeature = 1ULL << 30U;
inline constexpr std::uint64_t kVersion1Feature = 1ULL << 32U;

/// The position in a packed ring would be lost with this process, and Offloads has neither ECN nor
/// UDP segmentation, so those are missing.
inline constexpr std::uint64_t kOfferedFeatures =
    kChecksumFeature | kGuestChecksumFeature | kGuestTcpSegmentationFeature |
    kGuestTcpSegmentationOverIpv6Feature | kHostTcpSegmentationFeature |
    kHostTcpSegmentationOverIpv6Feature | kMergeableBuffersFeature | kGuestAnnouncementFeature |
    kMultiqueueFeature | kDirtyLogFeature | kAnyLayoutFeature | kIndirectDescriptorsFeature |
    kEventIndexFeature | kProtocolFeaturesFeature | kVersion1Feature;

/// Several queue pairs, a dirty log in shared memory, and acknowledgments.
inline constexpr std::uint64_t kOfferedProtocolFeatures = 1ULL << 0U | 1ULL << 1U | 1ULL << 3U;

/// Returns what a guest that has negotiated `features` accepts.
constexpr Offloads get_guest_offloads(std::uint64_t features) {
  if ((features & kGuestChecksumFeature) == 0) {
    return {};
  }
  return {true, (features & kGuestTcpSegmentationFeature) != 0,
          (features & kGuestTcpSegmentationOverIpv6Feature) != 0};
}

}  // namespace blocknat::vhost_path
