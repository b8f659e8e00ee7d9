#include "fastpath/agent/upcall_ring.h"

#include <bpf/libbpf.h>

#include <algorithm>

namespace blocknat::fastpath {
namespace {

constexpr std::size_t kBatchSize = 256;

}  // namespace

UpcallRing::UpcallRing(std::uint64_t& wakeup_request)
    : wakeup_request_(wakeup_request), arena_(kBatchSize * kMaxUpcallFrameSize) {
  wakeup_request_ = 1;
}

Result<std::unique_ptr<UpcallRing>> UpcallRing::open(const BpfObject& object) {
  std::unique_ptr<UpcallRing> ring(
      new UpcallRing(object.get_array<std::uint64_t>("wakeup_request").front()));
  const auto handle_record = [](void* self, void* data, std::size_t size) {
    return static_cast<UpcallRing*>(self)->add_record(
               {static_cast<const std::uint8_t*>(data), size})
               ? 0
               : -1;
  };
  ring->ring_ = {
      ring_buffer__new(object.get_map_descriptor("upcalls"), handle_record, ring.get(), nullptr),
      ring_buffer__free};
  if (!ring->ring_) {
    return make_system_error("cannot map the BPF ring buffer");
  }
  return ring;
}

UpcallBatch& UpcallRing::receive_batch() {
  arena_.clear();
  batch_.closures.clear();
  batch_.frames.clear();
  batch_.is_full = ring_buffer__consume(ring_.get()) < 0;
  // A record that was reserved before this store keeps the descriptor readable.
  wakeup_request_ = 1;
  return batch_;
}

bool UpcallRing::add_record(std::span<const std::uint8_t> record) {
  if (record.size() == sizeof(ClosureUpcall)) {
    if (const auto [index] = view_header<ClosureUpcall>(record.data()); index >= kFirstEntryIndex) {
      batch_.closures.push_back(index);
    }
  } else {
    const auto& upcall = view_header<FrameUpcall>(record.data());
    batch_.frames.push_back({upcall.port_handle, arena_.allocate(upcall.frame_size)});
    std::ranges::copy(record.subspan(sizeof upcall, upcall.frame_size),
                      batch_.frames.back().bytes.begin());
  }
  return batch_.closures.size() + batch_.frames.size() < kBatchSize;
}

}  // namespace blocknat::fastpath
