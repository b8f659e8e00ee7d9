#include "api/server/api_server.h"

#include <spdlog/spdlog.h>

#include "api/changes/change_encoding.h"
#include "api/headers.h"
#include "api/reset_relay.h"
#include "api/server/routes.h"
#include "api/status/cluster_metrics.h"
#include "history/history_recorder.h"

namespace blocknat::api {
namespace {

void log_changes(const proto::ResourceChangeSet& change_set, const Revision& revision) {
  constexpr int kMaxLoggedChanges = 5;
  std::vector<std::string> descriptions;
  for (int index = 0; index < std::min(change_set.changes_size(), kMaxLoggedChanges); ++index) {
    const proto::ResourceChange& change = change_set.changes(index);
    const proto::ResourceReference target = get_change_target(change);
    descriptions.push_back(fmt::format("{} {}/{}", get_change_action(change),
                                       get_kind_name(target.kind()), target.name()));
  }
  spdlog::info("revision {}: {} made {} change(s): {}", to_string(revision), change_set.actor(),
               change_set.changes_size(), fmt::join(descriptions, ", "));
}

/// The other reads concern this controller's own credentials and files.
bool reads_cluster_state(const HttpRequest& request) {
  const std::string_view target = request.target;
  const std::string_view path = get_path(request);
  if (request.method != "GET") {
    return target.find("dry_run", path.size()) != std::string_view::npos;
  }
  return path != "/v1/version" && path != "/v1/identities" && path != "/v1/certificates";
}

class HttpsApiServer final : public ApiServer, public controller::StateObserver {
 public:
  HttpsApiServer(EventLoop& loop, controller::ControlPlane& control_plane,
                 const history::HistoryOptions& history_options,
                 std::function<WallTime()> get_wall_time)
      : context_{.loop = loop,
                 .control_plane = control_plane,
                 .get_wall_time = std::move(get_wall_time)},
        recorder_(loop, history_options) {
    add_status_routes(router_, context_);
    add_resource_routes(router_, context_);
    add_lease_routes(router_, context_);
    add_change_routes(router_, context_);
    add_zone_routes(router_, context_);
    add_patch_routes(router_, context_);
    add_traffic_routes(router_, context_);
    add_reload_routes(router_, context_);
    add_history_routes(router_, context_, history_queries_);
    add_change_history_routes(router_, context_, history_queries_);
    poll_readiness();
  }

  Status start_listening(const TlsContext& tls, Endpoint endpoint) {
    // The router requires a certificate for every route except those with Access::Public.
    const HttpServer::Options options{
        .endpoint = endpoint, .tls = tls, .require_client_certificate = false};
    BLOCKNAT_ASSIGN_OR_RETURN(
        server, HttpServer::listen(context_.loop, options,
                                   std::bind_front(&HttpsApiServer::handle_request, this)));
    http_server_ = std::move(server);
    return {};
  }

  Router& get_router() override { return router_; }
  void collect_slow_metrics(MetricsWriter& writer, std::function<void()> finish) override {
    collect_gateway_metrics(context_, writer, std::move(finish));
  }
  void collect_metrics(MetricsWriter& writer) override {
    collect_cluster_metrics(context_, writer);
    writer.add_counter("blocknat_history_write_failures_total",
                       "Failed writes of the lease history, and overflows of its backlog.",
                       recorder_.get_failure_count());
    const history::HistoryUsage usage = recorder_.get_usage();
    writer.add_gauge("blocknat_history_start_timestamp_seconds",
                     "Time of the oldest lease history.",
                     static_cast<double>(usage.start_unix_ms) / 1000);
    writer.add_gauge("blocknat_history_bytes", "Size of the closed segments of the lease history.",
                     usage.closed_bytes);
    writer.add_gauge("blocknat_history_capacity_bytes",
                     "Size at which the oldest lease history is deleted.", usage.capacity_bytes);
    for (const auto& [status, count] : response_counts_) {
      writer.add_counter("blocknat_api_responses_total", "API responses by HTTP status.", count,
                         {{"status", std::to_string(status)}});
    }
  }

  // The recorder detects skipped entries from the next entry's predecessor.
  void handle_state_reloaded(const ClusterState& /*state*/) override {}

  void handle_entry_revealed(const DecodedEntry& entry, const StateChanges& changes,
                             const ClusterState& state) override {
    recorder_.record_entry(entry, changes, state);
    for (const proto::LogRecord& record : entry.entry.records()) {
      if (!record.resource_changes().changes().empty()) {
        log_changes(record.resource_changes(), entry.revision);
      }
    }
  }

 private:
  void poll_readiness() {
    context_.has_caught_up |= context_.control_plane.get_cluster_status().is_ready;
    if (!context_.has_caught_up) {
      readiness_timer_.set_timeout(100ms);
    }
  }

  void handle_request(HttpRequest request, Responder respond) {
    if (!request.peer || !reads_cluster_state(request)) {
      dispatch_request(std::move(request), std::move(respond), /*is_current=*/true);
      return;
    }
    context_.control_plane.await_current_state(
        [this, request = std::move(request),
         respond = std::move(respond)](bool is_current) mutable {
          dispatch_request(std::move(request), std::move(respond), is_current);
        });
  }

  void dispatch_request(HttpRequest request, Responder respond, bool is_current) {
    const controller::ClusterStatus cluster = context_.control_plane.get_cluster_status();
    context_.has_caught_up |= cluster.is_ready;
    const bool has_leader = cluster.is_ready && !cluster.leader.empty();
    const bool is_stale = !is_current || (request.method == "GET" && !has_leader);
    router_.dispatch_request(
        std::move(request),
        [this, is_stale, has_leader, respond = std::move(respond)](HttpResponse response) {
          if (is_stale && response.content_type == "application/octet-stream") {
            // A saved backup would not show the header.
            response = make_error_response(ErrorCode::Unavailable,
                                           "the controller has not caught up with the others");
          } else if (is_stale) {
            response.headers[kStaleHeader] =
                fmt::format("the controller {}, so its answer may be out of date",
                            has_leader ? "has not caught up with the others" : "hears no leader");
          }
          ++response_counts_[response.status];
          respond(std::move(response));
        });
  }

  ApiContext context_;
  ResetRelay reset_relay_{context_.loop, context_.control_plane};
  history::HistoryRecorder recorder_;
  Timer readiness_timer_{context_.loop, [this] { poll_readiness(); }};
  Router router_;
  /// After `router_`, whose handlers its results call.
  HistoryQueries history_queries_{context_, recorder_};
  std::map<unsigned, std::uint64_t> response_counts_;
  std::unique_ptr<HttpServer> http_server_;
};

}  // namespace

Result<std::unique_ptr<ApiServer>> ApiServer::create(EventLoop& loop, const TlsContext& tls,
                                                     Endpoint endpoint,
                                                     const history::HistoryOptions& history_options,
                                                     controller::ControlPlane& control_plane,
                                                     std::function<WallTime()> get_wall_time) {
  auto server = std::make_unique<HttpsApiServer>(loop, control_plane, history_options,
                                                 std::move(get_wall_time));
  BLOCKNAT_RETURN_IF_ERROR(server->start_listening(tls, endpoint));
  control_plane.add_state_observer(*server);
  return server;
}

}  // namespace blocknat::api
