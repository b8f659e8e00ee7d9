#include "history/former_gateways.h"

#include <spdlog/spdlog.h>

#include "state/snapshot_parts.h"

namespace blocknat::history {
namespace {

/// No further segment is opened after this many bytes, which bounds the time of a lookup.
constexpr std::uintmax_t kSearchBudgetBytes = 64 << 20;

Result<std::optional<proto::Gateway>> search_segment(const SegmentFile& file,
                                                     GatewayId gateway_id) {
  BLOCKNAT_ASSIGN_OR_RETURN(reader, SegmentReader::open(file.path));
  BLOCKNAT_ASSIGN_OR_RETURN(parts, split_snapshot(reader.get_frame().payload));
  for (const proto::Gateway& gateway : parts.message.resources().gateways()) {
    if (GatewayId(gateway.uid()) == gateway_id) {
      return gateway;
    }
  }
  for (proto::HistoryRecord record;
       reader.advance_frame() && parse_payload(reader.get_frame(), record);) {
    for (const proto::ResourceChangeSet& change_set : record.resource_changes()) {
      for (const proto::ResourceChange& change : change_set.changes()) {
        if (change.has_gateway() && GatewayId(change.gateway().uid()) == gateway_id) {
          return change.gateway();
        }
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<proto::Gateway> find_former_gateway(const std::filesystem::path& directory,
                                                  GatewayId gateway_id, std::int64_t unix_ms) {
  std::vector<SegmentFile> files = list_segments(directory);
  std::erase_if(files, [&](const SegmentFile& file) { return file.start_unix_ms > unix_ms; });
  for (SearchBudget budget(kSearchBudgetBytes); !files.empty() && !budget.is_exhausted();
       files.pop_back()) {
    const auto gateway = search_segment(files.back(), gateway_id);
    if (!gateway) {
      spdlog::warn("cannot replay {}: {}", files.back().path.string(), gateway.error().message);
    } else if (*gateway) {
      return *gateway;
    }
    budget.add_segment(files.back());
  }
  return std::nullopt;
}

void name_former_gateways(const std::filesystem::path& directory, std::int64_t unix_ms,
                          LeaseMatches& matches) {
  for (auto& [lease_id, match] : matches) {
    if (!match.gateway.empty()) {
      continue;
    }
    if (const auto gateway = find_former_gateway(directory, match.gateway_id, unix_ms)) {
      match.gateway = gateway->name();
      match.tenant = gateway->tenant();
    }
  }
}

}  // namespace blocknat::history
