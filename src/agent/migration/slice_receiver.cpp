#include "agent/migration/slice_receiver.h"

#include <bit>

#include "agent/migration/flow_record.h"
#include "agent/nat/vm.h"
#include "state/resources/block_layout.h"

namespace blocknat::migration {
namespace {

constexpr std::size_t kMaxSliceBytes = 1 << 20;
constexpr std::uint32_t kMaxSlotCount = flow::kMaxBucketCount * flow::kFlowsPerBucket;
constexpr int kMaxHoldCount = 1 << 20;

bool is_valid_lease(const proto::SealedLease& lease) {
  return std::has_single_bit(lease.port_count()) && lease.port_count() <= kMaxBlockSize &&
         lease.first_port() >= kFirstLeasedPort && lease.first_port() <= UINT16_MAX &&
         lease.first_port() % lease.port_count() == 0;
}

/// The records of a dense table would not all fit one of the same size with another hash seed.
std::uint32_t choose_slot_count(const proto::FlowSlice& slice) {
  const std::uint32_t record_count = std::min(slice.record_count(), slice.slot_count());
  return std::clamp(2 * record_count, slice.slot_count(), kMaxSlotCount);
}

}  // namespace

Status SliceReceiver::add_slice(proto::FlowSlice slice) {
  if (slice.record_format_version() != kRecordFormatVersion) {
    return make_error("the source sends record_format_version={}, and this agent reads {}",
                      slice.record_format_version(), kRecordFormatVersion);
  }
  if (slice.slot_count() > kMaxSlotCount || slice.records().size() > kMaxSliceBytes ||
      slice.records().size() % sizeof(FlowRecord) != 0 ||
      !std::all_of(slice.leases().begin(), slice.leases().end(), is_valid_lease)) {
    return make_error("the source sent an invalid slice with slot_count={} and {} bytes of records",
                      slice.slot_count(), slice.records().size());
  }
  if (slice.copy_id() > copy_id_) {
    *this = SliceReceiver(move_id_);
    copy_id_ = slice.copy_id();
  }
  const std::uint64_t sequence = slice.sequence();
  if (slice.copy_id() == copy_id_ && sequence > sequence_ && sequence <= sequence_ + kSliceWindow) {
    slices_[sequence] = std::move(slice);
  }
  return {};
}

Result<std::optional<proto::FlowSlice>> SliceReceiver::apply_slice(nat::Vm& vm,
                                                                   MigrationCounters& counters) {
  if (!importer_) {
    const proto::FlowSlice& first_slice = get_next_slice();
    BLOCKNAT_ASSIGN_OR_RETURN(is_ready,
                              prepare_empty_table(vm.get_tables(), choose_slot_count(first_slice)));
    if (!is_ready) {
      return std::nullopt;
    }
    importer_.emplace(move_id_, first_slice.slot_count());
  }
  proto::FlowSlice slice = std::move(slices_.extract(++sequence_).mapped());
  long_holds_.MergeFrom(slice.long_holds());
  if (long_holds_.size() > kMaxHoldCount) {
    return make_error("the source sent more than {} long holds", kMaxHoldCount);
  }
  if (slice.is_final()) {
    slice.mutable_long_holds()->Swap(&long_holds_);
  }
  const std::size_t lost_count = importer_->get_lost_count();
  counters.received_records += importer_->import_records(vm.get_tables(), slice.records());
  counters.lost_records += importer_->get_lost_count() - lost_count;
  if (slice.is_final() && importer_->get_lost_count() != 0) {
    const flow::VmState& state = vm.get_tables().get_state();
    const std::uint32_t probation_ms =
        std::max(state.timeouts.udp_ms, state.timeouts.icmp_ms) + state.reuse_delay_ms;
    // No record holds that tuple against the VM's next guest (S10).
    for (proto::SealedLease& lease : *slice.mutable_leases()) {
      lease.set_probation_ms(std::max(lease.probation_ms(), probation_ms));
      lease.set_remaining_probation_ms(lease.probation_ms());
    }
  }
  return slice;
}

}  // namespace blocknat::migration
