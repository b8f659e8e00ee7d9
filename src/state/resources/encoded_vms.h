#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/copy_on_write.h"
#include "protocol/resources.pb.h"

namespace blocknat {

/// VMs in their wire encoding, which takes a seventh of the memory of a ResourceTable. A border
/// never reads them: it only returns them to controllers that have lost their disks (S3).
class EncodedVms {
 public:
  /// Each of `vms` is an encoded Vm.
  explicit EncodedVms(std::span<const std::string_view> vms);

  /// Inserts `vm`, replacing any VM with the same name.
  void put_vm(const proto::Vm& vm);
  void erase_vm(std::string_view name);

  /// The concatenation of the shards is an encoded ResourceSnapshot.
  std::span<const CopyOnWrite<std::string>> get_shards() const { return shards_; }
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  /// Selected by the hash of a VM's name. A change scans one of them.
  std::vector<CopyOnWrite<std::string>> shards_;
  std::size_t byte_count_ = 0;
};

}  // namespace blocknat
