#include "vhost_path/guest_connection.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/hash.h"
#include "io/detached_mount.h"

namespace blocknat::vhost_path {
namespace {

std::size_t find_least_used_thread(const ForwardingState& state) {
  std::vector<std::size_t> guest_counts(state.thread_count);
  for (const auto& [interface_index, guest] : state.guests) {
    ++guest_counts[guest->first_thread_index];
  }
  return std::ranges::min_element(guest_counts) - guest_counts.begin();
}

}  // namespace

Result<ConnectedSocket> connect_socket(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || !S_ISSOCK(status.st_mode)) {
    return make_error("{} is not a socket", path.string());
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  get_descriptor_path(file.get()).native().copy(address.sun_path, sizeof address.sun_path - 1);
  FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (connect(connection.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return make_system_error("cannot connect to {}", path.string());
  }
  ucred peer{};
  socklen_t size = sizeof peer;
  getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  const std::uint64_t peer_id =
      hash_bytes(fmt::format("{} {} {}.{} {}", status.st_dev, status.st_ino, status.st_mtim.tv_sec,
                             status.st_mtim.tv_nsec, peer.pid));
  return ConnectedSocket{std::move(connection), peer_id};
}

GuestConnection::GuestConnection(Services services, FileDescriptor socket,
                                 std::unique_ptr<TapNic> tap,
                                 std::function<void(const Error&)> on_close)
    : services_(services),
      tap_(std::move(tap)),
      nic_(std::move(socket)),
      guest_{&nic_, tap_.get(), tap_->get_interface_index(), find_least_used_thread(services.state),
             [this] { return tap_->has_device(); }},
      on_close_(std::move(on_close)),
      watcher_(services.loop, nic_.get_socket(), [this] { handle_messages(); }) {
  const PacketThreads::Pause pause(services_.threads);
  services_.state.guests[guest_.interface_index] = &guest_;
  services_.threads.add_nic({.nic = &nic_, .guest = &guest_}, guest_.first_thread_index);
  services_.threads.add_nic({.nic = tap_.get(), .guest = &guest_, .is_from_host = true},
                            guest_.first_thread_index);
}

GuestConnection::~GuestConnection() {
  const PacketThreads::Pause pause(services_.threads);
  erase_if(services_.state.guests, [this](const auto& entry) { return entry.second == &guest_; });
  services_.threads.remove_nic(&nic_);
  services_.threads.remove_nic(tap_.get());
}

void GuestConnection::handle_messages() {
  if (const Status status = nic_.handle_messages(); !status) {
    const auto on_close = std::move(on_close_);
    on_close(status.error());
  } else if (std::exchange(offloads_, nic_.get_offloads()) != nic_.get_offloads()) {
    tap_->set_receive_offloads(offloads_);
  }
}

}  // namespace blocknat::vhost_path
