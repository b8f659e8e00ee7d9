#pragma once

#include <string>

#include "protocol/resources.pb.h"
#include "sim/standin/processes/run_context.h"

// The API requests that declare a scenario's region and change it.
namespace blocknat::sim {

std::string get_zone_name(std::uint32_t zone);
std::string get_vm_name(const Plan& plan, std::uint32_t vm);
std::string get_host_name(std::uint32_t host);

/// Each request stays below the API's size limit. They must be applied in order.
std::vector<proto::ApplyRequest> make_region_manifests(const RunContext& context);

/// Returns the request that carries out the move_address, replace_vms or migrate_vms fault at
/// `fault_index`, given that the earlier faults have been applied.
proto::ApplyRequest make_fault_manifest(const RunContext& context, std::size_t fault_index);

}  // namespace blocknat::sim
