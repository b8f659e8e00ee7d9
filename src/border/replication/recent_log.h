#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "state/revision.h"

namespace blocknat::border {

/// The last log entries that a border has applied, in bounded memory, for peers that lag.
class RecentLog {
 public:
  /// `previous` is the revision that `encoded_entry` follows.
  void append_entry(const Revision& previous, std::string_view encoded_entry);
  void clear();

  /// Returns about one megabyte of the entries that follow `revision`, or none if `revision` is
  /// the last one, has been trimmed or is on another fork.
  std::vector<std::string_view> list_entries_after(const Revision& revision) const;
  /// Returns whether list_entries_after would return any.
  bool has_entries_after(const Revision& revision) const;

 private:
  struct Entry {
    Revision previous;
    std::string bytes;
  };

  std::deque<Entry> entries_;
  std::size_t total_size_ = 0;
};

}  // namespace blocknat::border
