#include <sys/epoll.h>

#include "io/file.h"
#include "sim/standin/processes/device_names.h"
#include "sim/standin/processes/participants/guest_frame.h"
#include "sim/standin/processes/participants/guest_ports.h"
#include "sim/standin/virtio/virtio_device.h"

namespace blocknat::sim {
namespace {

/// QEMU's largest and default queue sizes. The smaller one saves memory in a run with many VMs.
constexpr std::uint16_t kLargeQueueSize = 1024;
constexpr std::uint16_t kSmallQueueSize = 256;
constexpr std::size_t kMaxLargeGuestCount = 1024;
/// Marks the epoll events of a guest's sockets. The other events are its interrupts.
constexpr std::uint64_t kSocketEventFlag = 1ULL << 32U;

/// A virtio-net device per VM, with memory of its own. The time in kicks is the hypervisor's.
class VhostUserPorts final : public GuestPorts {
 public:
  explicit VhostUserPorts(const RunContext& context)
      : context_(context), guests_(context.plan.vms.size()) {}

  Status open_device(std::uint32_t vm) {
    const std::filesystem::path directory =
        get_socket_directory(context_.settings, context_.plan.vms[vm].host);
    BLOCKNAT_RETURN_IF_ERROR(ensure_directory(directory));
    BLOCKNAT_ASSIGN_OR_RETURN(
        device,
        VirtioDevice::listen(
            {.socket_path = directory / get_guest_device_name(context_.plan.get_name_index(vm)),
             .queue_size =
                 guests_.size() <= kMaxLargeGuestCount ? kLargeQueueSize : kSmallQueueSize,
             .epoll_descriptor = epoll_.get(),
             .epoll_tag = kSocketEventFlag | vm}));
    guests_[vm].device = std::move(device);
    if (!get_queues(vm).receive.watch_interrupts(epoll_.get(), vm)) {
      return make_system_error("cannot watch the interrupts of vm={}", vm);
    }
    return {};
  }

  int get_descriptor() const override { return epoll_.get(); }
  Duration take_hypervisor_time() override { return std::exchange(hypervisor_time_, {}); }

  void send_packet(const Packet& packet) override {
    Guest& guest = guests_[packet.tag.vm];
    if (guest.device->has_lost_link()) {
      return;
    }
    const std::size_t size = encode_guest_frame(context_, packet, frame_) - sizeof frame_.offload;
    VirtioBuffer& buffer = get_queues(packet.tag.vm).transmit.add_frame(size);
    buffer.offload = frame_.offload;
    std::memcpy(buffer.frame.data(), get_frame_bytes().data(), size);
    if (!std::exchange(guest.is_sending, true)) {
      sending_vms_.push_back(packet.tag.vm);
    }
  }

  void flush_packets() override {
    std::erase_if(sending_vms_, [this](std::uint32_t vm) {
      TransmitQueue& queue = get_queues(vm).transmit;
      if (queue.flush_frames()) {
        queues_to_kick_.push_back(&queue);
      }
      guests_[vm].is_sending = queue.has_backlog();
      return !queue.has_backlog();
    });
    if (!queues_to_kick_.empty()) {
      const Duration start_time = get_thread_cpu_time();
      std::ranges::for_each(queues_to_kick_, &TransmitQueue::send_kick);
      hypervisor_time_ += get_thread_cpu_time() - start_time;
      queues_to_kick_.clear();
    }
  }

  bool receive_packets(Receiver& receiver) override {
    bool is_drained = collect_events();
    std::erase_if(polled_vms_, [&](std::uint32_t vm) {
      ReceiveQueue& queue = get_queues(vm).receive;
      queue.receive_frames([&](const VirtioBuffer& buffer, std::size_t size) {
        receive_frame(vm, buffer, size, receiver);
      });
      guests_[vm].is_polled = !queue.enable_interrupt();
      is_drained &= !guests_[vm].is_polled;
      return !guests_[vm].is_polled;
    });
    return is_drained;
  }

 private:
  struct Guest {
    std::unique_ptr<VirtioDevice> device;
    /// Whether it is in `sending_vms_` and in `polled_vms_`.
    bool is_sending = false;
    bool is_polled = false;
  };

  VirtioDevice::QueuePair& get_queues(std::uint32_t vm) {
    return guests_[vm].device->get_queue_pairs().front();
  }
  std::span<std::uint8_t> get_frame_bytes() {
    return std::span(reinterpret_cast<std::uint8_t*>(&frame_), sizeof frame_)
        .subspan(sizeof frame_.offload);
  }

  void receive_frame(std::uint32_t vm, const VirtioBuffer& buffer, std::size_t size,
                     Receiver& receiver) {
    frame_.offload = buffer.offload;
    std::memcpy(get_frame_bytes().data(), buffer.frame.data(),
                std::min(size, get_frame_bytes().size()));
    // The agent asks a guest that has sent nothing for its MAC address.
    if (size != sizeof(ArpFrame) || frame_.ethernet.type.get() != kEtherTypeArp) {
      receiver.receive_packet(
          vm, decode_guest_frame(context_, vm, frame_, sizeof frame_.offload + size));
    }
  }

  /// Returns true if no event is left.
  bool collect_events() {
    std::array<epoll_event, 512> events;
    const std::size_t count =
        std::max(0, epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0));
    for (const epoll_event& event : std::span(events).first(count)) {
      const auto vm = static_cast<std::uint32_t>(event.data.u64);
      if ((event.data.u64 & kSocketEventFlag) != 0) {
        guests_[vm].device->handle_socket_event();
      }
      // A back end that was killed may have left frames without an interrupt.
      if (!std::exchange(guests_[vm].is_polled, true)) {
        polled_vms_.push_back(vm);
      }
    }
    return count < events.size();
  }

  const RunContext& context_;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  /// Indexed by VM.
  std::vector<Guest> guests_;
  std::vector<std::uint32_t> sending_vms_;
  std::vector<std::uint32_t> polled_vms_;
  std::vector<TransmitQueue*> queues_to_kick_;
  /// The frame that is being encoded or decoded.
  GuestFrame frame_{};
  Duration hypervisor_time_{};
};

}  // namespace

Result<std::unique_ptr<GuestPorts>> open_vhost_user_ports(const RunContext& context,
                                                          std::uint32_t worker_index) {
  auto ports = std::make_unique<VhostUserPorts>(context);
  for (std::uint32_t vm = 0; vm < context.plan.vms.size(); ++vm) {
    if (context.get_vm_worker_index(vm) == worker_index) {
      BLOCKNAT_RETURN_IF_ERROR(ports->open_device(vm));
    }
  }
  return ports;
}

}  // namespace blocknat::sim
