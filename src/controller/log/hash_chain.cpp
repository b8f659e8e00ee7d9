#include "controller/log/hash_chain.h"

#include "controller/log/log_loader.h"

namespace blocknat::controller {

Status verify_hash_chain(std::span<const std::string> entries, const store::LogHead& head) {
  std::optional<Revision> revision;
  for (const std::string& bytes : entries) {
    BLOCKNAT_ASSIGN_OR_RETURN(entry, decode_entry(bytes));
    if (revision && !entry.is_successor_of(*revision)) {
      return make_error("log entry {} is not the successor of revision {}",
                        to_string(entry.revision), to_string(*revision));
    }
    revision = entry.revision;
  }
  if (revision != to_revision(head)) {
    return make_error("the last log entry does not match the head {}",
                      to_string(to_revision(head)));
  }
  return {};
}

std::vector<store::BorderEntry> decode_border_entries(const proto::BorderReport& report) {
  std::vector<store::BorderEntry> entries;
  for (const std::string& bytes : report.requested_entries()) {
    const Result<DecodedEntry> decoded = decode_entry(bytes);
    if (!decoded) {
      break;
    }
    store::BorderEntry entry{decoded->entry.previous_hash(), to_log_head(decoded->revision), bytes};
    for (const proto::LogRecord& record : decoded->entry.records()) {
      if (record.has_border_membership()) {
        std::vector<std::string>& names = entry.border_names.emplace();
        for (const proto::Border& member : record.border_membership().members()) {
          names.push_back(member.name());
        }
      }
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

store::RestoredLog encode_restored_log(const ClusterState& state) {
  store::RestoredLog log{.contents = {.head = to_log_head(state.get_revision())},
                         .checkpoint = state.encode_snapshot(StateScope::Full)};
  for (const proto::Border& member : state.get_border_membership().members()) {
    log.contents.border_names.push_back(member.name());
  }
  return log;
}

Result<store::RestoredLog> decode_border_snapshot(std::string_view encoded_snapshot) {
  BLOCKNAT_ASSIGN_OR_RETURN(state,
                            ClusterState::decode_snapshot(encoded_snapshot, StateScope::Border));
  if (!state.has_full_scope()) {
    return make_error("the snapshot at revision {} has no VMs", to_string(state.get_revision()));
  }
  // A border does not parse its VMs.
  BLOCKNAT_ASSIGN_OR_RETURN(parsed_state,
                            ClusterState::decode_snapshot(encoded_snapshot, StateScope::Full));
  return encode_restored_log(parsed_state);
}

}  // namespace blocknat::controller
