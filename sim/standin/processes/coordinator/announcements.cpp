#include "sim/standin/processes/coordinator/announcements.h"

#include <future>

#include "api/client/api_client.h"
#include "sim/standin/processes/manifests.h"

namespace blocknat::sim {

Status announce_migrations(const RunContext& context, const PlannedFault& fault) {
  constexpr std::size_t kClientCount = 32;
  const auto run_client = [&](std::size_t first_index) -> Status {
    BLOCKNAT_ASSIGN_OR_RETURN(client_context,
                              api::read_context_file(context.get_client_context_path()));
    BLOCKNAT_ASSIGN_OR_RETURN(client,
                              api::ApiClient::create(client_context, {.request_timeout = 3s}));
    for (std::size_t index = first_index; index < fault.migrations.size(); index += kClientCount) {
      const VmMigration& migration = fault.migrations[index];
      BLOCKNAT_RETURN_IF_ERROR(client.post(fmt::format("/v1/vms/{}/announce-migration?host={}",
                                                       get_vm_name(context.plan, migration.vm),
                                                       get_host_name(migration.host))));
    }
    return {};
  };
  std::vector<std::future<Status>> clients(std::min(kClientCount, fault.migrations.size()));
  for (std::size_t index = 0; index < clients.size(); ++index) {
    clients[index] = std::async(std::launch::async, run_client, index);
  }
  for (std::future<Status>& client : clients) {
    BLOCKNAT_RETURN_IF_ERROR(client.get());
  }
  return {};
}

}  // namespace blocknat::sim
