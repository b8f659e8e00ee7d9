// The definition in a program without fault injection.
#include "io/transport/link_fault_relay.h"

namespace blocknat {

[[gnu::weak]] Result<std::unique_ptr<LinkFaultRelay>> LinkFaultRelay::start(
    const std::filesystem::path& /*socket_directory*/, Ipv4Address /*source_address*/,
    std::span<const Endpoint> /*peers*/) {
  return make_error("cannot relay connections: this program has no fault injection");
}

}  // namespace blocknat
