#include "launcher/node_process.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>

#include "fastpath/agent/external_path.h"
#include "fastpath/program_link.h"
#include "io/detached_mount.h"
#include "launcher/node_arguments.h"

namespace blocknat::launcher {
namespace {

namespace fs = std::filesystem;

/// Replaces `target` with a copy of `source`, or with an empty directory if `source` is empty.
Status replace_directory(const fs::path& target, const fs::path& source) {
  std::error_code error;
  fs::remove_all(target, error);
  if (!error) {
    fs::create_directories(target, error);
  }
  if (!error && !source.empty()) {
    // Sockets cannot be copied, and fs::copy fails on them.
    for (fs::recursive_directory_iterator entry(source, error), end; !error && entry != end;
         ++entry) {
      const fs::path copy = target / entry->path().lexically_relative(source);
      if (entry->is_directory()) {
        fs::create_directory(copy, entry->path(), error);
      } else if (entry->is_regular_file()) {
        fs::copy_file(entry->path(), copy, error);
      }
    }
  }
  if (error) {
    return make_error("cannot replace {}: {}", target.string(), error.message());
  }
  return {};
}

/// Keeps the descriptor's number, so that its path stays the same across a node's boots.
void replace_file(FileDescriptor& descriptor, FileDescriptor replacement) {
  if (!descriptor.is_valid() || dup3(replacement.get(), descriptor.get(), O_CLOEXEC) < 0) {
    descriptor = std::move(replacement);
  }
}

}  // namespace

std::string read_log_tail(const fs::path& path) {
  constexpr std::streamoff kTailSize = 2000;
  std::ifstream log(path, std::ios::ate);
  log.seekg(std::max<std::streamoff>(0, log.tellg() - kTailSize));
  return {std::istreambuf_iterator<char>(log), {}};
}

Status NodeProcess::start(DiskState disk) {
  if (get_state() != NodeState::Stopped) {
    return make_error("{} is already running", spec_.name);
  }
  BLOCKNAT_RETURN_IF_ERROR(prepare_disk(disk));
  BLOCKNAT_ASSIGN_OR_RETURN(
      process,
      ChildProcess::start({.arguments = make_node_arguments(options_, spec_, is_first_start_),
                           .environment = prepare_memory(),
                           .log_path = options_.get_log_path(spec_.name),
                           .network_namespace = spec_.network_namespace,
                           .new_process_group = true}));
  process_ = std::move(process);
  is_first_start_ = is_paused_ = is_fenced_ = false;
  return {};
}

Status NodeProcess::kill() {
  // etcd is not a child of this process, but its ports and files must be free before a restart.
  const std::optional<pid_t> store_id = find_store_process_id();
  const FileDescriptor store_exit(store_id ? static_cast<int>(syscall(SYS_pidfd_open, *store_id, 0))
                                           : -1);
  process_.reset();
  is_fenced_ = false;
  pollfd request{.fd = store_exit.get(), .events = POLLIN};
  if (store_exit.is_valid() && poll(&request, 1, 10'000) == 0) {
    return make_error("the etcd member of {} did not exit within 10s of SIGKILL", spec_.name);
  }
  return {};
}

Status NodeProcess::power_off() {
  const Status status = kill();
  if (memory_file_.is_valid()) {
    // The kernel would detach them only some time after the end of their file system.
    if (const auto pins = fastpath::PinDirectory::open(get_descriptor_path(pin_mount_.get()));
        pins && spec_.network_namespace >= 0) {
      fastpath::close_external_path(*pins);
      fastpath::detach_pinned_programs(*pins);
    }
    create_memory();
  }
  return status;
}

Status NodeProcess::fence() {
  const bool was_started = is_fenced_ || get_state() != NodeState::Stopped;
  BLOCKNAT_RETURN_IF_ERROR(power_off());
  is_fenced_ = was_started;
  return {};
}

Status NodeProcess::pause() {
  return set_paused(true);
}

Status NodeProcess::resume() {
  return is_fenced_ ? start(DiskState::Keep) : set_paused(false);
}

Status NodeProcess::set_paused(bool is_paused) {
  if (get_state() == NodeState::Stopped) {
    return make_error("{} is not running", spec_.name);
  }
  process_->send_signal(is_paused ? SIGSTOP : SIGCONT);
  is_paused_ = is_paused;
  return {};
}

Status NodeProcess::save_disk() {
  const bool was_running = get_state() == NodeState::Running;
  if (was_running) {
    BLOCKNAT_RETURN_IF_ERROR(pause());
  }
  // A rename that was in progress at the pause can complete during the first copy.
  const fs::path disk = options_.get_disk_directory(spec_.name);
  Status status = replace_directory(get_saved_disk_directory(), disk);
  if (!status) {
    status = replace_directory(get_saved_disk_directory(), disk);
  }
  if (was_running) {
    BLOCKNAT_RETURN_IF_ERROR(resume());
  }
  return status;
}

void NodeProcess::send_kill_signal() {
  if (process_) {
    process_->send_signal(SIGKILL);
  }
}

Status NodeProcess::check_exit() {
  if (const auto exit_code = process_ ? process_->wait_for_exit(0s) : std::nullopt) {
    return make_error("{} exited with status {}; its log ends with:\n{}", spec_.name, *exit_code,
                      read_log_tail(options_.get_log_path(spec_.name)));
  }
  return {};
}

NodeState NodeProcess::get_state() {
  if (!process_ || process_->wait_for_exit(0s)) {
    return NodeState::Stopped;
  }
  return is_paused_ ? NodeState::Paused : NodeState::Running;
}

std::optional<pid_t> NodeProcess::find_process_id() {
  return get_state() == NodeState::Stopped ? std::nullopt : std::optional(process_->get_pid());
}

std::optional<pid_t> NodeProcess::find_store_process_id() {
  const std::optional<pid_t> process_id = find_process_id();
  if (spec_.kind != NodeKind::Controller || !process_id) {
    return std::nullopt;
  }
  std::error_code error;
  for (const auto& entry : fs::directory_iterator("/proc", error)) {
    const auto candidate =
        static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    std::string program_name;
    if (candidate > 0 && getpgid(candidate) == *process_id &&
        std::ifstream(entry.path() / "comm") >> program_name && program_name == "etcd") {
      return candidate;
    }
  }
  return std::nullopt;
}

Status NodeProcess::prepare_disk(DiskState disk) {
  if (disk == DiskState::Keep) {
    return {};
  }
  const fs::path source = disk == DiskState::Old ? get_saved_disk_directory() : fs::path();
  if (disk == DiskState::Old && !fs::exists(source)) {
    return make_error("{} has no saved disk", spec_.name);
  }
  BLOCKNAT_RETURN_IF_ERROR(power_off());
  return replace_directory(options_.get_disk_directory(spec_.name), source);
}

void NodeProcess::create_memory() {
  replace_file(memory_file_, FileDescriptor(memfd_create("blocknat-node-memory", MFD_CLOEXEC)));
  // Without the privileges for this, the daemon cannot load programs either.
  replace_file(pin_mount_, create_detached_mount("bpf").value_or(FileDescriptor()));
}

std::vector<std::string> NodeProcess::prepare_memory() {
  if (spec_.kind == NodeKind::Controller) {
    return {};
  }
  if (!memory_file_.is_valid()) {
    create_memory();
  }
  return {"BLOCKNAT_MEMORY_FILE=" + get_descriptor_path(memory_file_.get()).string(),
          "BLOCKNAT_PIN_DIRECTORY=" + get_descriptor_path(pin_mount_.get()).string()};
}

Result<fs::path> NodeProcess::prepare_pin_directory() {
  prepare_memory();
  return get_descriptor_path(pin_mount_.get());
}

fs::path NodeProcess::get_saved_disk_directory() const {
  return options_.directory / "saved-disks" / spec_.name;
}

}  // namespace blocknat::launcher
