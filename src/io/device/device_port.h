#pragma once

#include <array>
#include <functional>
#include <vector>

#include "base/time.h"
#include "io/backlog_timer.h"
#include "io/device/offload.h"
#include "io/device/packet_port.h"
#include "io/file_descriptor.h"

namespace blocknat {

struct DeviceCounters {
  /// Frames whose offload header contradicts their contents.
  std::uint64_t malformed_count = 0;
  /// Packets that the kernel refused, for example because the interface is down.
  std::uint64_t send_error_count = 0;
};

/// The bytes that Linux reads as OffloadHeader::segmentation in place of kSegmentNone and
/// kSegmentTcp. Invalid values make every later system call fail, even that of a thread that was
/// stopped after its last check.
using WriteGate = std::array<std::uint8_t, 2>;

/// The thread-safe part of DevicePort::send_packets. Returns the number of refused packets. `gate`
/// may be null.
std::size_t write_packets(int descriptor, std::span<const std::uint8_t> link_header,
                          std::span<const std::span<std::uint8_t>> packets,
                          const WriteGate* gate = nullptr);

/// A PacketPort on a non-blocking descriptor whose frames start with an OffloadHeader. Large
/// packets are segmented on reception, and consecutive TCP segments are merged on transmission, so
/// one system call carries up to 64 KiB. send_packets may modify the packets.
class DevicePort : public PacketPort {
 public:
  /// A TUN queue of this many frames is one that discard_queued can empty.
  static constexpr int kMaxQueueLength = 8192;

  /// Returns the segment size of a large UDP frame, or 0.
  using SegmentSizeLookup = std::function<std::uint16_t(std::span<const std::uint8_t> frame)>;

  int get_descriptor() const override { return descriptor_.get(); }
  std::span<const std::span<std::uint8_t>> receive_packets() override { return receive_batches(1); }
  void send_packets(std::span<const std::span<std::uint8_t>> packets) override;
  /// Like send_packets. See write_packets for `gate`.
  void send_gated_packets(std::span<const std::span<std::uint8_t>> packets, const WriteGate* gate);
  /// Like send_packets, but starts no system call after `deadline`. Returns the number of packets
  /// that it skipped.
  std::size_t send_packets_before(std::span<const std::span<std::uint8_t>> packets,
                                  MonotonicTime deadline);

  /// For a packet socket whose kernel cannot describe UDP segmentation offload.
  void set_segment_size_lookup(SegmentSizeLookup lookup) { find_segment_size_ = std::move(lookup); }
  /// If true, reception often changes a socket option, and then waits for other threads' writes.
  bool has_segment_size_lookup() const { return find_segment_size_ != nullptr; }

  /// Drops the frames that are queued for reception and returns their number.
  std::size_t discard_queued();
  /// Called after each reception. Drops the queued frames if some may have waited for over a
  /// second, and returns their number.
  std::size_t discard_expired();
  /// Returns true once a read has shown that the TUN or TAP device was deleted.
  bool is_deleted() const { return is_deleted_; }
  const DeviceCounters& get_counters() const { return counters_; }

 protected:
  static constexpr std::size_t kMaxBatchCount = 32;

  explicit DevicePort(FileDescriptor descriptor);

  /// Like receive_packets, with `batch_count` (1 to kMaxBatchCount) times its limits.
  std::span<const std::span<std::uint8_t>> receive_batches(std::size_t batch_count);
  /// Returns whether the last reception left frames in the queue.
  bool has_backlog() const;
  /// Returns the number of frames that the last reception read.
  std::size_t get_batch_frame_count() const { return batch_frame_count_; }

  /// Returns the link-layer header of outgoing frames. Incoming headers have the same size.
  virtual std::span<const std::uint8_t> get_link_header() const { return {}; }
  /// Returns whether `frame` has a complete link-layer header and carries a packet for the caller.
  virtual bool accept_frame(std::span<const std::uint8_t> frame) = 0;

 private:
  void reset_expiry();
  /// Like read(2), with kMaxFrameSize bytes at `buffer`.
  ssize_t read_frame(std::uint8_t* buffer);
  /// The same for a frame whose offload the kernel cannot describe.
  ssize_t read_undescribed_frame(std::uint8_t* buffer);
  void add_frame(std::span<std::uint8_t> bytes, PacketArena& arena);

  FileDescriptor descriptor_;
  SegmentSizeLookup find_segment_size_;
  /// A frame that the kernel cannot describe may be a datagram with UDP fragmentation offload.
  bool accepts_fragmentation_offload_;
  bool has_checked_device_ = false;
  bool has_undescribed_frames_ = false;
  /// Each frame is examined before it is read.
  bool should_peek_ = false;
  std::size_t batch_frame_count_ = 0;
  bool was_batch_full_ = false;
  /// Longer than a tunnel's, because a bulk sender keeps its own queue filled.
  BacklogTimer expiry_timer_{1s};
  /// Packets read since `expiry_timer_` started.
  std::size_t timed_packet_count_ = 0;
  std::vector<std::span<std::uint8_t>> received_;
  bool is_deleted_ = false;
  DeviceCounters counters_;
};

}  // namespace blocknat
