#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "agent/flow/used_ports.h"
#include "agent/nat/flow_tables.h"

namespace blocknat::nat {

/// Compares what a VM's memory derives from its records with the records that a sweep has left, and
/// corrects it. An agent that was killed may have changed a record without its counters.
class Recount {
 public:
  /// The counters are checked only if an earlier agent has used `tables`.
  explicit Recount(const FlowTables& tables)
      : tables_(tables), is_pending_(tables.get_state().vm_id != 0) {}

  /// Returns true until a sweep during which nothing changed has confirmed the counters.
  bool is_pending() const { return is_pending_; }
  /// Returns the UDP flows other than DNS that had a recent packet at the last sweep, or 0 if the
  /// VM had too many flows to track its used ports.
  std::uint32_t get_udp_count() const { return udp_count_; }
  /// Returns true if many flows have opened since then, and the table is small enough to sweep now.
  bool is_udp_count_outdated() const;
  void start_sweep();
  void count_record(const flow::Flow& flow) {
    if (is_pending_ || (counts_used_ports_ && flow::is_live(flow.control.state))) {
      add_record(flow.get_key(flow::Direction::Inbound), flow.control);
    }
  }
  void finish_sweep();

 private:
  using PortWords = std::array<std::uint64_t, flow::kUsedPortWordCount>;
  struct Counters {
    std::uint64_t created_count = 0;
    std::int32_t live_count = 0;
    std::int32_t record_count = 0;

    bool operator==(const Counters&) const = default;
  };

  void add_record(flow::Key key, flow::Control control);
  Counters load_counters() const;
  void correct_used_ports() const;
  /// Returns true if the counters were right for certain.
  bool correct_counters() const;

  const FlowTables& tables_;
  bool is_pending_;
  bool counts_used_ports_ = false;
  bool has_found_shared_port_ = false;
  std::uint32_t start_ms_ = 0;
  std::uint32_t found_udp_count_ = 0;
  /// As of the end of the last sweep.
  std::uint32_t udp_count_ = 0;
  std::int32_t live_count_ = 0;
  PortWords initial_port_words_{};
  PortWords found_port_words_{};
  Counters initial_counters_;
  Counters found_counters_;
  /// By bucket. Empty unless this sweep checks the counters.
  std::vector<std::int32_t> found_tuple_counts_;
};

}  // namespace blocknat::nat
