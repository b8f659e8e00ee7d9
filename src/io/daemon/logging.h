#pragma once

#include <string>

namespace blocknat {

/// Logs to standard error, from `level_name` upward. Each line has a time and a level, or a syslog
/// priority if standard error is systemd's journal.
void configure_logging(const std::string& level_name);

}  // namespace blocknat
