#include "state/snapshot_parts.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "protocol/wire_fields.h"
#include "state/revision.h"

namespace blocknat {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// See HostBlocksSnapshot.packed_blocks.
constexpr std::uint32_t kStateMask = 3;
constexpr std::uint32_t kReissuedFlag = 4;
constexpr int kOwnerCountShift = 3;
constexpr int kKeyShift = 4;
constexpr std::size_t kMinPackedBlockSize = 3;
constexpr std::size_t kMaxPackedBlockSize = 1 + 10 * (2 + std::size_t{kMaxSliceCount});

/// Merges the fields of `bytes` into `message`, except those for which `take_field` returns true.
bool merge_other_fields(std::string_view bytes, google::protobuf::MessageLite& message,
                        const auto& take_field) {
  for (std::string_view unread = bytes; !unread.empty();) {
    const std::optional<WireField> field = take_wire_field(unread);
    if (!field) {
      return false;
    }
    if (take_field(*field)) {
      const std::size_t run_size = bytes.size() - unread.size() - field->bytes.size();
      if (run_size != 0 && !merge_message(bytes.substr(0, run_size), message)) {
        return false;
      }
      bytes = unread;
    }
  }
  return merge_message(bytes, message);
}

/// Returns false if the block cannot follow those in `output`.
bool add_block(HostBlock block, std::span<const std::uint64_t> vm_ids, DecodedHostBlocks& output) {
  if (block.lease_id <= (output.blocks.empty() ? LeaseId() : output.blocks.back().lease_id) ||
      block.state == BlockState::Free || block.state > BlockState::Quarantined) {
    return false;
  }
  if (vm_ids.size() == 1 && vm_ids.front() != 0) {
    block.vm_id = VmId(vm_ids.front());
  } else if (const std::optional<LeaseOwners> owners = decode_owners(vm_ids); !owners) {
    return false;
  } else if (!owners->empty()) {
    output.slice_owners.emplace_back(block.lease_id, *owners);
  } else {
    ++output.ownerless_count;
  }
  if (block.state != BlockState::Leased) {
    output.revoked_keys.push_back(block.key);
  }
  output.blocks.push_back(block);
  return true;
}

bool decode_block_arrays(const proto::HostBlocksSnapshot& input, bool includes_owners,
                         DecodedHostBlocks& output) {
  const int block_count = input.lease_ids_size();
  const std::string_view owner_counts = includes_owners ? input.owner_counts() : std::string_view();
  std::span<const std::uint64_t> vm_ids = to_span(input.vm_ids());
  if (input.block_keys_size() != block_count || std::ssize(input.states()) != block_count ||
      (!owner_counts.empty() && std::ssize(owner_counts) != block_count)) {
    return false;
  }
  output.blocks.reserve(block_count);
  for (int index = 0; index < block_count; ++index) {
    const std::size_t owner_count =
        owner_counts.empty() ? 0 : static_cast<std::uint8_t>(owner_counts[index]);
    const HostBlock block{.lease_id = LeaseId(input.lease_ids(index)),
                          .key = BlockKey::from_integer(input.block_keys(index)),
                          .state = static_cast<BlockState>(input.states()[index]),
                          .is_reissued = std::ranges::binary_search(input.reissued_lease_ids(),
                                                                    input.lease_ids(index))};
    if (owner_count > vm_ids.size() || !add_block(block, vm_ids.first(owner_count), output)) {
      return false;
    }
    vm_ids = vm_ids.subspan(owner_count);
  }
  return true;
}

bool decode_packed_blocks(const proto::HostBlocksSnapshot& input, bool includes_owners,
                          DecodedHostBlocks& output) {
  const std::string& bytes = input.packed_blocks();
  if (input.packed_block_count() > bytes.size() / kMinPackedBlockSize) {
    return false;
  }
  CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
  bool is_valid = true;
  const auto read_number = [&] {
    std::uint64_t number = 0;
    is_valid &= stream.ReadVarint64(&number);
    return number;
  };
  output.blocks.reserve(input.packed_block_count());
  std::uint64_t lease_id = 0;
  std::uint64_t key = 0;
  std::uint64_t vm_id = 0;
  std::array<std::uint64_t, kMaxSliceCount> vm_ids{};
  for (std::uint32_t index = 0; is_valid && index < input.packed_block_count(); ++index) {
    const std::uint64_t flags = read_number();
    lease_id += read_number();
    key += WireFormatLite::ZigZagDecode64(read_number());
    const std::uint64_t owner_count = flags >> kOwnerCountShift;
    if (owner_count > kMaxSliceCount) {
      return false;
    }
    for (std::uint64_t& owner_id : std::span(vm_ids).first(owner_count)) {
      owner_id = vm_id += WireFormatLite::ZigZagDecode64(read_number());
    }
    is_valid &= add_block({.lease_id = LeaseId(lease_id),
                           .key = BlockKey::from_integer(key << kKeyShift),
                           .state = static_cast<BlockState>(flags & kStateMask),
                           .is_reissued = (flags & kReissuedFlag) != 0},
                          std::span(vm_ids).first(includes_owners ? owner_count : 0), output);
  }
  return is_valid && stream.CurrentPosition() == std::ssize(bytes);
}

void encode_block_arrays(const LeaseMap& leases, std::span<const HostBlock> blocks,
                         bool includes_owners, proto::HostBlocksSnapshot& output) {
  std::string owner_counts;
  for (const HostBlock& block : blocks) {
    output.add_lease_ids(block.lease_id.get_value());
    output.add_block_keys(block.key.to_integer());
    output.mutable_states()->push_back(static_cast<char>(block.state));
    if (block.is_reissued) {
      output.add_reissued_lease_ids(block.lease_id.get_value());
    }
    if (includes_owners) {
      const LeaseOwners owners = leases.get_owners(block);
      owner_counts.push_back(static_cast<char>(owners.size()));
      append_owners(owners, *output.mutable_vm_ids());
    }
  }
  if (!output.vm_ids().empty()) {
    output.set_owner_counts(std::move(owner_counts));
  }
}

void encode_packed_blocks(const LeaseMap& leases, std::span<const HostBlock> blocks,
                          bool includes_owners, proto::HostBlocksSnapshot& output) {
  const auto buffer = std::make_unique_for_overwrite<std::uint8_t[]>(  // NOLINT(*-avoid-c-arrays)
      blocks.size() * kMaxPackedBlockSize);
  std::uint8_t* end = buffer.get();
  const auto write_number = [&](std::uint64_t number) {
    end = CodedOutputStream::WriteVarint64ToArray(number, end);
  };
  const auto write_difference = [&](std::uint64_t& previous, std::uint64_t number) {
    write_number(WireFormatLite::ZigZagEncode64(
        static_cast<std::int64_t>(number - std::exchange(previous, number))));
  };
  std::uint64_t lease_id = 0;
  std::uint64_t key = 0;
  std::uint64_t vm_id = 0;
  for (const HostBlock& block : blocks) {
    const LeaseOwners owners = includes_owners ? leases.get_owners(block) : LeaseOwners();
    write_number(static_cast<std::uint32_t>(block.state) | (block.is_reissued ? kReissuedFlag : 0) |
                 owners.size() << kOwnerCountShift);
    write_number(block.lease_id.get_value() - lease_id);
    lease_id = block.lease_id.get_value();
    write_difference(key, block.key.to_integer() >> kKeyShift);
    for (const VmId owner_id : owners) {
      write_difference(vm_id, owner_id.get_value());
    }
  }
  output.set_packed_block_count(blocks.size());
  output.set_packed_blocks(buffer.get(), end - buffer.get());
}

}  // namespace

Result<SnapshotParts> split_snapshot(std::string_view encoded_snapshot) {
  SnapshotParts parts;
  const auto take_vm = [&](const WireField& field) {
    if (field.number == proto::ResourceSnapshot::kVmsFieldNumber) {
      parts.vms.push_back(field.payload);
    }
    return field.number == proto::ResourceSnapshot::kVmsFieldNumber;
  };
  bool are_resources_valid = true;
  const auto take_large_field = [&](const WireField& field) {
    if (field.number == proto::Snapshot::kHostBlocksFieldNumber) {
      parts.host_blocks.push_back(field.payload);
    } else if (field.number == proto::Snapshot::kResourcesFieldNumber) {
      are_resources_valid &=
          merge_other_fields(field.payload, *parts.message.mutable_resources(), take_vm);
    } else {
      return false;
    }
    return true;
  };
  if (!merge_other_fields(encoded_snapshot, parts.message, take_large_field) ||
      !are_resources_valid) {
    return make_error("snapshot of {} bytes is malformed", encoded_snapshot.size());
  }
  BLOCKNAT_RETURN_IF_ERROR(check_format_version(parts.message));
  return parts;
}

LeaseOwners DecodedHostBlocks::get_owners(const HostBlock& block) const {
  if (block.vm_id.is_valid()) {
    return {block.vm_id};
  }
  const auto slices =
      std::ranges::find(slice_owners, block.lease_id, &std::pair<LeaseId, LeaseOwners>::first);
  return slices == slice_owners.end() ? LeaseOwners() : slices->second;
}

Result<DecodedHostBlocks> decode_host_blocks(std::string_view bytes, bool includes_owners) {
  proto::HostBlocksSnapshot input;
  const bool is_parsed = input.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  DecodedHostBlocks output{.host_id = HostId(input.host_id())};
  if (!is_parsed || !decode_block_arrays(input, includes_owners, output) ||
      !decode_packed_blocks(input, includes_owners, output) ||
      (!output.host_id.is_valid() && !output.blocks.empty())) {
    return make_error("snapshot has invalid leases for host_id={}", input.host_id());
  }
  return output;
}

void append_host_blocks(const LeaseMap& leases, HostId host_id, const LeaseEncoding& encoding,
                        std::string& bytes) {
  proto::HostBlocksSnapshot output;
  output.set_host_id(host_id.get_value());
  (encoding.is_packed ? encode_packed_blocks : encode_block_arrays)(
      leases, leases.get_host_blocks(host_id), encoding.includes_owners, output);
  append_message_field(proto::Snapshot::kHostBlocksFieldNumber, output, bytes);
}

}  // namespace blocknat
