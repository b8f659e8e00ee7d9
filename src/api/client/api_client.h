#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "api/client/client_context.h"
#include "base/identity.h"
#include "base/result.h"
#include "base/time.h"
#include "protocol/resources.pb.h"

namespace blocknat::api {

struct ApiResponse {
  unsigned status = 0;
  /// A binary response is one JSON string.
  boost::json::value body;
};

/// One page of a list, as JSON text.
struct EncodedPage {
  std::string body;
  /// Empty on the last page.
  std::string next_page_token;
};

/// The HTTP status after which a client tries the next controller.
inline constexpr unsigned kServiceUnavailable = 503;

/// Returns the body of a successful response, or the server's error message.
Result<boost::json::value> take_body(Result<ApiResponse> response);

/// Percent-encodes one path segment or query value.
std::string encode_url_component(std::string_view text);

/// Appends the non-empty `parameters` to `path` as a query string.
std::string make_target(std::string_view path,
                        const std::map<std::string, std::string>& parameters);

/// Blocking client of the HTTP API. A request that fails at a controller is sent to the next, with
/// the same request ID, until `retry_timeout` has passed. Not thread-safe.
class ApiClient {
 public:
  struct Options {
    /// Every server is tried once, even if this is zero.
    Duration retry_timeout = 5s;
    /// Limit for one attempt.
    Duration request_timeout = 60s;
    /// Optional. Receives the reason when no controller could give an up-to-date answer.
    std::function<void(const std::string&)> report_stale_response;
  };

  static Result<ApiClient> create(const ClientContext& context, const Options& options);
  static Result<ApiClient> create(const ClientContext& context) {
    return create(context, Options{});
  }

  /// Returns the subject of the client's certificate.
  const PeerIdentity& get_identity() const;

  /// Returns an error only if no controller answered. `target` is a path with an optional query.
  /// `wait` extends the timeout of a request that asks the server to wait.
  Result<ApiResponse> send_request(std::string_view method, const std::string& target,
                                   const std::string& body = {}, Duration wait = {});

  Result<boost::json::value> get(const std::string& target) {
    return take_body(send_request("GET", target));
  }
  Result<boost::json::value> post(const std::string& target, const std::string& body = {}) {
    return take_body(send_request("POST", target, body));
  }
  /// Waits up to `timeout` for a controller that can read from a quorum, and sends it the next
  /// request first.
  void select_current_server(Duration timeout);
  /// For a request that must not run twice: fails if a controller gets it and does not answer.
  Result<boost::json::value> post_at_most_once(const std::string& target, const std::string& body);
  Result<EncodedPage> get_page(const std::string& target);

  /// Submits the declarations, deletions and `prune` flag of `request`, confirmed in advance.
  /// With a nonzero `wait`, also waits that long for the affected nodes; see "synchronized" in
  /// the result.
  Result<boost::json::value> apply(const proto::ApplyRequest& request, Duration wait = {});

 private:
  class Transport;
  explicit ApiClient(std::shared_ptr<Transport> transport) : transport_(std::move(transport)) {}

  std::shared_ptr<Transport> transport_;
};

}  // namespace blocknat::api
