#include "vhost_path/nic/tap_nic.h"

#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include "io/device/interfaces.h"

namespace blocknat::vhost_path {

Result<std::unique_ptr<TapNic>> TapNic::open(const std::string& name) {
  BLOCKNAT_ASSIGN_OR_RETURN(descriptor, open_transient_tap_device(name));
  return adopt(std::move(descriptor), name);
}

Result<std::unique_ptr<TapNic>> TapNic::adopt(FileDescriptor descriptor, const std::string& name) {
  if (ifreq request{};
      ioctl(descriptor.get(), TUNGETIFF, &request) != 0 || name != request.ifr_name) {
    return make_error("the descriptor is not that of TAP device {}", name);
  }
  auto nic = std::make_unique<TapNic>(std::move(descriptor), name);
  nic->set_receive_offloads({});
  return nic;
}

TapNic::TapNic(FileDescriptor descriptor, std::string name)
    : descriptor_(std::move(descriptor)),
      name_(std::move(name)),
      interface_index_(if_nametoindex(name_.c_str())) {}

bool TapNic::has_device() const {
  std::array<char, IF_NAMESIZE> name{};
  pollfd request{.fd = descriptor_.get()};
  // The descriptor of a deleted device reports POLLERR.
  return if_indextoname(interface_index_, name.data()) != nullptr && name_ == name.data() &&
         poll(&request, 1, 0) == 0;
}

void TapNic::set_receive_offloads(Offloads offloads) {
  ioctl(descriptor_.get(), TUNSETOFFLOAD,
        (offloads.has_checksum ? TUN_F_CSUM : 0) |
            (offloads.has_tcp_segmentation ? TUN_F_TSO4 : 0) |
            (offloads.has_tcp_segmentation_over_ipv6 ? TUN_F_TSO6 : 0));
}

std::size_t TapNic::receive_frames(std::size_t /*queue_index*/, std::span<Frame> frames,
                                   PacketArena& arena) {
  std::size_t count = 0;
  for (; count < frames.size() && has_frame_space(arena); ++count) {
    Frame& frame = frames[count] = {.data = get_next_frame_data(arena)};
    const std::array<iovec, 2> buffers{
        {{&frame.offload, sizeof frame.offload}, {frame.data, kMaxFrameSize}}};
    const ssize_t size = readv(descriptor_.get(), buffers.data(), buffers.size());
    if (size < static_cast<ssize_t>(sizeof frame.offload)) {
      break;
    }
    frame.size = std::min(size - sizeof frame.offload, kMaxFrameSize);
    allocate_frame(arena, frame.size);
  }
  return count;
}

std::size_t TapNic::send_frames(std::size_t /*queue_hint*/, std::span<const Frame> frames) {
  std::size_t drop_count = 0;
  while (!frames.empty()) {
    const std::span<const Frame> parts = take_frame(frames);
    OffloadHeader offload = parts.front().offload;
    const std::array<iovec, 3> buffers{{{&offload, sizeof offload},
                                        {parts.front().data, parts.front().size},
                                        {parts.back().data, parts.back().size}}};
    const bool is_sent =
        parts.size() < buffers.size() &&
        writev(descriptor_.get(), buffers.data(), static_cast<int>(1 + parts.size())) >= 0;
    drop_count += is_sent ? 0 : 1;
  }
  return drop_count;
}

}  // namespace blocknat::vhost_path
