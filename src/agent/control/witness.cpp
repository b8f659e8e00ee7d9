#include "agent/control/witness.h"

#include <algorithm>
#include <utility>

#include "state/revision.h"

namespace blocknat::agent {
namespace {

/// The clock value wraps after 49 days, and a border repeats it within seconds.
constexpr Duration kMaxClockAge = 1h;

std::uint32_t to_clock_value(MonotonicTime time) {
  return static_cast<std::uint32_t>(to_milliseconds(time.time_since_epoch()));
}

}  // namespace

bool Witness::raise_marker(tunnel::LogPosition marker) {
  return std::exchange(marker_, std::max(marker_, marker)) < marker;
}

tunnel::WitnessReply Witness::answer_query(const tunnel::WitnessQuery& query,
                                           MonotonicTime current_time) {
  const MonotonicTime reply_time = std::chrono::floor<std::chrono::milliseconds>(current_time);
  const Duration age = (to_clock_value(current_time) - query.witness_clock) * 1ms;
  if (query.is_forwarding && query.witness_clock != 0 && age < kMaxClockAge && first_reply_time_ &&
      reply_time - age >= *first_reply_time_) {
    contact_time_ = std::max(contact_time_, std::optional(reply_time - age));
  }
  first_reply_time_ = first_reply_time_.value_or(reply_time);
  return {.host_id = query.host_id,
          .token = query.token,
          .marker = marker_,
          .witness_clock = to_clock_value(current_time),
          .contact_age = contact_time_ && *contact_time_ <= current_time
                             ? current_time - *contact_time_
                             : tunnel::WitnessReply::kMaxContactAge};
}

bool Witness::has_unsaved_contact() const {
  return contact_time_ && saved_contact_time_ < *contact_time_ - 1s;
}

void Witness::export_state(proto::HandoverHost& state) {
  if (contact_time_) {
    state.set_witness_contact_time_ns(contact_time_->time_since_epoch() / 1ns);
  }
  saved_contact_time_ = contact_time_;
  *state.mutable_witness_marker() = to_proto({marker_.epoch, marker_.sequence});
}

void Witness::import_state(const proto::HandoverHost& state) {
  if (state.has_witness_contact_time_ns()) {
    contact_time_ = MonotonicTime(state.witness_contact_time_ns() * 1ns);
  }
  // A predecessor without a marker has attested none since it registered.
  raise_marker(
      from_proto(state.has_witness_marker() ? state.witness_marker() : state.view().revision())
          .get_position());
}

}  // namespace blocknat::agent
