#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace blocknat {

/// Runs the program in `arguments` with one more argument, the path of a file that holds `script`,
/// and waits up to 30 s for it. The error includes the program's output. `network_namespace` is a
/// descriptor, or -1 for the caller's namespace.
Status run_script(std::vector<std::string> arguments, std::string_view script,
                  int network_namespace = -1);

/// Returns a path under which other processes can open `descriptor`.
std::string get_descriptor_path(const FileDescriptor& descriptor);

}  // namespace blocknat
