#include "api/client/server_names.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <cctype>

#include "base/default_ports.h"

namespace blocknat::api {
namespace {

constexpr std::size_t kMaxNameLength = 253;

struct Server {
  /// Empty if `endpoint` has the address.
  std::string name;
  Endpoint endpoint;
};

/// The last label starts with a letter, because the resolver would take "10.0.1" as 10.0.0.1.
bool is_dns_name(std::string_view host) {
  host.remove_suffix(host.ends_with('.') ? 1 : 0);
  const std::string_view last_label = host.substr(host.rfind('.') + 1);
  return host.size() <= kMaxNameLength && !last_label.empty() &&
         std::isalpha(static_cast<unsigned char>(last_label.front())) != 0 &&
         std::ranges::all_of(host, [](unsigned char character) {
           return std::isalnum(character) != 0 || character == '-' || character == '.' ||
                  character == '_';
         });
}

Result<Server> parse_server(std::string_view text) {
  const std::string_view host = text.substr(0, text.find(':'));
  if (!is_dns_name(host)) {
    BLOCKNAT_ASSIGN_OR_RETURN(endpoint, parse_endpoint(text, kApiPort));
    return Server{.endpoint = endpoint};
  }
  const auto endpoint =
      parse_endpoint(fmt::format("0.0.0.0{}", text.substr(host.size())), kApiPort);
  if (!endpoint) {
    return make_error("invalid server {:?}: expected NAME:PORT with a port from 1 to 65535", text);
  }
  return Server{std::string(host), *endpoint};
}

}  // namespace

Status validate_server(std::string_view server) {
  BLOCKNAT_RETURN_IF_ERROR(parse_server(server));
  return {};
}

Result<std::vector<Endpoint>> resolve_server(std::string_view server) {
  using boost::asio::ip::tcp;
  BLOCKNAT_ASSIGN_OR_RETURN(parsed, parse_server(server));
  if (parsed.name.empty()) {
    return std::vector{parsed.endpoint};
  }
  boost::asio::io_context context;
  boost::system::error_code error;
  std::vector<Endpoint> endpoints;
  // The default flags find nothing on a machine that has only a loopback address.
  for (const auto& entry :
       tcp::resolver(context).resolve(tcp::v4(), parsed.name, "", tcp::resolver::flags(), error)) {
    endpoints.push_back(
        {Ipv4Address(entry.endpoint().address().to_v4().to_uint()), parsed.endpoint.port});
  }
  if (endpoints.empty()) {
    return make_error("cannot resolve {} to an IPv4 address: {}", parsed.name, error.message());
  }
  return endpoints;
}

}  // namespace blocknat::api
