#include "agent/control/registration.h"

#include <algorithm>

namespace blocknat::agent {
namespace {

std::uint64_t draw_nonce(Random& random) {
  return random() | 1U;
}

}  // namespace

Registration::Registration(std::uint64_t seed, std::vector<std::uint64_t> dead_process_nonces)
    : random_(seed),
      dead_process_nonces_(std::move(dead_process_nonces)),
      process_nonce_(draw_nonce(random_)) {}

Registration::Change Registration::observe_view(const HostView& view, MonotonicTime current_time) {
  const bool is_owner = view.get_process_nonce() == process_nonce_;
  if (is_owner && !is_registered()) {
    incarnation_ = view.get_incarnation();
    expected_incarnation_.reset();
    return Change::Registered;
  }
  if (is_owner && view.get_incarnation() == incarnation_) {
    return Change::None;
  }
  predecessor_nonce_ = view.get_process_nonce();
  expected_incarnation_.reset();
  if (view.get_config().has_host()) {
    expected_incarnation_ = view.get_incarnation();
  }
  if (!is_registered()) {
    return Change::None;
  }
  if (!is_owner && predecessor_nonce_ != 0 && view.get_incarnation() > incarnation_) {
    earliest_request_time_ = current_time + kSupersededBackoff;
  }
  incarnation_ = 0;
  process_nonce_ = draw_nonce(random_);
  return Change::Superseded;
}

void Registration::fill_report(proto::AgentReport& report, MonotonicTime current_time) {
  report.set_process_nonce(process_nonce_);
  report.set_report_sequence(++report_sequence_);
  report.set_incarnation(incarnation_);
  if (!is_requesting(current_time)) {
    return;
  }
  report.set_expected_incarnation(*expected_incarnation_);
  if (std::ranges::count(dead_process_nonces_, predecessor_nonce_) > 0) {
    report.set_dead_process_nonce(predecessor_nonce_);
  }
}

bool Registration::is_requesting(MonotonicTime current_time) const {
  return expected_incarnation_ && current_time >= earliest_request_time_;
}

void Registration::export_state(proto::HandoverHost& state) const {
  state.set_process_nonce(process_nonce_);
  state.set_incarnation(incarnation_);
  state.set_report_sequence(report_sequence_);
}

void Registration::import_state(const proto::HandoverHost& state) {
  process_nonce_ = state.process_nonce();
  incarnation_ = state.incarnation();
  // The predecessor has sent further reports since it saved `state`.
  constexpr std::uint64_t kMaxUnsavedReportCount = std::uint64_t{1} << 36U;
  report_sequence_ = state.report_sequence() + kMaxUnsavedReportCount;
  std::erase(dead_process_nonces_, process_nonce_);
}

}  // namespace blocknat::agent
