#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/identity.h"

namespace blocknat {

/// A role and name whose certificates have been revoked at least once, or a controller that has
/// taken the former address of another.
struct IdentityRecord {
  Role role = Role::Viewer;
  std::string name;
  /// Certificates and join tokens of a lower generation are revoked.
  std::uint32_t generation = 0;
  /// For a replaced controller: every address that it has had, the current one last.
  std::vector<Ipv4Address> addresses;
};

/// Returns the generation of a revocation at `unix_ms`: the seconds since 2024, but at least
/// `current_generation` + 1. It thus also exceeds those of earlier revocations that a registry from
/// an old copy lacks.
std::uint32_t compute_next_generation(std::uint32_t current_generation, std::int64_t unix_ms);

/// Certificate revocations and controller replacements. Records only advance, so copies converge
/// when they are merged in any order, without the store, which must be repairable through them.
class IdentityRegistry {
 public:
  static constexpr std::size_t kMaxRecordCount = 100'000;

  /// Returns whether `record` was newer than the one held.
  bool merge_record(const IdentityRecord& record);

  /// Returns a record of generation 0 for an identity that was never revoked.
  IdentityRecord get_record(Role role, const std::string& name) const;
  std::vector<IdentityRecord> get_records() const;
  std::size_t get_record_count() const { return records_.size(); }
  /// Returns the sum of the controllers' generations.
  std::uint32_t get_replacement_count() const { return replacement_count_; }
  bool is_revoked(const PeerIdentity& identity) const;
  /// Returns the record of the controller that has `address`, or else of one that had it, or null.
  const IdentityRecord* find_controller(Ipv4Address address) const;
  /// Maps a controller's former address to its current one, and any other address to itself.
  Ipv4Address resolve_address(Ipv4Address address) const;
  /// Returns a record for each of `members` whose address is a former one of another controller.
  /// Merging it ends the mapping of that address.
  std::vector<IdentityRecord> list_address_reuses(
      const std::map<std::string, Ipv4Address>& members) const;

 private:
  std::map<std::pair<Role, std::string>, IdentityRecord> records_;
  std::uint32_t replacement_count_ = 0;
};

}  // namespace blocknat
