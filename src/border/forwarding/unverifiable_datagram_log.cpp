#include "border/forwarding/unverifiable_datagram_log.h"

#include <algorithm>
#include <iterator>

namespace blocknat::border {

void UnverifiableDatagramLog::record_datagram(const Entry& entry) {
  const std::scoped_lock lock(mutex_);
  if (const auto existing = std::ranges::find(entries_, entry.destination, &Entry::destination);
      existing != entries_.end()) {
    *existing = entry;
  } else if (entries_.size() == kMaxEntryCount) {
    *std::ranges::min_element(entries_, {}, &Entry::time) = entry;
  } else {
    entries_.push_back(entry);
  }
}

std::vector<UnverifiableDatagramLog::Entry> UnverifiableDatagramLog::list_entries(
    MonotonicTime current_time) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Entry> entries;
  std::ranges::copy_if(entries_, std::back_inserter(entries),
                       [&](const Entry& entry) { return current_time < entry.time + kLifetime; });
  return entries;
}

}  // namespace blocknat::border
