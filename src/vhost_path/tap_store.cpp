#include "vhost_path/tap_store.h"

#include <sstream>

#include "io/daemon/service_notifier.h"

namespace blocknat::vhost_path {
namespace {

constexpr int kFirstInheritedDescriptor = 3;

std::string get_variable(const char* name) {
  const char* const value = std::getenv(name);
  return value != nullptr ? value : "";
}

}  // namespace

TapStore::TapStore() {
  if (get_variable("LISTEN_PID") != std::to_string(getpid())) {
    return;
  }
  std::istringstream names(get_variable("LISTEN_FDNAMES"));
  int descriptor = kFirstInheritedDescriptor;
  for (std::string stored_name; std::getline(names, stored_name, ':'); ++descriptor) {
    const std::string name = stored_name.substr(0, stored_name.find('/'));
    stored_names_[name] = stored_name;
    inherited_descriptors_[name].reset(descriptor);
  }
}

Result<std::unique_ptr<TapNic>> TapStore::open_tap(const std::string& name, std::uint64_t peer_id) {
  const std::string stored_name = fmt::format("{}/{:x}", name, peer_id);
  if (auto inherited = inherited_descriptors_.extract(name);
      inherited && stored_names_[name] == stored_name) {
    if (auto tap = TapNic::adopt(std::move(inherited.mapped()), name)) {
      return tap;
    }
  }
  // An earlier request may have been lost.
  release_tap(name);
  BLOCKNAT_ASSIGN_OR_RETURN(tap, TapNic::open(name));
  stored_names_[name] = stored_name;
  send_local_datagram(get_variable("NOTIFY_SOCKET"), "FDSTORE=1\nFDPOLL=0\nFDNAME=" + stored_name,
                      tap->get_descriptor());
  return std::move(tap);
}

void TapStore::release_tap(const std::string& name) {
  if (const auto entry = stored_names_.find(name); entry != stored_names_.end()) {
    send_local_datagram(get_variable("NOTIFY_SOCKET"), "FDSTOREREMOVE=1\nFDNAME=" + entry->second);
  }
}

void TapStore::release_inherited_taps() {
  for (const auto& [name, descriptor] : std::exchange(inherited_descriptors_, {})) {
    release_tap(name);
  }
}

}  // namespace blocknat::vhost_path
