#include "base/identity_registry.h"

#include <algorithm>
#include <tuple>

namespace blocknat {
namespace {

/// 2024-01-01. With the Unix epoch, the sum of three controllers' generations would overflow.
constexpr std::int64_t kGenerationEpochUnixSeconds = 1'704'067'200;
/// Leaves 2^31 increments after a revocation by a clock that is far ahead.
constexpr std::int64_t kMaxClockGeneration = std::int64_t{1} << 31;

}  // namespace

std::uint32_t compute_next_generation(std::uint32_t current_generation, std::int64_t unix_ms) {
  const std::int64_t clock_generation = std::clamp<std::int64_t>(
      unix_ms / 1000 - kGenerationEpochUnixSeconds, 0, kMaxClockGeneration);
  return std::max(current_generation + 1, static_cast<std::uint32_t>(clock_generation));
}

bool IdentityRegistry::merge_record(const IdentityRecord& record) {
  const IdentityRecord current = get_record(record.role, record.name);
  if (std::tie(record.generation, record.addresses) <=
      std::tie(current.generation, current.addresses)) {
    return false;
  }
  if (record.role == Role::Controller) {
    replacement_count_ += record.generation - current.generation;
  }
  records_[{record.role, record.name}] = record;
  return true;
}

IdentityRecord IdentityRegistry::get_record(Role role, const std::string& name) const {
  const auto record = records_.find({role, name});
  return record == records_.end() ? IdentityRecord{role, name} : record->second;
}

std::vector<IdentityRecord> IdentityRegistry::get_records() const {
  std::vector<IdentityRecord> records;
  records.reserve(records_.size());
  for (const auto& [key, record] : records_) {
    records.push_back(record);
  }
  return records;
}

bool IdentityRegistry::is_revoked(const PeerIdentity& identity) const {
  return !records_.empty() &&
         identity.generation < get_record(identity.role, identity.name).generation;
}

const IdentityRecord* IdentityRegistry::find_controller(Ipv4Address address) const {
  const IdentityRecord* former_owner = nullptr;
  for (auto entry = records_.lower_bound({Role::Controller, ""});
       entry != records_.end() && entry->second.role == Role::Controller; ++entry) {
    const IdentityRecord& record = entry->second;
    if (std::ranges::count(record.addresses, address) == 0) {
      continue;
    }
    if (record.addresses.back() == address) {
      return &record;
    }
    former_owner = former_owner == nullptr ? &record : former_owner;
  }
  return former_owner;
}

std::vector<IdentityRecord> IdentityRegistry::list_address_reuses(
    const std::map<std::string, Ipv4Address>& members) const {
  std::vector<IdentityRecord> reuses;
  for (const auto& [name, address] : members) {
    IdentityRecord record = get_record(Role::Controller, name);
    if (record.addresses.empty() && resolve_address(address) != address) {
      record.addresses = {address};
      reuses.push_back(std::move(record));
    }
  }
  return reuses;
}

Ipv4Address IdentityRegistry::resolve_address(Ipv4Address address) const {
  const IdentityRecord* controller = find_controller(address);
  return controller == nullptr ? address : controller->addresses.back();
}

}  // namespace blocknat
