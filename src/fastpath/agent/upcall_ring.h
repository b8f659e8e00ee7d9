#pragma once

#include <atomic>
#include <vector>

#include "agent/nat/types/offload.h"
#include "base/result.h"
#include "fastpath/bpf/agent_maps.h"
#include "fastpath/bpf_object.h"
#include "io/device/packet_arena.h"

struct ring_buffer;

namespace blocknat::fastpath {

struct VmFrame {
  std::uint64_t port_handle = 0;
  std::span<std::uint8_t> bytes;
};

struct UpcallBatch {
  std::vector<nat::OffloadHandle> closures;
  std::vector<VmFrame> frames;
  /// More records may be queued.
  bool is_full = false;
};

/// Reads the records that the agent's programs queue for the daemon, without system calls.
class UpcallRing {
 public:
  static Result<std::unique_ptr<UpcallRing>> open(const BpfObject& object);

  /// Returns a bounded batch, which the caller may modify until the next call.
  UpcallBatch& receive_batch();

 private:
  explicit UpcallRing(std::uint64_t& wakeup_request);
  /// Returns false if the batch is full afterwards.
  bool add_record(std::span<const std::uint8_t> record);

  std::shared_ptr<ring_buffer> ring_;
  std::atomic_ref<std::uint64_t> wakeup_request_;
  PacketArena arena_;
  UpcallBatch batch_;
};

}  // namespace blocknat::fastpath
