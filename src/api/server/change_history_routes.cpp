// The list of past changes, and their rollback.

#include "api/changes/change_encoding.h"
#include "api/changes/change_processor.h"
#include "api/changes/rollback.h"
#include "api/server/history_queries.h"
#include "api/server/routes.h"
#include "history/change_search.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// Above the number of changes that fit in one log entry.
constexpr std::size_t kMaxRollbackChanges = 1'000'000;

std::string format_id(history::ChangeSetId id) {
  return fmt::format("{}-{}{}", id.epoch, id.sequence,
                     id.index == 0 ? "" : fmt::format(".{}", id.index));
}

/// Parses [EPOCH-]SEQUENCE[.INDEX]. Earlier releases showed no epoch.
history::ChangeSetId parse_id(std::string_view text) {
  std::uint64_t epoch = 0;
  if (const std::size_t dash_index = text.find('-'); dash_index != std::string_view::npos) {
    epoch = require_valid("id", parse_integer(text.substr(0, dash_index)));
    text.remove_prefix(dash_index + 1);
  }
  const std::size_t dot_index = text.find('.');
  const std::uint64_t index = dot_index == std::string_view::npos
                                  ? 0
                                  : require_valid("id", parse_integer(text.substr(dot_index + 1)));
  return {epoch, require_valid("id", parse_integer(text.substr(0, dot_index))),
          static_cast<int>(std::min<std::uint64_t>(index, INT32_MAX))};
}

json::object encode_recorded_change(const history::RecordedChange& recorded) {
  json::object change = encode_change(recorded.change);
  change["id"] = format_id(recorded.id);
  change["time"] = format_timestamp(recorded.time_unix_ms);
  change["sequence"] = recorded.id.sequence;
  change["actor"] = recorded.actor;
  if (recorded.previous) {
    change["old"] = encode_content(*recorded.previous);
  }
  if (!recorded.change.has_deletion()) {
    change["new"] = encode_content(recorded.change);
    if (recorded.previous) {
      change["fields"] = diff_versions(*recorded.previous, recorded.change);
    }
  }
  return change;
}

std::string describe_search_limit(std::int64_t start_unix_ms) {
  return fmt::format("searched back to {} only; pass that time as `until` to continue",
                     format_timestamp(start_unix_ms));
}

HttpResponse make_changes_response(const history::ChangeSearchResult& result) {
  json::array changes;
  for (const history::RecordedChange& recorded : result.changes) {
    changes.emplace_back(encode_recorded_change(recorded));
  }
  json::array warnings;
  if (result.search_start_unix_ms) {
    warnings.emplace_back(describe_search_limit(*result.search_start_unix_ms));
  }
  return make_history_response({{"changes", std::move(changes)}, {"warnings", std::move(warnings)}},
                               !result.has_gap);
}

HttpResponse make_unknown_change_response(const std::string& id,
                                          const history::ChangeSearchResult& result) {
  HttpResponse response = make_error_response(
      ErrorCode::NotFound,
      fmt::format("change {} not found{}", id,
                  result.search_start_unix_ms
                      ? ": " + describe_search_limit(*result.search_start_unix_ms)
                      : ""));
  if (result.has_gap) {
    response.headers[kStaleHeader] = "the history has a gap";
  }
  return response;
}

class ChangeHistoryRoutes {
 public:
  ChangeHistoryRoutes(ApiContext& context, HistoryQueries& queries)
      : context_(context), queries_(queries), processor_(context) {}

  void list_changes(const Request& request, const Responder& respond) {
    history::ChangeQuery query{.name = request.get_text("name"),
                               .actor = request.get_text("actor"),
                               .limit = request.get_integer("limit", 100, 10'000)};
    start_search(request, std::move(query), [respond](const history::ChangeSearchResult& result) {
      respond(make_changes_response(result));
    });
  }

  void roll_back_change(Request& request, const Responder& respond) {
    const auto handle_result = [this, request,
                                respond](const history::ChangeSearchResult& result) mutable {
      if (result.changes.empty()) {
        respond(make_unknown_change_response(request.name, result));
        return;
      }
      try {
        const history::ChangeSetId newest_id = result.changes.front().id;
        const history::ChangeSetId oldest_id = result.changes.back().id;
        if (newest_id.epoch != oldest_id.epoch) {
          throw ApiError(ErrorCode::Conflict,
                         "change {} is ambiguous after a restore: it may be {} or {}", request.name,
                         format_id(oldest_id), format_id(newest_id));
        }
        const auto get_rollback = [rollback =
                                       plan_rollback(context_.get_resources(), result.changes)](
                                      std::string_view /*body*/) { return rollback; };
        processor_.start_change(request, get_rollback, respond);
      } catch (const ApiError& error) {
        respond(make_error_response(error.get_code(), error.what()));
      }
    };
    start_search(request, {.limit = kMaxRollbackChanges, .id = parse_id(request.name)},
                 handle_result);
  }

 private:
  void start_search(const Request& request, history::ChangeQuery query,
                    const std::function<void(const history::ChangeSearchResult&)>& handle_result) {
    context_.require_caught_up();
    query.end_unix_ms =
        request.get_time("until", context_.get_wall_time().unix_ms, TimeDirection::Past)
            .value_or(INT64_MAX);
    const auto search = [query](const std::filesystem::path& directory, bool is_current) {
      history::ChangeSearchResult result = history::search_changes(directory, query);
      result.has_gap |= !is_current;
      return result;
    };
    queries_.start_query(search, handle_result);
  }

  ApiContext& context_;
  HistoryQueries& queries_;
  ChangeProcessor processor_;
};

}  // namespace

void add_change_history_routes(Router& router, ApiContext& context, HistoryQueries& queries) {
  const auto routes = std::make_shared<ChangeHistoryRoutes>(context, queries);
  router.add_route("GET", "/v1/changes", Access::Viewer,
                   std::bind_front(&ChangeHistoryRoutes::list_changes, routes),
                   {"name", "actor", "until", "limit"});
  router.add_route("POST", "/v1/changes/{}/rollback", Access::Orchestrator,
                   std::bind_front(&ChangeHistoryRoutes::roll_back_change, routes),
                   {"until", "dry_run", "confirm", "wait"});
}

}  // namespace blocknat::api
