// Reloads an agent of this machine and waits for the outcome, as systemd's ExecReload must.
#pragma once

#include <string>

#include "base/result.h"

namespace blocknat::agent {

/// The agent's program calls reload_agent with the argument after this option.
inline constexpr std::string_view kReloadOption = "--reload";

/// Sends SIGHUP, and returns what that process then passes to report_reload.
Status reload_agent(const std::string& process_id_text);

/// `error` is empty after a successful reload. Does nothing unless reload_agent is waiting.
void report_reload(std::string_view error);

}  // namespace blocknat::agent
