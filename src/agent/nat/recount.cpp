#include "agent/nat/recount.h"

#include <algorithm>

namespace blocknat::nat {
namespace {

/// A UDP flow stays live long after its socket has closed.
constexpr std::int32_t kMaxActiveAgeMs = 10'000;

/// Moves `counter`, which had `value`, into the range from `min_value` to `max_value`. Returns true
/// if it was there.
bool clamp_counter(std::int32_t& counter, std::int32_t value, std::int64_t min_value,
                   std::int64_t max_value) {
  const std::int64_t correction = std::clamp<std::int64_t>(value, min_value, max_value) - value;
  if (correction != 0) {
    flow::add_shared(counter, correction);
  }
  return correction == 0;
}

}  // namespace

Recount::Counters Recount::load_counters() const {
  const flow::VmState& state = tables_.get_state();
  return {flow::load_shared(state.created_count), flow::load_shared(state.live_count),
          flow::load_shared(state.record_count)};
}

bool Recount::is_udp_count_outdated() const {
  constexpr std::int32_t kMinGrowth = 128;
  const Counters counters = load_counters();
  return counters.live_count - live_count_ >= kMinGrowth &&
         counters.record_count < 2 * flow::kMaxTrackedFlowCount;
}

void Recount::start_sweep() {
  start_ms_ = tables_.make_context().get_time_ms();
  found_udp_count_ = 0;
  initial_counters_ = load_counters();
  found_counters_ = {};
  // While flows move, one may be in both tables.
  found_tuple_counts_.assign(
      is_pending_ && !tables_.is_moving() ? tables_.get_current_buckets().size() : 0, 0);
  counts_used_ports_ = initial_counters_.live_count < flow::kMaxTrackedFlowCount;
  found_port_words_ = {};
  has_found_shared_port_ = false;
  for (std::uint32_t index = 0; index < flow::kUsedPortWordCount; ++index) {
    initial_port_words_[index] =
        flow::load_shared(flow::get_used_port_word(tables_.get_state(), index));
  }
}

void Recount::add_record(flow::Key key, flow::Control control) {
  const bool is_live = flow::is_live(control.state);
  if (is_live && counts_used_ports_ && flow::prefers_unused_port(key)) {
    const std::uint32_t index = flow::get_used_port_index(key);
    found_udp_count_ +=
        key.protocol == IpProtocol::Udp && control.get_age_ms(start_ms_) < kMaxActiveAgeMs;
    has_found_shared_port_ |= (found_port_words_[index / 64] >> index % 64 & 1) != 0;
    found_port_words_[index / 64] |= std::uint64_t{1} << index % 64;
  }
  if (!found_tuple_counts_.empty()) {
    ++found_counters_.record_count;
    found_counters_.live_count += is_live;
    const flow::KeyHash hash = flow::compute_destination_hash(key, tables_.get_state().hash_seed);
    found_tuple_counts_[hash.get_bucket_index(found_tuple_counts_.size())] += !key.is_dns();
  }
}

void Recount::finish_sweep() {
  udp_count_ = found_udp_count_;
  live_count_ = flow::load_shared(tables_.get_state().live_count);
  if (counts_used_ports_) {
    correct_used_ports();
  } else {
    flow::store_shared(tables_.get_state().may_share_ports, true);
  }
  if (tables_.get_total_bucket_count() == 0 ||
      (!found_tuple_counts_.empty() && correct_counters())) {
    is_pending_ = false;
  }
  found_tuple_counts_ = std::vector<std::int32_t>();
}

void Recount::correct_used_ports() const {
  for (std::uint32_t index = 0; index < flow::kUsedPortWordCount; ++index) {
    if (const std::uint64_t found = found_port_words_[index], initial = initial_port_words_[index];
        found != initial) {
      std::uint64_t& word = flow::get_used_port_word(tables_.get_state(), index);
      __sync_fetch_and_or(&word, found & ~initial);
      __sync_fetch_and_and(&word, found | ~initial);
    }
  }
  // The sweep may have missed a flow that opened meanwhile, also just before the store.
  flow::VmState& state = tables_.get_state();
  const auto has_new_flow = [&] {
    return flow::load_shared(state.created_count) != initial_counters_.created_count;
  };
  const bool was_set = flow::load_shared(state.may_share_ports);
  if (has_found_shared_port_ || (was_set && !has_new_flow())) {
    __atomic_store_n(&state.may_share_ports, has_found_shared_port_, __ATOMIC_SEQ_CST);
    if (has_new_flow()) {
      flow::store_shared(state.may_share_ports, true);
    }
  }
}

/// Kernel programs open and end flows during a sweep, so its counts only bound the true ones. The
/// next sweep undoes a correction for a change whose counter was about to follow.
bool Recount::correct_counters() const {
  flow::VmState& state = tables_.get_state();
  const Counters counters = load_counters();
  const auto opened_count =
      static_cast<std::int64_t>(counters.created_count - initial_counters_.created_count);
  const std::int64_t ended_count =
      std::max<std::int64_t>(opened_count + initial_counters_.live_count - counters.live_count, 0);
  const Counters& found = found_counters_;
  bool is_confirmed = counters == initial_counters_;
  const bool was_idle = is_confirmed;
  is_confirmed &= clamp_counter(state.live_count, counters.live_count,
                                std::max<std::int64_t>(found.live_count - ended_count, 0),
                                found.live_count + opened_count);
  is_confirmed &= clamp_counter(state.record_count, counters.record_count, found.record_count,
                                found.record_count + opened_count);
  for (std::size_t index = 0; was_idle && index < found_tuple_counts_.size(); ++index) {
    std::int32_t& counter = tables_.get_current_buckets()[index].destinations.tuple_count;
    is_confirmed &= clamp_counter(counter, flow::load_shared(counter), found_tuple_counts_[index],
                                  found_tuple_counts_[index]);
  }
  return is_confirmed;
}

}  // namespace blocknat::nat
