#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "fastpath/agent/frame_sender.h"
#include "fastpath/agent/kernel_flow_table.h"
#include "fastpath/agent/upcall_ring.h"
#include "fastpath/attachments.h"
#include "fastpath/bpf_object.h"
#include "fastpath/polling_thread.h"
#include "io/device/ethernet.h"

namespace blocknat::fastpath {

struct AgentFastPathOptions {
  Endpoint underlay;
  /// See nat::TranslatorOptions.
  std::uint32_t tunnel_mtu = 1500;
  std::uint32_t vm_mtu = 1500;
  /// Each flow takes 84 bytes of kernel memory, allocated in advance. Further flows stay in user
  /// space.
  std::uint32_t flow_capacity = 1U << 18U;
};

struct VmAttachment {
  std::uint64_t port_handle = 0;
  unsigned interface_index = 0;
  unsigned mtu = 1500;
  /// The interface is a veth with a peer in another namespace, and has no egress rules.
  bool may_redirect_to_peer = false;
  /// The agent, not the VM, holds the interface's descriptor.
  bool is_own_tap = false;
  /// The agent's packet socket if the interface is a bridge port, and otherwise -1.
  int bridge_port_socket = -1;
  /// Must stay valid until detach_vm.
  const EthernetGateway* gateway = nullptr;
};

/// Forwards the TCP and UDP flows of one host inside the kernel. The Translator remains
/// the only owner of ports: the programs forward only what it has installed or offered.
/// Single-threaded.
class AgentFastPath final : public nat::FlowOffload {
 public:
  static constexpr std::uint32_t kMaxFlowCapacity = kEntryIndexMask + 1;

  /// Fails if the kernel or this process's privileges do not permit a fast path.
  static Result<std::unique_ptr<AgentFastPath>> create(const AgentFastPathOptions& options);

  /// Loads programs with an empty flow table, which share all other maps with the current ones. It
  /// takes hundreds of milliseconds, and may run on another thread, but not during replace_table.
  Result<BpfObject> load_table(std::uint32_t flow_capacity) const;

  /// Switches to `successor`, a result of load_table. The kernel forwards every installed flow
  /// throughout. See KernelFlowTable::move_flows and nat::Translator::rebuild_offload.
  void replace_table(const BpfObject& successor);

  void attach_vm(const VmAttachment& attachment);

  /// Stops forwarding the VM's flows. They stay installed until the Translator removes them.
  void detach_vm(std::uint64_t port_handle);

  /// Leaves all further frames to the daemon's sockets. Unlike after detach_vm, receive_upcalls
  /// still returns the frames that are queued.
  void stop_forwarding();

  /// Accepts packets for `host_id` from `members`, and sends through `selected`, which is empty or
  /// has kBorderRouteCount elements.
  void set_borders(HostId host_id, const std::set<Ipv4Address>& members,
                   std::span<const Endpoint> selected);

  nat::OffloadHandle install_flow(const nat::OffloadedFlow& flow) override;
  nat::FlowActivity read_flow(nat::OffloadHandle handle, MonotonicTime current_time) override {
    return flows_.read_flow(handle, current_time);
  }
  nat::FlowActivity remove_flow(nat::OffloadHandle handle, MonotonicTime current_time) override {
    return flows_.remove_flow(handle, current_time);
  }
  void prefetch_flow(const nat::Exclusion& exclusion, Endpoint public_endpoint,
                     nat::OffloadHandle handle) override {
    flows_.prefetch_flow(exclusion, public_endpoint, handle);
  }
  void add_exclusion(const nat::Exclusion& exclusion) override { flows_.add_exclusion(exclusion); }
  void remove_exclusion(const nat::Exclusion& exclusion) override {
    flows_.remove_exclusion(exclusion);
  }
  bool offer_ports(const nat::PortOffer& offer) override;
  void withdraw_ports(std::uint32_t offer_index) override { flows_.withdraw_ports(offer_index); }
  std::span<const nat::OpenedFlow> take_opened_flows() override {
    return flows_.take_opened_flows();
  }
  void lock() override { openings_.lock(); }
  void unlock() override { openings_.unlock(); }

  /// Returns a descriptor that is readable while upcalls are queued.
  int get_upcall_descriptor() const { return upcall_descriptor_.get(); }

  /// See UpcallRing::receive_batch. Each frame is cut to its IPv4 packet, with complete checksums.
  const UpcallBatch& receive_upcalls();

  /// See FrameSender::send_datagrams.
  std::span<const Datagram> send_datagrams(std::span<const Datagram> datagrams);

  const KernelFlowTable& get_flows() const { return flows_; }
  std::size_t get_failure_count() const { return attachments_.get_failure_count(); }
  const BpfObject& get_object() const { return object_; }

 private:
  struct Vm {
    std::uint16_t port_index = 0;
    const EthernetGateway* gateway = nullptr;
    int bridge_port_socket = -1;
  };

  AgentFastPath(BpfObject object, std::unique_ptr<UpcallRing> upcalls,
                const AgentFastPathOptions& options);
  /// Runs on `route_thread_`, because netlink requests can wait for the kernel's RTNL lock.
  Duration refresh_routes();
  void disable_port(const Vm& vm);
  void attach_to_underlay(unsigned interface_index);
  /// Returns false if the frame's sender no longer owns the port.
  bool check_sender(const VmFrame& frame);
  /// Returns the index of the flow's VmPort, after updating it, or nothing if it cannot be used.
  std::optional<std::uint16_t> prepare_port(const nat::OffloadedFlow& flow);

  AgentFastPathOptions options_;
  BpfObject object_;
  /// These two outlive a replacement of `object_`.
  std::vector<std::shared_ptr<void>> shared_arrays_;
  FileDescriptor upcall_descriptor_;
  std::unique_ptr<UpcallRing> upcalls_;
  AgentSettings* settings_;
  std::span<VmPort> ports_;
  OpeningChannel openings_;
  KernelFlowTable flows_;
  boost::unordered_flat_map<std::uint64_t, Vm> vms_;
  std::set<Ipv4Address> members_;
  FrameSender sender_{options_.underlay.address};
  Attachments attachments_;

  /// Guards `selected_borders_` and the writes to `object_`, `settings_` and its routes.
  std::mutex route_mutex_;
  std::vector<Endpoint> selected_borders_;
  std::set<unsigned> underlay_interfaces_;
  PollingThread route_thread_{[this] { return refresh_routes(); }};
};

}  // namespace blocknat::fastpath
