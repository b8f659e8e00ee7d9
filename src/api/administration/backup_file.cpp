#include "api/administration/backup_file.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "api/timestamp.h"
#include "base/hash.h"
#include "io/thread_task_runner.h"

namespace blocknat::api {
namespace {

/// A backup is this line, a BackupHeader, and a proto::Snapshot.
constexpr std::string_view kSignature = "blocknat backup 1\n";

struct BackupHeader {
  boost::endian::big_int64_t created_unix_ms;
  /// Of the snapshot, seeded with `created_unix_ms`.
  boost::endian::big_uint64_t checksum;
};

constexpr std::size_t kSnapshotOffset = kSignature.size() + sizeof(BackupHeader);

Result<BackupHeader> read_verified_header(std::string_view bytes) {
  BackupHeader header{};
  if (!bytes.starts_with(kSignature) || bytes.size() < kSnapshotOffset) {
    return make_error("not a blocknat backup of format version 1");
  }
  std::memcpy(&header, bytes.data() + kSignature.size(), sizeof(header));
  const std::string_view snapshot = bytes.substr(kSnapshotOffset);
  if (hash_bytes(snapshot, header.created_unix_ms) != header.checksum) {
    return make_error("checksum mismatch: the backup is truncated or corrupt");
  }
  return header;
}

}  // namespace

std::string encode_backup(const ClusterState& state, std::int64_t current_unix_ms) {
  ParallelRunner runner;
  const std::string snapshot =
      state.encode_snapshot(StateScope::Full, /*includes_release_order=*/false, runner);
  const BackupHeader header{current_unix_ms, hash_bytes(snapshot, current_unix_ms)};
  std::string bytes(kSignature);
  bytes.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(snapshot);
  return bytes;
}

Status verify_backup_checksum(std::string_view bytes) {
  BLOCKNAT_RETURN_IF_ERROR(read_verified_header(bytes));
  return {};
}

Result<Backup> decode_backup(std::string_view bytes) {
  BLOCKNAT_ASSIGN_OR_RETURN(header, read_verified_header(bytes));
  const std::string_view snapshot = bytes.substr(kSnapshotOffset);
  ParallelRunner runner;
  BLOCKNAT_ASSIGN_OR_RETURN(state,
                            ClusterState::decode_snapshot(snapshot, StateScope::Full, runner));
  return Backup{header.created_unix_ms, std::move(state)};
}

boost::json::object describe_backup(const Backup& backup) {
  const ResourceSet& resources = backup.state.get_resources();
  const Revision& revision = backup.state.get_revision();
  return {{"created", format_timestamp(backup.created_unix_ms)},
          {"revision", {{"epoch", revision.epoch}, {"sequence", revision.sequence}}},
          {"borders", resources.get_borders().size()},
          {"hosts", resources.get_hosts().size()},
          {"gateways", resources.get_gateways().size()},
          {"vms", resources.get_vms().size()},
          {"leases", backup.state.get_leases().get_leased_count()}};
}

}  // namespace blocknat::api
