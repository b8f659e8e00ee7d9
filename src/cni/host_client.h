// This host's requests to the API. Every function may throw PluginError, with TryAgainLater if no
// controller can answer.
#pragma once

#include "api/client/api_client.h"
#include "cni/plugin_error.h"

namespace blocknat::cni {

class HostClient {
 public:
  /// The context has a `hypervisor` certificate, whose name is the host's. A request is retried
  /// for `timeout`.
  HostClient(const std::filesystem::path& context_path, Duration timeout);
  HostClient(const HostClient&) = delete;
  HostClient& operator=(const HostClient&) = delete;

  const std::string& get_host_name() const { return client_.get_identity().name; }
  boost::json::object get_host();
  /// Returns the host's VMs, or only that of `guest_id`.
  boost::json::array list_vms(const std::string& guest_id = {});
  /// Returns why the agent does not serve the VM, or an empty string. A list's status may be older.
  std::string query_attachment_error(std::string_view vm_name);

  /// Also waits up to `wait` for the agent and the borders to apply it.
  void declare_vm(proto::Vm vm, Duration wait);
  /// Deletes the plugin's VMs whose label is on no device. Concurrent calls and ADDs are safe.
  void delete_orphaned_vms();
  void renew_certificate_if_due();

  /// Fails unless this network namespace has the underlay address of `host`, as the agent's does.
  static void require_agent_namespace(const boost::json::object& host);

 private:
  boost::json::object send_request(std::string_view method, const std::string& target,
                                   const std::string& body = {}, Duration wait = {});

  api::ClientContext context_;
  /// Why the last response may lack the latest changes, or empty.
  std::string stale_reason_;
  api::ApiClient client_;
};

}  // namespace blocknat::cni
