#include "cni/host_client.h"

#include <boost/json/serialize.hpp>

#include "base/default_ports.h"
#include "cni/attachment_labels.h"
#include "cni/container_link.h"
#include "config/manifest.h"
#include "install/client_renewal.h"
#include "io/device/guest_label.h"
#include "io/device/interfaces.h"
#include "state/resources/resource_kind.h"

namespace blocknat::cni {
namespace {

namespace json = boost::json;

constexpr unsigned kTooManyRequests = 429;

std::string get_text(const json::value& object, std::string_view key) {
  const json::value* value = object.as_object().if_contains(key);
  return value != nullptr ? std::string(value->as_string()) : "";
}

/// The API keeps a suspended VM until an operator resumes it.
bool is_orphaned(const json::value& vm) {
  const std::string guest_id = get_text(vm, "guest_id");
  return is_generated_guest_id(guest_id) && get_text(vm, "interface") == guest_id &&
         !vm.at("status").at("suspended").as_bool() &&
         !require_success(ErrorCode::IoFailure, find_link(make_guest_label(guest_id)));
}

}  // namespace

HostClient::HostClient(const std::filesystem::path& context_path, Duration timeout)
    : context_(require_success(ErrorCode::InvalidConfig, api::read_context_file(context_path))),
      client_(require_success(
          ErrorCode::InvalidConfig,
          api::ApiClient::create(context_, {.retry_timeout = timeout,
                                            .request_timeout = timeout,
                                            .report_stale_response = [this](const auto& reason) {
                                              stale_reason_ = reason;
                                            }}))) {
  if (const Role role = client_.get_identity().role; role != Role::Hypervisor) {
    throw PluginError(ErrorCode::InvalidConfig,
                      "context: the certificate in {} has the role {}, and not hypervisor",
                      context_.credentials_directory.string(), to_string(role));
  }
}

json::object HostClient::send_request(std::string_view method, const std::string& target,
                                      const std::string& body, Duration wait) {
  stale_reason_.clear();
  Result<api::ApiResponse> response = client_.send_request(method, target, body, wait);
  if (!stale_reason_.empty()) {
    throw PluginError(ErrorCode::TryAgainLater, "{}", stale_reason_);
  }
  const bool is_transient = !response || response->status == api::kServiceUnavailable ||
                            response->status == kTooManyRequests;
  return require_success(is_transient ? ErrorCode::TryAgainLater : ErrorCode::Refused,
                         api::take_body(std::move(response)))
      .as_object();
}

json::object HostClient::get_host() {
  return send_request("GET", "/v1/hosts/" + api::encode_url_component(get_host_name()));
}

json::array HostClient::list_vms(const std::string& guest_id) {
  json::array vms;
  std::string page_token;
  do {
    json::object page = send_request(
        "GET",
        api::make_target("/v1/vms", {{"host", get_host_name()}, {"page_token", page_token}}));
    for (json::value& vm : page.at("vms").as_array()) {
      if (guest_id.empty() || get_text(vm, "guest_id") == guest_id) {
        vms.push_back(std::move(vm));
      }
    }
    const json::string* token = page["next_page_token"].if_string();
    page_token = token != nullptr ? std::string(*token) : "";
  } while (!page_token.empty());
  return vms;
}

std::string HostClient::query_attachment_error(std::string_view vm_name) {
  return get_text(send_request("GET", fmt::format("/v1/vms/{}/diagnosis", vm_name)).at("usage"),
                  "attachment_error");
}

void HostClient::declare_vm(proto::Vm vm, Duration wait) {
  vm.set_host(get_host_name());
  send_request("PUT", api::make_target("/v1/vms/" + vm.name(), {{"wait", format_duration(wait)}}),
               json::serialize(config::encode_resource(vm)), wait);
}

void HostClient::delete_orphaned_vms() {
  proto::ApplyRequest request;
  for (const json::value& vm : list_vms()) {
    if (is_orphaned(vm)) {
      *request.add_deletions() = make_reference(proto::RESOURCE_KIND_VM, get_text(vm, "name"));
    }
  }
  if (!request.deletions().empty()) {
    // Elsewhere, as with a copied credential, every running container would seem to have ended.
    require_agent_namespace(get_host());
    send_request("POST", "/v1/apply?confirm=true",
                 json::serialize(config::encode_manifest(request)));
  }
}

void HostClient::renew_certificate_if_due() {
  require_success(ErrorCode::TryAgainLater,
                  install::renew_client_certificate(client_, context_.credentials_directory,
                                                    /*only_if_due=*/true));
}

void HostClient::require_agent_namespace(const json::object& host) {
  const Result<std::string> interface_name =
      parse_endpoint(get_text(host, "underlay"), kTunnelPort).and_then([](Endpoint endpoint) {
        return find_interface(endpoint.address);
      });
  if (!interface_name) {
    throw PluginError(ErrorCode::InvalidConfig,
                      "context: the certificate is for host {}, but the runtime is not in the "
                      "network namespace of its agent: {}",
                      get_text(host, "name"), interface_name.error().message);
  }
}

}  // namespace blocknat::cni
