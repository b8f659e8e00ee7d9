#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace blocknat::dev {

/// An unnamed network namespace. The kernel destroys it, with its devices, when this object and
/// the last process inside it are gone.
class NetworkNamespace {
 public:
  /// Creates a namespace with loopback up, and with forwarding, reverse-path filtering and IPv6
  /// off.
  static Result<NetworkNamespace> create();

  /// Returns the namespace of the calling thread.
  static NetworkNamespace open_current();

  /// Opens the namespace that `path` refers to, such as another process's get_path().
  static Result<NetworkNamespace> open_path(const std::string& path);

  /// Moves the calling thread, and the threads and processes that it starts, into the namespace.
  Status enter() const;

  /// Calls `function` on a temporary thread inside the namespace.
  Status call_inside(const std::function<Status()>& function) const;

  /// Runs `commands`, one per line, with `ip -batch`.
  Status run_ip_commands(const std::string& commands) const;

  /// Writes each value to its file below /proc/sys/net.
  Status set_parameters(const std::map<std::string, std::string>& parameters) const;

  /// Returns a path by which other processes can open the namespace.
  std::string get_path() const;
  int get_descriptor() const { return descriptor_.get(); }

 private:
  explicit NetworkNamespace(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  FileDescriptor descriptor_;
};

}  // namespace blocknat::dev
