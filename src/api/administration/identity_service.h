#pragma once

#include <functional>
#include <map>
#include <set>

#include "api/administration/client_inventory.h"
#include "api/administration/majority_clock.h"
#include "api/administration/peer_clients.h"
#include "api/router.h"
#include "io/daemon/metrics.h"
#include "pki/authority_store.h"
#include "pki/node_credentials.h"

namespace blocknat::api {

/// Throws ApiError unless `role` and `name` are valid.
IdentityRecord parse_identity(const std::string& role, const std::string& name);

void add_expiry_metric(Role role, const std::string& name, std::int64_t expiry_unix_ms,
                       MetricsWriter& writer);

/// Returns the records that a client with `role` may read. Only controllers and viewers get those
/// of other clients, whose names are tenants' data.
std::vector<IdentityRecord> list_visible_identities(const IdentityRegistry& registry, Role role);

/// Serves a controller's identity registry: revocations and controller replacements.
class IdentityService {
 public:
  struct Options {
    NodeCredentials credentials;
    /// As configured, before any replacement.
    std::map<std::string, Ipv4Address> controllers;
    /// Zero if this controller issues no certificates.
    Duration certificate_validity{};
    const AuthorityStore* authorities = nullptr;
    ClientInventory* inventory = nullptr;
    const MajorityClock* clock = nullptr;
  };

  IdentityService(EventLoop& loop, Router& router, Options options);

  void collect_metrics(MetricsWriter& writer) const;

 private:
  /// Receives the controllers that now have this one's records, itself included.
  using ExchangeCallback = std::function<void(const std::set<std::string>& reached_names)>;
  /// Edits the next generation of a record, or throws ApiError.
  using RecordEditor =
      std::function<void(IdentityRecord&, const std::set<std::string>& reached_names)>;

  struct Observation {
    PeerIdentity identity;
    MonotonicTime time;
  };

  void observe_certificate(const PeerIdentity& identity);
  HttpResponse list_identities(const PeerIdentity& reader) const;
  Status merge_identities(const std::string& body) const;
  void revoke_identity(const Request& request, const Responder& respond);
  void replace_controller(const Request& request, const Responder& respond);
  void advance_generation(const IdentityRecord& identity, const std::string& actor,
                          const RecordEditor& edit_record, const Responder& respond);
  void publish_record(const IdentityRecord& record, const Responder& respond);
  void exchange_with_peers(const ExchangeCallback& on_complete);

  Options options_;
  /// For each daemon role, the certificate that expires first among those that polled lately.
  std::map<Role, Observation> earliest_expiries_;
  PeerClients peers_;
};

}  // namespace blocknat::api
