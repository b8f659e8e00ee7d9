#pragma once

#include <map>

#include "api/router.h"
#include "io/daemon/metrics.h"
#include "io/worker_thread.h"
#include "pki/node_credentials.h"

namespace blocknat::api {

/// The newest certificate of one client. Daemons are not clients: they poll, and so are observed.
struct ClientCertificate {
  Role role = Role::Viewer;
  std::string name;
  std::uint32_t generation = 0;
  std::int64_t expiry_unix_ms = 0;
};

/// Tracks when each client's certificate expires, also while the client is idle. Records only
/// advance, so the controllers merge each other's lists in any order.
class ClientInventory {
 public:
  /// Adds GET /v1/certificates, and observes the certificates of all requests to `router`.
  ClientInventory(EventLoop& loop, Router& router, TlsContext tls,
                  const std::map<std::string, Ipv4Address>& controllers);

  void record_certificate(const ClientCertificate& certificate);
  void collect_metrics(MetricsWriter& writer) const;

 private:
  /// Returns the certificates that are neither revoked nor long expired, by expiry.
  std::vector<ClientCertificate> list_certificates() const;
  Status merge_certificates(std::string_view encoded_list);
  void poll_peers();
  void save_certificates();
  std::filesystem::path get_file_path() const;

  TlsContext tls_;
  std::map<std::pair<Role, std::string>, ClientCertificate> certificates_;
  std::vector<std::unique_ptr<HttpClient>> peer_clients_;
  bool is_save_scheduled_ = false;
  Timer poll_timer_;
  Timer save_timer_;
  WorkerThread file_writer_;
};

}  // namespace blocknat::api
