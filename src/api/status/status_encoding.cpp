#include "api/status/status_encoding.h"

#include <algorithm>

#include "api/move_status.h"
#include "api/status/policy_status.h"
#include "api/status/routing_summary.h"
#include "api/timestamp.h"
#include "io/clock.h"
#include "state/resources/flow_cuts.h"
#include "state/resources/source_rules.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

const char* get_phase_name(const proto::Move& move) {
  if (move.is_declared()) {
    return move.transfer_sequence() != 0 ? "transferred" : "declared";
  }
  if (move.is_cancelled()) {
    return "cancelled";
  }
  return move.is_switched() ? "switched" : "announced";
}

std::string format_age(Duration age) {
  return format_duration(std::chrono::floor<std::chrono::milliseconds>(age));
}

json::value encode_optional_age(const std::optional<Duration>& age) {
  return age ? json::value(format_age(*age)) : json::value();
}

/// "isolated": the host reaches the borders but no controller.
std::string_view get_host_state(const controller::HostStatus& status,
                                const proto::Settings& settings) {
  if (status.is_connected) {
    return "up";
  }
  const bool is_heard_by_borders =
      status.border_report_age &&
      *status.border_report_age < std::min<Duration>(5s, settings.host_timeout_ms() * 1ms) &&
      *status.border_report_age + 2s < status.report_age.value_or(Duration::max());
  return is_heard_by_borders ? "isolated" : "down";
}

json::value encode_routing(const BorderSummary& border) {
  if (!border.health.has_routing()) {
    return nullptr;
  }
  const proto::RoutingStatus& routing = border.health.routing();
  json::array problems;
  for (const controller::Alert& problem : list_router_problems(border)) {
    problems.emplace_back(problem.message);
  }
  json::array sessions;
  for (const proto::RouterSession& session : routing.sessions()) {
    sessions.emplace_back(json::object{{"name", session.name()},
                                       {"neighbor", session.neighbor_address()},
                                       {"established", session.established()},
                                       {"bfd_up", session.bfd_up()}});
  }
  json::array prefixes;
  for (const proto::AnnouncedPrefix& prefix : routing.announced_prefixes()) {
    prefixes.emplace_back(to_string(Ipv4Prefix{Ipv4Address(prefix.address()), prefix.length()}));
  }
  return json::object{{"problems", std::move(problems)},
                      {"sessions", std::move(sessions)},
                      {"announced_prefixes", std::move(prefixes)}};
}

json::object encode_address(const ClusterState& state, const proto::Gateway& gateway,
                            Ipv4Address address) {
  json::object object{{"address", to_string(address)},
                      {"state", get_address_state(state, gateway, address)}};
  if (const AddressBlocks* blocks = state.get_leases().find_address(address)) {
    object["used_blocks"] = blocks->blocks.size() - blocks->free_count;
  }
  for (const proto::AddressDrain& drain : gateway.draining_addresses()) {
    if (drain.address() == address.get_value() && drain.deadline_unix_ms() < kNoDrainDeadline) {
      object["deadline"] = format_timestamp(drain.deadline_unix_ms());
    }
  }
  return object;
}

/// Sums the counters of the gateway's current VMs.
json::object encode_traffic(ApiContext& context, const proto::Gateway& gateway) {
  const ResourceSet& resources = context.get_resources();
  const MonotonicTime current_time = get_monotonic_time();
  TrafficTotals totals{};
  for (const std::uint64_t vm_uid : resources.get_gateway_vm_uids(gateway.uid())) {
    const proto::VmUsage& usage =
        context.usage_cache.get_vm_usage(*resources.get_vms().find_by_uid(vm_uid), current_time);
    for (std::size_t index = 0; index < totals.size(); ++index) {
      totals[index] += (usage.*kTrafficCounters[index].get_value)();
    }
  }
  json::object traffic;
  for (std::size_t index = 0; index < totals.size(); ++index) {
    traffic[kTrafficCounters[index].name] = totals[index];
  }
  return traffic;
}

json::object encode_blocks(const controller::PoolStatus& pool) {
  return {{"total", pool.total_blocks},
          {"leased", pool.leased_blocks},
          {"free", pool.free_blocks},
          {"revoked", pool.revoked_blocks},
          {"floors", pool.floor_blocks}};
}

}  // namespace

json::value encode_release(const std::string& release) {
  return release.empty() ? json::value() : json::value(release);
}

json::object encode_revision(const Revision& revision) {
  return {{"epoch", revision.epoch}, {"sequence", revision.sequence}};
}

json::object encode_block_counts(const BlockCounts& counts) {
  json::object object;
  for (const BlockState state : kBlockStates) {
    object[to_string(state)] = counts[state];
  }
  return object;
}

json::object encode_usage(const proto::VmUsage& usage) {
  constexpr std::size_t kFieldCount = 11;
  json::object object(kFieldCount);
  object["live_flows"] = usage.live_flows();
  object["held_tuples"] = usage.held_tuples();
  for (const TrafficCounter& counter : kTrafficCounters) {
    object[counter.name] = (usage.*counter.get_value)();
  }
  object["refused"] = count_refusals(usage);
  json::object& refusals = object["refusals"].emplace_object();
  for (const auto& [reason, count] :
       UsageCache::RefusalTotals(usage.refusals().begin(), usage.refusals().end())) {
    refusals[reason] = count;
  }
  if (!usage.attachment_error().empty()) {
    object["attachment_error"] = usage.attachment_error();
  }
  return object;
}

std::string format_digest(std::uint64_t digest) {
  return fmt::format("{:016x}", digest);
}

json::object encode_status(ApiContext& context, const proto::Border& border) {
  const std::vector<BorderSummary> summaries = summarize_borders(context.control_plane);
  const BorderSummary& summary = *std::ranges::find(summaries, &border, &BorderSummary::border);
  const controller::BorderStatus& report = summary.report;
  const auto if_reported = [&](json::value value) {
    return report.name.empty() ? json::value() : std::move(value);
  };
  return {{"state", summary.state},
          {"in_sync", summary.is_in_sync},
          {"version", encode_release(report.release)},
          {"condition", summary.health.condition()},
          {"forwarding", !find_forwarding_obstacle(summary)},
          {"detection_time", encode_optional_age(get_detection_time(summary))},
          {"routing", encode_routing(summary)},
          {"bird_config_outdated", has_outdated_bird_config(summary)},
          {"drain_requested", border.drained()},
          {"lag", if_reported(json::value(format_age(report.lag)))},
          {"last_report_age", if_reported(json::value(format_age(report.report_age)))},
          {"applied_sequence", if_reported(report.applied_revision.sequence)},
          {"durable_sequence", if_reported(report.durable_revision.sequence)},
          {"lease_digest", format_digest(report.lease_digest)}};
}

json::object encode_status(ApiContext& context, const proto::Host& host) {
  const HostId host_id(host.uid());
  const controller::HostStatus status = context.control_plane.get_host_status(host_id);
  const auto blocks = context.get_leases().get_host_blocks(host_id);
  const auto lease_count = std::ranges::count(blocks, BlockState::Leased, &HostBlock::state);
  return {{"state", get_host_state(status, context.get_resources().get_settings())},
          {"in_sync", status.is_in_sync()},
          {"version", encode_release(status.release)},
          {"last_report_age", encode_optional_age(status.report_age)},
          {"last_border_contact_age", encode_optional_age(status.border_report_age)},
          {"applied_sequence", status.applied_revision.sequence},
          {"incarnation", context.control_plane.get_state().get_incarnation(host_id).number},
          {"vms", context.get_resources().get_host_vm_uids(host.uid()).size()},
          {"leases", lease_count},
          {"revoked_leases", std::ssize(blocks) - lease_count}};
}

json::object encode_status(ApiContext& context, const proto::Gateway& gateway) {
  const controller::PoolStatus pool =
      context.control_plane.get_pool_status(GatewayId(gateway.uid()));
  json::array addresses;
  for (const std::uint32_t address : gateway.addresses()) {
    addresses.emplace_back(
        encode_address(context.control_plane.get_state(), gateway, Ipv4Address(address)));
  }
  json::object status{{"vms", context.get_resources().get_gateway_vm_uids(gateway.uid()).size()},
                      {"hosts", pool.host_count},
                      {"floor_ports_per_vm", pool.floor_ports_per_vm},
                      {"oversubscribed", pool.is_oversubscribed},
                      {"blocks", encode_blocks(pool)},
                      {"traffic", encode_traffic(context, gateway)},
                      {"addresses", std::move(addresses)}};
  if (!gateway.source_rules().empty()) {
    json::array& pools = status["source_rule_blocks"].emplace_array();
    for (const proto::SourceRule& rule : gateway.source_rules()) {
      pools.emplace_back(encode_blocks(context.control_plane.get_rule_pool_status(
          GatewayId(gateway.uid()), get_rule_address(rule))));
    }
  }
  add_policy_status(context.get_resources(), gateway, status);
  return status;
}

json::object encode_status(ApiContext& context, const proto::Vm& vm) {
  json::object status = encode_usage(context.usage_cache.get_vm_usage(vm, get_monotonic_time()));
  add_policy_status(context.get_resources(), vm, status);
  status["stale"] = context.usage_cache.is_vm_stale(vm) ||
                    find_switched_move(context.control_plane.get_state(), vm) != nullptr;
  status["attachment_id"] = vm.attachment_id();
  status["allows_migration"] = vm.allows_migration();
  json::array& moves = status["moves"].emplace_array();
  for (const proto::Move* move :
       context.control_plane.get_state().get_moves().list_vm_moves(vm.uid())) {
    moves.push_back({{"source", move->source().host()},
                     {"destination", move->destination().host()},
                     {"phase", get_phase_name(*move)}});
  }
  status["failed_moves"] = encode_failed_moves(context.control_plane.get_state(), vm);
  return status;
}

}  // namespace blocknat::api
