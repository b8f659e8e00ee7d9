#include "controller/nodes/border_directory.h"

#include <algorithm>

namespace blocknat::controller {
namespace {

constexpr std::size_t kMaxBorderCount = 256;

}  // namespace

const BorderRecord* BorderDirectory::record_report(SessionId session_id, const std::string& name,
                                                   const proto::BorderReport& report,
                                                   MonotonicTime current_time) {
  if (report.boot_id() == 0 || (records_.size() >= kMaxBorderCount && !records_.contains(name))) {
    return nullptr;
  }
  BorderRecord& record = records_[name];
  if (report.boot_id() != record.report.boot_id()) {
    record = {};
  } else if (report.report_sequence() <= record.report.report_sequence()) {
    return nullptr;
  }
  record.session_id = session_id;
  record.report_time = current_time;
  record.report = report;
  if (report.has_liveness()) {
    record.report.clear_liveness();
    if (!record.has_recent_liveness(current_time)) {
      record.liveness_start_time = current_time;
    }
    if (record.has_liveness_gap(0s, current_time)) {
      record.liveness_gap_end_time = current_time;
    }
    record.liveness_time = current_time;
    const auto& border_ids = report.liveness().heard_border_ids();
    record.heard_border_ids.assign(border_ids.begin(), border_ids.end());
  }
  return &record;
}

void BorderDirectory::handle_session_closed(SessionId session_id) {
  for (auto& [name, record] : records_) {
    if (record.session_id == session_id) {
      record.session_id = 0;
    }
  }
}

void BorderDirectory::remove_departed_borders(const ClusterState& state,
                                              MonotonicTime current_time) {
  std::erase_if(records_, [&](const auto& entry) {
    return !entry.second.is_heard(current_time) &&
           state.find_member_border(entry.first) == nullptr &&
           state.get_resources().get_borders().find_by_name(entry.first) == nullptr;
  });
}

const BorderRecord* BorderDirectory::find_record(const std::string& name) const {
  const auto iterator = records_.find(name);
  return iterator == records_.end() ? nullptr : &iterator->second;
}

const BorderRecord* BorderDirectory::find_heard_record(const std::string& name,
                                                       MonotonicTime current_time) const {
  const BorderRecord* record = find_record(name);
  return record != nullptr && record->is_heard(current_time) ? record : nullptr;
}

bool BorderDirectory::is_heard_by_other_border(const proto::Border& border,
                                               MonotonicTime current_time) const {
  return std::ranges::any_of(records_, [&](const auto& entry) {
    return entry.first != border.name() && entry.second.has_recent_liveness(current_time) &&
           std::ranges::count(entry.second.heard_border_ids, border.uid()) != 0;
  });
}

Duration get_border_lag(const LogReplica& log, const BorderRecord& border,
                        MonotonicTime current_time) {
  const std::uint64_t sequence =
      log.get_shared_sequence(from_proto(border.report.applied_revision()));
  const RetainedEntry* entry = log.find_first_entry_after(sequence);
  return entry != nullptr ? current_time - entry->commit_time : Duration::zero();
}

}  // namespace blocknat::controller
