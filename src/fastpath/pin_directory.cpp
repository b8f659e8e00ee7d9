#include "fastpath/pin_directory.h"

#include <bpf/bpf.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "io/detached_mount.h"
#include "io/file.h"

namespace blocknat::fastpath {

Result<PinDirectory> PinDirectory::open(const std::filesystem::path& path) {
  struct statfs file_system{};
  std::filesystem::path ancestor = std::filesystem::absolute(path);
  while (statfs(ancestor.c_str(), &file_system) != 0 && ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
  }
  if (static_cast<std::uint32_t>(file_system.f_type) != BPF_FS_MAGIC) {
    return make_error("{} is not on a BPF file system", path.string());
  }
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(path));
  PinDirectory directory;
  directory.path_ = path;
  return directory;
}

Result<PinDirectory> PinDirectory::create_private() {
  BLOCKNAT_ASSIGN_OR_RETURN(mount, create_detached_mount("bpf"));
  PinDirectory directory;
  directory.path_ = get_descriptor_path(mount.get());
  directory.mount_ = std::make_shared<FileDescriptor>(std::move(mount));
  return directory;
}

Status PinDirectory::pin_object(int descriptor, const std::string& name) const {
  const std::filesystem::path temporary_path = path_ / ("new-" + name);
  unlink(temporary_path.c_str());
  if (bpf_obj_pin(descriptor, temporary_path.c_str()) != 0 ||
      rename(temporary_path.c_str(), (path_ / name).c_str()) != 0) {
    const auto error = make_system_error("cannot pin {}", (path_ / name).string());
    unlink(temporary_path.c_str());
    return error;
  }
  return {};
}

FileDescriptor PinDirectory::find_object(const std::string& name) const {
  return FileDescriptor(std::max(bpf_obj_get((path_ / name).c_str()), -1));
}

void PinDirectory::unpin_object(const std::string& name) const {
  unlink((path_ / name).c_str());
}

std::vector<std::string> PinDirectory::list_names(std::string_view prefix) const {
  std::vector<std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(path_, error)) {
    if (std::string name = entry.path().filename(); name.starts_with(prefix)) {
      names.push_back(std::move(name));
    }
  }
  return names;
}

}  // namespace blocknat::fastpath
