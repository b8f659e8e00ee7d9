#include "border/forwarding/shared_state.h"

#include <algorithm>

namespace blocknat::border {

void SharedState::publish_view(ForwardingView view) {
  const std::scoped_lock lock(mutex_);
  if (view != view_) {
    std::swap(view_, view);
    view_version_.fetch_add(1, std::memory_order_release);
  }
}

void SharedState::refresh_view(ForwardingView& view, std::uint64_t& version) const {
  if (view_version_.load(std::memory_order_acquire) != version) {
    const std::scoped_lock lock(mutex_);
    view = view_;
    version = view_version_.load(std::memory_order_relaxed);
  }
}

void SharedState::record_probe(const tunnel::Probe& probe) {
  const std::scoped_lock lock(mutex_);
  heard_hosts_.insert(probe.host_id);
  if (probe.revision > observations_.probed_revision ||
      (probe.revision == observations_.probed_revision && probe.revision_hash != 0)) {
    observations_.probed_revision = probe.revision;
    observations_.probed_revision_hash = probe.revision_hash;
  }
}

void SharedState::start_echo_round(std::uint32_t echo_count, bool is_kernel_round) {
  const std::scoped_lock lock(mutex_);
  is_kernel_round_ = is_kernel_round;
  (is_kernel_round_ ? kernel_echo_window_ : echo_window_).start_round(echo_count);
}

void SharedState::record_echo(HostId host_id) {
  const std::scoped_lock lock(mutex_);
  // An agent without a kernel program answers a kernel round itself.
  (is_kernel_round_ ? kernel_echo_window_ : echo_window_).record_answer(host_id);
  observations_.last_echo_host_id = host_id;
}

std::uint32_t SharedState::finish_echo_round() {
  const std::scoped_lock lock(mutex_);
  observations_.reach_percent = echo_window_.finish_round();
  if (is_most_hosts(observations_.reach_percent)) {
    kernel_echo_window_ = {};
  }
  observations_.kernel_reach_percent = kernel_echo_window_.finish_round();
  return echo_window_.needs_samples() ? observations_.reach_percent
                                      : echo_window_.get_answered_percent(1);
}

HostObservations SharedState::get_observations() const {
  const std::scoped_lock lock(mutex_);
  return observations_;
}

std::vector<HostId> SharedState::take_heard_hosts() {
  return take_hosts(heard_hosts_);
}

void SharedState::request_kernel_echo(HostId host_id) {
  const std::scoped_lock lock(mutex_);
  kernel_echo_requests_.insert(host_id);
}

std::vector<HostId> SharedState::take_kernel_echo_requests(MonotonicTime current_time) {
  std::vector<HostId> host_ids = take_hosts(kernel_echo_requests_);
  const std::scoped_lock lock(mutex_);
  erase_if(kernel_echo_deadlines_, [&](const auto& entry) { return current_time >= entry.second; });
  for (const HostId host_id : host_ids) {
    kernel_echo_deadlines_[host_id] = current_time + kKernelEchoTimeout;
  }
  return host_ids;
}

void SharedState::record_kernel_echo(HostId host_id) {
  const std::scoped_lock lock(mutex_);
  if (kernel_echo_deadlines_.erase(host_id) != 0) {
    forwarding_hosts_.insert(host_id);
  } else {
    kernel_echo_window_.record_answer(host_id);
  }
}

std::vector<HostId> SharedState::take_forwarding_hosts() {
  return take_hosts(forwarding_hosts_);
}

std::vector<HostId> SharedState::take_hosts(boost::unordered_flat_set<HostId>& hosts) {
  std::vector<HostId> host_ids;
  {
    const std::scoped_lock lock(mutex_);
    host_ids.assign(hosts.begin(), hosts.end());
    hosts.clear();
  }
  std::ranges::sort(host_ids);
  return host_ids;
}

void SharedState::record_path_check(Ipv4Address host_address, Endpoint peer,
                                    MonotonicTime current_time) {
  const std::scoped_lock lock(mutex_);
  relay_table_.record_check(host_address, peer, current_time);
}

void SharedState::end_relay(Ipv4Address host_address, Endpoint peer) {
  const std::scoped_lock lock(mutex_);
  relay_table_.end_relay(host_address, peer);
}

RelayMap SharedState::collect_relays(std::span<const Endpoint> forwarding_peers,
                                     MonotonicTime current_time) {
  const std::scoped_lock lock(mutex_);
  return relay_table_.collect_relays(forwarding_peers, current_time);
}

ReassemblyStatus SharedState::add_fragment(std::span<const std::uint8_t> fragment,
                                           MonotonicTime current_time,
                                           std::vector<std::uint8_t>& datagram) {
  const std::scoped_lock lock(reassembly_mutex_);
  return reassembler_.add_fragment(/*scope=*/0, fragment, current_time, datagram);
}

std::uint64_t SharedState::expire_fragments(MonotonicTime current_time) {
  const std::scoped_lock lock(reassembly_mutex_);
  reassembler_.discard_expired(current_time);
  const std::uint64_t discard_count = reassembler_.get_discarded_count();
  return discard_count - std::exchange(reported_discard_count_, discard_count);
}

}  // namespace blocknat::border
