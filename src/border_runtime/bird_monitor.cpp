#include "border_runtime/bird_monitor.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>

#include "border/bird_query.h"
#include "io/file_descriptor.h"

namespace blocknat::border {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr timeval kSocketTimeout{.tv_sec = 2};
constexpr std::size_t kMaxReplyBytes = 4 << 20;

/// Returns an invalid descriptor if nothing listens at `path`.
Result<FileDescriptor> connect_to_bird(const std::filesystem::path& path) {
  // Connecting through a descriptor avoids the limit of 107 bytes on `sun_path`.
  const FileDescriptor file(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!file.is_valid()) {
    return errno == ENOENT ? Result<FileDescriptor>()
                           : make_system_error("cannot open BIRD's control socket");
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}", file.get());
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(socket.get(), SOL_SOCKET, option, &kSocketTimeout, sizeof(kSocketTimeout));
  }
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return errno == ECONNREFUSED ? Result<FileDescriptor>()
                                 : make_system_error("cannot connect to BIRD's control socket");
  }
  return socket;
}

Result<std::string> read_reply(const FileDescriptor& socket) {
  std::string reply;
  std::array<char, 16384> buffer{};
  while (!is_bird_reply_complete(reply)) {
    const ssize_t size = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) {
      return make_error("BIRD did not answer within {} s", kSocketTimeout.tv_sec);
    }
    if (reply.append(buffer.data(), size).size() > kMaxReplyBytes) {
      return make_error("BIRD's reply exceeds the limit of {} bytes", kMaxReplyBytes);
    }
  }
  return reply;
}

Result<proto::RoutingStatus> query_bird(const std::filesystem::path& path,
                                        const std::optional<std::vector<Ipv4Prefix>>& pool_prefixes,
                                        BirdRouteFile& route_file) {
  BLOCKNAT_ASSIGN_OR_RETURN(socket, connect_to_bird(path));
  if (!socket.is_valid()) {
    return proto::RoutingStatus();
  }
  BLOCKNAT_RETURN_IF_ERROR(read_reply(socket));  // The greeting.
  const auto run_command = [&](const std::string& command) -> Result<std::string> {
    const std::string line = command + "\n";
    if (::send(socket.get(), line.data(), line.size(), MSG_NOSIGNAL) != std::ssize(line)) {
      return make_system_error("cannot send a command to BIRD");
    }
    return read_reply(socket);
  };
  if (pool_prefixes) {
    route_file.reconcile_routes(*pool_prefixes, run_command);
  }
  return query_routing_status(run_command);
}

}  // namespace

BirdMonitor::BirdMonitor(EventLoop& loop, std::filesystem::path socket_path,
                         std::filesystem::path routes_path, PrefixSource get_pool_prefixes)
    : socket_path_(std::move(socket_path)),
      get_pool_prefixes_(std::move(get_pool_prefixes)),
      route_file_(std::make_shared<BirdRouteFile>(std::move(routes_path))),
      poll_timer_(loop, [this] { start_poll(); }) {
  if (!socket_path_.empty()) {
    worker_ = std::make_unique<WorkerThread>(loop);
    start_poll();
  }
}

void BirdMonitor::start_poll() {
  worker_->submit_job(
      [path = socket_path_, prefixes = get_pool_prefixes_(), route_file = route_file_] {
        return query_bird(path, prefixes, *route_file);
      },
      [this](const Result<proto::RoutingStatus>& result) {
        status_ = result.value_or(proto::RoutingStatus());
        if (!result) {
          status_->set_error(result.error().message);
        }
        poll_timer_.set_timeout(kPollInterval);
      });
}

}  // namespace blocknat::border
