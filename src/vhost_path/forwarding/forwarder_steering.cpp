// The methods of Forwarder that tell the XDP program which replies to take from the kernel.

#include "vhost_path/forwarding/packet_steps.h"

namespace blocknat::vhost_path {
namespace {

/// Passing a reply back to the kernel costs as much as translating ten. More of them than this are
/// a flood, which the kernel takes for a while, with the agent's flood limits.
constexpr std::uint32_t kMaxUntranslatedReplyCount = 256;
constexpr Duration kFloodWindow = 10ms;
constexpr Duration kSuspensionDuration = 1s;

}  // namespace

/// Returns true if every owner of the lease is a guest whose replies are translated here.
bool Forwarder::accepts_replies(std::uint64_t lease_id) {
  const fastpath::LeaseOwners owners = lease_owners_.find_value(lease_id);
  return owners.vm_indexes[0] != 0 &&
         std::ranges::all_of(owners.vm_indexes, [&](std::uint16_t vm_index) {
           const VmView* const vm = load_vm(vm_index);
           return vm_index == 0 || (vm != nullptr && vm->accepts_replies(context_.time_ns));
         });
}

void Forwarder::steer_lease(std::uint64_t lease_id) {
  fastpath::SteeringBucket& bucket =
      state_.steering->buckets[fastpath::get_key_version_index(lease_id)];
  if (fastpath::has_steered_lease(bucket, lease_id) || !accepts_replies(lease_id)) [[likely]] {
    return;
  }
  const std::span entries(bucket.lease_ids);
  const auto unused_entry = std::ranges::find_if(entries, [&](const std::uint64_t& entry) {
    return lease_owners_.find_value(flow::load_shared(entry)).vm_indexes[0] == 0;
  });
  if (unused_entry != entries.end()) {
    flow::store_shared(*unused_entry, lease_id);
  }
}

void Forwarder::record_untranslated_reply(std::uint64_t lease_id) {
  fastpath::SteeringBucket& bucket =
      state_.steering->buckets[fastpath::get_key_version_index(lease_id)];
  if (!accepts_replies(lease_id)) {
    for (std::uint64_t& entry : bucket.lease_ids) {
      flow::replace_shared(entry, lease_id, std::uint64_t{0});
    }
    return;
  }
  if (round_time_ >= flood_window_end_) {
    flood_window_end_ = round_time_ + kFloodWindow;
    untranslated_reply_count_ = 0;
  }
  if (++untranslated_reply_count_ > kMaxUntranslatedReplyCount) {
    flow::store_shared(bucket.suspension_end_ns,
                       (round_time_ + kSuspensionDuration).time_since_epoch().count());
  }
}

}  // namespace blocknat::vhost_path
