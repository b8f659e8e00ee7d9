// Queries of the lease history.

#include "api/server/history_queries.h"
#include "api/server/routes.h"
#include "api/timestamp.h"
#include "history/address_holders.h"
#include "history/former_gateways.h"
#include "history/former_vms.h"
#include "history/history_recorder.h"
#include "history/lease_lookup.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

json::value encode_optional_time(std::optional<std::int64_t> unix_ms) {
  return unix_ms ? json::value(format_timestamp(*unix_ms)) : json::value();
}

json::object encode_vm(const ResourceSet& current_resources, const proto::Vm& vm) {
  return {{"name", vm.name()},
          {"uid", vm.uid()},
          {"address", to_string(Ipv4Address(vm.address()))},
          {"deleted", current_resources.get_vms().find_by_uid(vm.uid()) == nullptr}};
}

json::array encode_gaps(const std::vector<history::Gap>& gaps) {
  json::array rows;
  for (const history::Gap& gap : gaps) {
    rows.emplace_back(json::object{{"from", encode_optional_time(gap.start_unix_ms)},
                                   {"to", encode_optional_time(gap.end_unix_ms)}});
  }
  return rows;
}

/// Returns the period in which this controller's clock may place a time relative to now.
history::Gap make_clock_gap(std::int64_t unix_ms, WallTime wall_time) {
  return {unix_ms - wall_time.uncertainty_ms, unix_ms + wall_time.uncertainty_ms};
}

bool is_relative_time(const Request& request, std::string_view parameter) {
  return !request.parameters.contains(parameter) || parse_duration(request.get_text(parameter));
}

json::object encode_match(const ResourceSet& current_resources, LeaseId lease_id,
                          const history::LeaseMatch& match) {
  json::array vms;
  const auto append_vm = [&](const proto::Vm& vm, std::optional<std::int64_t> end_unix_ms) {
    json::object row = encode_vm(current_resources, vm);
    row["left_at"] = encode_optional_time(end_unix_ms);
    vms.emplace_back(std::move(row));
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

HttpResponse make_lookup_response(const ApiContext& context, Endpoint endpoint,
                                  std::int64_t unix_ms, const history::LookupResult& result) {
  json::array leases;
  for (const auto& [lease_id, match] : result.leases) {
    leases.emplace_back(encode_match(context.get_resources(), lease_id, match));
  }
  return make_history_response({{"endpoint", to_string(endpoint)},
                                {"at", format_timestamp(unix_ms)},
                                {"leases", std::move(leases)},
                                {"gaps", encode_gaps(result.gaps)}},
                               result.gaps.empty());
}

HttpResponse make_holders_response(const ApiContext& context, Ipv4Address address,
                                   const history::SearchInterval& interval,
                                   const history::AddressHolders& result) {
  std::multimap<std::int64_t, json::object> rows_by_time;
  for (const auto& [key, holder] : result.holders) {
    rows_by_time.emplace(
        holder.first_unix_ms,
        json::object{
            {"tenant", key.tenant},
            {"gateway", key.gateway},
            {"host", key.host},
            {"attachment_id",
             key.vm_id.is_valid() ? json::value(key.vm_id.get_value()) : json::value()},
            {"vm", holder.vm ? encode_vm(context.get_resources(), *holder.vm) : json::value()},
            {"first_held_at", format_timestamp(holder.first_unix_ms)},
            {"last_held_at", format_timestamp(holder.last_unix_ms)}});
  }
  json::array holders;
  for (auto& [unix_ms, row] : rows_by_time) {
    holders.emplace_back(std::move(row));
  }
  return make_history_response(
      {{"address", to_string(address)},
       {"from", format_timestamp(interval.start_unix_ms)},
       {"to", format_timestamp(result.truncation_unix_ms.value_or(interval.end_unix_ms))},
       {"truncated", result.truncation_unix_ms.has_value()},
       {"holders", std::move(holders)},
       {"gaps", encode_gaps(result.gaps)}},
      result.gaps.empty());
}

class HistoryRoutes {
 public:
  HistoryRoutes(ApiContext& context, HistoryQueries& queries)
      : context_(context), queries_(queries) {}

  void look_up_endpoint(const Request& request, const Responder& respond) {
    context_.require_caught_up();
    const Endpoint endpoint = require_valid("endpoint", parse_endpoint(request.name));
    const std::int64_t tolerance_ms = to_milliseconds(request.get_duration("tolerance", 1s, 10min));
    const WallTime wall_time = context_.get_wall_time();
    const std::int64_t current_unix_ms = wall_time.unix_ms;
    if (!request.parameters.contains("at") && !request.parameters.contains("tolerance")) {
      history::LookupResult result;
      history::match_lease(context_.control_plane.get_state(), endpoint, result.leases);
      const auto add_former_vms = [=](const std::filesystem::path& directory, bool /*is_current*/) {
        history::LookupResult extended_result = result;
        history::find_former_vms(directory, {endpoint, current_unix_ms, current_unix_ms},
                                 extended_result.leases);
        history::name_former_gateways(directory, current_unix_ms, extended_result.leases);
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
    if (unix_ms > wall_time.get_latest_unix_ms() + tolerance_ms) {
      throw ApiError(ErrorCode::Invalid, "at: {} is in the future", format_timestamp(unix_ms));
    }
    const bool is_relative = is_relative_time(request, "at");
    const auto search = [=](const std::filesystem::path& directory, bool is_current) {
      history::LookupResult result =
          history::look_up_leases(directory, {.endpoint = endpoint,
                                              .start_unix_ms = unix_ms - tolerance_ms,
                                              .end_unix_ms = unix_ms + tolerance_ms,
                                              .is_history_current = is_current});
      if (is_relative && wall_time.uncertainty_ms != 0) {
        result.gaps.push_back(make_clock_gap(unix_ms, wall_time));
      }
      return result;
    };
    start_query(search,
                std::bind_front(make_lookup_response, std::cref(context_), endpoint, unix_ms),
                respond);
  }

  void list_address_holders(const Request& request, const Responder& respond) {
    context_.require_caught_up();
    const Ipv4Address address = require_valid("address", parse_ipv4_address(request.name));
    const WallTime wall_time = context_.get_wall_time();
    const auto get_time = [&](std::string_view parameter) {
      return request.get_time(parameter, wall_time.unix_ms, TimeDirection::Past);
    };
    const std::int64_t latest_unix_ms = wall_time.get_latest_unix_ms();
    const std::int64_t end_unix_ms = get_time("to").value_or(latest_unix_ms);
    const history::SearchInterval interval{
        get_time("from").value_or(end_unix_ms - to_milliseconds(24h)),
        std::min(end_unix_ms, latest_unix_ms)};
    if (interval.start_unix_ms > interval.end_unix_ms) {
      throw ApiError(ErrorCode::Invalid, "from: {} is {}", format_timestamp(interval.start_unix_ms),
                     interval.start_unix_ms > latest_unix_ms
                         ? "in the future"
                         : "after to=" + format_timestamp(end_unix_ms));
    }
    std::vector<history::Gap> clock_gaps;
    for (const auto& [parameter, unix_ms] :
         {std::pair("from", interval.start_unix_ms), std::pair("to", interval.end_unix_ms)}) {
      if (is_relative_time(request, parameter) && wall_time.uncertainty_ms != 0) {
        clock_gaps.push_back(make_clock_gap(unix_ms, wall_time));
      }
    }
    const auto search = [=](const std::filesystem::path& directory, bool is_current) {
      history::AddressHolders result = history::find_address_holders(
          directory, address, {interval.start_unix_ms, interval.end_unix_ms, is_current});
      result.gaps.insert(result.gaps.end(), clock_gaps.begin(), clock_gaps.end());
      return result;
    };
    start_query(search,
                std::bind_front(make_holders_response, std::cref(context_), address, interval),
                respond);
  }

 private:
  void start_query(const auto& search, auto make_response, const Responder& respond) {
    queries_.start_query(search, [=](const auto& result) { respond(make_response(result)); });
  }

  ApiContext& context_;
  HistoryQueries& queries_;
};

}  // namespace

void add_history_routes(Router& router, ApiContext& context, HistoryQueries& queries) {
  const auto routes = std::make_shared<HistoryRoutes>(context, queries);
  router.add_route("GET", "/v1/lookup/{}", Access::Viewer,
                   std::bind_front(&HistoryRoutes::look_up_endpoint, routes), {"at", "tolerance"});
  router.add_route("GET", "/v1/addresses/{}/holders", Access::Viewer,
                   std::bind_front(&HistoryRoutes::list_address_holders, routes), {"from", "to"});
}

}  // namespace blocknat::api
