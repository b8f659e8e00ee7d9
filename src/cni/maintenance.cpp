#include "cni/maintenance.h"

#include <poll.h>
#include <sys/file.h>
#include <syslog.h>

#include <csignal>
#include <thread>

#include "cni/host_client.h"
#include "io/clock.h"
#include "io/file.h"

namespace blocknat::cni {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kInitialRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 10s;
constexpr Duration kMaxRetryDuration = 24h;
constexpr Duration kRenewalCheckInterval = 24h;

/// The locks and the time stamp are empty files beside the context file.
fs::path get_marker_path(const fs::path& context_path, std::string_view name) {
  return context_path.parent_path() / fmt::format(".cni-{}", name);
}

Status attempt_maintenance(const fs::path& context_path, bool may_renew) {
  try {
    HostClient client(context_path, kRequestTimeout);
    client.delete_orphaned_vms();
    if (may_renew && is_renewal_check_due(context_path)) {
      client.renew_certificate_if_due();
      return write_file_durably(get_marker_path(context_path, "renewal"), "");
    }
    return {};
  } catch (const std::exception& error) {
    return make_error("{}", error.what());
  }
}

/// The process that waits lists the VMs after every call that has found it waiting.
void retry_maintenance(const fs::path& context_path) {
  Result<FileDescriptor> queue_lock = lock_file(get_marker_path(context_path, "waiting"));
  const FileDescriptor work_lock(
      open(get_marker_path(context_path, "working").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!work_lock.is_valid()) {
    syslog(LOG_WARNING, "cannot create a lock file beside %s: %m", context_path.c_str());
    std::ignore = attempt_maintenance(context_path, /*may_renew=*/false);
    return;
  }
  if (!queue_lock || flock(work_lock.get(), LOCK_EX) != 0) {
    return;
  }
  queue_lock->reset();
  const MonotonicTime deadline = get_monotonic_time() + kMaxRetryDuration;
  std::string logged_message;
  std::error_code error;
  for (Duration delay = kInitialRetryDelay;
       get_monotonic_time() < deadline && fs::exists(context_path, error);
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Status status = attempt_maintenance(context_path, /*may_renew=*/true);
    if (status) {
      return;
    }
    if (std::exchange(logged_message, status.error().message) != status.error().message) {
      syslog(LOG_WARNING, "cannot delete ended containers' VMs or renew the certificate: %s",
             logged_message.c_str());
    }
    std::this_thread::sleep_for(delay);
  }
}

/// Returns the result of fork. The runtime waits until the plugin's standard streams are closed.
pid_t fork_detached() {
  const pid_t process_id = fork();
  if (process_id == 0) {
    setsid();
    std::signal(SIGPIPE, SIG_IGN);
    const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
    for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
      dup2(null_device.get(), stream);
    }
    openlog("blocknat-cni", 0, LOG_DAEMON);
  }
  return process_id;
}

/// An inherited descriptor could keep the container's namespace, or a lock of the runtime.
void close_other_descriptors(int kept_descriptor) {
  constexpr unsigned kFirstDescriptor = STDERR_FILENO + 1;
  if (kept_descriptor > static_cast<int>(kFirstDescriptor)) {
    close_range(kFirstDescriptor, kept_descriptor - 1, 0);
  }
  close_range(std::max<int>(kFirstDescriptor, kept_descriptor + 1), ~0U, 0);
}

}  // namespace

void start_maintenance(const fs::path& context_path) {
  // This process keeps the pipe's write end until it exits.
  std::array descriptors{-1, -1};
  std::ignore = pipe2(descriptors.data(), O_CLOEXEC);
  if (fork_detached() == 0) {
    close(descriptors[1]);
    char byte = 0;
    std::ignore = read(descriptors[0], &byte, 1);
    close_other_descriptors(-1);
    retry_maintenance(context_path);
    _exit(0);
  }
}

Status run_maintenance(const fs::path& context_path, Duration timeout) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_system_error("cannot create a pipe");
  }
  const FileDescriptor reader(descriptors[0]);
  FileDescriptor writer(descriptors[1]);
  if (fork_detached() == 0) {
    close_other_descriptors(writer.get());
    const Status status = attempt_maintenance(context_path, /*may_renew=*/false);
    // A null character marks the end, so that a crash does not count as a success.
    std::ignore = write_all(writer.get(), (status ? "" : status.error().message) + '\0');
    writer.reset();
    if (!status) {
      retry_maintenance(context_path);
    }
    _exit(0);
  }
  writer.reset();
  pollfd descriptor{.fd = reader.get(), .events = POLLIN};
  std::array<char, PIPE_BUF + 1> message{};
  if (poll(&descriptor, 1, static_cast<int>(to_milliseconds(timeout))) != 1) {
    return make_error("no controller has answered within {}", format_duration(timeout));
  }
  if (read(reader.get(), message.data(), PIPE_BUF) <= 0) {
    return make_error("the background process has failed");
  }
  return message.front() == '\0' ? Status() : make_error("{}", message.data());
}

bool is_renewal_check_due(const fs::path& context_path) {
  std::error_code error;
  const auto check_time = fs::last_write_time(get_marker_path(context_path, "renewal"), error);
  return error ||
         std::chrono::abs(fs::file_time_type::clock::now() - check_time) >= kRenewalCheckInterval;
}

}  // namespace blocknat::cni
