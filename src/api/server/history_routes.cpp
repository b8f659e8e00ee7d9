// Queries of the lease and change history.

#include "api/changes/change_encoding.h"
#include "api/headers.h"
#include "api/server/routes.h"
#include "api/timestamp.h"
#include "history/change_search.h"
#include "history/former_vms.h"
#include "history/history_recorder.h"
#include "history/lease_lookup.h"
#include "io/clock.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxConcurrentQueries = 16;

json::value encode_optional_time(std::optional<std::int64_t> unix_ms) {
  return unix_ms ? json::value(format_timestamp(*unix_ms)) : json::value();
}

json::object encode_match(const ResourceSet& current_resources, LeaseId lease_id,
                          const history::LeaseMatch& match) {
  json::array vms;
  const auto append_vm = [&](const proto::Vm& vm, std::optional<std::int64_t> end_unix_ms) {
    vms.emplace_back(
        json::object{{"name", vm.name()},
                     {"uid", vm.uid()},
                     {"address", to_string(Ipv4Address(vm.address()))},
                     {"deleted", current_resources.get_vms().find_by_uid(vm.uid()) == nullptr},
                     {"left_at", encode_optional_time(end_unix_ms)}});
  };
  for (const auto& [attachment_id, vm] : match.candidate_vms) {
    append_vm(vm, std::nullopt);
  }
  for (const auto& [attachment_id, former] : match.former_vms) {
    append_vm(former.vm, former.end_unix_ms);
  }
  return {{"id", lease_id.get_value()},
          {"first_port", match.first_port},
          {"last_port", match.first_port + match.port_count - 1},
          {"tenant", match.tenant},
          {"gateway", match.gateway},
          {"host", match.host},
          {"shared", !match.owner_id},
          {"candidate_vms", std::move(vms)},
          {"candidates_since", encode_optional_time(match.search_start_unix_ms)}};
}

/// Each controller records its own history, so another one may not have the gap.
HttpResponse make_history_response(json::object body, bool is_complete) {
  body["complete"] = is_complete;
  HttpResponse response = make_json_response(body);
  if (!is_complete) {
    response.headers[kStaleHeader] = "the history has a gap, so the answer may be incomplete";
  }
  return response;
}

HttpResponse make_lookup_response(const ApiContext& context, Endpoint endpoint,
                                  std::int64_t unix_ms, const history::LookupResult& result) {
  json::array leases;
  for (const auto& [lease_id, match] : result.leases) {
    leases.emplace_back(encode_match(context.get_resources(), lease_id, match));
  }
  json::array gaps;
  for (const history::Gap& gap : result.gaps) {
    gaps.emplace_back(json::object{{"from", encode_optional_time(gap.start_unix_ms)},
                                   {"to", encode_optional_time(gap.end_unix_ms)}});
  }
  return make_history_response({{"endpoint", to_string(endpoint)},
                                {"at", format_timestamp(unix_ms)},
                                {"leases", std::move(leases)},
                                {"gaps", std::move(gaps)}},
                               result.gaps.empty());
}

HttpResponse make_changes_response(const history::ChangeSearchResult& result) {
  json::array changes;
  for (const history::RecordedChange& recorded : result.changes) {
    json::object change = encode_change(recorded.change);
    change["time"] = format_timestamp(recorded.time_unix_ms);
    change["sequence"] = recorded.sequence;
    change["actor"] = recorded.actor;
    changes.emplace_back(std::move(change));
  }
  json::array warnings;
  if (result.search_start_unix_ms) {
    warnings.emplace_back(
        fmt::format("searched back to {} only; pass that time as `until` to continue",
                    format_timestamp(*result.search_start_unix_ms)));
  }
  return make_history_response({{"changes", std::move(changes)}, {"warnings", std::move(warnings)}},
                               !result.has_gap);
}

class HistoryRoutes {
 public:
  HistoryRoutes(ApiContext& context, history::HistoryRecorder& recorder)
      : context_(context), recorder_(recorder), worker_(context.loop) {}

  void look_up_endpoint(const Request& request, const Responder& respond) {
    context_.require_caught_up();
    const Endpoint endpoint = require_valid("endpoint", parse_endpoint(request.name));
    const std::int64_t tolerance_ms = to_milliseconds(request.get_duration("tolerance", 1s, 10min));
    const std::int64_t current_unix_ms = get_unix_milliseconds();
    if (!request.parameters.contains("at") && !request.parameters.contains("tolerance")) {
      history::LookupResult result;
      history::match_lease(context_.control_plane.get_state(), endpoint, result.leases);
      const auto add_former_vms = [=](const std::filesystem::path& directory, bool /*is_current*/) {
        history::LookupResult extended_result = result;
        history::find_former_vms(directory, {endpoint, current_unix_ms, current_unix_ms},
                                 extended_result.leases);
        return extended_result;
      };
      start_query(
          add_former_vms,
          std::bind_front(make_lookup_response, std::cref(context_), endpoint, current_unix_ms),
          respond);
      return;
    }
    const std::int64_t unix_ms =
        request.get_time("at", current_unix_ms, TimeDirection::Past).value_or(current_unix_ms);
    if (unix_ms > current_unix_ms + tolerance_ms) {
      throw ApiError(ErrorCode::Invalid, "at: {} is in the future", format_timestamp(unix_ms));
    }
    const auto search = [=](const std::filesystem::path& directory, bool is_current) {
      return history::look_up_leases(directory, {.endpoint = endpoint,
                                                 .start_unix_ms = unix_ms - tolerance_ms,
                                                 .end_unix_ms = unix_ms + tolerance_ms,
                                                 .is_history_current = is_current});
    };
    start_query(search,
                std::bind_front(make_lookup_response, std::cref(context_), endpoint, unix_ms),
                respond);
  }

  void list_changes(const Request& request, const Responder& respond) {
    context_.require_caught_up();
    const history::ChangeQuery query{
        .name = request.get_text("name"),
        .actor = request.get_text("actor"),
        .end_unix_ms = request.get_time("until", get_unix_milliseconds(), TimeDirection::Past)
                           .value_or(INT64_MAX),
        .limit = request.get_integer("limit", 100, 10'000)};
    const auto search = [query](const std::filesystem::path& directory, bool is_current) {
      history::ChangeSearchResult result = history::search_changes(directory, query);
      result.has_gap |= !is_current;
      return result;
    };
    start_query(search, make_changes_response, respond);
  }

 private:
  /// Flushes the history, runs `search` on the worker, and responds with the encoded result.
  void start_query(const auto& search, auto make_response, const Responder& respond) {
    if (query_count_ == kMaxConcurrentQueries) {
      throw ApiError(ErrorCode::TooManyRequests, "{} history queries are in progress; retry later",
                     query_count_);
    }
    ++query_count_;
    const bool has_leader = !context_.control_plane.get_cluster_status().leader.empty();
    recorder_.flush_state(context_.control_plane.get_state(), [=, this](bool is_current) {
      worker_.submit_job(
          std::bind_front(search, recorder_.get_directory(), is_current && has_leader),
          [=, this](const auto& result) {
            --query_count_;
            respond(make_response(result));
          });
    });
  }

  ApiContext& context_;
  history::HistoryRecorder& recorder_;
  std::size_t query_count_ = 0;
  WorkerThread worker_;
};

}  // namespace

void add_history_routes(Router& router, ApiContext& context, history::HistoryRecorder& recorder) {
  const auto routes = std::make_shared<HistoryRoutes>(context, recorder);
  router.add_route("GET", "/v1/lookup/{}", Access::Viewer,
                   std::bind_front(&HistoryRoutes::look_up_endpoint, routes), {"at", "tolerance"});
  router.add_route("GET", "/v1/changes", Access::Viewer,
                   std::bind_front(&HistoryRoutes::list_changes, routes),
                   {"name", "actor", "until", "limit"});
}

}  // namespace blocknat::api
