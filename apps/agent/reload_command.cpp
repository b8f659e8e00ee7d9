#include "apps/agent/reload_command.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <CLI/CLI.hpp>
#include <array>
#include <csignal>

#include "base/time.h"
#include "io/daemon/service_notifier.h"
#include "io/file.h"

namespace blocknat::agent {
namespace {

/// Above the sum of the Upgrader's timeouts, and below systemd's default of 90 s.
constexpr Duration kReloadTimeout = 80s;

std::filesystem::path get_socket_path(pid_t process_id) {
  return fmt::format("/run/blocknat/reload-{}", process_id);
}

Status request_reload(pid_t process_id, const FileDescriptor& report_socket) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  if (!process.is_valid() || kill(process_id, SIGHUP) != 0) {
    return make_system_error("cannot signal process_id={}", process_id);
  }
  std::array descriptors{pollfd{report_socket.get(), POLLIN}, pollfd{process.get(), POLLIN}};
  poll(descriptors.data(), descriptors.size(), static_cast<int>(to_milliseconds(kReloadTimeout)));
  std::array<char, 4096> error{};
  const ssize_t size = recv(report_socket.get(), error.data(), error.size(), MSG_DONTWAIT);
  if (size < 0) {
    return descriptors[1].revents != 0
               ? make_error("the agent has exited during the reload")
               : make_error("the reload has no outcome after {}", format_duration(kReloadTimeout));
  }
  return size == 0 ? Status()
                   : make_error("the reload has failed: {}", std::string_view(error.data(), size));
}

}  // namespace

Status reload_agent(const std::string& process_id_text) {
  pid_t process_id = 0;
  if (!CLI::detail::lexical_cast(process_id_text, process_id) || process_id <= 0) {
    return make_error("{} {:?}: expected a process ID", kReloadOption, process_id_text);
  }
  const std::filesystem::path path = get_socket_path(process_id);
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(path.parent_path()));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  const FileDescriptor report_socket(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  unlink(path.c_str());
  if (bind(report_socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return make_system_error("cannot create the socket {}", path.native());
  }
  Status status = request_reload(process_id, report_socket);
  unlink(path.c_str());
  return status;
}

void report_reload(std::string_view error) {
  send_local_datagram(get_socket_path(getpid()).native(), error);
}

}  // namespace blocknat::agent
