// The veth pair between a container and this host. No function lists the host's interfaces, which
// fails while other containers are starting.
#pragma once

#include <functional>
#include <optional>

#include "base/time.h"
#include "io/device/links.h"
#include "io/file_descriptor.h"

namespace blocknat::cni {

/// The containers' next hop to the internet. Calico uses 169.254.1.1, the default of a VM.
inline constexpr Ipv4Address kNextHopAddress(169, 254, 1, 98);

/// Both return no link if the calling thread's namespace has none with that name or index. `name`
/// may be an alternative name.
Result<std::optional<Link>> find_link(const std::string& name);
Result<std::optional<Link>> find_link(unsigned index);

class ContainerLink {
 public:
  /// Fails unless the interface is a veth whose peer is in the calling thread's namespace.
  static Result<ContainerLink> open(const std::string& namespace_path,
                                    const std::string& interface_name);

  const Link& get_host_end() const { return host_end_; }
  const Link& get_container_end() const { return container_end_; }

  /// Calls `function` in the container's network namespace.
  Status run_inside(const std::function<Status()>& function) const;

  /// Sends ARP requests from the container's `address` until the agent answers for kNextHopAddress.
  /// Returns false at `deadline`.
  Result<bool> wait_for_gateway(Ipv4Address address, MonotonicTime deadline);

 private:
  FileDescriptor host_namespace_;
  FileDescriptor container_namespace_;
  Link host_end_;
  Link container_end_;
  /// Its last close takes an RCU grace period, which a background process can wait for instead.
  FileDescriptor probe_socket_;
};

}  // namespace blocknat::cni
