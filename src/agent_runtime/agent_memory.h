#pragma once

#include <filesystem>

#include "agent_runtime/checkpoint_store.h"
#include "fastpath/agent/kernel_table_store.h"
#include "protocol/handover.pb.h"

namespace blocknat::agent {

struct MemoryOptions {
  /// Empty if the host has no network devices, and therefore no use for BPF maps.
  std::filesystem::path pin_directory;
  std::filesystem::path memory_file;
  /// A checkpoint that was saved under another value is ignored. See HostLock::identify_file.
  std::uint64_t owner_id = 0;
};

/// What an agent leaves to its successor within one boot: one host's flow tables, its checkpoint,
/// and the programs that use the tables. An incarnation lasts as long as this memory (S0).
class AgentMemory {
 public:
  /// Uses BPF maps if the machine permits, and a memory file otherwise. If the location in
  /// `options` is unusable, the memory is private: it outlives a reload, but not the process.
  /// `private_descriptor` is get_private_descriptor before the reload, or -1.
  static Result<std::unique_ptr<AgentMemory>> open(const MemoryOptions& options,
                                                   int private_descriptor);

  /// Returns nothing unless a predecessor with this memory layout had an incarnation of the host.
  std::optional<proto::HandoverHost> load_checkpoint(const std::string& host_name) const;
  /// Call these around each use of a checkpoint. After several processes in a row have ended
  /// between the two, the memory counts as damaged, and load_checkpoint returns nothing.
  void record_resume_start();
  void record_resume_end();
  Status save_checkpoint(const proto::HandoverHost& checkpoint);
  /// Returns no owner if the flows are from a release that saved none.
  proto::FlowOwners load_flow_owners() const;
  /// After a failure no owners remain, so a successor ends the flows that it cannot attribute.
  void save_flow_owners(const proto::FlowOwners& owners);
  /// Stops every predecessor's programs, and frees their tables. When it returns, no packet can
  /// pass under their leases (S7). The table store must not be open. If there is a usage
  /// checkpoint, `read_final_counters` gets the tables after their last packet.
  void erase(const std::function<void(nat::TableStore&)>& read_final_counters = {});
  /// Call it once. The store lives as long as this object.
  Result<nat::TableStore*> open_table_store();

  /// Keeps the state of a UsageLedger as long as the counters that it refers to.
  CheckpointStore& get_usage_checkpoints() { return usage_checkpoints_.value(); }
  /// Both are null without BPF maps.
  const fastpath::PinDirectory* get_pins() const { return pins_ ? &*pins_ : nullptr; }
  fastpath::KernelTableStore* get_kernel_store() const { return kernel_store_; }
  /// Returns why get_pins is null.
  const std::string& get_bpf_error() const { return bpf_error_; }
  /// Identifies the memory among those of this machine.
  const std::string& get_location() const { return location_; }
  int get_private_descriptor() const { return private_descriptor_.get(); }

 private:
  Status open_pins(const std::filesystem::path& path);
  Status open_file(const std::filesystem::path& path);
  /// Calls `open_path` for `path` or, if that fails, for the private descriptor, which it may
  /// create.
  Status open_location(const std::filesystem::path& path,
                       Status (AgentMemory::*open_path)(const std::filesystem::path&),
                       const std::function<FileDescriptor()>& create_private_descriptor);

  FileDescriptor private_descriptor_;
  FileDescriptor pin_lock_;
  std::string location_;
  std::string bpf_error_;
  std::optional<fastpath::PinDirectory> pins_;
  std::unique_ptr<RegionStore> regions_;
  std::optional<CheckpointStore> checkpoints_;
  std::optional<CheckpointStore> flow_owners_;
  std::optional<CheckpointStore> usage_checkpoints_;
  std::unique_ptr<nat::TableStore> table_store_;
  fastpath::KernelTableStore* kernel_store_ = nullptr;
};

}  // namespace blocknat::agent
