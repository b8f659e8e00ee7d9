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
/// Of "traffic" events, which a reader of the first version does not expect.
constexpr int kTrafficFormatVersion = 2;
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
  if (queue_.size() >= max_queued_events_) {
    ++dropped_count_;
    return;
  }
  queue_.push_back({get_unix_milliseconds() - to_milliseconds(age), event, flow,
                    VmNames{vm.name(), vm.gateway(), vm.host()}});
}

void FlowLog::record_counts(const flow::CountRecord& record, const VmNames& names) {
  const flow::CountKey& key = record.key;
  const nat::FlowInfo flow{
      .vm_id = VmId(key.vm_id),
      .lease_id = LeaseId(key.lease_id),
      .protocol = static_cast<IpProtocol>(key.protocol),
      .private_endpoint = {Ipv4Address(key.private_address), key.private_port},
      .public_endpoint = {Ipv4Address(key.public_address), key.public_port},
      .remote = {Ipv4Address(key.remote_address), static_cast<std::uint16_t>(key.remote_port)}};
  start_writer();
  const std::scoped_lock lock(mutex_);
  queue_.push_back({.unix_milliseconds = get_unix_milliseconds(),
                    .flow = flow,
                    .names = names,
                    .counts = record.counts});
}

std::size_t FlowLog::get_room_for_counts() const {
  const std::scoped_lock lock(mutex_);
  return max_queued_events_ / 2 - std::min(queue_.size(), max_queued_events_ / 2);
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
  boost::json::object line{{"version", record.counts ? kTrafficFormatVersion : kFormatVersion},
                           {"time", format_time(record.unix_milliseconds)},
                           {"event", record.counts ? "traffic" : to_string(record.event)},
                           {"gateway", record.names.gateway},
                           {"host", record.names.host},
                           {"vm", record.names.vm},
                           {"attachment_id", flow.vm_id.get_value()},
                           {"lease_id", flow.lease_id.get_value()},
                           {"protocol", to_string(flow.protocol)},
                           {"private", to_string(flow.private_endpoint)},
                           {"public", to_string(flow.public_endpoint)},
                           {"destination", to_string(flow.remote)}};
  if (record.counts) {
    constexpr auto kOutbound = static_cast<std::size_t>(flow::Direction::Outbound);
    constexpr auto kInbound = static_cast<std::size_t>(flow::Direction::Inbound);
    line["outbound_packets"] = record.counts->packets[kOutbound];
    line["outbound_bytes"] = record.counts->bytes[kOutbound];
    line["inbound_packets"] = record.counts->packets[kInbound];
    line["inbound_bytes"] = record.counts->bytes[kInbound];
  }
  return boost::json::serialize(line);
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
