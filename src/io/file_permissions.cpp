#include "io/file_permissions.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

namespace blocknat {

namespace fs = std::filesystem;

void restrict_umask() {
  constexpr mode_t kMask = S_IWGRP | S_IRWXO;
  ::umask(::umask(kMask) | kMask);
}

void restrict_permissions(const fs::path& path) {
  std::error_code error;
  const fs::file_status status = fs::status(path, error);
  if (!fs::is_regular_file(status) && !fs::is_directory(status)) {
    return;
  }
  if ((status.permissions() & fs::perms::others_all) != fs::perms::none) {
    fs::permissions(path, fs::perms::others_all, fs::perm_options::remove, error);
  }
  if (error) {
    spdlog::warn("other users keep their access to {}: {}", path.native(), error.message());
  }
  for (fs::directory_iterator entry(path, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (!entry->is_symlink(error)) {
      restrict_permissions(entry->path());
    }
  }
}

}  // namespace blocknat
