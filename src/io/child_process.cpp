#include "io/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "io/clock.h"

namespace blocknat {
namespace {

std::vector<char*> to_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) {
    pointers.push_back(const_cast<char*>(text.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> merge_environment(const std::vector<std::string>& overrides) {
  std::vector<std::string> environment = overrides;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    const std::string_view prefix = variable.substr(0, variable.find('=') + 1);
    // systemd accepts only the daemon's own notifications, and logs those of etcd as an error.
    if (prefix != "NOTIFY_SOCKET=" &&
        std::ranges::none_of(overrides,
                             [&](const std::string& other) { return other.starts_with(prefix); })) {
      environment.emplace_back(variable);
    }
  }
  return environment;
}

/// Runs between vfork and exec, in the parent's memory, so it makes only system calls.
bool prepare_child(const ChildProcess::Options& options, pid_t parent_pid) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  std::signal(SIGPIPE, SIG_DFL);
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_pid) {
    return false;
  }
  if (options.new_process_group && ::setpgid(0, 0) != 0) {
    return false;
  }
  if (options.network_namespace >= 0 && ::setns(options.network_namespace, CLONE_NEWNET) != 0) {
    return false;
  }
  if (!options.log_path.empty()) {
    const int log = ::open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
    if (log < 0) {
      return false;
    }
    ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
    ::dup2(log, STDOUT_FILENO);
    ::dup2(log, STDERR_FILENO);
  }
  // Asio opens sockets without close-on-exec.
  return ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) == 0;
}

/// Returns the child's PID, or -1. The child writes errno to `error_descriptor` if it cannot exec.
/// fork would stall every thread of a large parent, and posix_spawn has no parent death signal.
pid_t spawn_child(const ChildProcess::Options& options, char* const* arguments,
                  char* const* environment, int error_descriptor) {
  const pid_t parent_pid = ::getpid();
  // NOLINTBEGIN(bugprone-unsafe-functions,clang-analyzer-*fork)
  const pid_t child_pid = ::vfork();
  if (child_pid == 0) {
    if (prepare_child(options, parent_pid)) {
      ::execvpe(arguments[0], arguments, environment);
    }
    std::ignore = ::write(error_descriptor, &errno, sizeof(errno));
    ::_exit(127);
  }
  // NOLINTEND(bugprone-unsafe-functions,clang-analyzer-*fork)
  return child_pid;
}

}  // namespace

Result<ChildProcess> ChildProcess::start(const Options& options) {
  const std::string& program = options.arguments.at(0);
  const std::vector<char*> arguments = to_pointer_array(options.arguments);
  const std::vector<std::string> variables = merge_environment(options.environment);
  const std::vector<char*> environment = to_pointer_array(variables);

  // A successful exec closes this pipe; a failure writes errno to it.
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("cannot start {}", program);
  }
  const FileDescriptor error_reader(pipe_ends[0]);
  FileDescriptor error_writer(pipe_ends[1]);

  ChildProcess child;
  child.has_process_group_ = options.new_process_group;
  child.pid_ = spawn_child(options, arguments.data(), environment.data(), error_writer.get());
  if (child.pid_ < 0) {
    return make_system_error("cannot start {}", program);
  }
  error_writer.reset();

  child.exit_descriptor_.reset(static_cast<int>(::syscall(SYS_pidfd_open, child.pid_, 0)));
  int error_number = errno;
  if (!child.exit_descriptor_.is_valid() ||
      TEMP_FAILURE_RETRY(::read(error_reader.get(), &error_number, sizeof(error_number))) > 0) {
    ::kill(child.pid_, SIGKILL);
    child.collect_exit_code();
    errno = error_number;
    return make_system_error("cannot start {}", program);
  }
  return child;
}

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  kill();
  pid_ = other.pid_;
  has_process_group_ = other.has_process_group_;
  exit_descriptor_ = std::move(other.exit_descriptor_);
  exit_code_ = other.exit_code_;
  return *this;
}

void ChildProcess::send_signal(int signal_number) const {
  if (exit_descriptor_.is_valid() && !exit_code_) {
    ::kill(has_process_group_ ? -pid_ : pid_, signal_number);
  }
}

void ChildProcess::kill() {
  if (exit_descriptor_.is_valid() && !exit_code_) {
    send_signal(SIGKILL);
    collect_exit_code();
  }
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  while (!exit_code_) {
    const Duration remaining = std::max(deadline - get_monotonic_time(), Duration{0});
    const timespec interval{remaining / 1s, (remaining % 1s).count()};
    pollfd descriptor{.fd = exit_descriptor_.get(), .events = POLLIN};
    const int ready_count = ::ppoll(&descriptor, 1, &interval, nullptr);
    if (ready_count == 0) {
      break;
    }
    if (ready_count > 0) {
      collect_exit_code();
    }
  }
  return exit_code_;
}

void ChildProcess::collect_exit_code() {
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(pid_, &status, 0));
  exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

std::filesystem::path get_sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace blocknat
