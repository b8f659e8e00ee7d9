#include "api/client/api_client.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <cctype>
#include <thread>

#include "api/headers.h"
#include "config/json_reader.h"
#include "config/manifest.h"
#include "io/clock.h"
#include "io/entropy.h"
#include "io/http/http.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kInitialPingTimeout = 300ms;
constexpr Duration kOnlyServerPingTimeout = 5s;

Result<ApiResponse> decode_response(const HttpResponse& response) {
  if (response.content_type == "application/octet-stream") {
    return ApiResponse{.status = response.status, .body = json::string(response.body)};
  }
  auto body = config::parse_json(response.body);
  if (!body) {
    return make_error("the server answered with HTTP status {}: {}", response.status,
                      config::quote_input(response.body));
  }
  return ApiResponse{.status = response.status, .body = std::move(*body)};
}

bool is_current(const HttpResponse& response) {
  return response.status != kServiceUnavailable && !response.headers.contains(kStaleHeader);
}

HttpRequest make_request(std::string_view method, const std::string& target,
                         const std::string& body) {
  return {.method = std::string(method),
          .target = target,
          .headers = {{"content-type", "application/json"},
                      {kRequestIdHeader, std::to_string(generate_nonce())}},
          .body = body};
}

}  // namespace

class ApiClient::Transport {
 public:
  Transport(const ClientContext& context, const TlsContext& tls, const Options& options)
      : options_(options), identity_(tls.get_identity()), servers_(context.servers) {
    for (const Endpoint server : servers_) {
      clients_.push_back(HttpClient::create(
          loop_, {.server = server, .tls = tls, .server_role = Role::Controller}));
    }
  }

  const PeerIdentity& get_identity() const { return identity_; }

  /// Unless `is_repeatable`, an attempt without a response is the last one.
  Result<HttpResponse> send_with_failover(const HttpRequest& request, Duration wait,
                                          bool is_repeatable = true) {
    is_repeatable_ = is_repeatable;
    is_outcome_unknown_ = false;
    const Duration ping_timeout =
        servers_.size() == 1 ? kOnlyServerPingTimeout : kInitialPingTimeout;
    auto response = try_each_server(request, wait, ping_timeout);
    const MonotonicTime failure_time = get_monotonic_time();
    while ((!response || response->status == kServiceUnavailable) && !is_outcome_unknown_ &&
           get_monotonic_time() < failure_time + options_.retry_timeout) {
      std::this_thread::sleep_for(kRetryInterval);
      response =
          try_each_server(request, wait, ping_timeout + (get_monotonic_time() - failure_time));
    }
    return response;
  }

  void select_current_server(Duration timeout) {
    is_repeatable_ = true;
    const MonotonicTime deadline = get_monotonic_time() + timeout;
    for (; get_monotonic_time() < deadline; std::this_thread::sleep_for(kRetryInterval)) {
      const auto response = try_each_server({.target = "/v1/settings"}, {}, kInitialPingTimeout,
                                            /*reports_stale=*/false);
      if (response && is_current(*response)) {
        return;
      }
    }
  }

 private:
  /// Prefers the answer of a controller that has a leader to a stale answer, and that to a 503.
  Result<HttpResponse> try_each_server(const HttpRequest& request, Duration wait,
                                       Duration ping_timeout, bool reports_stale = true) {
    std::vector<std::string> failures;
    std::optional<HttpResponse> fallback;
    for (std::size_t attempt = 0; attempt < servers_.size(); ++attempt) {
      const Status liveness = check_liveness(ping_timeout);
      auto response =
          liveness.and_then([&] { return send_once(request, options_.request_timeout + wait); });
      if (liveness && !response && !is_repeatable_) {
        is_outcome_unknown_ = true;
        return make_error("{}; the request may or may not have been applied: see `blocknat status`",
                          response.error().message);
      }
      if (!response) {
        failures.push_back(response.error().message);
      } else if (is_current(*response)) {
        liveness_expiry_time_ = get_monotonic_time() + kRetryInterval;
        return response;
      } else if (!fallback || fallback->status == kServiceUnavailable) {
        fallback = std::move(*response);
      }
      liveness_expiry_time_ = {};
      server_index_ = (server_index_ + 1) % servers_.size();
    }
    if (fallback) {
      if (reports_stale && fallback->status != kServiceUnavailable &&
          options_.report_stale_response) {
        options_.report_stale_response(fallback->headers.at(kStaleHeader));
      }
      return std::move(*fallback);
    }
    return make_error("the control plane is down or unreachable: {}", fmt::join(failures, "; "));
  }

  /// A paused controller accepts connections, and would consume the whole request timeout.
  Status check_liveness(Duration timeout) {
    if (get_monotonic_time() >= liveness_expiry_time_) {
      BLOCKNAT_RETURN_IF_ERROR(
          send_once({.target = "/v1/version"}, std::min(timeout, options_.request_timeout)));
    }
    return {};
  }

  Result<HttpResponse> send_once(HttpRequest request, Duration timeout) {
    std::optional<Result<HttpResponse>> result;
    clients_[server_index_]->send(std::move(request), timeout, [&](Result<HttpResponse> response) {
      result = std::move(response);
      loop_.stop();
    });
    loop_.run();
    return std::move(*result);
  }

  Options options_;
  PeerIdentity identity_;
  std::vector<Endpoint> servers_;
  EventLoop loop_;
  std::vector<std::unique_ptr<HttpClient>> clients_;
  std::size_t server_index_ = 0;
  MonotonicTime liveness_expiry_time_;
  /// Both describe the request in progress.
  bool is_repeatable_ = true;
  bool is_outcome_unknown_ = false;
};

Result<json::value> take_body(Result<ApiResponse> response) {
  BLOCKNAT_RETURN_IF_ERROR(response);
  if (response->status / 100 == 2) {
    return std::move(response->body);
  }
  json::error_code error;
  const json::value* message = response->body.find_pointer("/error/message", error);
  if (message != nullptr && message->is_string()) {
    return make_error("{}", message->get_string().c_str());
  }
  return make_error("the server answered with HTTP status {}", response->status);
}

std::string encode_url_component(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (std::isalnum(byte) != 0 ||
        std::string_view("-._~:").find(character) != std::string_view::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

std::string make_target(std::string_view path,
                        const std::map<std::string, std::string>& parameters) {
  std::string target(path);
  for (const auto& [name, value] : parameters) {
    if (!value.empty()) {
      target += fmt::format("{}{}={}", target.size() == path.size() ? '?' : '&', name,
                            encode_url_component(value));
    }
  }
  return target;
}

Result<ApiClient> ApiClient::create(const ClientContext& context, const Options& options) {
  BLOCKNAT_ASSIGN_OR_RETURN(tls, TlsContext::load(context.credentials_directory));
  return ApiClient(std::make_shared<Transport>(context, tls, options));
}

const PeerIdentity& ApiClient::get_identity() const {
  return transport_->get_identity();
}

Result<ApiResponse> ApiClient::send_request(std::string_view method, const std::string& target,
                                            const std::string& body, Duration wait) {
  return transport_->send_with_failover(make_request(method, target, body), wait)
      .and_then(decode_response);
}

void ApiClient::select_current_server(Duration timeout) {
  transport_->select_current_server(timeout);
}

Result<json::value> ApiClient::post_at_most_once(const std::string& target,
                                                 const std::string& body) {
  return take_body(
      transport_
          ->send_with_failover(make_request("POST", target, body), {}, /*is_repeatable=*/false)
          .and_then(decode_response));
}

Result<EncodedPage> ApiClient::get_page(const std::string& target) {
  BLOCKNAT_ASSIGN_OR_RETURN(response, transport_->send_with_failover({.target = target}, {}));
  if (response.status / 100 != 2) {
    return tl::make_unexpected(take_body(decode_response(response)).error());
  }
  return EncodedPage{std::move(response.body), std::move(response.headers[kNextPageHeader])};
}

Result<json::value> ApiClient::apply(const proto::ApplyRequest& request, Duration wait) {
  const std::string target =
      make_target("/v1/apply", {{"confirm", "true"},
                                {"prune", request.prune() ? "true" : ""},
                                {"wait", wait > 0s ? format_duration(wait) : ""}});
  return take_body(
      send_request("POST", target, json::serialize(config::encode_manifest(request)), wait));
}

}  // namespace blocknat::api
