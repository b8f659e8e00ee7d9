#include "agent/control/long_hold_reporter.h"

#include "state/long_hold_ledger.h"

namespace blocknat::agent {
namespace {

constexpr std::size_t kMaxHoldsPerBatch = 2048;
/// Bounds a host's log records. A full batch is followed at once.
constexpr Duration kMinBatchInterval = 250ms;

void append_long_holds(const LongHoldSet& holds, MonotonicTime start_time,
                       LongHoldMessages& messages) {
  for (const LongHold& hold : holds.list_holds()) {
    append_long_hold(hold, start_time.time_since_epoch(), messages);
  }
}

}  // namespace

void LongHoldReporter::import_lease(const proto::Lease& lease, MonotonicTime current_time) {
  if (lease.lease_id() <= last_imported_lease_id_) {
    return;
  }
  last_imported_lease_id_ = lease.lease_id();
  // The log has refused any hold on these ports that was reported while the host lacked them.
  nat::LongHoldTable& table = translator_.get_long_holds();
  table.get_holds().visit_holds(
      {Ipv4Address(lease.address()), static_cast<std::uint16_t>(lease.first_port())},
      lease.port_count(), [&](const LongHold& hold) {
        table.request_report(hold);
        encoded_version_ = {};
      });
  translator_.import_long_holds(decode_valid_holds(lease.long_holds()), current_time);
}

void LongHoldReporter::report_all_holds() {
  nat::LongHoldTable& table = translator_.get_long_holds();
  for (const LongHold& hold : table.get_holds().list_holds()) {
    table.request_report(hold);
  }
  // Another history may have issued other lease IDs.
  last_imported_lease_id_ = 0;
  encoded_version_ = {};
}

bool LongHoldReporter::collect_holds(MonotonicTime current_time) {
  nat::LongHoldTable& table = translator_.get_long_holds();
  if (batch_id_ != 0 || table.get_unreported_holds().is_empty() ||
      current_time < next_batch_time_) {
    return false;
  }
  table.start_batch(kMaxHoldsPerBatch);
  batch_id_ = random_() | 1;
  next_batch_time_ = current_time + (table.get_unreported_holds().is_empty() ? kMinBatchInterval
                                                                             : Duration::zero());
  return true;
}

void LongHoldReporter::fill_report(proto::AgentReport& report, MonotonicTime current_time) const {
  if (batch_id_ != 0) {
    report.set_long_hold_batch_id(batch_id_);
    append_long_holds(translator_.get_long_holds().get_batch(), current_time,
                      *report.mutable_long_holds());
  }
}

void LongHoldReporter::confirm_batch(std::uint64_t batch_id) {
  if (batch_id_ != 0 && batch_id == batch_id_) {
    batch_id_ = 0;
    ++confirmed_batch_count_;
    translator_.get_long_holds().confirm_batch();
  }
}

void LongHoldReporter::export_state(proto::HandoverHost& state) {
  const nat::LongHoldTable& table = translator_.get_long_holds();
  if (const std::pair version(table.get_version(), confirmed_batch_count_);
      std::exchange(encoded_version_, version) != version) {
    proto::HandoverLongHolds holds;
    const MonotonicTime start_time = translator_.get_current_time();
    append_long_holds(table.get_holds(), start_time, *holds.mutable_holds());
    append_long_holds(table.get_unreported_holds(), start_time, *holds.mutable_unconfirmed_holds());
    append_long_holds(table.get_batch(), start_time, *holds.mutable_unconfirmed_holds());
    holds.set_start_time_ns(start_time.time_since_epoch().count());
    encoded_holds_ = holds.holds().empty() ? std::string() : holds.SerializeAsString();
  }
  state.set_long_holds(encoded_holds_);
  state.set_last_imported_lease_id(last_imported_lease_id_);
}

void LongHoldReporter::import_state(const proto::HandoverHost& state, MonotonicTime current_time) {
  proto::HandoverLongHolds holds;
  if (!holds.ParseFromString(state.long_holds())) {
    return;
  }
  last_imported_lease_id_ = state.last_imported_lease_id();
  const MonotonicTime start_time =
      std::clamp(MonotonicTime(Duration(holds.start_time_ns())), MonotonicTime(), current_time);
  translator_.import_long_holds(decode_valid_holds(holds.holds()), start_time);
  for (LongHold hold : decode_valid_holds(holds.unconfirmed_holds())) {
    hold.end_time += start_time.time_since_epoch();
    translator_.get_long_holds().request_report(hold);
  }
}

}  // namespace blocknat::agent
