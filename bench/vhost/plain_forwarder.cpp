#include "bench/vhost/ring_load.h"
#include "io/device/ethernet.h"
#include "vhost_path/guest_connection.h"
#include "vhost_path/uplink/dpdk_nic.h"

namespace blocknat::bench {
namespace {

using namespace vhost_path;

/// Sends each frame to the guest that has its destination address, a burst for each guest.
class GuestSwitch final : public FrameSink {
 public:
  explicit GuestSwitch(std::deque<GuestNic>& nics) : nics_(nics) {}

  std::size_t send_frames(std::size_t /*queue_hint*/, std::span<const Frame> frames) override {
    thread_local std::vector<std::vector<Frame>> bursts(nics_.size());
    for (const Frame& frame : frames) {
      const auto& ip = view_header<Ipv4Header>(frame.data + sizeof(EthernetHeader));
      bursts.at(ip.destination.get() - get_guest_address(0).get_value()).push_back(frame);
    }
    std::size_t drop_count = 0;
    for (std::size_t index = 0; index < bursts.size(); ++index) {
      drop_count += bursts[index].empty() ? 0 : nics_[index].send_frames(0, bursts[index]);
      bursts[index].clear();
    }
    return drop_count;
  }

 private:
  std::deque<GuestNic>& nics_;
};

}  // namespace

Status run_plain_forwarder(const Options& options) {
  const std::string device =
      fmt::format("net_vhost0,client=1,queues={},iface={}", options.thread_count,
                  (options.directory / "nic").string());
  BLOCKNAT_RETURN_IF_ERROR(initialize_dpdk({device}));
  BLOCKNAT_ASSIGN_OR_RETURN(uplink_nic, open_dpdk_nic(device, 1500, options.thread_count));
  EventLoop loop;
  std::deque<GuestNic> nics;
  std::deque<ReadWatcher> watchers;
  for (std::uint32_t index = 0; index < options.guest_count; ++index) {
    BLOCKNAT_ASSIGN_OR_RETURN(socket, connect_socket(get_guest_socket(options, index)));
    GuestNic& nic = nics.emplace_back(std::move(socket.descriptor));
    watchers.emplace_back(loop, nic.get_socket(), [&] {
      if (!nic.handle_messages()) {
        loop.stop();
      }
    });
  }
  // Without the agent's maps, the thread passes every frame to a guest's TAP or an uplink's host.
  GuestSwitch guest_switch(nics);
  const ForwardingState state{.thread_count = options.thread_count,
                              .uplinks = {{.nic = uplink_nic.get(), .host = &guest_switch}}};
  const Guest guest{.tap = uplink_nic.get()};
  PacketThreads threads;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    BLOCKNAT_ASSIGN_OR_RETURN(thread, PacketThread::start(state, index, register_dpdk_thread));
    threads.add_thread(std::move(thread));
  }
  {
    const PacketThreads::Pause pause(threads);
    threads.add_nic({.nic = uplink_nic.get(), .uplink = state.uplinks.data()}, 0);
    for (std::size_t index = 0; index < nics.size(); ++index) {
      threads.add_nic({.nic = &nics[index], .guest = &guest}, index % options.thread_count);
    }
  }
  loop.run();
  return {};
}

}  // namespace blocknat::bench
