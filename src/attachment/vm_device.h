#pragma once

#include <functional>
#include <span>

#include "base/time.h"
#include "io/device/ethernet.h"

namespace blocknat::attachment {

using Packets = std::span<const std::span<std::uint8_t>>;

struct AttachmentCounters {
  /// Frames whose offload header contradicts their contents.
  std::uint64_t malformed_count = 0;
  /// Packets that the kernel refused to send to a VM.
  std::uint64_t send_error_count = 0;
  /// Packets for a VM whose guest is not there, and frames left in the queue of a closed device.
  std::uint64_t closed_count = 0;
  /// Frames that did not fit a socket's receive queue.
  std::uint64_t overflow_count = 0;
  /// Frames of a guest other than the VM's, or read in one batch with such frames.
  std::uint64_t other_guest_count = 0;
  /// Packets that were refused because their guest's pin is not durable.
  std::uint64_t unsaved_guest_count = 0;
  /// The kernel's counts for the VMs' interfaces, and for the underlay's, with their qdiscs.
  std::uint64_t vm_interface_drop_count = 0;
  std::uint64_t underlay_drop_count = 0;
};

/// The transport to one VM's guest, of any kind. It decides nothing about the guest, and no method
/// blocks. While it is detached, only the first three methods may be called.
class VmDevice {
 public:
  struct Handlers {
    /// The device has frames for receive_packets.
    std::function<void()> on_readable;
    /// The device has answered ARP requests outside of receive_packets.
    std::function<void()> on_arp_frames;
  };

  virtual ~VmDevice() = default;

  virtual void set_handlers(Handlers handlers) = 0;
  /// Returns the link layer that sees every frame, or null while the device is detached.
  virtual EthernetGateway* find_gateway() = 0;
  /// Returns whether a forwarder outside of this thread has seen another station use the VM's
  /// address. It has then stopped, and the caller must end the VM's flows.
  virtual bool take_station_change() = 0;

  /// Selects whether on_readable is called. It is not after the device has been attached.
  virtual void set_reading(bool is_reading) = 0;
  /// Selects whether that other forwarder handles the VM's packets, and until when its replies.
  virtual void set_forwarding(bool may_forward, MonotonicTime reply_deadline) = 0;
  /// The result is valid until the next call on this thread.
  virtual Packets receive_packets() = 0;
  virtual void receive_arp_frames() = 0;
  /// Both drop queued frames and return their number: all, or those that have waited too long.
  virtual std::size_t discard_queued() = 0;
  virtual std::size_t discard_expired() = 0;
  /// Returns false, and sends nothing, if another guest may have the device.
  virtual bool send_packets(Packets packets) = 0;
  /// Like send_packets, but on this thread. Also returns false if a change of the device may have
  /// stopped some of `packets`.
  virtual bool send_packets_now(Packets packets) = 0;
  virtual void send_arp_frame(const ArpFrame& frame) = 0;

  /// Returns false if another guest may have got the device since its last reported change.
  virtual bool has_same_guest() = 0;
  /// Returns false if the frames may come from another bridge port than at that change.
  virtual bool has_same_port() = 0;
};

}  // namespace blocknat::attachment
