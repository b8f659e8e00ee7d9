#pragma once

#include <memory>
#include <optional>

#include "attachment/guest_identity.h"
#include "attachment/tap_monitor.h"
#include "attachment/vm_device.h"
#include "base/ids.h"
#include "fastpath/agent/guest_watcher.h"

namespace blocknat::fastpath {
class AgentFastPath;
}

namespace blocknat::attachment {

/// Returns the number of packets that could not be sent.
using SendFunction = std::function<std::size_t(std::size_t thread_index, Packets packets)>;

/// What the InterfaceDevices of a host share.
struct InterfaceContext {
  EventLoop& loop;
  /// Invokes the function with copies of the packets, on any thread, in order for each key.
  std::function<void(std::uint64_t order_key, Packets, const SendFunction&)> send_packets;
  /// Returns after send_packets has invoked every function.
  std::function<void()> finish_sends;
  /// Takes a port that is no longer used.
  std::function<void(std::shared_ptr<EthernetPort>)> close_port;
  /// Both are null without BPF maps.
  fastpath::AgentFastPath* fast_path = nullptr;
  std::shared_ptr<fastpath::GuestWatcher> guest_watcher;
  /// Starts with the first TAP of the agent, or the first binding that has no GuestWatch.
  std::optional<TapMonitor> tap_monitor;
  /// Requests that were dropped because they would have bypassed a rule of the host.
  std::uint64_t rule_drop_count = 0;
};

/// A VmDevice on a Linux interface, with the fast path as its other forwarder.
class InterfaceDevice final : public VmDevice {
 public:
  InterfaceDevice(InterfaceContext& context, const proto::Vm& vm);

  /// Applies the `additional_prefixes` of `vm`.
  void set_prefixes(const proto::Vm& vm);
  /// Stops the fast path until start_fast_path. `port` replaces the open one unless it is null.
  void set_binding(const Binding& binding, std::shared_ptr<EthernetPort> port);
  void close_port();
  void start_fast_path();
  void stop_fast_path();

  /// Either both are set, or neither is.
  const std::optional<Binding>& get_binding() const { return binding_; }
  EthernetPort* find_port() const { return port_.get(); }
  std::optional<DeviceStatus> get_status() const;

  void set_handlers(Handlers handlers) override { handlers_ = std::move(handlers); }
  EthernetGateway* find_gateway() override { return port_ ? &port_->get_gateway() : nullptr; }
  bool take_station_change() override;
  void set_reading(bool is_reading) override;
  void set_forwarding(bool may_forward, MonotonicTime reply_deadline) override;
  Packets receive_packets() override;
  void receive_arp_frames() override;
  std::size_t discard_queued() override { return port_->discard_queued(); }
  std::size_t discard_expired() override { return port_->discard_expired(); }
  bool send_packets(Packets packets) override;
  bool send_packets_now(Packets packets) override;
  void send_arp_frame(const ArpFrame& frame) override { port_->send_arp_frame(frame); }
  bool has_same_guest() override;
  bool has_same_port() override;

 private:
  bool would_bypass_rules() const;
  /// Returns nothing if no packet may be sent, and null if the device has no watch.
  std::optional<const WriteGate*> open_write_gate();

  InterfaceContext& context_;
  VmId vm_id_;
  bool is_own_tap_;
  Handlers handlers_;
  std::vector<EthernetGateway::Prefix> prefixes_;
  std::optional<Binding> binding_;
  std::shared_ptr<EthernetPort> port_;
  std::optional<ReadWatcher> packet_watcher_;
  std::optional<ReadWatcher> arp_watcher_;
  bool may_forward_ = false;
  MonotonicTime reply_deadline_ = kNoDeadline;
};

}  // namespace blocknat::attachment
