#include "io/device/features.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "io/file_descriptor.h"

namespace blocknat {
namespace {

/// Linux has 64 features.
constexpr std::size_t kMaxFeatureCount = 256;
constexpr std::uint32_t kFeaturesPerBlock = 32;

template <typename Block>
struct FeatureCommand {
  FeatureCommand(std::uint32_t command_id, std::size_t feature_count)
      : command(command_id),
        block_count((feature_count + kFeaturesPerBlock - 1) / kFeaturesPerBlock) {}

  std::uint32_t command;
  std::uint32_t block_count;
  std::array<Block, kMaxFeatureCount / kFeaturesPerBlock> blocks{};
};

Status run_ethtool_command(const std::string& device, void* command) {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = static_cast<char*>(command);
  if (ioctl(control.get(), SIOCETHTOOL, &request) < 0) {
    return make_system_error("cannot access the features of device={}", device);
  }
  return {};
}

/// Returns the names in the order of their bits.
Result<std::vector<std::string>> list_feature_names(const std::string& device) {
  struct {
    std::uint32_t command = ETHTOOL_GSTRINGS;
    std::uint32_t string_set = ETH_SS_FEATURES;
    std::uint32_t count = 0;
    std::array<std::array<char, ETH_GSTRING_LEN>, kMaxFeatureCount> names{};
  } request;
  BLOCKNAT_RETURN_IF_ERROR(run_ethtool_command(device, &request));
  std::vector<std::string> names;
  names.reserve(request.count);
  for (std::uint32_t index = 0; index < request.count; ++index) {
    const auto& name = request.names.at(index);
    names.emplace_back(name.begin(), std::ranges::find(name, '\0'));
  }
  return names;
}

}  // namespace

Result<std::set<std::string>> list_active_features(const std::string& device) {
  BLOCKNAT_ASSIGN_OR_RETURN(names, list_feature_names(device));
  FeatureCommand<ethtool_get_features_block> request(ETHTOOL_GFEATURES, names.size());
  BLOCKNAT_RETURN_IF_ERROR(run_ethtool_command(device, &request));
  std::set<std::string> features;
  for (std::size_t index = 0; index < names.size(); ++index) {
    if ((request.blocks.at(index / kFeaturesPerBlock).active >> index % kFeaturesPerBlock & 1U) !=
        0) {
      features.insert(names[index]);
    }
  }
  return features;
}

Status request_device_feature(const std::string& device, const std::string& feature,
                              bool is_enabled) {
  BLOCKNAT_ASSIGN_OR_RETURN(names, list_feature_names(device));
  const std::size_t index = std::ranges::find(names, feature) - names.begin();
  if (index == names.size()) {
    return make_error("device={} has no feature {}", device, feature);
  }
  const std::uint32_t mask = 1U << index % kFeaturesPerBlock;
  FeatureCommand<ethtool_set_features_block> request(ETHTOOL_SFEATURES, names.size());
  request.blocks.at(index / kFeaturesPerBlock) = {.valid = mask,
                                                  .requested = is_enabled ? mask : 0};
  return run_ethtool_command(device, &request);
}

std::uint32_t query_link_speed_mbit(const std::string& device) {
  ethtool_cmd command{.cmd = ETHTOOL_GSET};
  const std::uint32_t speed =
      run_ethtool_command(device, &command) ? ethtool_cmd_speed(&command) : 0;
  return speed == static_cast<std::uint32_t>(SPEED_UNKNOWN) ? 0 : speed;
}

bool is_tap_device(unsigned interface_index) {
  std::array<char, IFNAMSIZ> name{};
  ethtool_drvinfo request{.cmd = ETHTOOL_GDRVINFO};
  return if_indextoname(interface_index, name.data()) != nullptr &&
         run_ethtool_command(name.data(), &request) && std::string_view(request.driver) == "tun";
}

bool can_describe_udp_segments() {
  utsname system{};
  return uname(&system) != 0 || strverscmp(system.release, "6.2") >= 0;
}

}  // namespace blocknat
