#include "agent_runtime/flow_log.h"

#include <fmt/chrono.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <fstream>
#include <optional>

#include "io/clock.h"
#include "io/file_permissions.h"
#include "packet/parse.h"

namespace blocknat::agent {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxFileSize = 256 << 20;
constexpr std::size_t kRotatedFileCount = 3;
constexpr Duration kWriteInterval = 100ms;

std::string format_time(std::int64_t unix_milliseconds) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(unix_milliseconds / 1000),
                     unix_milliseconds % 1000);
}

std::string format_gap(std::uint64_t dropped_count) {
  return boost::json::serialize(boost::json::object{{"version", kFormatVersion},
                                                    {"time", format_time(get_unix_milliseconds())},
                                                    {"event", "gap"},
                                                    {"dropped_events", dropped_count}});
}

/// Removes what a crash or a full disk has left of a last line, which would corrupt the next one.
void truncate_partial_line(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t file_size = std::filesystem::file_size(path, error);
  if (error) {
    return;
  }
  std::ifstream file(path, std::ios::binary);
  auto size = static_cast<std::streamoff>(file_size);
  for (char last = 0; size > 0 && file.seekg(size - 1).get(last) && last != '\n';) {
    --size;
  }
  std::filesystem::resize_file(path, size, error);
}

/// A rotating file that is opened again after a failure.
class LineFile {
 public:
  explicit LineFile(std::filesystem::path path) : path_(std::move(path)) {}

  bool append_lines(const std::vector<std::string>& lines) {
    try {
      if (!sink_) {
        truncate_partial_line(path_);
        sink_.emplace(path_, kMaxFileSize, kRotatedFileCount).set_pattern("%v");
      }
      for (const std::string& line : lines) {
        sink_->log({"", spdlog::level::info, line});
      }
      sink_->flush();
      has_failed_ = false;
    } catch (const spdlog::spdlog_ex& error) {
      sink_.reset();
      if (!std::exchange(has_failed_, true)) {
        spdlog::error("cannot write the flow log: {}", error.what());
      }
    }
    return !has_failed_;
  }

 private:
  std::filesystem::path path_;
  std::optional<spdlog::sinks::rotating_file_sink_st> sink_;
  bool has_failed_ = false;
};

}  // namespace

FlowLog::FlowLog(std::filesystem::path path, std::size_t max_queued_events)
    : path_(std::move(path)), max_queued_events_(max_queued_events) {
  for (std::size_t index = 0; index <= kRotatedFileCount; ++index) {
    restrict_permissions(spdlog::sinks::rotating_file_sink_st::calc_filename(path_, index));
  }
}

void FlowLog::start_writer() {
  if (!writer_.joinable()) {
    writer_ = std::jthread([this](const std::stop_token& token) { write_records(token); });
  }
}

void FlowLog::record_lost_events(std::uint64_t count) {
  if (count != 0) {
    start_writer();
    const std::scoped_lock lock(mutex_);
    dropped_count_ += count;
  }
}

void FlowLog::record_event(nat::FlowEvent event, const nat::FlowInfo& flow, const proto::Vm& vm,
                           Duration age) {
  start_writer();
  const std::scoped_lock lock(mutex_);
  if (queue_.size() == max_queued_events_) {
    ++dropped_count_;
    return;
  }
  queue_.push_back({get_unix_milliseconds() - to_milliseconds(age), event, flow, vm.name(),
                    vm.gateway(), vm.host()});
}

void FlowLog::close() {
  writer_ = {};
}

bool FlowLog::request_pause() {
  const std::scoped_lock lock(mutex_);
  is_pause_requested_ = true;
  is_paused_ |= !writer_.joinable();
  return is_paused_;
}

void FlowLog::resume_writing() {
  const std::scoped_lock lock(mutex_);
  is_pause_requested_ = is_paused_ = false;
  if (!queue_.empty() || !inherited_lines_.empty()) {
    start_writer();
  }
}

std::vector<std::string> FlowLog::list_unwritten_lines() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> lines = inherited_lines_;
  format_batch(queue_, dropped_count_ - logged_dropped_count_, lines);
  return lines;
}

void FlowLog::add_lines(std::vector<std::string> lines) {
  if (!lines.empty()) {
    start_writer();
    const std::scoped_lock lock(mutex_);
    std::ranges::move(lines, std::back_inserter(inherited_lines_));
  }
}

std::uint64_t FlowLog::get_dropped_count() const {
  const std::scoped_lock lock(mutex_);
  return dropped_count_;
}

std::string FlowLog::format_record(const Record& record) {
  const nat::FlowInfo& flow = record.flow;
  return boost::json::serialize(boost::json::object{{"version", kFormatVersion},
                                                    {"time", format_time(record.unix_milliseconds)},
                                                    {"event", to_string(record.event)},
                                                    {"gateway", record.gateway_name},
                                                    {"host", record.host_name},
                                                    {"vm", record.vm_name},
                                                    {"attachment_id", flow.vm_id.get_value()},
                                                    {"lease_id", flow.lease_id.get_value()},
                                                    {"protocol", to_string(flow.protocol)},
                                                    {"private", to_string(flow.private_endpoint)},
                                                    {"public", to_string(flow.public_endpoint)},
                                                    {"destination", to_string(flow.remote)}});
}

void FlowLog::format_batch(const std::vector<Record>& records, std::uint64_t gap_size,
                           std::vector<std::string>& lines) {
  std::ranges::transform(records, std::back_inserter(lines), format_record);
  if (gap_size != 0) {
    lines.push_back(format_gap(gap_size));
  }
}

void FlowLog::write_records(const std::stop_token& stop_token) {
  LineFile file(path_);
  for (bool is_last_batch = false; !is_last_batch;) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, kWriteInterval, [] { return false; });
    is_last_batch = stop_token.stop_requested();
    if (is_paused_) {
      continue;
    }
    std::vector<std::string> lines = std::exchange(inherited_lines_, {});
    const std::vector<Record> records = std::exchange(queue_, {});
    const std::size_t event_count = lines.size() + records.size();
    const std::uint64_t gap_size = dropped_count_ - logged_dropped_count_;
    lock.unlock();

    format_batch(records, gap_size, lines);
    const bool is_written = lines.empty() || file.append_lines(lines);
    lock.lock();
    if (is_written) {
      logged_dropped_count_ += gap_size;
    } else {
      dropped_count_ += event_count;
    }
    is_paused_ = is_pause_requested_;
  }
}

}  // namespace blocknat::agent
