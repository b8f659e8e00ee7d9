#include "history/change_search.h"

#include <boost/circular_buffer.hpp>
#include <map>
#include <span>

#include "history/segment.h"
#include "protocol/history.pb.h"
#include "protocol/log.pb.h"
#include "state/resources/resource_kind.h"

namespace blocknat::history {
namespace {

/// No further segment is opened after this many bytes.
constexpr std::uintmax_t kSearchBudgetBytes = 96 << 20;

using ChangeBuffer = boost::circular_buffer_space_optimized<RecordedChange>;

void match_changes(const proto::HistoryRecord& record, const Revision& revision,
                   const ChangeQuery& query, ChangeBuffer& matches) {
  for (int index = 0; index < record.resource_changes_size(); ++index) {
    const proto::ResourceChangeSet& change_set = record.resource_changes(index);
    const ChangeSetId id{revision.epoch, revision.sequence, index};
    const std::string& actor = change_set.actor();
    if (!query.id.value_or(id).matches_id(id) ||
        (!query.actor.empty() && actor != query.actor && !actor.ends_with("/" + query.actor))) {
      continue;
    }
    for (const proto::ResourceChange& change : change_set.changes()) {
      if (query.name.empty() || get_change_target(change).name() == query.name) {
        matches.push_back(
            {.id = id, .time_unix_ms = record.time_unix_ms(), .actor = actor, .change = change});
      }
    }
  }
}

/// Fills in RecordedChange::previous, which is in the snapshot or an earlier record of the segment.
class PreviousVersionFinder {
 public:
  explicit PreviousVersionFinder(std::span<RecordedChange> changes) {
    for (RecordedChange& recorded : changes) {
      const proto::ResourceReference target = get_change_target(recorded.change);
      const std::uint64_t generation =
          target.generation() - (recorded.change.has_deletion() ? 0 : 1);
      if (generation != 0 || recorded.change.has_settings()) {
        pending_[{target.kind(), target.uid(), generation}] = &recorded;
      }
    }
  }

  void search_segment(const SegmentFile& file) {
    if (pending_.empty()) {
      return;
    }
    auto reader = SegmentReader::open(file.path);
    google::protobuf::Arena arena;
    auto& snapshot = *google::protobuf::Arena::CreateMessage<proto::Snapshot>(&arena);
    if (!reader || !parse_payload(reader->get_frame(), snapshot)) {
      return;
    }
    proto::ResourceChange settings;
    *settings.mutable_settings() = snapshot.resources().settings();
    offer_version(settings);
    offer_resources(snapshot.resources().borders());
    offer_resources(snapshot.resources().hosts());
    offer_resources(snapshot.resources().gateways());
    offer_resources(snapshot.resources().vms());
    offer_resources(snapshot.resources().tenants());
    offer_resources(snapshot.resources().vm_limits());
    offer_resources(snapshot.resources().address_pools());
    for (proto::HistoryRecord record; !pending_.empty() && reader->advance_frame() &&
                                      parse_payload(reader->get_frame(), record);) {
      for (const proto::ResourceChangeSet& change_set : record.resource_changes()) {
        for (const proto::ResourceChange& change : change_set.changes()) {
          offer_version(change);
        }
      }
    }
  }

 private:
  template <typename Resource>
  void offer_resources(const google::protobuf::RepeatedPtrField<Resource>& resources) {
    for (const Resource& resource : resources) {
      if (pending_.contains(
              {ResourceTraits<Resource>::kKind, resource.uid(), resource.generation()})) {
        proto::ResourceChange version;
        ResourceTraits<Resource>::select_field(version) = resource;
        offer_version(version);
      }
    }
  }

  void offer_version(const proto::ResourceChange& version) {
    const proto::ResourceReference target = get_change_target(version);
    const auto entry = pending_.find({target.kind(), target.uid(), target.generation()});
    if (entry != pending_.end() && !version.has_deletion()) {
      entry->second->previous = version;
      pending_.erase(entry);
    }
  }

  /// By the kind, UID and generation of the missing version.
  std::map<std::tuple<proto::ResourceKind, std::uint64_t, std::uint64_t>, RecordedChange*> pending_;
};

/// Reads to the end of the segment, and appends its newest matches to `result`.
void search_segment(SegmentReader& reader, const ChangeQuery& query, ChangeSearchResult& result) {
  ChangeBuffer matches(query.limit - result.changes.size());
  for (proto::HistoryRecord record; reader.advance_frame();) {
    if (!parse_payload(reader.get_frame(), record)) {
      result.has_gap = true;
    } else if (record.time_unix_ms() <= query.end_unix_ms) {
      match_changes(record, reader.get_frame().revision, query, matches);
    }
  }
  result.changes.insert(result.changes.end(), matches.rbegin(), matches.rend());
}

}  // namespace

ChangeSearchResult search_changes(const std::filesystem::path& directory,
                                  const ChangeQuery& query) {
  std::vector<SegmentFile> files = list_segments(directory);
  // One segment past the end is kept, because its first revision shows whether there is a gap.
  while (files.size() > 1 && files[files.size() - 2].start_unix_ms > query.end_unix_ms) {
    files.pop_back();
  }
  ChangeSearchResult result;
  std::optional<Revision> expected_revision;
  SearchBudget budget(kSearchBudgetBytes);
  for (std::size_t count = 0; count < files.size() && result.changes.size() < query.limit;
       ++count) {
    if (budget.is_exhausted()) {
      result.search_start_unix_ms = files[files.size() - count].start_unix_ms;
      return result;
    }
    const SegmentFile& file = files[files.size() - 1 - count];
    // A search that continues from `search_start_unix_ms` must get further.
    if (file.start_unix_ms < query.end_unix_ms) {
      budget.add_segment(file);
    }
    auto reader = SegmentReader::open(file.path);
    if (!reader) {
      result.has_gap = true;
      continue;
    }
    const Revision first_revision = reader->get_frame().revision;
    const std::size_t previous_count = result.changes.size();
    search_segment(*reader, query, result);
    PreviousVersionFinder(std::span(result.changes).subspan(previous_count)).search_segment(file);
    if (query.id && query.id->epoch != 0 && !result.changes.empty()) {
      return result;
    }
    result.has_gap |= expected_revision && reader->get_frame().revision != *expected_revision;
    expected_revision = first_revision;
  }
  // The log's first entry is a takeover, which changes no resource.
  result.has_gap |= result.changes.size() < query.limit &&
                    (!expected_revision || expected_revision->sequence > 1);
  return result;
}

}  // namespace blocknat::history
