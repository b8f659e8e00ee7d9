#include "apps/agent/device_manager.h"

#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "fastpath/routes.h"

namespace blocknat::agent {
namespace {

constexpr std::size_t kSendArenaSize = 256 << 10;
/// For failures that no interface change resolves, such as a TAP that another process holds.
constexpr Duration kRetryInterval = 1s;

std::size_t write_frames(int descriptor, const EthernetHeader& header, std::size_t /*thread_index*/,
                         SendWorkers::Packets packets) {
  return write_packets(descriptor, {reinterpret_cast<const std::uint8_t*>(&header), sizeof header},
                       packets);
}

void add_counters(DeviceCounters& total, const DeviceCounters& counters) {
  total.malformed_count += counters.malformed_count;
  total.send_error_count += counters.send_error_count;
}

}  // namespace

DeviceManager::DeviceManager(EventLoop& loop, SendWorkers& workers, Handlers handlers)
    : loop_(loop),
      workers_(workers),
      handlers_(std::move(handlers)),
      send_arena_(kSendArenaSize),
      reconcile_timer_(loop, [this] { reconcile_devices(); }) {}

void DeviceManager::set_fast_path(fastpath::AgentFastPath* fast_path) {
  for (const auto& [vm_id, device] : devices_) {
    detach_fast_path(*device);
  }
  fast_path_ = fast_path;
  for (const auto& [vm_id, device] : devices_) {
    attach_fast_path(*device);
  }
}

void DeviceManager::attach_fast_path(const Device& device) {
  const auto& [link, port] = device.interface;
  if (fast_path_ != nullptr && port) {
    const auto properties =
        fastpath::query_link(link.interface_index).value_or(fastpath::LinkProperties());
    fast_path_->attach_vm(
        {.vm_id = VmId(device.vm.attachment_id()),
         .interface_index = link.interface_index,
         .mtu = properties.mtu,
         .may_redirect_to_peer = properties.has_remote_peer,
         .is_own_tap = is_own_tap(device.vm),
         .bridge_port_socket = link.bridge_index != 0 ? port->get_descriptor() : -1,
         .gateway = &port->get_gateway()});
  }
}

void DeviceManager::detach_fast_path(const Device& device) {
  if (fast_path_ != nullptr) {
    fast_path_->detach_vm(VmId(device.vm.attachment_id()));
  }
}

void DeviceManager::attach_device(const proto::Vm& vm) {
  watch_links();
  auto& device = devices_[VmId(vm.attachment_id())] = std::make_unique<Device>();
  device->vm = vm;
  open_device(*device);
}

void DeviceManager::detach_device(VmId vm_id) {
  if (const auto entry = devices_.find(vm_id); entry != devices_.end()) {
    flush_packets();
    close_device(*entry->second);
    devices_.erase(entry);
  }
}

void DeviceManager::queue_packet(VmId vm_id, std::span<const std::uint8_t> packet) {
  const auto entry = devices_.find(vm_id);
  if (entry == devices_.end() || !entry->second->interface.port ||
      entry->second->is_reporting_loss) {
    ++closed_device_counters_.send_error_count;
    return;
  }
  if (send_arena_.get_free_space().size() < packet.size()) {
    flush_packets();
  }
  Device& device = *entry->second;
  if (device.send_queue.empty()) {
    devices_with_packets_.push_back(&device);
  }
  device.send_queue.push_back(send_arena_.copy_packet(packet));
}

void DeviceManager::flush_packets() {
  for (Device* device : devices_with_packets_) {
    EthernetPort& port = *device->interface.port;
    if (port.has_segment_size_lookup()) {
      port.send_packets(device->send_queue);
    } else {
      // The header is copied, so that queued packets never reach a station that replaces the VM.
      workers_.send_packets(device->vm.attachment_id(), device->send_queue,
                            std::bind_front(write_frames, port.get_descriptor(),
                                            port.get_gateway().get_outgoing_header()));
    }
    device->send_queue.clear();
  }
  devices_with_packets_.clear();
  send_arena_.clear();
}

std::size_t DeviceManager::discard_queued() {
  std::size_t count = 0;
  for (const auto& [vm_id, device] : devices_) {
    count += device->interface.port ? device->interface.port->discard_queued() : 0;
  }
  return count;
}

std::string DeviceManager::get_error(VmId vm_id) const {
  const auto entry = devices_.find(vm_id);
  return entry == devices_.end() ? std::string() : entry->second->error;
}

DeviceCounters DeviceManager::get_counters() const {
  DeviceCounters total = closed_device_counters_;
  for (const auto& [vm_id, device] : devices_) {
    if (device->interface.port) {
      add_counters(total, device->interface.port->get_counters());
    }
  }
  return total;
}

void DeviceManager::export_devices(proto::HandoverProcess& state) const {
  for (const auto& [vm_id, device] : devices_) {
    if (device->interface.port) {
      *state.add_devices() = export_interface(device->vm, device->interface);
    }
  }
}

void DeviceManager::import_devices(const proto::HandoverProcess& state) {
  for (const proto::HandoverDevice& device : state.devices()) {
    inherited_devices_[VmId(device.vm_id())] = device;
  }
  // Changes during the handover caused no notification.
  reconcile_timer_.set_timeout(0s);
}

void DeviceManager::open_device(Device& device) {
  const auto inherited = inherited_devices_.extract(VmId(device.vm.attachment_id()));
  Result<OpenInterface> interface =
      inherited ? import_interface(device.vm, inherited.mapped()) : open_interface(device.vm);
  if (!interface) {
    if (device.error != interface.error().message) {
      device.error = interface.error().message;
      spdlog::warn("vm={} waits for its interface: {}", device.vm.name(), device.error);
    }
    reconcile_timer_.set_timeout(kRetryInterval);
    return;
  }
  spdlog::info("vm={} attached to interface={}", device.vm.name(), device.vm.interface());
  device.error.clear();
  device.interface = std::move(*interface);
  EthernetPort* port = device.interface.port.get();
  provide_segment_sizes(device);
  attach_fast_path(device);
  device.packet_watcher.emplace(loop_, port->get_descriptor(),
                                [this, &device] { receive_packets(device); });
  if (port->get_arp_descriptor() >= 0) {
    device.arp_watcher.emplace(loop_, port->get_arp_descriptor(),
                               [port] { port->answer_arp_requests(); });
  }
}

void DeviceManager::provide_segment_sizes(const Device& device) {
  using fastpath::SegmentSizeRecorder;
  const auto& [link, port] = device.interface;
  if (!SegmentSizeRecorder::is_required(link.interface_index)) {
    return;
  }
  if (!segment_size_recorder_) {
    Result<SegmentSizeRecorder> recorder = SegmentSizeRecorder::start();
    if (!recorder) {
      spdlog::warn("vm={} cannot use UDP segmentation offload: {}", device.vm.name(),
                   recorder.error().message);
      return;
    }
    segment_size_recorder_ = std::move(*recorder);
  }
  port->set_segment_size_lookup(std::bind_front(&SegmentSizeRecorder::find_segment_size,
                                                &*segment_size_recorder_, link.interface_index));
}

void DeviceManager::close_device(Device& device) {
  detach_fast_path(device);
  device.packet_watcher.reset();
  device.arp_watcher.reset();
  std::unique_ptr<EthernetPort> port = std::move(device.interface.port);
  if (!port) {
    return;
  }
  workers_.wait_until_idle();
  add_counters(closed_device_counters_, port->get_counters());
  if (!is_own_tap(device.vm)) {
    // Closing a packet socket waits for RCU grace periods, which would stall the other VMs.
    std::thread([closed_port = std::move(port)] {}).detach();
  }
}

void DeviceManager::report_loss(Device& device) const {
  device.is_reporting_loss = true;
  handlers_.on_loss(VmId(device.vm.attachment_id()));
  device.is_reporting_loss = false;
}

void DeviceManager::receive_packets(Device& device) {
  EthernetPort& port = *device.interface.port;
  const auto packets = port.receive_packets();
  if (port.get_gateway().take_station_change()) {
    // The batch may mix the packets of both stations.
    spdlog::debug("vm={} has a new MAC address: its flows end", device.vm.name());
    report_loss(device);
  } else if (!packets.empty()) {
    handlers_.on_packets(VmId(device.vm.attachment_id()), packets);
  }
  if (port.is_deleted()) {
    reconcile_timer_.set_deadline(MonotonicTime());
  }
}

void DeviceManager::watch_links() {
  if (link_watcher_) {
    return;
  }
  Result<FileDescriptor> descriptor = open_routing_notifications(RTMGRP_LINK);
  if (!descriptor) {
    spdlog::warn(descriptor.error().message);
    reconcile_timer_.set_timeout(kRetryInterval);
    return;
  }
  link_notifications_ = std::move(*descriptor);
  link_watcher_.emplace(loop_, link_notifications_.get(), [this] {
    discard_routing_notifications(link_notifications_.get());
    reconcile_devices();
  });
}

void DeviceManager::reconcile_devices() {
  watch_links();
  for (const auto& [vm_id, device] : devices_) {
    if (device->interface.port && !refresh_interface(device->vm, device->interface)) {
      close_device(*device);
      report_loss(*device);
    }
    if (!device->interface.port) {
      open_device(*device);
    }
  }
}

}  // namespace blocknat::agent
