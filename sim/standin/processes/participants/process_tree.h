#pragma once

#include <functional>
#include <list>
#include <string>

#include "io/child_process.h"
#include "io/event_loop.h"
#include "sim/standin/processes/network/run_network.h"
#include "sim/standin/processes/rack_switch.h"
#include "sim/standin/processes/run_context.h"

namespace blocknat::sim {

/// This machine's supervisor and workers. Destruction kills them, and returns only when all their
/// descendants have ended too.
class ProcessTree {
 public:
  using ExitHandler = std::function<void(const std::string& role, int exit_status)>;

  ProcessTree(EventLoop& loop, ExitHandler on_exit);
  ProcessTree(const ProcessTree&) = delete;
  ProcessTree& operator=(const ProcessTree&) = delete;
  ~ProcessTree();

  /// With namespaces, this moves the calling thread into the fabric.
  [[nodiscard]] Status start_processes(const RunContext& context);

 private:
  struct Child {
    ChildProcess process;
    std::unique_ptr<ReadWatcher> exit_watcher;
  };

  Status start_network(const RunContext& context);
  Status start_process(std::vector<std::string> command, const std::string& role, std::size_t index,
                       const std::filesystem::path& settings_path);

  EventLoop& loop_;
  ExitHandler on_exit_;
  std::optional<RunNetwork> network_;
  /// Runs on threads of this process. Null in a run without switches.
  std::unique_ptr<RackSwitch> rack_switch_;
  std::list<Child> children_;
};

/// Runs a process that ProcessTree started, and returns its exit status.
Result<int> run_child_process(const std::string& role, std::uint32_t index,
                              const std::filesystem::path& settings_path);

}  // namespace blocknat::sim
