// The parts of Forwarder that both directions share.

#include "vhost_path/forwarding/forwarder.h"

#include "io/time_namespace.h"

namespace blocknat::vhost_path {

Forwarder::Forwarder(const ForwardingState& state, FrameCounters& counters,
                     std::size_t thread_index, std::uint64_t seed)
    : state_(state),
      maps_(*state.maps),
      counters_(counters),
      thread_index_(thread_index),
      random_(seed),
      uplink_queues_(state.uplinks.size()) {}

void Forwarder::start_round(MonotonicTime current_time) {
  ++round_number_;
  round_time_ = current_time;
  context_.time_ns = current_time.time_since_epoch().count();
  egress_deadline_ = Duration(flow::load_shared(maps_.settings.egress_deadline_ns));
  if (egress_deadline_ != 0s && get_boot_time() >= egress_deadline_) {
    egress_deadline_ = {};
  }
}

void Forwarder::count_logged_packet(flow::Direction direction, std::uint32_t length) {
  // Each flow costs a system call, so this bounds the thread's pause to about a millisecond.
  constexpr std::size_t kMaxFlowCount = 1024;
  flow_counts_[flow::make_count_key(context_.view->state->vm_id, context_.flow)] +=
      flow::make_counts(direction, 1, length);
  if (flow_counts_.size() == kMaxFlowCount) {
    report_flow_counts();
  }
}

void Forwarder::report_flow_counts() {
  for (const auto& [key, counts] : flow_counts_) {
    maps_.submit_flow_counts({key, counts});
  }
  flow_counts_.clear();
}

void Forwarder::report_counts() {
  report_flow_counts();
  if (const auto& [outbound, inbound] = unreported_counts_.traffic;
      outbound.packets + inbound.packets != 0) {
    maps_.add_counts(std::exchange(unreported_counts_, {}));
  }
}

void Forwarder::refresh_views() {
  for (const std::unique_ptr<VmView>& view : views_) {
    if (view) {
      view->load_port(state_, round_number_);
    }
  }
}

void Forwarder::send_to_host(FrameSink& host, std::span<const Frame> parts) {
  const bool is_sent = host.send_frames(thread_index_, parts) == 0;
  ++counters_[is_sent ? FrameCounter::ToHost : FrameCounter::HostRefused];
}

void Forwarder::send_to_guest(const Guest& guest, std::span<const Frame> frames) {
  counters_[FrameCounter::GuestQueueFull] +=
      guest.nic->send_frames(guest.get_queue_hint(thread_index_, state_.thread_count), frames);
}

}  // namespace blocknat::vhost_path
