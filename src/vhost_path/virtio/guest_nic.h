#pragma once

#include <atomic>
#include <mutex>

#include "vhost_path/virtio/features.h"
#include "vhost_path/virtio/message.h"
#include "vhost_path/virtio/split_ring.h"

namespace blocknat::vhost_path {

/// The back end of one guest's virtio-net device, on one connection to its vhost-user socket.
class GuestNic final : public Nic {
 public:
  static constexpr std::size_t kMaxQueuePairCount = 16;

  explicit GuestNic(FileDescriptor socket) : socket_(std::move(socket)) {}
  ~GuestNic() override;

  int get_socket() const { return socket_.get(); }
  /// Handles some of the messages on the socket. Only one thread may call it. After an error, which
  /// includes the end of the connection, the device is stopped and must be destroyed.
  Status handle_messages();

  Offloads get_offloads() const override {
    return get_guest_offloads(features_.load(std::memory_order_relaxed));
  }
  std::size_t get_queue_count() const override { return kMaxQueuePairCount; }
  bool watch_queue(std::size_t queue_index, QueueWatch watch) override;
  void set_signals_enabled(std::size_t queue_index, bool is_enabled) override;
  std::size_t receive_frames(std::size_t queue_index, std::span<Frame> frames,
                             PacketArena& arena) override;
  std::size_t send_frames(std::size_t queue_hint, std::span<const Frame> frames) override;

 private:
  struct alignas(kCacheLineSize) Ring {
    /// Guards the members below it. A message is handled with the mutexes of all rings.
    std::mutex mutex;
    SplitRing split_ring;
    RingConfig config;
    /// Valid while the ring is started.
    FileDescriptor kick_descriptor;
    FileDescriptor call_descriptor;
    bool is_enabled = false;
    QueueWatch watch;
  };
  using Reply = std::optional<std::uint64_t>;

  /// Calls `change` while no thread uses a ring or the guest's memory.
  template <typename Change>
  void change_device(Change change);
  Status handle_next_messages();
  Result<Reply> apply_message(Message& message);
  Result<Reply> apply_ring_message(Message& message);
  Status set_memory_table(const Message& message);
  void stop_rings();
  void attach_rings();
  static void set_kick_descriptor(Ring& ring, FileDescriptor descriptor);
  static void renew_watch(const Ring& ring);

  FileDescriptor socket_;
  MessageReader reader_;
  GuestMemory memory_;
  std::atomic<std::uint64_t> features_ = 0;
  /// The number of leading queue pairs whose receive ring is attached.
  std::atomic<std::size_t> receive_ring_count_ = 0;
  /// Of each queue pair, the ring that the guest receives from, and then the one that it sends to.
  std::array<Ring, 2 * kMaxQueuePairCount> rings_;
};

}  // namespace blocknat::vhost_path
