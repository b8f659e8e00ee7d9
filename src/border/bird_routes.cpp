#include "border/bird_routes.h"

#include <boost/algorithm/string.hpp>

#include "base/hash.h"

namespace blocknat::border {
namespace {

/// The template and the next hops of each of a prefix's four routes.
constexpr std::pair<std::string_view, std::string_view> kRouteKinds[] = {
    {"preferred", "via 169.254.77.3 bfd"},
    {"connected", "via 169.254.77.4 bfd via 169.254.77.5 bfd"},
    {"forwarding", "via 169.254.77.2 bfd"},
    {"device", "via \"nat0\""}};

/// Returns the last line of the reply, which starts with its code.
Result<std::string> run_for_last_line(const BirdCommandRunner& run_command,
                                      const std::string& command) {
  BLOCKNAT_ASSIGN_OR_RETURN(reply, run_command(command));
  boost::trim_right(reply);
  return reply.substr(reply.rfind('\n') + 1);
}

}  // namespace

BirdRoutes format_bird_routes(std::span<const Ipv4Prefix> prefixes) {
  std::string protocols;
  for (const auto& [kind, next_hops] : kRouteKinds) {
    protocols += fmt::format("protocol static pool_{0} from {0}_routes {{\n", kind);
    for (const Ipv4Prefix prefix : prefixes) {
      protocols += fmt::format("  route {} {};\n", to_string(prefix), next_hops);
    }
    protocols += "}\n";
  }
  // BIRD 2.0 prints an integer as signed.
  const std::uint32_t digest = hash_bytes(protocols) & INT32_MAX;
  return {fmt::format("# blocknat-border generates this file from the address pools.\n"
                      "define BLOCKNAT_POOLS_DIGEST = {};\n{}",
                      digest, protocols),
          digest};
}

Result<bool> has_loaded_routes(const BirdCommandRunner& run_command, const BirdRoutes& routes) {
  BLOCKNAT_ASSIGN_OR_RETURN(line, run_for_last_line(run_command, "eval BLOCKNAT_POOLS_DIGEST"));
  return line.ends_with(fmt::format(" {}", routes.digest));
}

Status reload_bird(const BirdCommandRunner& run_command) {
  BLOCKNAT_ASSIGN_OR_RETURN(line, run_for_last_line(run_command, "configure"));
  // Only the codes below 1000 report a success.
  return line.starts_with('0') ? Status() : make_error("BIRD rejected `configure`: {:?}", line);
}

}  // namespace blocknat::border
