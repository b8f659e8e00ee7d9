#pragma once

#include <map>

#include "vhost_path/guest_connection.h"
#include "vhost_path/tap_store.h"

namespace blocknat::vhost_path {

/// Keeps a GuestConnection to each socket of a directory, with the TAP device of the socket's name.
class GuestDirectory {
 public:
  GuestDirectory(GuestConnection::Services services, std::filesystem::path path);

  /// Connects to the sockets that have no connection. It blocks while it opens their TAP devices.
  void connect_guests();
  std::size_t count_guests() const { return connections_.size(); }

 private:
  Status connect_guest(const std::string& name);
  /// Logs the error unless it is the socket's previous one.
  void report_error(const std::string& name, const Error& error);

  GuestConnection::Services services_;
  std::filesystem::path path_;
  TapStore taps_;
  std::map<std::string, std::unique_ptr<GuestConnection>> connections_;
  std::map<std::string, std::string> errors_;
};

}  // namespace blocknat::vhost_path
