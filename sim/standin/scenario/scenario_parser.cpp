#include "sim/standin/scenario/scenario_parser.h"

#include <algorithm>

#include "config/manifest.h"
#include "config/yaml_reader.h"
#include "state/resources/defaults.h"
#include "state/resources/validation.h"

namespace blocknat::sim {
namespace {

using config::ConfigNode;

constexpr Duration kMaxDuration = 240h;
constexpr double kMaxRate = 1e8;
constexpr double kMaxSkew = 16;
constexpr std::uint32_t kMaxVmCount = 1'000'000;
constexpr std::uint32_t kMaxGroupCount = 1000;
constexpr std::size_t kMaxGroupNameLength = 56;
constexpr std::uint32_t kMaxFaultCount = 1000;
constexpr std::uint32_t kMaxTcpPayloadBytes = 60'000;
constexpr std::uint32_t kMaxDatagramPayloadBytes = 1472;

std::uint32_t read_integer(const ConfigNode& map, std::string_view key, std::uint32_t default_value,
                           std::uint32_t minimum, std::uint32_t maximum) {
  const ConfigNode* node = map.find(key);
  return node != nullptr ? node->as_uint32(minimum, maximum) : default_value;
}

std::optional<double> read_number(const ConfigNode& map, std::string_view key, double maximum) {
  const ConfigNode* node = map.find(key);
  return node != nullptr ? std::optional(node->as_double(0, maximum)) : std::nullopt;
}

Duration decode_duration(const ConfigNode& node, Duration minimum = {}) {
  const Duration duration = node.as_duration();
  if (duration < minimum || duration > kMaxDuration) {
    node.throw_error(fmt::format("must be between {} and {}", format_duration(minimum),
                                 format_duration(kMaxDuration)));
  }
  return duration;
}

std::optional<Duration> read_duration(const ConfigNode& map, std::string_view key,
                                      Duration minimum = {}) {
  const ConfigNode* node = map.find(key);
  return node != nullptr ? std::optional(decode_duration(*node, minimum)) : std::nullopt;
}

std::span<const ConfigNode> decode_list(const ConfigNode& node, std::size_t minimum,
                                        std::size_t maximum) {
  const auto items = node.get_items();
  if (items.size() < minimum || items.size() > maximum) {
    node.throw_error(fmt::format("must have between {} and {} items", minimum, maximum));
  }
  return items;
}

/// Returns the index of the item called `name`; `node` locates the error if there is none.
template <typename Item>
std::uint32_t resolve_name(const std::vector<Item>& items, const std::string& name,
                           const ConfigNode& node) {
  const auto item = std::ranges::find(items, name, &Item::name);
  if (item == items.end()) {
    node.throw_error(fmt::format(
        "no {} is named {}", std::is_same_v<Item, TenantGroup> ? "tenant group" : "traffic class",
        config::quote_input(name)));
  }
  return item - items.begin();
}

template <typename Item>
std::uint32_t decode_reference(const std::vector<Item>& items, const ConfigNode& node) {
  return resolve_name(items, node.as_string(), node);
}

template <typename Item>
std::string decode_unique_name(const std::vector<Item>& items, const ConfigNode& node) {
  const std::string& name = node.as_string();
  if (std::ranges::find(items, name, &Item::name) != items.end()) {
    node.throw_error(fmt::format("{} is used twice", config::quote_input(name)));
  }
  return name;
}

TenantGroup decode_group(const ConfigNode& node, const Scenario& scenario) {
  node.check_keys({"name", "count", "vms", "vm_skew", "addresses", "gateway"});
  TenantGroup group{.name = decode_unique_name(scenario.groups, node.at("name"))};
  if (!is_valid_name(group.name) || group.name.size() > kMaxGroupNameLength ||
      group.name == kProbeGroupName) {
    node.at("name").throw_error(
        fmt::format("must have 1 to {} letters, digits, '.', '_' or '-', start with a letter or "
                    "digit, and not be {}",
                    kMaxGroupNameLength, kProbeGroupName));
  }
  group.tenant_count = read_integer(node, "count", 1, 1, kMaxPublicAddressCount);
  group.vm_count = node.at("vms").as_uint32(group.tenant_count, kMaxVmCount);
  group.vm_skew = read_number(node, "vm_skew", kMaxSkew).value_or(0);
  if (const ConfigNode* addresses = node.find("addresses")) {
    const auto range =
        addresses->is_list() ? decode_list(*addresses, 2, 2) : std::span(addresses, 1);
    group.min_address_count = range.front().as_uint32(1, kMaxAddressesPerGateway);
    group.max_address_count =
        range.back().as_uint32(group.min_address_count, kMaxAddressesPerGateway);
  }
  group.gateway_settings = make_default_gateway();
  if (const ConfigNode* gateway = node.find("gateway")) {
    config::decode_gateway_options(*gateway, group.gateway_settings);
  }
  return group;
}

void decode_topology(const ConfigNode& node, Scenario& scenario) {
  node.check_keys(
      {"controllers", "borders", "hosts", "hosts_per_process", "zones", "settings", "tenants"});
  scenario.controller_count = read_integer(node, "controllers", 3, 1, 7);
  scenario.border_count = node.at("borders").as_uint32(1, 64);
  scenario.host_count = node.at("hosts").as_uint32(1, 30'000);
  scenario.hosts_per_process = read_integer(node, "hosts_per_process", 1, 1, 30'000);
  scenario.zone_count =
      read_integer(node, "zones", 1, 1, std::min(scenario.border_count, scenario.host_count));
  if (const ConfigNode* settings = node.find("settings")) {
    scenario.settings = config::decode_settings(*settings);
  }
  std::uint32_t vm_count = 0;
  for (const ConfigNode& item : decode_list(node.at("tenants"), 1, kMaxGroupCount)) {
    scenario.groups.push_back(decode_group(item, scenario));
    vm_count += scenario.groups.back().vm_count;
    if (vm_count > kMaxVmCount) {
      item.at("vms").throw_error(fmt::format("the groups have more than {} VMs", kMaxVmCount));
    }
  }
}

void decode_endpoints(const ConfigNode& node, const Scenario& scenario, TrafficClass& result) {
  result.group_index = decode_reference(scenario.groups, node.at("tenants"));
  result.vm_count = scenario.groups[result.group_index].vm_count;
  if (const ConfigNode* vms = node.find("vms")) {
    vms->check_keys({"first", "count"});
    result.first_vm = read_integer(*vms, "first", 0, 0, result.vm_count - 1);
    const std::uint32_t available = result.vm_count - result.first_vm;
    result.vm_count = read_integer(*vms, "count", available, 1, available);
  }
  result.source_skew = read_number(node, "source_skew", kMaxSkew).value_or(0);
  if (const ConfigNode* destinations = node.find("destinations")) {
    destinations->check_keys({"count", "skew"});
    result.destination_count = read_integer(*destinations, "count", 1, 1, kMaxDestinationCount);
    result.destination_skew = read_number(*destinations, "skew", kMaxSkew).value_or(0);
  }
}

void decode_exchange(const ConfigNode& node, TrafficClass& result) {
  if (const ConfigNode* protocol = node.find("protocol")) {
    result.protocol = static_cast<Protocol>(protocol->as_choice({"tcp", "udp", "icmp", "dns"}));
  }
  const bool is_tcp = result.protocol == Protocol::Tcp;
  const std::uint32_t max_bytes = is_tcp ? kMaxTcpPayloadBytes : kMaxDatagramPayloadBytes;
  result.request_bytes = read_integer(node, "request_bytes", 64, is_tcp ? 1 : 0, max_bytes);
  result.reply_bytes = read_integer(node, "reply_bytes", 64, is_tcp ? 1 : 0, max_bytes);
  result.close_mode = is_tcp ? CloseMode::Fin : CloseMode::Abandon;
  if (const ConfigNode* close = node.find("close")) {
    result.close_mode =
        static_cast<CloseMode>(close->as_choice({"fin", "server_fin", "rst", "abandon"}));
    if (!is_tcp && result.close_mode != CloseMode::Abandon) {
      close->throw_error("must be abandon unless protocol is tcp");
    }
  }
  for (const auto& [key, value] : {std::pair("tcp_timestamps", &result.has_timestamps),
                                   std::pair("tcp_rfc1337", &result.protects_time_wait)}) {
    if (const ConfigNode* option = node.find(key)) {
      if (!is_tcp) {
        option->throw_error("requires protocol tcp");
      }
      *value = option->as_bool();
    }
  }
  result.reply_delay = read_duration(node, "reply_delay").value_or(0s);
  result.unanswered_fraction = read_number(node, "unanswered_fraction", 1).value_or(0);
  if (const ConfigNode* late_reply = node.find("late_reply")) {
    late_reply->check_keys({"fraction", "after"});
    result.late_reply_fraction = late_reply->at("fraction").as_double(0, 1);
    result.late_reply_delay = decode_duration(late_reply->at("after"));
  }
}

void decode_timing(const ConfigNode& node, TrafficClass& result) {
  if (const ConfigNode* lifetime = node.find("lifetime")) {
    if (result.protocol == Protocol::Dns) {
      lifetime->throw_error("cannot be used with protocol dns");
    }
    lifetime->check_keys({"median", "p99"});
    const Duration median = decode_duration(lifetime->at("median"), 1ms);
    result.lifetime = {median, read_duration(*lifetime, "p99", median).value_or(median)};
  }
  result.exchange_interval = read_duration(node, "exchange_interval", 1ms);
  result.start = read_duration(node, "start");
  result.stop = read_duration(node, "stop", result.start.value_or(0s));
  if (const ConfigNode* burst = node.find("burst")) {
    burst->check_keys({"every", "for"});
    const Duration length = decode_duration(burst->at("for"), 1ms);
    result.burst = {decode_duration(burst->at("every"), length), length};
  }
}

TrafficClass decode_class(const ConfigNode& node, const Scenario& scenario) {
  node.check_keys({"name",
                   "tenants",
                   "vms",
                   "protocol",
                   "rate",
                   "source_skew",
                   "destinations",
                   "lifetime",
                   "exchange_interval",
                   "request_bytes",
                   "reply_bytes",
                   "close",
                   "reply_delay",
                   "unanswered_fraction",
                   "late_reply",
                   "start",
                   "stop",
                   "burst",
                   "tcp_timestamps",
                   "tcp_rfc1337"});
  TrafficClass result{.name = decode_unique_name(scenario.classes, node.at("name"))};
  result.rate = node.at("rate").as_double(0, kMaxRate);
  decode_endpoints(node, scenario, result);
  decode_exchange(node, result);
  decode_timing(node, result);
  return result;
}

void check_fault_keys(const ConfigNode& node, FaultAction action) {
  std::vector<std::string_view> keys{"at", "action", "count"};
  if (action == FaultAction::MoveAddress) {
    keys.insert(keys.end(), {"from_tenants", "to_tenants"});
  } else if (action == FaultAction::ReplaceVms) {
    keys.emplace_back("tenants");
  } else if (action == FaultAction::MigrateVms) {
    keys.insert(keys.end(),
                {node.find("target") != nullptr ? "target" : "tenants", "announce_before"});
  } else if (action == FaultAction::EvacuateVms || action == FaultAction::ConfirmDown) {
    keys.insert(keys.end(), {"target", "indexes"});
  } else {
    keys.insert(keys.end(), {"target", "indexes", "with_class", "with_leader", "for"});
  }
  if (action == FaultAction::Kill) {
    keys.emplace_back("disk");
  } else if (action == FaultAction::Partition) {
    keys.emplace_back("from");
  } else if (action == FaultAction::DropUpdates || action == FaultAction::DropPackets) {
    keys.emplace_back("fraction");
  } else if (action == FaultAction::Throttle) {
    keys.emplace_back("mbit_per_second");
  }
  node.check_keys(keys);
}

void decode_fault_indexes(const ConfigNode& node, const Scenario& scenario, Fault& fault) {
  if (fault.target == FaultTarget::Leader) {
    node.throw_error("cannot be used with target leader");
  }
  const std::uint32_t node_count = scenario.get_node_count(fault.target);
  for (const ConfigNode& item : decode_list(node, 1, node_count)) {
    const std::uint32_t index = item.as_uint32(0, node_count - 1);
    if (std::ranges::find(fault.indexes, index) != fault.indexes.end()) {
      item.throw_error(fmt::format("index {} is listed twice", index));
    }
    fault.indexes.push_back(index);
  }
}

void decode_fault_target(const ConfigNode& node, const Scenario& scenario, Fault& fault) {
  const ConfigNode& target = node.at("target");
  fault.target = static_cast<FaultTarget>(
      target.as_choice({"controller", "leader", "border", "host", "zone"}));
  fault.description += " " + target.as_string();
  if (fault.target == FaultTarget::Zone && scenario.zone_count == 1) {
    target.throw_error("zone requires topology.zones of 2 or more");
  }
  if (fault.action == FaultAction::ConfirmDown && fault.target != FaultTarget::Zone) {
    target.throw_error("must be zone for confirm_down");
  }
  if (fault.action == FaultAction::EvacuateVms && fault.target < FaultTarget::Host) {
    target.throw_error("must be host or zone for evacuate_vms");
  }
  if (fault.target == FaultTarget::Leader && fault.count.value_or(1) != 1) {
    node.at("count").throw_error("must be 1 for target leader");
  }
  if (const ConfigNode* indexes = node.find("indexes")) {
    decode_fault_indexes(*indexes, scenario, fault);
  }
  if (const ConfigNode* with_class = node.find("with_class")) {
    if (fault.target != FaultTarget::Host || !fault.indexes.empty()) {
      with_class->throw_error("requires target host and no indexes");
    }
    fault.class_index = decode_reference(scenario.classes, *with_class);
  }
}

void decode_node_fault(const ConfigNode& node, const Scenario& scenario, Fault& fault) {
  decode_fault_target(node, scenario, fault);
  fault.length = read_duration(node, "for");
  if (const ConfigNode* disk = node.find("disk")) {
    fault.disk = static_cast<RestartDisk>(disk->as_choice({"keep", "empty", "old"}));
  }
  if (const ConfigNode* with_leader = node.find("with_leader")) {
    if (fault.target != FaultTarget::Zone || fault.disk == RestartDisk::Old) {
      with_leader->throw_error("requires target zone, and cannot be used with disk old");
    }
    fault.includes_leader = with_leader->as_bool();
  }
  if (fault.action == FaultAction::Partition && fault.target == FaultTarget::Zone &&
      node.find("from") == nullptr) {
    fault.peers = {PeerKind::Controller, PeerKind::Border, PeerKind::Host};
  } else if (fault.action == FaultAction::Partition) {
    for (const ConfigNode& peer : decode_list(node.at("from"), 1, 4)) {
      fault.peers.push_back(
          static_cast<PeerKind>(peer.as_choice({"controller", "border", "host", "router"})));
    }
  }
  fault.fraction = read_number(node, "fraction", 1).value_or(1);
  if (fault.action == FaultAction::Throttle) {
    fault.mbit_per_second = node.at("mbit_per_second").as_uint32(1, UINT16_MAX);
  }
}

Fault decode_fault(const ConfigNode& node, const Scenario& scenario, const std::string& file_name) {
  Fault fault{.location = fmt::format("{}:{}", file_name, node.get_line())};
  const ConfigNode& action = node.at("action");
  fault.action = static_cast<FaultAction>(action.as_choice(
      {"kill", "crash", "pause", "partition", "drop_updates", "drop_packets", "throttle",
       "move_address", "replace_vms", "migrate_vms", "evacuate_vms", "confirm_down"}));
  fault.description = action.as_string();
  check_fault_keys(node, fault.action);
  fault.start = decode_duration(node.at("at"));
  if (fault.start >= scenario.duration) {
    node.at("at").throw_error(
        fmt::format("must be below duration={}", format_duration(scenario.duration)));
  }
  if (const ConfigNode* count = node.find("count")) {
    fault.count = count->as_string() == "all" ? std::nullopt : std::optional(count->as_uint32(1));
  }
  if (fault.action == FaultAction::MoveAddress) {
    fault.group_index = decode_reference(scenario.groups, node.at("from_tenants"));
    fault.destination_group_index = decode_reference(scenario.groups, node.at("to_tenants"));
  } else if (fault.action == FaultAction::MigrateVms && node.find("target") != nullptr) {
    fault.empties_hosts = node.at("target").as_choice({"host"}) == 0;
  } else if (fault.action == FaultAction::ReplaceVms || fault.action == FaultAction::MigrateVms) {
    fault.group_index = decode_reference(scenario.groups, node.at("tenants"));
  } else {
    decode_node_fault(node, scenario, fault);
  }
  fault.announcement_lead_time = read_duration(node, "announce_before");
  return fault;
}

ClassExpectations decode_class_expectations(const ConfigNode& node) {
  node.check_keys({"max_refused_fraction", "min_refused_fraction", "max_failed_fraction",
                   "max_broken_fraction", "max_setup_p99", "max_setup_p999", "max_evacuation"});
  return {.max_refused_fraction = read_number(node, "max_refused_fraction", 1),
          .min_refused_fraction = read_number(node, "min_refused_fraction", 1),
          .max_failed_fraction = read_number(node, "max_failed_fraction", 1),
          .max_broken_fraction = read_number(node, "max_broken_fraction", 1),
          .max_setup_p99 = read_duration(node, "max_setup_p99"),
          .max_setup_p999 = read_duration(node, "max_setup_p999"),
          .max_evacuation = read_duration(node, "max_evacuation")};
}

ClusterExpectations decode_cluster_expectations(const ConfigNode& node) {
  node.check_keys({"max_reply_gap", "max_convergence", "max_migration", "max_host_recovery",
                   "max_cross_zone_fraction", "min_connections_per_second", "min_live_connections",
                   "min_lease_count"});
  const ClusterExpectations defaults;
  return {
      .max_reply_gap = read_duration(node, "max_reply_gap").value_or(defaults.max_reply_gap),
      .max_convergence = read_duration(node, "max_convergence").value_or(defaults.max_convergence),
      .max_migration = read_duration(node, "max_migration").value_or(defaults.max_migration),
      .max_host_recovery = read_duration(node, "max_host_recovery"),
      .max_cross_zone_fraction = read_number(node, "max_cross_zone_fraction", 1),
      .min_connections_per_second =
          read_number(node, "min_connections_per_second", kMaxRate).value_or(0),
      .min_live_connections = read_integer(node, "min_live_connections", 0, 0, UINT32_MAX),
      .min_lease_count = read_integer(node, "min_lease_count", 0, 0, UINT32_MAX)};
}

Scenario decode_scenario(const ConfigNode& root, const std::string& file_name) {
  root.check_keys({"name", "seed", "duration", "warmup", "ramp", "report_window", "topology",
                   "traffic", "unsolicited", "faults", "expect", "expect_survivors",
                   "expect_cluster"});
  Scenario scenario;
  const ConfigNode* name = root.find("name");
  scenario.name = name != nullptr ? name->as_string() : file_name;
  const ConfigNode* seed = root.find("seed");
  scenario.seed = seed != nullptr ? seed->as_uint64() : 0;
  scenario.duration = decode_duration(root.at("duration"), 1ms);
  scenario.warmup = read_duration(root, "warmup").value_or(0s);
  scenario.ramp = std::min(read_duration(root, "ramp").value_or(0s), scenario.warmup);
  const Duration min_window = std::chrono::ceil<std::chrono::milliseconds>(
      (scenario.duration + Duration(kMaxWindowCount - 1)) / kMaxWindowCount);
  scenario.report_window = read_duration(root, "report_window", min_window)
                               .value_or(std::chrono::ceil<std::chrono::seconds>(min_window));
  decode_topology(root.at("topology"), scenario);
  for (const ConfigNode& item : decode_list(root.at("traffic"), 0, kMaxClassCount)) {
    scenario.classes.push_back(decode_class(item, scenario));
  }
  if (const ConfigNode* unsolicited = root.find("unsolicited")) {
    unsolicited->check_keys({"rate"});
    scenario.unsolicited_rate = unsolicited->at("rate").as_double(0, kMaxRate);
  }
  if (const ConfigNode* faults = root.find("faults")) {
    for (const ConfigNode& item : decode_list(*faults, 0, kMaxFaultCount)) {
      scenario.faults.push_back(decode_fault(item, scenario, file_name));
    }
  }
  if (const ConfigNode* expectations = root.find("expect")) {
    for (const ConfigNode& entry : expectations->get_entries()) {
      scenario.classes[resolve_name(scenario.classes, entry.get_key(), entry)].expectations =
          decode_class_expectations(entry);
    }
  }
  if (const ConfigNode* expectations = root.find("expect_survivors")) {
    if (const ConfigNode* max_evacuation = expectations->find("max_evacuation")) {
      max_evacuation->throw_error("applies only to a class");
    }
    scenario.survivor_expectations = decode_class_expectations(*expectations);
  }
  if (const ConfigNode* expectations = root.find("expect_cluster")) {
    scenario.expectations = decode_cluster_expectations(*expectations);
  }
  return scenario;
}

}  // namespace

Result<Scenario> parse_scenario(const std::string& text, const std::string& file_name) {
  BLOCKNAT_ASSIGN_OR_RETURN(document, config::parse_yaml(text, file_name));
  return config::decode_document(
      *document, [&](const ConfigNode& root) { return decode_scenario(root, file_name); });
}

void scale_rates(Scenario& scenario, double factor) {
  for (TrafficClass& traffic_class : scenario.classes) {
    traffic_class.rate *= factor;
  }
  scenario.unsolicited_rate *= factor;
  scenario.expectations.min_connections_per_second *= factor;
  scenario.expectations.min_live_connections *= factor;
}

}  // namespace blocknat::sim
