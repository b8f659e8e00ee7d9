#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "launcher/cluster_layout.h"

namespace blocknat::launcher {

struct ClusterOptions {
  /// Receives credentials/NAME/, disks/NAME/ and logs/NAME.log.
  std::filesystem::path directory;
  /// Every node of the cluster, those of other machines included.
  std::vector<NodeSpec> nodes;
  /// The stand-in router's endpoints. If empty, the daemons open no stand-in link.
  std::vector<Endpoint> router_endpoints;
  /// A directory written by create_authorities, which all machines of a cluster share. If empty,
  /// new authorities are created.
  std::filesystem::path authority_directory;
  /// The directory of the daemons' programs. If empty, that of the running executable.
  std::filesystem::path program_directory;
  /// Runs the daemons' test programs, which take link faults and several hosts per agent.
  bool uses_test_programs = false;
  /// Lets the controllers power off silent borders.
  bool has_fence_command = true;

  std::filesystem::path get_credentials_directory(const std::string& name) const {
    return directory / "credentials" / name;
  }
  std::filesystem::path get_store_credentials_directory(const std::string& name) const {
    return get_credentials_directory(name) / "store";
  }
  std::filesystem::path get_admin_credentials_directory() const { return directory / "admin"; }
  std::filesystem::path get_disk_directory(const std::string& name) const {
    return directory / "disks" / name;
  }
  std::filesystem::path get_log_path(const std::string& name) const {
    return directory / "logs" / (name + ".log");
  }
  std::filesystem::path get_link_faults_path(const std::string& name) const {
    return directory / "link-faults" / name;
  }
};

}  // namespace blocknat::launcher
