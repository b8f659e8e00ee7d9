#include "border/replication/recent_log.h"

namespace blocknat::border {
namespace {

constexpr std::size_t kMaxTotalSize = std::size_t{8} << 20U;
constexpr std::size_t kMaxEntryCount = 16384;
constexpr std::size_t kMaxBatchSize = std::size_t{1} << 20U;

}  // namespace

void RecentLog::append_entry(const Revision& previous, std::string_view encoded_entry) {
  entries_.push_back({previous, std::string(encoded_entry)});
  total_size_ += encoded_entry.size();
  while (total_size_ > kMaxTotalSize || entries_.size() > kMaxEntryCount) {
    total_size_ -= entries_.front().bytes.size();
    entries_.pop_front();
  }
}

void RecentLog::clear() {
  entries_.clear();
  total_size_ = 0;
}

bool RecentLog::has_entries_after(const Revision& revision) const {
  if (entries_.empty() || revision.sequence < entries_.front().previous.sequence) {
    return false;
  }
  const std::size_t index = revision.sequence - entries_.front().previous.sequence;
  return index < entries_.size() && entries_[index].previous == revision;
}

std::vector<std::string_view> RecentLog::list_entries_after(const Revision& revision) const {
  std::vector<std::string_view> batch;
  if (!has_entries_after(revision)) {
    return batch;
  }
  std::size_t index = revision.sequence - entries_.front().previous.sequence;
  for (std::size_t batch_size = 0; index < entries_.size() && batch_size < kMaxBatchSize; ++index) {
    batch_size += batch.emplace_back(entries_[index].bytes).size();
  }
  return batch;
}

}  // namespace blocknat::border
