#pragma once

#include <filesystem>

namespace blocknat {

/// Adds 027 to the umask, which child processes inherit.
void restrict_umask();

/// Removes the access of other users from `path` and, for a directory, from its contents. It skips
/// whatever is neither a regular file nor a directory, and logs a failure.
void restrict_permissions(const std::filesystem::path& path);

}  // namespace blocknat
