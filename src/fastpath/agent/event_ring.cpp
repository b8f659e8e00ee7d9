#include "fastpath/agent/event_ring.h"

#include <bpf/libbpf.h>

namespace blocknat::fastpath {

Result<std::unique_ptr<EventRing>> EventRing::open(const BpfMap& map) {
  const auto handle_record = [](void* context, void* data, std::size_t size) {
    constexpr std::size_t kMaxBatchSize = 8192;
    EventRing& self = *static_cast<EventRing*>(context);
    if (size == sizeof(FlowEventRecord)) {
      (*self.handle_flow_event_)(*static_cast<const FlowEventRecord*>(data));
    } else {
      self.has_signal_ = true;
    }
    return ++self.record_count_ < kMaxBatchSize ? 0 : -1;
  };
  std::unique_ptr<EventRing> ring(new EventRing(map));
  ring->ring_ = {ring_buffer__new(map.get_descriptor(), handle_record, ring.get(), nullptr),
                 ring_buffer__free};
  if (!ring->ring_) {
    return make_system_error("cannot map the BPF ring buffer");
  }
  return ring;
}

bool EventRing::read_records(const FlowEventHandler& handle_flow_event) {
  handle_flow_event_ = &handle_flow_event;
  record_count_ = 0;
  ring_buffer__consume(ring_.get());
  return std::exchange(has_signal_, false);
}

}  // namespace blocknat::fastpath
