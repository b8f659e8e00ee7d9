#include "border/replication/snapshot_loader.h"

namespace blocknat::border {

void SnapshotLoader::start_loading(std::string snapshot, const Revision& applied_revision,
                                   const TableInstaller& installer) {
  receiver_ = {};
  const auto bytes = std::make_shared<std::string>(std::move(snapshot));
  task_ = {
      runner_, [bytes, applied_revision, installer, &runner = runner_]() -> Result<LoadedState> {
        BLOCKNAT_ASSIGN_OR_RETURN(state, ClusterState::decode_snapshot(std::exchange(*bytes, {}),
                                                                       StateScope::Border, runner));
        LoadedState loaded{.state = std::move(state)};
        if (applied_revision.is_before(loaded.state.get_revision())) {
          loaded.installer.emplace(installer).install_changes(loaded.state, {.reloaded = true},
                                                              runner);
        }
        return loaded;
      }};
}

proto::SnapshotProgress SnapshotLoader::get_progress(MonotonicTime current_time) const {
  proto::SnapshotProgress progress = receiver_.get_progress(current_time);
  progress.set_is_loading(is_loading());
  return progress;
}

}  // namespace blocknat::border
