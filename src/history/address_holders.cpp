#include "history/address_holders.h"

#include <spdlog/spdlog.h>

#include "history/former_gateways.h"
#include "state/snapshot_parts.h"

namespace blocknat::history {
namespace {

using Holders = std::map<HolderKey, Holder>;
/// Returns null if the history does not declare the deleted gateway.
using GatewayFinder = std::function<const proto::Gateway*(GatewayId)>;

/// Extends the holders' periods. Its work is proportional to the changes of the address.
class HolderCollector {
 public:
  HolderCollector(PortTracker& tracker, Holders& holders, GatewayFinder find_deleted_gateway)
      : tracker_(tracker),
        holders_(holders),
        find_deleted_gateway_(std::move(find_deleted_gateway)) {}

  void add_state(std::int64_t start_unix_ms, std::int64_t end_unix_ms) {
    for (const std::uint16_t first_port : tracker_.take_changed_blocks()) {
      std::vector<Holder*>& block_holders = holders_by_block_[first_port];
      end_periods(std::exchange(block_holders, {}));
      if (const PortLease* lease = tracker_.find_lease(first_port);
          lease != nullptr && lease->key.first_port == first_port) {
        block_holders = start_periods(*lease, start_unix_ms);
      }
    }
    end_unix_ms_ = std::max(end_unix_ms_, end_unix_ms);
  }

  void end_all_periods() const {
    for (const auto& [first_port, block_holders] : holders_by_block_) {
      end_periods(block_holders);
    }
  }

 private:
  std::vector<Holder*> start_periods(const PortLease& lease, std::int64_t unix_ms) {
    const ResourceSet& resources = tracker_.get_resources();
    HolderKey key;
    const auto* gateway = resources.get_gateways().find_by_uid(lease.gateway_id.get_value());
    if (gateway == nullptr) {
      gateway = find_deleted_gateway_(lease.gateway_id);
    }
    if (gateway != nullptr) {
      key.tenant = gateway->tenant();
      key.gateway = gateway->name();
    }
    if (const auto* host = resources.get_hosts().find_by_uid(lease.host_id.get_value())) {
      key.host = host->name();
    }
    std::vector<Holder*> block_holders;
    for (const VmId vm_id : lease.owners.empty() ? LeaseOwners{VmId()} : lease.owners) {
      if (vm_id.is_valid() || lease.owners.empty()) {
        key.vm_id = vm_id;
        Holder& holder = *block_holders.emplace_back(&holders_[key]);
        holder.first_unix_ms = std::min(holder.first_unix_ms, unix_ms);
      }
    }
    return block_holders;
  }

  void end_periods(const std::vector<Holder*>& block_holders) const {
    for (Holder* holder : block_holders) {
      holder->last_unix_ms = std::max(holder->last_unix_ms, end_unix_ms_);
    }
  }

  PortTracker& tracker_;
  Holders& holders_;
  GatewayFinder find_deleted_gateway_;
  std::map<std::uint16_t, std::vector<Holder*>> holders_by_block_;
  /// Of the states so far.
  std::int64_t end_unix_ms_ = INT64_MIN;
};

/// The holders that lack their VM, by its attachment ID.
using UnnamedHolders = std::multimap<VmId, Holder*>;

Status name_holders(const SegmentFile& file, UnnamedHolders& holders) {
  const auto name_holders_of = [&](const proto::Vm& vm) {
    while (const auto entry = holders.extract(VmId(vm.attachment_id()))) {
      entry.mapped()->vm = vm;
    }
  };
  BLOCKNAT_ASSIGN_OR_RETURN(reader, SegmentReader::open(file.path));
  BLOCKNAT_ASSIGN_OR_RETURN(parts, split_snapshot(reader.get_frame().payload));
  proto::Vm vm;
  for (const std::string_view bytes : parts.vms) {
    if (vm.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      name_holders_of(vm);
    }
  }
  for (proto::HistoryRecord record;
       !holders.empty() && reader.advance_frame() && parse_payload(reader.get_frame(), record);) {
    for (const proto::ResourceChangeSet& change_set : record.resource_changes()) {
      for (const proto::ResourceChange& change : change_set.changes()) {
        if (change.has_vm()) {
          name_holders_of(change.vm());
        }
      }
    }
  }
  return {};
}

/// A VM may have been deleted before the interval, so this also reads earlier segments, up to
/// `max_earlier_bytes`. `files` ends with the last segment of the interval.
void find_vms(std::vector<SegmentFile> files, std::int64_t start_unix_ms,
              std::uintmax_t max_earlier_bytes, Holders& holders) {
  UnnamedHolders unnamed_holders;
  for (auto& [key, holder] : holders) {
    if (key.vm_id.is_valid()) {
      unnamed_holders.emplace(key.vm_id, &holder);
    }
  }
  for (SearchBudget budget(max_earlier_bytes);
       !unnamed_holders.empty() && !files.empty() && !budget.is_exhausted(); files.pop_back()) {
    const SegmentFile& file = files.back();
    if (const Status status = name_holders(file, unnamed_holders); !status) {
      spdlog::warn("cannot replay {}: {}", file.path.string(), status.error().message);
    }
    if (file.start_unix_ms <= start_unix_ms) {
      budget.add_segment(file);
    }
  }
}

}  // namespace

AddressHolders find_address_holders(const std::filesystem::path& directory, Ipv4Address address,
                                    const SearchInterval& interval, HolderLimits limits) {
  std::vector<SegmentFile> files = list_segments(directory);
  AddressHolders result;
  SearchBudget budget(limits.max_bytes);
  std::uint64_t last_index = 0;
  std::map<GatewayId, std::optional<proto::Gateway>> deleted_gateways;
  for (const SegmentPeriod& segment : select_segments(files, interval, result.gaps)) {
    // A query from the truncation time must get further.
    if ((budget.is_exhausted() || result.holders.size() >= limits.max_holder_count) &&
        segment.file.start_unix_ms > interval.start_unix_ms) {
      result.truncation_unix_ms = segment.file.start_unix_ms;
      break;
    }
    PortTracker tracker(address);
    HolderCollector collector(tracker, result.holders, [&](GatewayId gateway_id) {
      const auto [entry, is_new] = deleted_gateways.try_emplace(gateway_id);
      std::optional<proto::Gateway>& gateway = entry->second;
      if (is_new) {
        gateway = find_former_gateway(directory, gateway_id, segment.file.start_unix_ms);
      }
      return gateway ? &*gateway : nullptr;
    });
    if (const Status status =
            replay_segment(segment, interval, tracker,
                           std::bind_front(&HolderCollector::add_state, &collector), result.gaps);
        !status) {
      record_replay_failure(segment, interval, status.error(), result.gaps);
    }
    collector.end_all_periods();
    budget.add_segment(segment.file);
    last_index = segment.file.index;
  }
  std::erase_if(files, [&](const SegmentFile& file) { return file.index > last_index; });
  find_vms(std::move(files), interval.start_unix_ms, limits.max_bytes, result.holders);
  return result;
}

}  // namespace blocknat::history
