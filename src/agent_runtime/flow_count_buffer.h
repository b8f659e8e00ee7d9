#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "agent/nat/count_key_hash.h"
#include "agent_runtime/flow_log.h"
#include "io/event_loop.h"

namespace blocknat::agent {

struct FlowCountOptions {
  /// From a flow's first count to the event that has it.
  Duration delay = 5s;
  /// A further flow makes the oldest sum due. If the log has no room, its counts are a lost event.
  std::size_t max_flow_count = 262'144;
};

/// Sums the counts that the packet paths report for each flow, and logs each sum after a delay.
/// While the log is behind, the sums keep growing, so no count is lost.
class FlowCountBuffer {
 public:
  /// Returns null if the VM is not attached.
  using VmFinder = std::function<const proto::Vm*(VmId)>;

  FlowCountBuffer(EventLoop& loop, FlowLog& log, VmFinder find_vm, FlowCountOptions options = {});
  ~FlowCountBuffer() { flush_counts(); }

  void add_counts(const flow::CountRecord& record);
  /// Keeps the VM's names for counts that arrive after its removal.
  void remember_vm(VmId vm_id) { find_names(vm_id); }
  /// Logs every sum now.
  void flush_counts() { log_counts(MonotonicTime::max(), SIZE_MAX); }
  /// Returns the sums for a successor's import_counts, which is much faster than logging them. It
  /// logs those of removed VMs instead, whose names the successor lacks.
  std::string export_counts();
  void import_counts(std::string_view bytes);

 private:
  struct Sum {
    flow::FlowCounts counts{};
    std::shared_ptr<const VmNames> names;
  };
  struct KnownVm {
    std::shared_ptr<const VmNames> names;
    /// When find_names first found it removed.
    std::optional<MonotonicTime> removal_time;
  };

  /// The names are empty for a VM that was removed before this process learned them.
  const std::shared_ptr<const VmNames>& find_names(VmId vm_id);
  void forget_removed_vms();
  /// Logs up to `max_count` of the sums that are due at `current_time`.
  void log_counts(MonotonicTime current_time, std::size_t max_count);

  FlowLog& log_;
  VmFinder find_vm_;
  FlowCountOptions options_;
  boost::unordered_flat_map<flow::CountKey, Sum, nat::CountKeyHash> sums_;
  /// The keys of `sums_`, in the order of their deadlines.
  std::deque<std::pair<MonotonicTime, flow::CountKey>> deadlines_;
  std::map<VmId, KnownVm> vms_;
  Timer timer_;
};

}  // namespace blocknat::agent
