#include "agent/paths/direct_egress.h"

#include <algorithm>
#include <utility>

namespace blocknat::agent {

tunnel::EgressRequest DirectEgress::make_request(HostId host_id, tunnel::LogPosition revision,
                                                 Duration boot_time) {
  request_token_ = random_();
  request_time_ = boot_time;
  return {host_id, request_token_, revision};
}

std::uint32_t DirectEgress::take_unanswered_count(std::uint64_t sent_count,
                                                  std::uint64_t received_count,
                                                  MonotonicTime current_time) {
  constexpr Duration kMaxInterval = 1500ms;
  // A total falls when a VM is deleted.
  const bool has_fallen = sent_count < sent_count_ || received_count < received_count_;
  const std::uint64_t new_sent_count = sent_count - std::exchange(sent_count_, sent_count);
  const std::uint64_t new_received_count =
      received_count - std::exchange(received_count_, received_count);
  const bool is_recent = current_time <= std::exchange(count_time_, current_time) + kMaxInterval;
  if (has_fallen || !is_recent || new_sent_count < new_received_count) {
    return 0;
  }
  return std::min<std::uint64_t>(new_sent_count - new_received_count, UINT32_MAX);
}

void DirectEgress::handle_permit(const tunnel::EgressPermit& permit) {
  if (request_token_ != 0 && permit.token == request_token_) {
    permit_deadline_ = request_time_ + tunnel::EgressPermit::kLifetime;
    probe_destination_ = permit.probe_destination;
  }
}

bool DirectEgress::collect_lost_probes(MonotonicTime current_time) {
  bool has_lost_accepted_address = false;
  for (auto& [public_address, address] : addresses_) {
    if (!address.token) {
      continue;
    }
    address.token.reset();
    has_lost_accepted_address |= accepted_addresses_.erase(public_address) != 0;
    address.failure_count = std::min(address.failure_count + 1, kMaxFailureCount);
    if (address.failure_count == kMaxFailureCount) {
      address.next_probe_time = current_time + kRejectedProbeInterval;
    }
  }
  return has_lost_accepted_address;
}

void DirectEgress::probe_addresses(HostId host_id, std::span<const Ipv4Address> addresses,
                                   const ProbeSender& send_probe, MonotonicTime current_time) {
  const auto is_gone = [&](Ipv4Address address) {
    return std::ranges::count(addresses, address) == 0;
  };
  std::erase_if(addresses_, [&](const auto& entry) { return is_gone(entry.first); });
  std::erase_if(accepted_addresses_, is_gone);
  const bool should_probe_all = collect_lost_probes(current_time);
  if (probe_destination_ == Ipv4Address()) {
    return;
  }
  if (!accepted_addresses_.empty()) {
    const auto next = accepted_addresses_.upper_bound(last_probed_address_);
    last_probed_address_ = next != accepted_addresses_.end() ? *next : *accepted_addresses_.begin();
  }
  for (const Ipv4Address source : addresses) {
    Address& address = addresses_[source];
    if (accepted_addresses_.contains(source) ? should_probe_all || source == last_probed_address_
                                             : current_time >= address.next_probe_time) {
      address.token = random_();
      address.missing_answer_count =
          send_probe({host_id, probe_destination_, *address.token}, source);
    }
  }
}

void DirectEgress::handle_probe_answer(const tunnel::AddressProbe& probe) {
  for (auto& [public_address, address] : addresses_) {
    if (address.token == probe.token && address.missing_answer_count-- == 1) {
      address = {};
      accepted_addresses_.insert(public_address);
    }
  }
}

void DirectEgress::discard_probe_results() {
  accepted_addresses_.clear();
  for (auto& [public_address, address] : addresses_) {
    address.token.reset();
    address.next_probe_time = {};
  }
}

std::size_t DirectEgress::count_rejected_addresses() const {
  return std::ranges::count_if(
      addresses_, [](const auto& entry) { return entry.second.failure_count == kMaxFailureCount; });
}

}  // namespace blocknat::agent
