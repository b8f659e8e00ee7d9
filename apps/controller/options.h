#pragma once

#include <string>

#include "base/time.h"
#include "history/history_writer.h"
#include "io/daemon/daemon.h"
#include "store/etcd/store_options.h"

namespace blocknat::controller {

struct ControllerDaemonOptions {
  DaemonOptions daemon;
  store::StoreOptions store;
  /// Empty: none.
  std::string zone;
  /// Empty if only the operator confirms that borders are down.
  std::string fence_command;
  /// Empty if this controller issues no certificates.
  std::filesystem::path authority_directory;
  Duration certificate_validity = 365 * 24h;
  std::uintmax_t history_bytes = history::HistoryOptions{}.max_total_bytes;
};

void add_controller_options(CLI::App& app, ControllerDaemonOptions& options);

}  // namespace blocknat::controller
