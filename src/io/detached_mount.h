#pragma once

#include <sys/mount.h>

#include <filesystem>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace blocknat {

/// Creates a file system of `type` without a mount point. It ends when the descriptor is closed and
/// none of its files is open, so a killed process leaves no mount behind. Needs CAP_SYS_ADMIN.
inline Result<FileDescriptor> create_detached_mount(const char* type) {
  const FileDescriptor context(fsopen(type, FSOPEN_CLOEXEC));
  if (context.is_valid() &&
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    if (FileDescriptor mount(fsmount(context.get(), FSMOUNT_CLOEXEC, 0)); mount.is_valid()) {
      return mount;
    }
  }
  return make_system_error("cannot create a file system of type={}", type);
}

/// Returns a path by which other processes can open `descriptor` of this process.
inline std::filesystem::path get_descriptor_path(int descriptor) {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor);
}

}  // namespace blocknat
