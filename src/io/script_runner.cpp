#include "io/script_runner.h"

#include <sys/mman.h>

#include "io/child_process.h"
#include "io/file.h"

namespace blocknat {

Status run_script(std::vector<std::string> arguments, std::string_view script,
                  int network_namespace) {
  const FileDescriptor input(memfd_create("script", MFD_CLOEXEC));
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  BLOCKNAT_RETURN_IF_ERROR(write_all(input.get(), script));
  arguments.push_back(get_descriptor_path(input));
  BLOCKNAT_ASSIGN_OR_RETURN(process, ChildProcess::start({.arguments = arguments,
                                                          .log_path = get_descriptor_path(output),
                                                          .network_namespace = network_namespace}));
  if (process.wait_for_exit(30s) != 0) {
    return make_error("{} failed: {}", arguments.front(),
                      read_file(get_descriptor_path(output)).value_or(""));
  }
  return {};
}

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor.get());
}

}  // namespace blocknat
