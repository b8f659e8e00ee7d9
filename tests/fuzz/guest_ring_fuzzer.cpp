// A guest's rings and buffers hold any bytes.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "tests/vhost_path/frontend.h"

using namespace blocknat;
using namespace blocknat::vhost_path;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // The sanitizers do not check mappings, so the region has marked bytes after it.
  constexpr std::size_t kRegionSize = 3000;
  constexpr std::size_t kMarkedSize = 1000;
  constexpr std::uint8_t kMark = 0xa5;
  static Frontend frontend;
  static PacketArena arena(2 * kMaxFrameSize);
  static const GuestMemory kMemory = [] {
    GuestMemory memory;
    const int file = frontend.memory_file.get();
    BLOCKNAT_CHECK(memory.add_region({.size = kRegionSize}, file) &&
                       memory.set_dirty_log(1, Frontend::kMemorySize - 1, file),
                   "cannot map the memory");
    return memory;
  }();
  FuzzedDataProvider input(data, size);
  const std::uint64_t features = input.ConsumeIntegral<std::uint64_t>() & kOfferedFeatures;
  const auto draw_address = [&] { return input.ConsumeIntegralInRange<std::uint64_t>(0, 3100); };
  const RingConfig config{static_cast<std::uint16_t>(1U << input.ConsumeIntegralInRange(0, 8)),
                          draw_address(), draw_address(), draw_address(),
                          input.ConsumeIntegral<std::uint64_t>()};
  std::vector<std::uint8_t> payload(input.ConsumeIntegralInRange(0, 2000));
  const std::span region(frontend.memory.get(), kRegionSize);
  const std::span marked_bytes(frontend.memory.get() + kRegionSize, kMarkedSize);
  std::ranges::fill(region, 0);
  std::ranges::fill(marked_bytes, kMark);
  input.ConsumeData(region.data(), region.size());
  std::ranges::replace(region, kMark, 0);
  SplitRing ring;
  ring.attach_ring(kMemory, config, features);

  const Frame part{payload.data(), static_cast<std::uint32_t>(payload.size()), {}, true};
  ring.send_frames(std::array{part, Frame{part.data, part.size}});
  std::array<Frame, 4> frames;
  arena.clear();
  for (const Frame& frame : std::span(frames).first(ring.receive_frames(frames, arena))) {
    BLOCKNAT_CHECK(
        frame.size <= kMaxFrameSize && std::ranges::search_n(frame.get_bytes(), 4, kMark).empty(),
        "a frame of size={} has bytes from outside the region", frame.size);
  }
  BLOCKNAT_CHECK(std::ranges::count(marked_bytes, kMark) == kMarkedSize,
                 "the ring has written outside the region");
  return 0;
}
