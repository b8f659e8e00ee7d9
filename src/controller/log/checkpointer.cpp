#include "controller/log/checkpointer.h"

namespace blocknat::controller {
namespace {

constexpr std::size_t kMinChangeCount = 200'000;
/// Replaying a change costs about this many times as much as loading it from a checkpoint.
constexpr std::size_t kReplayCostFactor = 16;
/// A resource change costs about as much to replay as this many block changes.
constexpr std::size_t kResourceChangeWeight = 10;

}  // namespace

void Checkpointer::start_checkpoint_if_due(const ClusterState& revealed_state) {
  const std::size_t state_size =
      revealed_state.get_leases().get_leased_count() +
      kResourceChangeWeight * revealed_state.get_resources().get_vms().size();
  const bool is_due = entry_count_ >= max_entry_count_ ||
                      change_count_ >= std::max(kMinChangeCount, state_size / kReplayCostFactor);
  if (!is_due || is_writing_) {
    return;
  }
  // A failed checkpoint is not retried early: that would add load to a store that has too much.
  entry_count_ = 0;
  change_count_ = 0;
  is_writing_ = true;
  encoded_revision_ = revealed_state.get_revision();
  encoding_ = {runner_, [revealed_state, &runner = runner_] {
                 return revealed_state.encode_snapshot(StateScope::Full,
                                                       /*includes_release_order=*/true, runner);
               }};
}

void Checkpointer::write_encoded_checkpoint() {
  if (std::optional<std::string> bytes = encoding_.take_result()) {
    store_.write_checkpoint(++last_request_id_, encoded_revision_.epoch, encoded_revision_.sequence,
                            std::make_shared<const std::string>(std::move(*bytes)));
  }
}

void Checkpointer::handle_state_reloaded(const ClusterState& /*state*/) {
  entry_count_ = 0;
  change_count_ = 0;
}

void Checkpointer::handle_entry_revealed(const DecodedEntry& /*entry*/, const StateChanges& changes,
                                         const ClusterState& /*state*/) {
  ++entry_count_;
  change_count_ += changes.blocks.size() +
                   kResourceChangeWeight * (changes.hosts.size() + changes.gateways.size());
}

}  // namespace blocknat::controller
