#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <vector>

#include "agent/nat/port_pool.h"
#include "base/hash.h"

namespace blocknat::nat {

/// The part of a Sweep that removes the mappings (flow/mapping.h) without a live flow. No packet of
/// a flow touches its mapping, so the sweep collects both, and then compares them.
class MappingSweep {
 public:
  explicit MappingSweep(const FlowTables& tables) : tables_(tables) {}

  /// Also frees the memory of the previous sweep.
  void reset_records();
  /// Returns false if the mapping's record must be removed whatever flows it has.
  bool is_mapping_valid(const flow::Flow& mapping, const OwnedRange* range) const;
  void add_mapping(flow::Slot slot, const OwnedRange& range);
  /// Call it for each live flow that needs a mapping.
  void add_flow(const flow::Flow& flow) { add_flow_digest(compute_endpoint_digest(flow)); }
  /// Once all records are added, examines up to `max_count` mappings, for a sweep that began at
  /// `start_ms`. Returns true if none remains to be examined.
  bool remove_unused_mappings(std::uint32_t max_count, std::uint32_t start_ms);
  /// Returns how many mappings the examination has kept.
  std::uint32_t get_kept_count() const { return kept_count_; }

 private:
  static std::uint64_t compute_endpoint_digest(const flow::Flow& flow) {
    return combine_hashes(std::uint64_t{flow.private_address} << 16 | flow.private_port,
                          std::uint64_t{flow.public_address} << 16 | flow.public_port);
  }
  /// It takes no reference, so that the sweep's copy of a record can stay in registers.
  void add_flow_digest(std::uint64_t digest);
  /// Returns false if it has removed the mapping.
  bool sweep_mapping(flow::Context& context, std::uint32_t start_ms);

  const FlowTables& tables_;
  std::vector<flow::Slot> mapping_slots_;
  /// The lease IDs of the mappings that get no new flow.
  boost::unordered_flat_set<std::uint64_t> closed_lease_ids_;
  /// Hashes of the private and public endpoints of the live flows. A collision keeps a mapping.
  boost::unordered_flat_set<std::uint64_t> flow_digests_;
  /// Of the open ranges, by lease ID.
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> positions_;
  std::uint32_t kept_count_ = 0;
};

/// Returns true if a mapping may remain on `range`, which need not be open.
bool can_serve_mapping(const OwnedRange* range);
/// Returns false if a mapping on `range` gets no new flow: a draining alias gets none (S13).
bool can_open_mapped_flow(const OwnedRange& range);

}  // namespace blocknat::nat
