#include "bench/bulk/tap_relay.h"

#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <iostream>
#include <vector>

#include "base/check.h"
#include "io/clock.h"
#include "io/device/interfaces.h"

namespace blocknat::bench {
namespace {

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

constexpr std::size_t kBatchSize = 64;
constexpr std::size_t kMaxFrameSize = 66 << 10;
/// TUN_F_USO4 and TUN_F_USO6, which headers before Linux 6.2 lack.
constexpr unsigned kUdpSegmentationFlags = 0x60;

struct Tap {
  FileDescriptor descriptor;
  /// The time in the device's read and write calls, which includes the kernel's forwarding.
  Duration cpu_time{};
  std::uint64_t read_count = 0;
};

Tap open_tap(const dev::NetworkNamespace& network_namespace, const std::string& name) {
  Tap tap;
  const Status status = network_namespace.call_inside([&] {
    return open_tap_device(name).map(
        [&](FileDescriptor descriptor) { tap.descriptor = std::move(descriptor); });
  });
  BLOCKNAT_CHECK(status.has_value(), "{}", status.error().message);
  ioctl(tap.descriptor.get(), TUNSETOFFLOAD,
        TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO_ECN | kUdpSegmentationFlags);
  return tap;
}

void copy_frames(Tap& source, Tap& destination, std::vector<char>& buffer) {
  std::vector<std::string_view> frames;
  frames.reserve(kBatchSize);
  const Duration start_time = get_thread_cpu_time();
  for (char* end = buffer.data(); frames.size() < kBatchSize;) {
    const ssize_t size = read(source.descriptor.get(), end, kMaxFrameSize);
    if (size <= 0) {
      break;
    }
    frames.emplace_back(end, size);
    end += size;
  }
  const Duration read_end_time = get_thread_cpu_time();
  for (const std::string_view frame : frames) {
    std::ignore = write(destination.descriptor.get(), frame.data(), frame.size());
  }
  source.read_count += frames.size();
  source.cpu_time += read_end_time - start_time;
  destination.cpu_time += get_thread_cpu_time() - read_end_time;
}

}  // namespace

void run_tap_relay(const dev::NetworkNamespace& host, const dev::NetworkNamespace& guest) {
  std::array taps{open_tap(host, "guest0"), open_tap(guest, "eth0")};
  std::array<pollfd, 3> events{{{taps[0].descriptor.get(), POLLIN, 0},
                                {taps[1].descriptor.get(), POLLIN, 0},
                                {STDIN_FILENO, POLLIN, 0}}};
  std::vector<char> buffer(kBatchSize * kMaxFrameSize);
  while (poll(events.data(), events.size(), -1) >= 0) {
    for (std::size_t index = 0; index < taps.size(); ++index) {
      if (events[index].revents != 0) {
        copy_frames(taps[index], taps[1 - index], buffer);
      }
    }
    if (events[2].revents == 0) {
      continue;
    }
    if (std::string line; !std::getline(std::cin, line)) {
      return;
    }
    std::cout << fmt::format(R"({{"host_seconds": {}, "frames_to_guest": {}}})",
                             to_seconds(taps[0].cpu_time), taps[0].read_count)
              << '\n'
              << std::flush;
  }
}

}  // namespace blocknat::bench
