#include "api/server/usage_api.h"

#include "api/headers.h"
#include "api/usage_cache.h"
#include "config/config_node.h"
#include "io/clock.h"
#include "state/resources/validation.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

static_assert(kTrafficCounters.size() == UsageCounts().size());

constexpr std::size_t kMaxConcurrentQueries = 16;
constexpr std::size_t kMaxRowLimit = 10'000;
constexpr std::int64_t kDefaultHourCount = 24;
/// An hour counts as current for this long after its end: a period that opened in its last seconds
/// may not have reached this controller.
constexpr std::int64_t kReportDelayMs = 15'000;

struct UsageRequest {
  usage::UsageQuery query;
  /// The client has chosen `query.start_hour`, so the hours before the oldest record matter.
  bool has_start = false;
  bool is_open_ended = false;
};

std::string format_hour(std::int64_t hour) {
  return format_timestamp(hour * kMillisecondsPerHour);
}

std::string parse_tenant(const Request& request) {
  std::string tenant = request.get_text("tenant");
  if (request.parameters.contains("tenant") && !is_valid_name(tenant)) {
    throw ApiError(ErrorCode::Invalid, "tenant: {} is not a valid name",
                   config::quote_input(tenant));
  }
  if (request.scope.has_host() || (request.scope.has_tenant() && request.scope.tenant().empty())) {
    throw ApiError(ErrorCode::Forbidden, "{} has the role {} and may not read usage",
                   config::quote_input(request.peer->name), to_string(request.peer->role));
  }
  if (request.scope.has_tenant() && !tenant.empty() && tenant != request.scope.tenant()) {
    throw ApiError(ErrorCode::Forbidden, "tenant {} may read only its own usage",
                   config::quote_input(request.peer->name));
  }
  return request.scope.has_tenant() ? request.scope.tenant() : tenant;
}

UsageRequest parse_request(const Request& request, std::int64_t current_unix_ms) {
  const auto from_unix_ms = request.get_time("from", current_unix_ms, TimeDirection::Past);
  const auto to_unix_ms = request.get_time("to", current_unix_ms, TimeDirection::Past);
  if (from_unix_ms && *from_unix_ms > to_unix_ms.value_or(current_unix_ms)) {
    throw ApiError(ErrorCode::Invalid, "from: {} is {}", format_timestamp(*from_unix_ms),
                   to_unix_ms ? "after `to`" : "in the future");
  }
  const std::int64_t current_hour = current_unix_ms / kMillisecondsPerHour;
  const std::int64_t end_hour = std::clamp<std::int64_t>(
      to_unix_ms ? (*to_unix_ms + kMillisecondsPerHour - 1) / kMillisecondsPerHour : INT64_MAX, 0,
      current_hour + 1);
  std::int64_t start_hour =
      from_unix_ms ? *from_unix_ms / kMillisecondsPerHour : end_hour - kDefaultHourCount;
  const bool is_continuation = request.parameters.contains("page_token");
  if (is_continuation) {
    start_hour = static_cast<std::int64_t>(request.get_integer("page_token", 0, INT32_MAX));
  }
  const std::int64_t open_hour = (current_unix_ms - kReportDelayMs) / kMillisecondsPerHour;
  return {.query = {.start_hour = std::clamp<std::int64_t>(start_hour, 0, end_hour),
                    .end_hour = end_hour,
                    .tenant = parse_tenant(request),
                    .current_hour = open_hour,
                    .row_limit = request.get_integer("limit", kMaxRowLimit, kMaxRowLimit)},
          .has_start = from_unix_ms || to_unix_ms || is_continuation,
          .is_open_ended = end_hour > open_hour};
}

HttpResponse make_usage_response(const UsageRequest& request, const usage::UsagePage& page,
                                 bool is_current) {
  const usage::UsageQuery& query = request.query;
  json::array rows;
  bool has_incomplete_hour = false;
  for (const usage::UsageRow& row : page.rows) {
    json::object object{
        {"hour", format_hour(row.hour)}, {"tenant", row.key.tenant}, {"gateway", row.key.gateway}};
    for (std::size_t index = 0; index < row.counts.size(); ++index) {
      object[kTrafficCounters[index].name] = row.counts[index];
    }
    object["complete"] = row.is_complete && is_current;
    rows.push_back(std::move(object));
    has_incomplete_hour |= !row.is_complete && row.hour < query.current_hour;
  }
  json::array warnings;
  const std::int64_t oldest_hour = page.oldest_hour.value_or(query.current_hour);
  if (request.has_start && query.start_hour < oldest_hour) {
    warnings.emplace_back(fmt::format("there are no records before {}", format_hour(oldest_hour)));
  }
  if (has_incomplete_hour) {
    warnings.emplace_back("some hours are incomplete: a host has not reported all of its traffic");
  }
  if (request.is_open_ended) {
    warnings.emplace_back("the current hour has not ended");
  }
  const char* const stale_reason = "the controller may lack usage records that the others have";
  if (!is_current) {
    warnings.emplace_back(stale_reason);
  }
  const std::int64_t start_hour =
      request.has_start ? query.start_hour : std::max(query.start_hour, oldest_hour);
  json::object body{{"from", format_hour(std::min(start_hour, query.end_hour))},
                    {"to", format_hour(query.end_hour)},
                    {"complete", warnings.empty()}};
  body["warnings"] = std::move(warnings);
  body["usage"] = std::move(rows);
  if (page.end_hour < query.end_hour) {
    body["next_page_token"] = std::to_string(page.end_hour);
  }
  HttpResponse response = make_json_response(body);
  if (page.end_hour < query.end_hour) {
    response.headers[kNextPageHeader] = std::to_string(page.end_hour);
  }
  if (!is_current) {
    response.headers[kStaleHeader] = stale_reason;
  }
  return response;
}

HttpResponse answer_request(const UsageRequest& request, usage::UsageReplica& replica) {
  const MonotonicTime current_time = get_monotonic_time();
  usage::UsagePage page;
  if (!replica.access_store(
          [&](usage::UsageStore& store) { page = store.read_page(request.query); }, current_time)) {
    return make_error_response(ErrorCode::Unavailable,
                               "the controller cannot use its usage records; see its log");
  }
  return make_usage_response(request, page, replica.is_current(current_time));
}

}  // namespace

UsageApi::UsageApi(EventLoop& loop, Router& router, const controller::ControlPlane& control_plane,
                   usage::UsageService& service, std::function<WallTime()> get_wall_time)
    : loop_(loop),
      control_plane_(control_plane),
      service_(service),
      get_wall_time_(std::move(get_wall_time)),
      placeholders_(loop, control_plane, service),
      timer_(loop, [this] { handle_timeout(); }) {
  router.add_route("GET", "/v1/usage", Access::ScopedViewer,
                   std::bind_front(&UsageApi::list_usage, this),
                   {"tenant", "from", "to", "limit", "page_token"});
  timer_.set_timeout(0s);
}

void UsageApi::collect_metrics(MetricsWriter& writer) const {
  const usage::UsageService::Metrics metrics = service_.get_metrics();
  writer.add_counter("blocknat_usage_store_failures_total",
                     "Failures of the database of usage records.", metrics.failure_count);
  writer.add_counter("blocknat_usage_dropped_periods_total",
                     "Hosts' usage periods that were invalid, expired or above the limit.",
                     metrics.dropped_period_count);
  if (!metrics.lifetime_totals) {
    return;  // A value that is too low would look like a reset of the counter.
  }
  UsageByGateway usage;
  for (const proto::Gateway& gateway : control_plane_.get_state().get_resources().get_gateways()) {
    usage[{gateway.tenant(), gateway.name()}];
  }
  // A deleted gateway's final values stay for at least an hour, so that they are scraped.
  const std::int64_t previous_hour = get_wall_time_().unix_ms / kMillisecondsPerHour - 1;
  for (const auto& [key, lifetime] : *metrics.lifetime_totals) {
    if (lifetime.last_hour >= previous_hour || usage.contains(key)) {
      usage[key] = lifetime.counts;
    }
  }
  for (std::size_t index = 0; index < kTrafficCounters.size(); ++index) {
    const TrafficCounter& counter = kTrafficCounters[index];
    const std::string name = fmt::format("blocknat_gateway_{}_total", counter.name);
    const std::string description = fmt::format("{} by the gateway's VMs.", counter.description);
    for (const auto& [key, counts] : usage) {
      writer.add_counter(name, description, counts[index],
                         {{"gateway", key.gateway}, {"tenant", key.tenant}});
    }
  }
}

void UsageApi::list_usage(const Request& request, const Responder& respond) {
  const UsageRequest usage_request = parse_request(request, get_wall_time_().unix_ms);
  if (query_count_ == kMaxConcurrentQueries) {
    throw ApiError(ErrorCode::TooManyRequests, "{} usage queries are in progress; retry later",
                   query_count_);
  }
  ++query_count_;
  // `respond` owns the connection, so its only copy returns to the loop.
  service_.submit_job([this, &loop = loop_, usage_request,
                       respond = respond](usage::UsageReplica& replica) mutable {
    loop.post([this, response = answer_request(usage_request, replica),
               respond = std::move(respond)]() mutable {
      --query_count_;
      respond(std::move(response));
    });
  });
}

void UsageApi::handle_timeout() {
  timer_.set_timeout(1s);
  const WallTime wall_time = get_wall_time_();
  const MonotonicTime current_time = get_monotonic_time();
  placeholders_.handle_timeout(wall_time, current_time);
  if (!std::exchange(is_time_queued_, true)) {
    service_.submit_job([=, this, &loop = loop_](usage::UsageReplica& replica) {
      replica.set_wall_time(wall_time, current_time);
      loop.post([this] { is_time_queued_ = false; });
    });
  }
}

}  // namespace blocknat::api
