#include "history/segment.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <fstream>
#include <regex>

#include "base/hash.h"
#include "history/compression.h"
#include "io/file.h"

namespace blocknat::history {
namespace {

namespace fs = std::filesystem;

/// The limit of a protobuf message.
constexpr std::uint32_t kMaxPayloadSize = INT32_MAX;
constexpr std::size_t kReadChunkSize = 16 << 20;

struct FrameHeader {
  boost::endian::little_uint32_t checksum;
  boost::endian::little_uint32_t payload_size;
  boost::endian::little_uint64_t epoch;
  boost::endian::little_uint64_t sequence;
  boost::endian::little_uint64_t hash;
};

std::uint32_t compute_checksum(const Frame& frame) {
  const Revision& revision = frame.revision;
  return static_cast<std::uint32_t>(
      hash_bytes(frame.payload,
                 combine_hashes(combine_hashes(revision.epoch, revision.sequence), revision.hash)));
}

/// Allocates only for bytes that arrive, because `size` may come from a corrupt header.
bool read_payload(std::istream& input, std::size_t size, std::string& payload) {
  for (payload.clear(); payload.size() < size;) {
    const std::size_t offset = payload.size();
    payload.resize(std::min(size, offset + kReadChunkSize));
    if (!input.read(&payload[offset], static_cast<std::streamsize>(payload.size() - offset))) {
      return false;
    }
  }
  return true;
}

std::string read_magic(std::istream& input) {
  static_assert(kSegmentMagic.size() == kCompressedSegmentMagic.size());
  std::string magic(kSegmentMagic.size(), '\0');
  input.read(magic.data(), std::ssize(magic));
  return magic;
}

}  // namespace

std::string format_segment_name(std::uint64_t index, std::int64_t start_unix_ms) {
  return fmt::format("{:010}_{}.segment", index, start_unix_ms);
}

std::vector<SegmentFile> list_segments(const fs::path& directory) {
  static const std::regex kNamePattern(R"((\d{10})_(-?\d{1,18})\.segment)");
  std::vector<SegmentFile> files;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const std::uintmax_t size = entry->file_size(error);
    if (std::smatch match; !error && std::regex_match(name, match, kNamePattern)) {
      files.push_back({.path = entry->path(),
                       .index = std::stoull(match[1]),
                       .start_unix_ms = std::stoll(match[2]),
                       .size = size});
    }
  }
  std::ranges::sort(files, {}, &SegmentFile::index);
  return files;
}

void append_frame(const Frame& frame, std::string& output) {
  const FrameHeader header{.checksum = compute_checksum(frame),
                           .payload_size = static_cast<std::uint32_t>(frame.payload.size()),
                           .epoch = frame.revision.epoch,
                           .sequence = frame.revision.sequence,
                           .hash = frame.revision.hash};
  output.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(frame.payload);
}

Status compress_segment(const fs::path& path) {
  std::ifstream input(path, std::ios::binary);
  if (read_magic(input) != kSegmentMagic) {
    return {};
  }
  std::string contents(kCompressedSegmentMagic);
  BLOCKNAT_RETURN_IF_ERROR(compress_stream(input, contents));
  return write_file_durably(path, contents, 0640);
}

Result<SegmentReader> SegmentReader::open(std::unique_ptr<std::istream> input) {
  const std::string magic = read_magic(*input);
  const bool is_compressed = magic == kCompressedSegmentMagic;
  if (!is_compressed && magic != kSegmentMagic) {
    return make_error("the segment is unreadable or does not start with {:?} or {:?}",
                      kSegmentMagic, kCompressedSegmentMagic);
  }
  SegmentReader reader(is_compressed ? decompress_stream(std::move(input)) : std::move(input));
  reader.is_compressed_ = is_compressed;
  if (!reader.advance_frame()) {
    return make_error("the segment's snapshot is corrupt");
  }
  return reader;
}

Result<SegmentReader> SegmentReader::open(const fs::path& path) {
  return open(std::make_unique<std::ifstream>(path, std::ios::binary));
}

bool SegmentReader::advance_frame() {
  FrameHeader header{};
  if (!input_->read(reinterpret_cast<char*>(&header), sizeof(header)) ||
      header.payload_size > kMaxPayloadSize) {
    return false;
  }
  const Revision revision{.epoch = header.epoch, .sequence = header.sequence, .hash = header.hash};
  if (!read_payload(*input_, header.payload_size, payload_) ||
      compute_checksum({revision, payload_}) != header.checksum) {
    return false;
  }
  revision_ = revision;
  offset_ += sizeof(header) + payload_.size();
  return true;
}

bool parse_payload(const Frame& frame, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()));
}

}  // namespace blocknat::history
