#include "sim/standin/processes/run_context.h"

#include "base/hash.h"
#include "io/file.h"
#include "sim/standin/processes/json_codec.h"
#include "sim/standin/scenario/scenario_parser.h"
#include "sim/standin/traffic/address_plan.h"
#include "state/resources/defaults.h"

namespace blocknat::sim {
namespace {

/// The peers have no control plane, and route by address: each VM needs a private address and a
/// public one of its own. Without a NAT, the two are the same.
Status adapt_plan_to_peer(const RunSettings& settings, Plan& plan) {
  if (plan.vms.size() != plan.gateways.size() || plan.scenario.border_count != 1 ||
      !plan.faults.empty()) {
    return make_error(
        "--nat={} requires a scenario with one border, one VM per tenant and no faults",
        kNatNames[static_cast<int>(settings.nat)]);
  }
  for (std::uint32_t index = 0; index < plan.vms.size(); ++index) {
    PlannedVm& vm = plan.vms[index];
    vm.private_address =
        settings.nat == NatKind::None
            ? get_public_address(plan.gateways[vm.gateway].addresses.front()).get_value()
            : vm.private_address + index;
  }
  return {};
}

}  // namespace

Result<RunContext> make_run_context(RunSettings settings) {
  BLOCKNAT_ASSIGN_OR_RETURN(scenario,
                            parse_scenario(settings.scenario_text, settings.scenario_path));
  scale_rates(scenario, settings.rate_scale);
  if (settings.hosts_per_process == 0) {
    settings.hosts_per_process = settings.uses_namespaces() || !settings.machine_addresses.empty()
                                     ? 1
                                     : scenario.hosts_per_process;
  }
  if (!settings.egress.empty()) {
    scenario.settings = scenario.settings.value_or(make_default_settings());
    scenario.settings->set_direct_egress(settings.egress == "direct");
  }
  BLOCKNAT_ASSIGN_OR_RETURN(plan, make_plan(std::move(scenario)));
  if (!plan.migrating_vms.empty() && settings.packet_path != PacketPath::Datagram) {
    return make_error("migrate_vms requires the datagram packet path");
  }
  if (settings.nat != NatKind::Blocknat) {
    BLOCKNAT_RETURN_IF_ERROR(adapt_plan_to_peer(settings, plan));
  }
  BLOCKNAT_ASSIGN_OR_RETURN(layout, make_layout(settings, plan));
  return RunContext{std::move(settings), std::move(plan), std::move(layout)};
}

Status write_run_settings(const RunSettings& settings, const std::filesystem::path& path) {
  return write_file_durably(path, encode_json(settings));
}

Result<RunContext> read_run_context(const std::filesystem::path& settings_path) {
  return read_file(settings_path).and_then(decode_json<RunSettings>).and_then(make_run_context);
}

std::uint64_t compute_fingerprint(RunSettings settings) {
  constexpr std::uint64_t kMessageVersion = 3;
  settings.scenario_path = settings.work_directory = settings.credentials_directory = "";
  settings.machine_index = settings.launcher_id = 0;
  return hash_bytes(encode_json(settings), kMessageVersion);
}

}  // namespace blocknat::sim
