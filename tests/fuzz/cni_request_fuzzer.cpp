// A CNI request is either rejected with a PluginError, or names a VM that the API can accept.

#include "base/check.h"
#include "cni/request.h"
#include "config/json_reader.h"
#include "state/resources/validation.h"

namespace blocknat::cni {
namespace {

constexpr std::string_view kValidConfig = R"({"cniVersion": "1.1.0", "name": "pods",
  "gateway": "shop", "prevResult": {"ips": [{"address": "10.0.0.2/24"}]}})";

void check_request(const std::string& arguments, const boost::json::object& config) {
  for (const char* command : {"ADD", "DEL", "GC"}) {
    try {
      const Request request = decode_request({command, "id", "/netns", "eth0", arguments}, config);
      BLOCKNAT_CHECK(request.command != Command::Add ||
                     (is_valid_name(request.vm_name_prefix + ".0123456789abcdef") &&
                      is_valid_name(request.gateway) && !request.addresses.empty()));
    } catch (const PluginError& error) {
      BLOCKNAT_CHECK(*error.what() != '\0');
    }
  }
}

}  // namespace
}  // namespace blocknat::cni

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace blocknat;
  static const boost::json::object kConfig = cni::parse_config(cni::kValidConfig);
  const std::string text(data, data + size);
  cni::check_request("K8S_POD_NAMESPACE=a;K8S_POD_NAME=" + text, kConfig);
  if (const auto value = config::parse_json(text)) {
    for (const char* key :
         {"prevResult", "namespace_gateways", "internal_prefixes", "cni.dev/valid-attachments"}) {
      boost::json::object config(kConfig, boost::json::storage_ptr());
      config[key] = *value;
      cni::check_request("", config);
    }
  }
  return 0;
}
