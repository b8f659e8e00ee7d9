// The guard is a second process of the agent's program, which outlives the agent. Its
// ChangeListener lets the fast path continue without the agent. After a change that may concern a
// VM, it reads the host's rules, and lets those VMs resume whose paths still apply all of them.
#pragma once

#include <filesystem>

#include "fastpath/agent/guest_watcher.h"

namespace blocknat::attachment {

/// The agent's program calls run_guard with the argument after this option.
inline constexpr std::string_view kGuardOption = "--guard";

/// Starts a guard unless one of this program file is running, and waits until it listens.
Status ensure_guard(const fastpath::GuestWatcher& watcher);

/// Forks the guard, and returns once that listens or has failed. The guard ends when it is
/// replaced, when the maps are unpinned, or when it has neither an agent nor an armed watch.
Status run_guard(const std::filesystem::path& pin_directory);

}  // namespace blocknat::attachment
