#include "vhost_path/guest_directory.h"

#include <spdlog/spdlog.h>

#include "state/resources/vm_interface.h"

namespace blocknat::vhost_path {

GuestDirectory::GuestDirectory(GuestConnection::Services services, std::filesystem::path path)
    : services_(services), path_(std::move(path)) {}

void GuestDirectory::connect_guests() {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
       entry.increment(error)) {
    names.insert(entry->path().filename());
  }
  std::erase_if(errors_, [&](const auto& entry) { return !names.contains(entry.first); });
  for (const std::string& name : names) {
    if (connections_.contains(name)) {
      continue;
    }
    if (const Status status = connect_guest(name); !status) {
      report_error(name, status.error());
    }
  }
  taps_.release_inherited_taps();
}

Status GuestDirectory::connect_guest(const std::string& name) {
  if (const auto interface = parse_device_interface(name); !interface || interface->creates_tap) {
    return make_error(
        "the name is not that of an interface: up to 15 letters, digits, '-', '_' "
        "and '.'");
  }
  if (connections_.size() >= fastpath::kMaxVmCount) {
    return make_error("the limit of {} guests is reached", fastpath::kMaxVmCount);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(socket, connect_socket(path_ / name));
  BLOCKNAT_ASSIGN_OR_RETURN(tap, taps_.open_tap(name, socket.peer_id));
  connections_[name] = std::make_unique<GuestConnection>(
      services_, std::move(socket.descriptor), std::move(tap), [this, name](const Error& error) {
        report_error(name, error);
        taps_.release_tap(name);
        connections_.erase(name);
      });
  spdlog::info("connected to socket={}", name);
  return {};
}

void GuestDirectory::report_error(const std::string& name, const Error& error) {
  if (std::exchange(errors_[name], error.message) != error.message) {
    spdlog::warn("socket={:?} has no connection: {}", name, error.message);
  }
}

}  // namespace blocknat::vhost_path
