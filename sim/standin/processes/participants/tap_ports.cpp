#include <linux/if_tun.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include "io/device/interfaces.h"
#include "sim/standin/processes/device_names.h"
#include "sim/standin/processes/network/run_network.h"
#include "sim/standin/processes/participants/guest_frame.h"
#include "sim/standin/processes/participants/guest_ports.h"

namespace blocknat::sim {
namespace {

constexpr std::size_t kFrameCount = 512;
/// Bounds the reads of one device, so that the others get their turn.
constexpr std::size_t kMaxReadCount = 64;

/// A TAP device per VM, with one system call per frame. A write runs the host's ingress programs
/// and its transmission, so the time in reads and writes is the hypervisor's, like that of a
/// vhost-net thread. Frames are encoded and checked outside that time.
class TapPorts final : public GuestPorts {
 public:
  explicit TapPorts(const RunContext& context)
      : context_(context), devices_(context.plan.vms.size()) {}

  /// The calling thread must be in the namespace of the VM's host.
  Status open_device(std::uint32_t vm) {
    const std::string name = get_guest_device_name(context_.plan.get_name_index(vm));
    BLOCKNAT_ASSIGN_OR_RETURN(device, open_tap_device(name));
    epoll_event event{.events = EPOLLIN, .data = {.u32 = vm}};
    if (ioctl(device.get(), TUNSETOFFLOAD, TUN_F_CSUM) != 0 ||
        epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, device.get(), &event) != 0) {
      return make_system_error("cannot configure TAP device {}", name);
    }
    devices_[vm] = std::move(device);
    return {};
  }

  int get_descriptor() const override { return epoll_.get(); }
  Duration take_hypervisor_time() override { return std::exchange(hypervisor_time_, {}); }

  void send_packet(const Packet& packet) override {
    Slot& slot = outgoing_[outgoing_count_++];
    slot.vm = packet.tag.vm;
    slot.size = encode_guest_frame(context_, packet, slot.frame);
    if (outgoing_count_ == kFrameCount) {
      flush_packets();
    }
  }

  void flush_packets() override {
    if (outgoing_count_ == 0) {
      return;
    }
    const Duration start_time = get_thread_cpu_time();
    for (const Slot& slot : std::span(outgoing_).first(std::exchange(outgoing_count_, 0))) {
      // A frame that the host refuses is lost, as it is for a real guest.
      std::ignore = write(devices_[slot.vm].get(), &slot.frame, slot.size);
    }
    hypervisor_time_ += get_thread_cpu_time() - start_time;
  }

  bool receive_packets(Receiver& receiver) override {
    std::array<epoll_event, kFrameCount> events;
    const std::size_t event_count =
        std::max(0, epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0));
    bool is_drained = event_count < events.size();
    for (std::size_t index = 0; index < event_count;) {
      const Duration start_time = get_thread_cpu_time();
      for (; index < event_count && incoming_count_ + kMaxReadCount <= kFrameCount; ++index) {
        is_drained &= read_frames(events[index].data.u32);
      }
      hypervisor_time_ += get_thread_cpu_time() - start_time;
      for (Slot& slot : std::span(incoming_).first(std::exchange(incoming_count_, 0))) {
        // The agent asks a guest that has sent nothing for its MAC address.
        if (slot.size != sizeof(OffloadHeader) + sizeof(ArpFrame) ||
            slot.frame.ethernet.type.get() != kEtherTypeArp) {
          receiver.receive_packet(slot.vm,
                                  decode_guest_frame(context_, slot.vm, slot.frame, slot.size));
        }
      }
    }
    return is_drained;
  }

 private:
  struct Slot {
    std::uint32_t vm;
    std::uint32_t size;
    GuestFrame frame;
  };

  /// Returns true if the device has no more frames.
  bool read_frames(std::uint32_t vm) {
    for (std::size_t count = 0; count < kMaxReadCount; ++count) {
      Slot& slot = incoming_[incoming_count_];
      const ssize_t size = read(devices_[vm].get(), &slot.frame, sizeof(slot.frame));
      if (size < 0) {
        return true;
      }
      slot.vm = vm;
      slot.size = size;
      ++incoming_count_;
    }
    return false;
  }

  const RunContext& context_;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  /// Indexed by VM.
  std::vector<FileDescriptor> devices_;
  std::vector<Slot> outgoing_{kFrameCount};
  std::vector<Slot> incoming_{kFrameCount};
  std::size_t outgoing_count_ = 0;
  std::size_t incoming_count_ = 0;
  Duration hypervisor_time_{};
};

}  // namespace

Result<std::unique_ptr<GuestPorts>> open_tap_ports(const RunContext& context,
                                                   std::uint32_t worker_index) {
  const Plan& plan = context.plan;
  auto ports = std::make_unique<TapPorts>(context);
  auto vms_by_host = list_vms_by_host(plan);
  for (std::size_t host = 0; host < vms_by_host.size(); ++host) {
    std::erase_if(vms_by_host[host], [&](std::uint32_t vm) {
      return context.get_vm_worker_index(vm) != worker_index;
    });
    if (vms_by_host[host].empty()) {
      continue;
    }
    BLOCKNAT_ASSIGN_OR_RETURN(
        host_namespace,
        open_node_namespace(context, context.layout.get_node(FaultTarget::Host, host).name));
    BLOCKNAT_RETURN_IF_ERROR(host_namespace.call_inside([&]() -> Status {
      for (const std::uint32_t vm : vms_by_host[host]) {
        BLOCKNAT_RETURN_IF_ERROR(ports->open_device(vm));
      }
      return {};
    }));
  }
  return ports;
}

}  // namespace blocknat::sim
