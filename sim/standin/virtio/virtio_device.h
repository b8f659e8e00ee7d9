#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "sim/standin/virtio/virtqueue.h"

namespace blocknat::sim {

/// A virtio-net device with its driver, as the front end of a vhost-user socket. Like QEMU with
/// `server=on`, it listens, and keeps its rings when the back end reconnects. It never waits for
/// the back end, which may be paused.
class VirtioDevice {
 public:
  struct Options {
    std::filesystem::path socket_path;
    std::size_t queue_pair_count = 1;
    /// A power of two from 256 to 32768.
    std::uint16_t queue_size = 256;
    /// The sockets are added to this epoll instance. Its events with `epoll_tag` ask for a call of
    /// handle_socket_event.
    int epoll_descriptor = -1;
    std::uint64_t epoll_tag = 0;
  };

  struct QueuePair {
    ReceiveQueue receive;
    TransmitQueue transmit;
  };

  static Result<std::unique_ptr<VirtioDevice>> listen(const Options& options);
  VirtioDevice(const VirtioDevice&) = delete;
  VirtioDevice& operator=(const VirtioDevice&) = delete;
  ~VirtioDevice();

  void handle_socket_event();

  // Other threads may call the remaining methods.
  std::span<QueuePair> get_queue_pairs() { return queue_pairs_; }
  /// Returns true while the link is down because the back end has disconnected.
  bool has_lost_link() const { return has_lost_link_; }
  /// Returns whether the back end finishes the checksums of transmitted frames.
  bool has_checksum_offload() const { return has_checksum_offload_; }

 private:
  explicit VirtioDevice(Options options) : options_(std::move(options)) {}

  Status allocate_memory();
  Status watch_socket(const FileDescriptor& socket) const;
  void accept_connection();
  /// Returns false if the connection must be closed.
  bool receive_replies();
  void start_device(std::uint64_t offered_features, std::uint64_t offered_protocol_features);
  void start_queue(std::uint32_t index, const Virtqueue& queue);
  template <typename Payload>
  void send_request(std::uint32_t type, const Payload& payload, int descriptor = -1) const;

  Options options_;
  FileDescriptor memory_file_;
  std::span<std::uint8_t> memory_;
  std::vector<QueuePair> queue_pairs_;
  FileDescriptor listener_;
  FileDescriptor connection_;
  std::vector<std::uint64_t> replies_;
  std::atomic<bool> has_event_index_ = false;
  std::atomic<bool> has_checksum_offload_ = false;
  std::atomic<bool> has_lost_link_ = false;
};

}  // namespace blocknat::sim
