#include "vhost_path/uplink/dpdk_nic.h"

#include <rte_ethdev.h>
#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "io/file_descriptor.h"

namespace blocknat::vhost_path {
namespace {

constexpr std::uint16_t kRingSize = 1024;
/// Buffers that overflow it return through the pool's ring, by when they have left the CPU's cache.
constexpr unsigned kThreadCacheSize = kMaxUplinkBurstSize;
/// The default ring of QEMU and virtio-user has 256 descriptors, and a frame may need two.
constexpr std::size_t kMinVirtualRingFrameCount = 128;
constexpr std::array kLinkEvents{RTE_ETH_EVENT_INTR_LSC, RTE_ETH_EVENT_QUEUE_STATE};

static_assert(RTE_PKTMBUF_HEADROOM >= kFrameHeadroom);

/// The buffers of one call of Nic::receive_frames.
struct ReceivedBurst {
  void free_buffers() { rte_pktmbuf_free_bulk(buffers.data(), std::exchange(count, 0)); }

  std::array<rte_mbuf*, kMaxUplinkBurstSize> buffers{};
  unsigned count = 0;
};

Frame view_frame(const rte_mbuf& buffer) {
  return {.data = static_cast<std::uint8_t*>(buffer.buf_addr) + buffer.data_off,
          .size = buffer.data_len};
}

class DpdkNic final : public Nic {
 public:
  DpdkNic(std::uint16_t port_id, bool is_virtual) : port_id_(port_id), is_virtual_(is_virtual) {
    for (const rte_eth_event_type event : kLinkEvents) {
      rte_eth_dev_callback_register(port_id_, event, signal_link_change, this);
    }
  }
  ~DpdkNic() override {
    for (const rte_eth_event_type event : kLinkEvents) {
      // It fails while the callback runs.
      while (rte_eth_dev_callback_unregister(port_id_, event, signal_link_change, this) ==
             -EAGAIN) {
        std::this_thread::yield();
      }
    }
    rte_eth_dev_stop(port_id_);
    rte_eth_dev_close(port_id_);
    rte_mempool_free(pool_);
  }

  /// Returns 0 or a negative error number.
  int start(unsigned mtu, std::size_t thread_count);

  std::size_t get_queue_count() const override { return queues_.size(); }
  bool watch_queue(std::size_t queue_index, QueueWatch watch) override {
    return has_interrupts_ && watch.add_descriptor(link_change_descriptor_.get()) &&
           watch.add_descriptor(rte_eth_dev_rx_intr_ctl_q_get_fd(port_id_, queue_index));
  }
  void set_signals_enabled(std::size_t queue_index, bool is_enabled) override {
    if (has_interrupts_) {
      (is_enabled ? rte_eth_dev_rx_intr_enable : rte_eth_dev_rx_intr_disable)(port_id_,
                                                                              queue_index);
    }
  }
  std::size_t receive_frames(std::size_t queue_index, std::span<Frame> frames,
                             PacketArena& arena) override;
  void release_frames(std::size_t queue_index) override {
    queues_[queue_index].burst.free_buffers();
  }
  std::size_t send_frames(std::size_t queue_hint, std::span<const Frame> frames) override;
  std::uint64_t query_loss_count() const override {
    rte_eth_stats statistics{};
    rte_eth_stats_get(port_id_, &statistics);
    return statistics.imissed + statistics.rx_nombuf + backlog_count_;
  }
  std::uint64_t get_link_generation() const override { return link_generation_; }

 private:
  struct Queue {
    alignas(kCacheLineSize) ReceivedBurst burst;
    /// Received since the queue was last empty.
    std::size_t consecutive_frame_count = 0;
    alignas(kCacheLineSize) std::mutex transmit_mutex;
  };

  /// A virtual device disables its interrupts when its peer connects, so the threads must wake.
  static int signal_link_change(std::uint16_t port_id, rte_eth_event_type event, void* argument,
                                void* /*result*/) {
    DpdkNic& nic = *static_cast<DpdkNic*>(argument);
    ++nic.link_generation_;
    if (rte_eth_link link{}; event == RTE_ETH_EVENT_INTR_LSC) {
      nic.is_link_up_ = rte_eth_link_get_nowait(port_id, &link) == 0 && link.link_status != 0;
    }
    return eventfd_write(nic.link_change_descriptor_.get(), 1);
  }
  int configure_and_start(const rte_eth_dev_info& device, unsigned mtu);

  std::uint16_t port_id_;
  /// Such a device counts no frame that finds its queue full, so a backlog counts as a loss.
  bool is_virtual_;
  std::atomic<std::uint64_t> backlog_count_ = 0;
  std::atomic<std::uint64_t> link_generation_ = 0;
  std::atomic<bool> is_link_up_ = !is_virtual_;
  FileDescriptor link_change_descriptor_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  rte_mempool* pool_ = nullptr;
  bool has_interrupts_ = true;
  std::vector<Queue> queues_;
};

int DpdkNic::start(unsigned mtu, std::size_t thread_count) {
  rte_eth_dev_info device{};
  if (const int error = rte_eth_dev_info_get(port_id_, &device)) {
    return error;
  }
  queues_ = std::vector<Queue>(
      std::min<std::size_t>({thread_count, device.max_rx_queues, device.max_tx_queues}));
  const std::size_t buffer_size = std::max<std::size_t>(
      RTE_MBUF_DEFAULT_BUF_SIZE, RTE_PKTMBUF_HEADROOM + mtu + 2 * kCacheLineSize);
  // net_vhost copies each frame, so its rings hold no buffers.
  const std::size_t ring_buffer_count =
      std::string_view(device.driver_name) == "net_vhost" ? 0 : queues_.size() * 2 * kRingSize;
  pool_ = rte_pktmbuf_pool_create(
      fmt::format("uplink-{}", port_id_).c_str(),
      ring_buffer_count +
          thread_count * (2 * kThreadCacheSize + kMaxUplinkBurstSize + kMaxBurstSize),
      kThreadCacheSize, 0, buffer_size, rte_eth_dev_socket_id(port_id_));
  if (pool_ == nullptr) {
    return -rte_errno;
  }
  if (configure_and_start(device, mtu) == 0) {
    return 0;
  }
  has_interrupts_ = false;
  return configure_and_start(device, mtu);
}

int DpdkNic::configure_and_start(const rte_eth_dev_info& device, unsigned mtu) {
  rte_eth_conf config{};
  config.rxmode.mtu = mtu;
  config.intr_conf.rxq = has_interrupts_ ? 1 : 0;
  config.rx_adv_conf.rss_conf.rss_hf =
      (RTE_ETH_RSS_IP | RTE_ETH_RSS_UDP) & device.flow_type_rss_offloads;
  if (queues_.size() > 1 && config.rx_adv_conf.rss_conf.rss_hf != 0) {
    config.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
  }
  std::uint16_t receive_size = kRingSize;
  std::uint16_t transmit_size = kRingSize;
  const int socket_id = rte_eth_dev_socket_id(port_id_);
  int error = rte_eth_dev_configure(port_id_, queues_.size(), queues_.size(), &config);
  error = error != 0 ? error
                     : rte_eth_dev_adjust_nb_rx_tx_desc(port_id_, &receive_size, &transmit_size);
  for (std::size_t index = 0; index < queues_.size() && error == 0; ++index) {
    error = rte_eth_rx_queue_setup(port_id_, index, receive_size, socket_id, nullptr, pool_);
    error = error != 0 ? error
                       : rte_eth_tx_queue_setup(port_id_, index, transmit_size, socket_id, nullptr);
  }
  // Frames carry the MAC address of the kernel's interface, which need not be the device's.
  rte_eth_promiscuous_enable(port_id_);
  return error != 0 ? error : rte_eth_dev_start(port_id_);
}

std::size_t DpdkNic::receive_frames(std::size_t queue_index, std::span<Frame> frames,
                                    PacketArena& /*arena*/) {
  ReceivedBurst& burst = queues_[queue_index].burst;
  // Some drivers return at most kMaxBurstSize frames in a call.
  for (std::size_t count = kMaxBurstSize; count == kMaxBurstSize && burst.count < frames.size();
       burst.count += count) {
    count = rte_eth_rx_burst(port_id_, queue_index, &burst.buffers[burst.count],
                             std::min(kMaxBurstSize, frames.size() - burst.count));
  }
  // A ring is readable shortly before its link event, and some drivers send no such event.
  if (burst.count != 0 && !is_link_up_) [[unlikely]] {
    ++link_generation_;
    is_link_up_ = true;
  }
  std::size_t& consecutive_count = queues_[queue_index].consecutive_frame_count;
  consecutive_count += burst.count;
  if (is_virtual_ && consecutive_count >= kMinVirtualRingFrameCount) {
    ++backlog_count_;
    consecutive_count = 0;
  } else if (burst.count < frames.size()) {
    consecutive_count = 0;
  }
  for (unsigned index = 0; index < burst.count; ++index) {
    frames[index] = view_frame(*burst.buffers[index]);
  }
  return burst.count;
}

std::size_t DpdkNic::send_frames(std::size_t queue_hint, std::span<const Frame> frames) {
  const std::size_t queue_index = queue_hint % queues_.size();
  std::size_t drop_count = 0;
  while (!frames.empty()) {
    std::array<rte_mbuf*, kMaxBurstSize> buffers;
    unsigned count = 0;
    while (count < buffers.size() && !frames.empty()) {
      const std::span<const Frame> parts = take_frame(frames);
      rte_mbuf* const buffer = rte_pktmbuf_alloc(pool_);
      const std::size_t size =
          buffer == nullptr
              ? 0
              : copy_frame(parts, {view_frame(*buffer).data, rte_pktmbuf_tailroom(buffer)});
      if (size == 0) {
        rte_pktmbuf_free(buffer);
        ++drop_count;
        continue;
      }
      buffer->pkt_len = buffer->data_len = size;
      buffers[count++] = buffer;
    }
    const std::scoped_lock lock(queues_[queue_index].transmit_mutex);
    const unsigned sent_count = rte_eth_tx_burst(port_id_, queue_index, buffers.data(), count);
    rte_pktmbuf_free_bulk(buffers.data() + sent_count, count - sent_count);
    drop_count += count - sent_count;
  }
  return drop_count;
}

}  // namespace

Result<std::unique_ptr<Nic>> open_dpdk_nic(const std::string& device_arguments, unsigned mtu,
                                           std::size_t max_queue_count) {
  const std::string name = device_arguments.substr(0, device_arguments.find(','));
  std::uint16_t port_id = 0;
  if (rte_eth_dev_get_port_by_name(name.c_str(), &port_id) != 0) {
    return make_error("DPDK has no device {}: install its driver, and bind the device to vfio-pci",
                      name);
  }
  auto nic = std::make_unique<DpdkNic>(port_id, /*is_virtual=*/name.starts_with("net_"));
  if (const int error = nic->start(mtu, max_queue_count)) {
    return make_error("cannot start the DPDK device {} with mtu={}: {}", name, mtu,
                      rte_strerror(-error));
  }
  return nic;
}

}  // namespace blocknat::vhost_path
