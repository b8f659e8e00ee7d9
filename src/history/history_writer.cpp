#include "history/history_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "io/clock.h"
#include "io/file.h"

namespace blocknat::history {

namespace fs = std::filesystem;

Result<HistoryWriter::Position> HistoryWriter::resume_segment() {
  const std::vector<SegmentFile> files = list_segments(options_.directory);
  if (files.empty()) {
    return make_error("{} has no segment", options_.directory.string());
  }
  const fs::path& path = files.back().path;
  BLOCKNAT_ASSIGN_OR_RETURN(reader, SegmentReader::open(path));
  if (reader.is_compressed()) {
    return make_error("{} is closed", path.string());
  }
  const std::size_t records_offset = reader.get_offset();
  while (reader.advance_frame()) {
  }
  segment_path_ = path;
  segment_bytes_ = reader.get_offset();
  BLOCKNAT_RETURN_IF_ERROR(open_segment());
  measure_usage();
  return Position{.revision = reader.get_frame().revision,
                  .snapshot_bytes = records_offset,
                  .record_bytes = reader.get_offset() - records_offset};
}

HistoryWriter::Progress HistoryWriter::write_backlog() {
  Progress progress;
  for (; !backlog_.empty() && get_monotonic_time() >= retry_time_; backlog_.pop_front()) {
    const auto& [segment_start, bytes] = backlog_.front();
    progress.status = segment_start ? start_segment(*segment_start, bytes) : append_records(bytes);
    if (!progress.status) {
      retry_time_ = get_monotonic_time() + options_.retry_interval;
      break;
    }
    progress.snapshot_count += segment_start ? 1 : 0;
    progress.record_bytes += segment_start ? 0 : bytes.size();
  }
  progress.has_backlog = !backlog_.empty();
  return progress;
}

Status HistoryWriter::start_segment(SegmentStart start, std::string_view snapshot) {
  if (const FileDescriptor previous(descriptor_.release());
      previous.is_valid() && ::fdatasync(previous.get()) != 0) {
    return make_system_error("cannot sync the last segment of {}", options_.directory.string());
  }
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(options_.directory));
  const std::vector<SegmentFile> files = list_segments(options_.directory);
  const std::uint64_t index = files.empty() ? 1 : files.back().index + 1;
  const fs::path path = options_.directory / format_segment_name(index, start.unix_ms);
  std::string contents(kSegmentMagic);
  append_frame({.revision = start.revision, .payload = snapshot}, contents);
  if (Status status = write_file_durably(path, contents, 0640); !status) {
    ::unlink(path.c_str());  // It exists if only the sync of the directory has failed.
    return status;
  }
  segment_path_ = path;
  segment_bytes_ = std::exchange(contents, {}).size();
  // Only now, so that the newest segment is never a compressed one.
  if (const Status status = files.empty() ? Status() : compress_segment(files.back().path);
      !status) {
    spdlog::warn("{} stays uncompressed: {}", files.back().path.native(), status.error().message);
  }
  delete_old_segments();
  measure_usage();
  return {};
}

Status HistoryWriter::append_records(std::string_view frames) {
  if (!descriptor_.is_valid()) {
    BLOCKNAT_RETURN_IF_ERROR(open_segment());
  }
  if (Status status = write_all(descriptor_.get(), frames); !status) {
    descriptor_.reset();
    return status;
  }
  segment_bytes_ += frames.size();
  return {};
}

Status HistoryWriter::open_segment() {
  if (::truncate(segment_path_.c_str(), static_cast<off_t>(segment_bytes_)) != 0) {
    return make_system_error("cannot truncate {}", segment_path_.string());
  }
  descriptor_.reset(::open(segment_path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!descriptor_.is_valid()) {
    return make_system_error("cannot open {}", segment_path_.string());
  }
  return {};
}

HistoryUsage HistoryWriter::get_usage() const {
  const std::scoped_lock lock(usage_mutex_);
  return usage_;
}

void HistoryWriter::measure_usage() {
  const std::vector<SegmentFile> files = list_segments(options_.directory);
  HistoryUsage usage{.start_unix_ms = files.empty() ? 0 : files.front().start_unix_ms};
  for (std::size_t index = 0; index + 1 < files.size(); ++index) {
    usage.closed_bytes += files[index].size;
  }
  std::error_code error;
  const std::uintmax_t available_bytes = fs::space(options_.directory, error).available;
  const std::uintmax_t growth_bytes =
      std::min(options_.max_total_bytes,
               available_bytes - std::min(available_bytes, options_.min_available_bytes));
  usage.capacity_bytes = std::min(options_.max_total_bytes, usage.closed_bytes + growth_bytes);
  const std::scoped_lock lock(usage_mutex_);
  usage_ = usage;
}

void HistoryWriter::delete_old_segments() const {
  const std::vector<SegmentFile> files = list_segments(options_.directory);
  std::uintmax_t total_bytes = 0;
  for (const SegmentFile& file : files) {
    total_bytes += file.size;
  }
  for (std::size_t index = 0; index + 2 < files.size(); ++index) {
    std::error_code error;
    // The newest segment has only its snapshot yet, and is assumed to double.
    if (total_bytes + files.back().size <= options_.max_total_bytes &&
        fs::space(options_.directory, error).available >= options_.min_available_bytes) {
      return;
    }
    fs::remove(files[index].path, error);
    total_bytes -= files[index].size;
  }
}

}  // namespace blocknat::history
