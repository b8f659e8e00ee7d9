#pragma once

#include "api/administration/client_inventory.h"
#include "controller/interface/control_plane.h"
#include "pki/authority_store.h"

namespace blocknat::api {

/// What one controller tells the others about a rotation. It holds the CA keys.
struct RotationReport {
  AuthorityState state;
  /// The lower authority number of the controller's own two certificates.
  std::uint32_t certificate_number = 0;
  /// etcd reads its trusted CAs only when it starts, and they have changed since.
  bool needs_restart = false;
  /// During a rotation, the controller's inventory.
  std::vector<ClientCertificate> certificates;
};

/// Replaces the cluster's and the store's CA in stages, each only when no node would be locked out.
class RotationService {
 public:
  struct Options {
    NodeCredentials credentials;
    std::map<std::string, Ipv4Address> controllers;
    AuthorityStore* authorities = nullptr;
    ClientInventory* inventory = nullptr;
  };

  RotationService(EventLoop& loop, Router& router, const controller::ControlPlane& control_plane,
                  Options options);

 private:
  /// By controller name, this one included.
  using Reports = std::map<std::string, RotationReport>;

  void advance_rotation(const Request& request, const Responder& respond);
  void exchange_reports(const std::function<void(const Reports&)>& on_complete);
  Result<RotationReport> merge_report(const std::string& encoded_report);
  RotationReport make_report() const;
  /// Saves `state` if it is newer, and makes this controller trust its CAs.
  Status apply_state(const AuthorityState& state);
  /// Returns what must happen before the current stage ends.
  std::vector<std::string> list_obstacles(const Reports& reports, bool ignores_peers) const;
  std::vector<std::string> list_unmigrated_peers() const;

  const controller::ControlPlane& control_plane_;
  Options options_;
  PeerClients peers_;
  bool needs_restart_ = false;
};

}  // namespace blocknat::api
