#pragma once

#include <filesystem>
#include <istream>
#include <memory>
#include <string>
#include <vector>

#include "state/revision.h"

/// The history is a directory of segment files. A segment holds a versioned magic string, a frame
/// with a proto::Snapshot, and a frame with a proto::HistoryRecord for each later log entry.
namespace blocknat::history {

inline constexpr std::string_view kSegmentMagic = "blocknat-history 2\n";
/// A closed segment has this magic string instead, and the same frames as a Zstandard stream.
inline constexpr std::string_view kCompressedSegmentMagic = "blocknat-history 3\n";

struct SegmentFile {
  std::filesystem::path path;
  std::uint64_t index = 0;
  /// The time from which the segment's snapshot was the cluster's state.
  std::int64_t start_unix_ms = 0;
  std::uintmax_t size = 0;
};

std::string format_segment_name(std::uint64_t index, std::int64_t start_unix_ms);

/// Returns the segments of `directory`, oldest first.
std::vector<SegmentFile> list_segments(const std::filesystem::path& directory);

/// Limits the segments that one query reads.
class SearchBudget {
 public:
  explicit SearchBudget(std::uintmax_t max_bytes) : max_bytes_(max_bytes) {}

  void add_segment(const SegmentFile& file) {
    ++segment_count_;
    searched_bytes_ += file.size;
  }
  /// One segment may exceed `max_bytes` by its snapshot alone, and have no record yet.
  bool is_exhausted() const { return segment_count_ >= 2 && searched_bytes_ >= max_bytes_; }

 private:
  std::uintmax_t max_bytes_;
  std::uintmax_t searched_bytes_ = 0;
  std::size_t segment_count_ = 0;
};

struct Frame {
  Revision revision;
  std::string_view payload;
};

void append_frame(const Frame& frame, std::string& output);

/// Replaces a segment by its compressed form, atomically. Does nothing if it already is compressed.
Status compress_segment(const std::filesystem::path& path);

/// Reads a segment one frame at a time.
class SegmentReader {
 public:
  /// Fails unless `input` starts with the magic string and an intact snapshot.
  static Result<SegmentReader> open(std::unique_ptr<std::istream> input);
  static Result<SegmentReader> open(const std::filesystem::path& path);

  /// Returns the last intact frame, initially the snapshot. advance_frame invalidates its payload.
  Frame get_frame() const { return {.revision = revision_, .payload = payload_}; }
  bool is_compressed() const { return is_compressed_; }
  /// Returns the offset of the end of that frame, in the uncompressed segment.
  std::size_t get_offset() const { return offset_; }
  /// Returns false at the end of the segment, and at a torn or corrupt frame.
  bool advance_frame();

 private:
  explicit SegmentReader(std::unique_ptr<std::istream> input) : input_(std::move(input)) {}

  std::unique_ptr<std::istream> input_;
  bool is_compressed_ = false;
  Revision revision_;
  std::string payload_;
  std::size_t offset_ = kSegmentMagic.size();
};

[[nodiscard]] bool parse_payload(const Frame& frame, google::protobuf::MessageLite& message);

}  // namespace blocknat::history
