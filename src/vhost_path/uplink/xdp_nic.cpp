#include "vhost_path/uplink/xdp_nic.h"

#include <linux/if_ether.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include <mutex>
#include <thread>

#include "base/time.h"
#include "vhost_path/nic/memory_mapping.h"

namespace blocknat::vhost_path {
namespace {

constexpr std::uint32_t kReceiveRingSize = 4096;
constexpr std::uint32_t kTransmitRingSize = 1024;
/// XDP_PACKET_HEADROOM.
constexpr std::uint32_t kKernelHeadroom = 256;
constexpr std::uint32_t kSmallChunkSize = 2048;
constexpr std::uint32_t kLargeChunkSize = 4096;
/// The kernel frees the queue of a predecessor's socket in the background.
constexpr Duration kBindTimeout = 10s;
static_assert(kKernelHeadroom >= kFrameHeadroom);

class XdpSocket {
 public:
  XdpSocket(std::uint32_t chunk_size, MemoryMapping memory)
      : chunk_size_(chunk_size), memory_(std::move(memory)) {}
  ~XdpSocket() {
    xsk_socket__delete(socket_);
    xsk_umem__delete(umem_);
  }

  /// Returns 0 or a negative error number.
  int open(const XdpNicOptions& options, std::uint32_t queue_index);
  int get_descriptor() const { return xsk_socket__fd(socket_); }
  std::size_t receive_frames(std::span<Frame> frames);
  void release_frames();
  std::size_t send_frames(std::span<const Frame> frames);
  bool flush_queue();

 private:
  std::span<std::uint8_t> get_memory() const { return {memory_.get(), memory_.get_deleter().size}; }
  bool transmit_frames();
  void reclaim_chunks();
  /// Reads the kernel's position, as xsk_prod_nb_free does when it has too few entries cached.
  std::uint32_t count_queued_frames() {
    return kTransmitRingSize - xsk_prod_nb_free(&transmit_ring_, kTransmitRingSize);
  }

  std::uint32_t chunk_size_;
  MemoryMapping memory_;
  xsk_umem* umem_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_cons receive_ring_{};
  xsk_ring_prod fill_ring_{};
  std::uint32_t first_received_index_ = 0;
  std::uint32_t received_count_ = 0;

  /// Guards the members below it.
  alignas(kCacheLineSize) std::mutex transmit_mutex_;
  xsk_ring_prod transmit_ring_{};
  xsk_ring_cons completion_ring_{};
  /// A stack, so that the next chunk is in the cache.
  std::vector<std::uint64_t> free_chunks_;
};

int XdpSocket::open(const XdpNicOptions& options, std::uint32_t queue_index) {
  const xsk_umem_config umem_config{
      .fill_size = 2 * kReceiveRingSize, .comp_size = kTransmitRingSize, .frame_size = chunk_size_};
  const std::span memory = get_memory();
  if (const int error = xsk_umem__create(&umem_, memory.data(), memory.size(), &fill_ring_,
                                         &completion_ring_, &umem_config)) {
    return error;
  }
  const xsk_socket_config config{.rx_size = kReceiveRingSize,
                                 .tx_size = kTransmitRingSize,
                                 .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                                 .bind_flags = XDP_USE_NEED_WAKEUP};
  if (const int error = xsk_socket__create(&socket_, options.interface_name.c_str(), queue_index,
                                           umem_, &receive_ring_, &transmit_ring_, &config)) {
    return error;
  }
  // In copy mode, each frame in flight counts against the send buffer.
  const int buffer_size = static_cast<int>(kTransmitRingSize * chunk_size_);
  setsockopt(get_descriptor(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_size, sizeof buffer_size);
  std::uint32_t ring_index = 0;
  xsk_ring_prod__reserve(&fill_ring_, kReceiveRingSize, &ring_index);
  for (std::uint64_t index = 0; index < kReceiveRingSize + kTransmitRingSize; ++index) {
    if (index < kReceiveRingSize) {
      *xsk_ring_prod__fill_addr(&fill_ring_, ring_index++) = index * chunk_size_;
    } else {
      free_chunks_.push_back(index * chunk_size_);
    }
  }
  xsk_ring_prod__submit(&fill_ring_, kReceiveRingSize);
  return xsk_socket__update_xskmap(socket_, options.socket_map_descriptor);
}

std::size_t XdpSocket::receive_frames(std::span<Frame> frames) {
  received_count_ = xsk_ring_cons__peek(&receive_ring_, frames.size(), &first_received_index_);
  for (std::uint32_t index = 0; index < received_count_; ++index) {
    const xdp_desc& entry = *xsk_ring_cons__rx_desc(&receive_ring_, first_received_index_ + index);
    frames[index] = {.data = &get_memory()[entry.addr], .size = entry.len};
  }
  return received_count_;
}

void XdpSocket::release_frames() {
  // The fill ring has two entries for every receive chunk, so it has room even while the kernel has
  // not published its position.
  std::uint32_t fill_index = 0;
  xsk_ring_prod__reserve(&fill_ring_, received_count_, &fill_index);
  for (std::uint32_t index = 0; index < received_count_; ++index) {
    *xsk_ring_prod__fill_addr(&fill_ring_, fill_index + index) =
        xsk_ring_cons__rx_desc(&receive_ring_, first_received_index_ + index)->addr;
  }
  xsk_ring_cons__release(&receive_ring_, received_count_);
  xsk_ring_prod__submit(&fill_ring_, received_count_);
  if (xsk_ring_prod__needs_wakeup(&fill_ring_) != 0) {
    recvfrom(get_descriptor(), nullptr, 0, MSG_DONTWAIT, nullptr, nullptr);
  }
}

std::size_t XdpSocket::send_frames(std::span<const Frame> frames) {
  const std::scoped_lock lock(transmit_mutex_);
  reclaim_chunks();
  std::size_t drop_count = 0;
  std::uint32_t queued_count = 0;
  while (!frames.empty()) {
    const std::span<const Frame> parts = take_frame(frames);
    const std::size_t size =
        free_chunks_.empty()
            ? 0
            : copy_frame(parts, get_memory().subspan(free_chunks_.back(), chunk_size_));
    std::uint32_t ring_index = 0;
    if (size == 0 || xsk_ring_prod__reserve(&transmit_ring_, 1, &ring_index) == 0) {
      ++drop_count;
      continue;
    }
    *xsk_ring_prod__tx_desc(&transmit_ring_, ring_index) = {free_chunks_.back(),
                                                            static_cast<std::uint32_t>(size)};
    free_chunks_.pop_back();
    ++queued_count;
  }
  xsk_ring_prod__submit(&transmit_ring_, queued_count);
  transmit_frames();
  return drop_count;
}

bool XdpSocket::flush_queue() {
  const std::scoped_lock lock(transmit_mutex_);
  return transmit_frames();
}

// In copy mode, a call sends at most 32 frames, and then fails with EAGAIN.
bool XdpSocket::transmit_frames() {
  for (std::uint32_t count = count_queued_frames(); count != 0;) {
    if (xsk_ring_prod__needs_wakeup(&transmit_ring_) == 0 ||
        sendto(get_descriptor(), nullptr, 0, MSG_DONTWAIT, nullptr, 0) >= 0) {
      return true;
    }
    if (const std::uint32_t previous = std::exchange(count, count_queued_frames());
        count == previous) {
      return false;
    }
  }
  return true;
}

void XdpSocket::reclaim_chunks() {
  std::uint32_t first_index = 0;
  const std::uint32_t count =
      xsk_ring_cons__peek(&completion_ring_, kTransmitRingSize, &first_index);
  for (std::uint32_t index = 0; index < count; ++index) {
    free_chunks_.push_back(*xsk_ring_cons__comp_addr(&completion_ring_, first_index + index));
  }
  xsk_ring_cons__release(&completion_ring_, count);
}

class XdpNic final : public Nic {
 public:
  explicit XdpNic(std::vector<std::unique_ptr<XdpSocket>> sockets) : sockets_(std::move(sockets)) {}

  std::size_t get_queue_count() const override { return sockets_.size(); }
  bool watch_queue(std::size_t queue_index, QueueWatch watch) override {
    return watch.add_descriptor(sockets_[queue_index]->get_descriptor());
  }
  std::size_t receive_frames(std::size_t queue_index, std::span<Frame> frames,
                             PacketArena& /*arena*/) override {
    return sockets_[queue_index]->receive_frames(frames);
  }
  void release_frames(std::size_t queue_index) override { sockets_[queue_index]->release_frames(); }
  std::size_t send_frames(std::size_t queue_hint, std::span<const Frame> frames) override {
    return sockets_[queue_hint % sockets_.size()]->send_frames(frames);
  }
  bool flush_queue(std::size_t queue_hint) override {
    return sockets_[queue_hint % sockets_.size()]->flush_queue();
  }
  std::uint64_t query_loss_count() const override {
    std::uint64_t count = 0;
    for (const auto& socket : sockets_) {
      xdp_statistics statistics{};
      socklen_t size = sizeof statistics;
      getsockopt(socket->get_descriptor(), SOL_XDP, XDP_STATISTICS, &statistics, &size);
      count +=
          statistics.rx_dropped + statistics.rx_ring_full + statistics.rx_fill_ring_empty_descs;
    }
    return count;
  }

 private:
  std::vector<std::unique_ptr<XdpSocket>> sockets_;
};

}  // namespace

Result<std::unique_ptr<Nic>> open_xdp_nic(const XdpNicOptions& options) {
  const std::uint32_t min_chunk_size = kKernelHeadroom + ETH_HLEN + options.mtu;
  if (min_chunk_size > kLargeChunkSize) {
    return make_error("mtu={} exceeds the limit of AF_XDP, {}", options.mtu,
                      kLargeChunkSize - kKernelHeadroom - ETH_HLEN);
  }
  const std::uint32_t chunk_size =
      min_chunk_size > kSmallChunkSize ? kLargeChunkSize : kSmallChunkSize;
  std::vector<std::unique_ptr<XdpSocket>> sockets;
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kBindTimeout;
  while (sockets.size() < options.queue_count) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        memory, map_memory(std::size_t{kReceiveRingSize + kTransmitRingSize} * chunk_size));
    madvise(memory.get(), memory.get_deleter().size, MADV_HUGEPAGE);
    auto socket = std::make_unique<XdpSocket>(chunk_size, std::move(memory));
    const int error = -socket->open(options, sockets.size());
    if (error == 0) {
      sockets.push_back(std::move(socket));
    } else if (error == EBUSY && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(5ms);
    } else {
      return make_error("cannot open an AF_XDP socket on queue={}: {}", sockets.size(),
                        std::generic_category().message(error));
    }
  }
  return std::make_unique<XdpNic>(std::move(sockets));
}

}  // namespace blocknat::vhost_path
