#include "state/revision.h"

#include "base/hash.h"

namespace blocknat {

Revision from_proto(const proto::Revision& revision) {
  return {.epoch = revision.epoch(), .sequence = revision.sequence(), .hash = revision.hash()};
}

proto::Revision to_proto(const Revision& revision) {
  proto::Revision message;
  message.set_epoch(revision.epoch);
  message.set_sequence(revision.sequence);
  message.set_hash(revision.hash);
  return message;
}

std::string to_string(const Revision& revision) {
  return fmt::format("{}.{}", revision.epoch, revision.sequence);
}

Status check_format_version(const proto::Snapshot& snapshot) {
  if (snapshot.format_version() < kLogFormatVersion ||
      snapshot.format_version() > kLongHoldsFormatVersion) {
    return make_error("snapshot has format_version={}, expected {} to {}",
                      snapshot.format_version(), kLogFormatVersion, kLongHoldsFormatVersion);
  }
  return {};
}

std::uint64_t compute_entry_hash(std::string_view encoded_entry) {
  return hash_bytes(encoded_entry);
}

Result<DecodedEntry> decode_entry(std::string_view encoded_entry) {
  DecodedEntry decoded;
  if (!decoded.entry.ParseFromArray(encoded_entry.data(), static_cast<int>(encoded_entry.size()))) {
    return make_error("log entry of {} bytes is malformed", encoded_entry.size());
  }
  if (decoded.entry.format_version() != kLogFormatVersion) {
    return make_error("log entry has format_version={}, expected {}",
                      decoded.entry.format_version(), kLogFormatVersion);
  }
  decoded.revision = {.epoch = decoded.entry.epoch(),
                      .sequence = decoded.entry.sequence(),
                      .hash = compute_entry_hash(encoded_entry)};
  return decoded;
}

}  // namespace blocknat
