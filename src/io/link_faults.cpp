// The definitions in a program without fault injection.
#include "io/link_faults.h"

namespace blocknat {

[[gnu::weak]] bool is_test_program() {
  return false;
}

[[gnu::weak]] Status attach_link_faults(const std::filesystem::path& path) {
  return make_error("cannot attach {}: this program has no fault injection", path.string());
}

[[gnu::weak]] bool has_link_faults() {
  return false;
}

[[gnu::weak]] LinkFault find_link_fault(Ipv4Address /*peer*/) {
  return {};
}

[[gnu::weak]] void throttle_transfer(Ipv4Address /*peer*/, std::size_t /*byte_count*/) {}

}  // namespace blocknat
