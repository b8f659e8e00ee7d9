#pragma once

#include <sys/socket.h>

#include <array>
#include <functional>
#include <string>

#include "io/device/ethernet.h"
#include "io/file_descriptor.h"

namespace blocknat::bench {

/// Where one end of the exchanges sits.
struct PathEnd {
  std::string namespace_path;
  std::string device;
  /// The bytes between the Ethernet header and the packet: 0, or a Geneve or VXLAN encapsulation.
  unsigned encapsulation_size = 0;
  /// `device` is a TAP device, which one thread reads and writes as a virtual machine monitor does.
  bool is_tap_device = false;
};

/// Batched IPv4 packet I/O for one thread. Each packet carries its thread's index in its DSCP
/// field, which steers it to that thread's socket at the other end.
class FrameSocket {
 public:
  /// The sockets of an end must be created in the order of `thread_index`. Moves the calling thread
  /// into the end's namespace.
  FrameSocket(const PathEnd& end, unsigned thread_index);

  /// Each returns the space for the next packet, which queue_packet then takes.
  std::span<std::uint8_t> start_frame(std::span<const std::uint8_t> outer_headers);
  /// Reverses the outer headers of the packet that is being handled.
  std::span<std::uint8_t> start_reply();

  void queue_packet(std::span<std::uint8_t> packet);
  void flush_packets();

  /// Returns false if no packet was queued.
  bool receive_packets(const std::function<void(std::span<const std::uint8_t>)>& handler);

  /// Returns the bytes before the packet that is being handled.
  std::span<const std::uint8_t> get_outer_headers() const {
    return std::span(received_.frames[received_index_]).first(packet_offset_);
  }

  int get_descriptor() const { return descriptor_.get(); }

 private:
  static constexpr std::size_t kBatchSize = 64;

  struct Batch {
    Batch();
    std::array<std::array<std::uint8_t, 256>, kBatchSize> frames{};
    std::array<iovec, kBatchSize> buffers{};
    std::array<mmsghdr, kBatchSize> messages{};
  };

  /// Returns the number of frames that it has put in `received_`, or -1.
  int receive_frames();

  FileDescriptor descriptor_;
  bool is_tap_device_;
  unsigned thread_index_;
  std::size_t packet_offset_;
  Batch received_;
  int received_index_ = 0;
  Batch queued_;
  unsigned queued_count_ = 0;
};

}  // namespace blocknat::bench
