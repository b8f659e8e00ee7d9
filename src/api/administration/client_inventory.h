#pragma once

#include <map>

#include "api/administration/peer_clients.h"
#include "api/router.h"
#include "io/daemon/metrics.h"
#include "io/worker_thread.h"
#include "pki/json_codec.h"
#include "pki/node_credentials.h"

namespace blocknat::api {

/// The newest certificate of one client of the API, which may be an agent or a border.
struct ClientCertificate {
  Role role = Role::Viewer;
  std::string name;
  std::uint32_t generation = 0;
  std::uint32_t authority_number = 0;
  std::int64_t expiry_unix_ms = 0;
};
BOOST_DESCRIBE_STRUCT(ClientCertificate, (),
                      (role, name, generation, authority_number, expiry_unix_ms))

/// Tracks when each client's certificate expires, also while the client is idle. Records only
/// advance, so the controllers merge each other's lists in any order.
class ClientInventory {
 public:
  /// Adds GET /v1/certificates, and observes the certificates of all requests to `router`.
  ClientInventory(EventLoop& loop, Router& router, NodeCredentials credentials,
                  const std::map<std::string, Ipv4Address>& controllers);

  void record_certificate(const ClientCertificate& certificate);
  /// Returns false also for a certificate that no request has shown, or that was revoked before
  /// this controller's last start.
  bool has_certificate(Role role, const std::string& name) const {
    return certificates_.contains({role, name});
  }
  /// Merges the lists of the peers that answer within `timeout`, and then calls `on_complete`.
  void fetch_certificates(Duration timeout, std::function<void()> on_complete);
  void collect_metrics(MetricsWriter& writer) const;
  /// Returns the certificates that are neither revoked nor long expired, by expiry.
  std::vector<ClientCertificate> list_certificates() const;

 private:
  /// Omits agents and borders, which stay in the inventory after their deletion.
  std::vector<ClientCertificate> list_user_certificates() const;
  Status merge_certificates(std::string_view encoded_list);
  void poll_peers();
  void save_certificates();
  std::filesystem::path get_file_path() const;

  NodeCredentials credentials_;
  PeerClients peers_;
  std::map<std::pair<Role, std::string>, ClientCertificate> certificates_;
  bool is_save_scheduled_ = false;
  MonotonicTime next_save_time_;
  Timer poll_timer_;
  Timer save_timer_;
  WorkerThread file_writer_;
};

}  // namespace blocknat::api
