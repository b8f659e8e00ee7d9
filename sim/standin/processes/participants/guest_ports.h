#pragma once

#include <memory>
#include <span>

#include "sim/standin/processes/run_context.h"
#include "sim/standin/traffic/tagged_packet.h"

namespace blocknat::sim {

/// The network interfaces of one worker's VMs. Each packet path has an implementation.
class GuestPorts : public PacketSink {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;
    /// `bytes` should be an IPv4 packet with complete checksums. It may call send_packet.
    virtual void receive_packet(std::uint32_t vm, std::span<const std::uint8_t> bytes) = 0;
  };

  /// Returns a descriptor that is readable while packets are queued.
  virtual int get_descriptor() const = 0;
  /// Passes queued packets to `receiver`, and returns true if none is left.
  virtual bool receive_packets(Receiver& receiver) = 0;
  /// Sends the packets that send_packet has queued.
  virtual void flush_packets() = 0;
  /// Sends the later packets of `vm` to `host`. Only plans for the datagram path have migrations.
  virtual void migrate_vm(std::uint32_t /*vm*/, std::uint32_t /*host*/) {}
  /// Returns the CPU time, since the previous call, that the calling thread spent on work that a
  /// hypervisor does for a real guest.
  virtual Duration take_hypervisor_time() { return {}; }
};

inline Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

Result<std::unique_ptr<GuestPorts>> open_datagram_ports(const RunContext& context,
                                                        std::uint32_t worker_index);
Result<std::unique_ptr<GuestPorts>> open_tap_ports(const RunContext& context,
                                                   std::uint32_t worker_index);
Result<std::unique_ptr<GuestPorts>> open_vhost_user_ports(const RunContext& context,
                                                          std::uint32_t worker_index);

}  // namespace blocknat::sim
