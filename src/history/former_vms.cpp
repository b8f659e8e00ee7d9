#include "history/former_vms.h"

#include <spdlog/spdlog.h>

#include "history/port_tracker.h"

namespace blocknat::history {
namespace {

/// No further segment is opened after this many bytes, which bounds the time of a lookup.
constexpr std::uintmax_t kSearchBudgetBytes = 64 << 20;

/// Returns whether the port has at most one possible VM, and `match` already describes it.
bool has_owner(const LeaseMatch& match) {
  return match.owner_id &&
         (!match.owner_id->is_valid() || !match.candidate_vms.empty() || !match.former_vms.empty());
}

/// Returns the match of the tracker's current lease, or nullptr.
LeaseMatch* find_match(const PortTracker& tracker, LeaseMatches& matches) {
  const PortLease* lease = tracker.get_lease();
  const auto match = lease != nullptr ? matches.find(lease->lease_id) : matches.end();
  return match == matches.end() ? nullptr : &match->second;
}

/// Records the VMs that could use the tracker's current lease until `unix_ms`.
void record_former_vms(const PortTracker& tracker, std::int64_t unix_ms, LeaseMatches& matches) {
  LeaseMatch* match = find_match(tracker, matches);
  if (match == nullptr) {
    return;
  }
  for (const proto::Vm* vm :
       list_lease_vms(tracker.get_resources(), *tracker.get_lease(), tracker.get_port())) {
    if (match->candidate_vms.contains(vm->attachment_id())) {
      continue;
    }
    FormerVm& former = match->former_vms[vm->attachment_id()];
    if (former.vm.uid() == 0) {
      former.vm = *vm;
    }
    former.end_unix_ms = std::max(former.end_unix_ms, unix_ms);
  }
}

/// Returns the match whose lease was granted before the segment's start, or nullptr.
Result<LeaseMatch*> search_segment(const SegmentFile& file, const LookupQuery& query,
                                   LeaseMatches& matches) {
  BLOCKNAT_ASSIGN_OR_RETURN(reader, SegmentReader::open(file.path));
  PortTracker tracker(query.endpoint, list_holders(matches));
  BLOCKNAT_RETURN_IF_ERROR(tracker.load_snapshot(reader.get_frame()));
  LeaseMatch* initial_match = find_match(tracker, matches);
  std::int64_t unix_ms = file.start_unix_ms;
  for (proto::HistoryRecord record; reader.advance_frame() &&
                                    parse_payload(reader.get_frame(), record) &&
                                    record.time_unix_ms() <= query.start_unix_ms;) {
    unix_ms = record.time_unix_ms();
    if (!record.resource_changes().empty()) {
      record_former_vms(tracker, unix_ms, matches);
    }
    tracker.apply_record(record);
  }
  record_former_vms(tracker, unix_ms, matches);
  return initial_match;
}

}  // namespace

void find_former_vms(const std::filesystem::path& directory, const LookupQuery& query,
                     LeaseMatches& matches) {
  if (std::ranges::all_of(matches, [](const auto& entry) { return has_owner(entry.second); })) {
    return;
  }
  std::vector<SegmentFile> files = list_segments(directory);
  std::erase_if(files, [&](const auto& file) { return file.start_unix_ms > query.start_unix_ms; });
  // The match whose grant is older than every segment read so far.
  LeaseMatch* incomplete_match = &matches.begin()->second;
  std::int64_t search_start_unix_ms = query.start_unix_ms;
  for (SearchBudget budget(kSearchBudgetBytes);
       incomplete_match != nullptr && !files.empty() && !budget.is_exhausted(); files.pop_back()) {
    const Result<LeaseMatch*> initial_match = search_segment(files.back(), query, matches);
    if (!initial_match) {
      spdlog::warn("cannot replay {}: {}", files.back().path.string(),
                   initial_match.error().message);
      break;
    }
    incomplete_match = *initial_match;
    search_start_unix_ms = files.back().start_unix_ms;
    budget.add_segment(files.back());
  }
  if (incomplete_match != nullptr && !has_owner(*incomplete_match)) {
    incomplete_match->search_start_unix_ms = search_start_unix_ms;
  }
}

}  // namespace blocknat::history
