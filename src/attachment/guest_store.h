#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "attachment/guest_record.h"
#include "io/worker_thread.h"

namespace blocknat::attachment {

/// Keeps the GuestRecords of a host across reboots. Only the constructor waits for the disk.
class GuestStore {
 public:
  GuestStore(EventLoop& loop, std::filesystem::path path);

  /// Returns a new record if the attachment has none.
  GuestRecord& ensure_record(VmId vm_id, const std::string& vm_name);
  void erase_record(VmId vm_id) { records_.erase(vm_id); }
  /// Returns whether the file has the record's `guest_mac_address`.
  bool has_saved_address(VmId vm_id) const;
  /// Keeps the newest records of the other VMs too, because an agent can be without its
  /// configuration for a while.
  void prune_records(const std::function<bool(VmId)>& is_declared);
  /// Writes the records if they have changed. `on_saved` gets true when they are durable, or false
  /// after a failed write, which the next call retries.
  void save_records(std::function<void(bool)> on_saved);

 private:
  void start_write();

  std::filesystem::path path_;
  GuestRecords records_;
  GuestRecords saved_records_;
  /// The callbacks that wait for the next write to start.
  std::vector<std::function<void(bool)>> callbacks_;
  bool has_write_error_ = false;
  WorkerThread writer_;
};

}  // namespace blocknat::attachment
