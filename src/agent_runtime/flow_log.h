#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "agent/flow/flow_counts.h"
#include "agent/nat/status.h"
#include "protocol/resources.pb.h"

namespace blocknat::agent {

struct VmNames {
  std::string vm;
  std::string gateway;
  std::string host;
};

/// Writes one JSON line for each flow event. A thread, started by the first event, formats and
/// writes them, so a slow disk never delays packets: events are dropped instead, and a line with
/// the event "gap" states how many. The file is rotated at 256 MiB, and three old files are kept.
class FlowLog {
 public:
  /// Closes the existing files to other users. The umask does so for new ones.
  explicit FlowLog(std::filesystem::path path, std::size_t max_queued_events = 65536);

  /// The event happened `age` ago.
  void record_event(nat::FlowEvent event, const nat::FlowInfo& flow, const proto::Vm& vm,
                    Duration age = {});
  /// Queues a "traffic" event, whatever the queue's size.
  void record_counts(const flow::CountRecord& record, const VmNames& names);
  /// Returns how many of those fit without taking the room of other events.
  std::size_t get_room_for_counts() const;
  /// Adds events that were lost elsewhere to the next gap.
  void record_lost_events(std::uint64_t count);
  /// Writes the queued events, unless it is paused, and closes the file. A later event opens it
  /// again.
  void close();
  /// Makes the writer pause after its next batch. Returns true once it has, after which nothing
  /// waits for the disk.
  bool request_pause();
  void resume_writing();
  /// Returns the lines that a paused writer has yet to write, for a successor's add_lines.
  std::vector<std::string> list_unwritten_lines() const;
  void add_lines(std::vector<std::string> lines);
  std::uint64_t get_dropped_count() const;

 private:
  struct Record {
    std::int64_t unix_milliseconds = 0;
    nat::FlowEvent event = nat::FlowEvent::Created;
    nat::FlowInfo flow;
    VmNames names;
    /// If set, `event` is unused.
    std::optional<flow::FlowCounts> counts;
  };

  static std::string format_record(const Record& record);
  static void format_batch(const std::vector<Record>& records, std::uint64_t gap_size,
                           std::vector<std::string>& lines);
  void start_writer();
  void write_records(const std::stop_token& stop_token);

  std::filesystem::path path_;
  std::size_t max_queued_events_;
  mutable std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<Record> queue_;
  /// Written before `queue_`.
  std::vector<std::string> inherited_lines_;
  bool is_pause_requested_ = false;
  bool is_paused_ = false;
  std::uint64_t dropped_count_ = 0;
  /// The part of `dropped_count_` that gap lines have stated.
  std::uint64_t logged_dropped_count_ = 0;
  std::jthread writer_;
};

}  // namespace blocknat::agent
