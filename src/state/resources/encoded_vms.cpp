#include "state/resources/encoded_vms.h"

#include "protocol/wire_fields.h"

namespace blocknat {
namespace {

constexpr std::size_t kShardCount = 4096;
constexpr int kVmsFieldNumber = proto::ResourceSnapshot::kVmsFieldNumber;
/// The tag and the length of a VM below 16 KiB.
constexpr std::size_t kFieldHeaderSize = 3;

std::string_view read_vm_name(std::string_view vm) {
  while (const std::optional<WireField> field = take_wire_field(vm)) {
    if (field->number == proto::Vm::kNameFieldNumber) {
      return field->payload;
    }
  }
  return {};
}

std::uint16_t get_shard_index(std::string_view name) {
  return hash_bytes(name) % kShardCount;
}

}  // namespace

EncodedVms::EncodedVms(std::span<const std::string_view> vms) : shards_(kShardCount) {
  std::vector<std::uint16_t> shard_indexes;
  shard_indexes.reserve(vms.size());
  std::vector<std::size_t> capacities(kShardCount);
  for (const std::string_view vm : vms) {
    capacities[shard_indexes.emplace_back(get_shard_index(read_vm_name(vm)))] +=
        kFieldHeaderSize + vm.size();
  }
  for (std::size_t index = 0; index < vms.size(); ++index) {
    std::string& shard = shards_[shard_indexes[index]].get_mutable();
    shard.reserve(capacities[shard_indexes[index]]);
    append_field_header(kVmsFieldNumber, vms[index].size(), shard);
    shard.append(vms[index]);
  }
  for (const CopyOnWrite<std::string>& shard : shards_) {
    byte_count_ += shard->size();
  }
}

void EncodedVms::put_vm(const proto::Vm& vm) {
  erase_vm(vm.name());
  std::string& shard = shards_[get_shard_index(vm.name())].get_mutable();
  byte_count_ -= shard.size();
  append_message_field(kVmsFieldNumber, vm, shard);
  byte_count_ += shard.size();
}

void EncodedVms::erase_vm(std::string_view name) {
  CopyOnWrite<std::string>& shard = shards_[get_shard_index(name)];
  std::string_view unread = *shard;
  while (const std::optional<WireField> field = take_wire_field(unread)) {
    if (read_vm_name(field->payload) == name) {
      const std::size_t offset = field->bytes.data() - shard->data();
      shard.get_mutable().erase(offset, field->bytes.size());
      byte_count_ -= field->bytes.size();
      return;
    }
  }
}

}  // namespace blocknat
