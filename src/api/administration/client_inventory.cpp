#include "api/administration/client_inventory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "api/administration/identity_service.h"
#include "io/clock.h"
#include "io/file.h"
#include "pki/certificate_authority.h"
#include "pki/json_codec.h"
#include "state/resources/validation.h"

namespace blocknat::api {

namespace {

/// The body of /v1/certificates, and the file clients.json in the credentials directory.
struct ClientCertificateList {
  std::uint32_t format_version = 1;
  std::vector<ClientCertificate> certificates;
};
BOOST_DESCRIBE_STRUCT(ClientCertificateList, (), (format_version, certificates))

constexpr Duration kFirstPollDelay = 2s;
constexpr Duration kPollInterval = 1min;
constexpr Duration kPollTimeout = 10s;
constexpr Duration kSaveDelay = 50ms;
constexpr Duration kSaveIntervalPerCertificate = 1ms;
/// An expired certificate keeps its alert for this long.
constexpr Duration kExpiredRetention = 30 * 24h;
constexpr std::size_t kMaxCertificateCount = 200'000;

}  // namespace

ClientInventory::ClientInventory(EventLoop& loop, Router& router, NodeCredentials credentials,
                                 const std::map<std::string, Ipv4Address>& controllers)
    : credentials_(std::move(credentials)),
      peers_(loop, credentials_.tls, controllers),
      poll_timer_(loop, [this] { poll_peers(); }),
      save_timer_(loop, [this] { save_certificates(); }),
      file_writer_(loop) {
  if (const Result<std::string> text = read_file(get_file_path())) {
    if (const Status status = merge_certificates(*text); !status) {
      spdlog::warn("{} is ignored: {}", get_file_path().native(), status.error().message);
    }
  }
  poll_timer_.set_timeout(kFirstPollDelay);
  router.set_peer_observer([this](const PeerIdentity& peer) {
    record_certificate(
        {peer.role, peer.name, peer.generation, get_authority_number(peer), peer.expiry_unix_ms});
  });
  router.add_route(
      "GET", "/v1/certificates", Access::Authenticated,
      [this](Request& request, const Responder& respond) {
        const bool is_peer = request.peer->role == Role::Controller;
        check_access(request.peer, is_peer ? Access::Authenticated : Access::Viewer,
                     "list certificates");
        respond({.body = serialize_json(ClientCertificateList{
                     .certificates = is_peer ? list_certificates() : list_user_certificates()})});
      });
}

void ClientInventory::record_certificate(const ClientCertificate& certificate) {
  // A generation proves the revocation of the lower ones, which a registry from an old copy lacks.
  // The next revocation must exceed it. The CredentialUpdater saves the record.
  if (certificate.role != Role::Controller && is_valid_name(certificate.name) &&
      certificate.generation > credentials_.tls.get_registry()
                                   ->get_record(certificate.role, certificate.name)
                                   .generation) {
    const IdentityRecord record{certificate.role, certificate.name, certificate.generation};
    credentials_.apply_identities({&record, 1});
  }
  const std::pair key(certificate.role, certificate.name);
  if (certificate.role == Role::Controller || !is_valid_name(certificate.name) ||
      (certificates_.size() >= kMaxCertificateCount && !certificates_.contains(key))) {
    return;
  }
  ClientCertificate& newest = certificates_[key];
  if (std::tie(certificate.generation, certificate.authority_number, certificate.expiry_unix_ms) >
      std::tie(newest.generation, newest.authority_number, newest.expiry_unix_ms)) {
    newest = certificate;
    if (!std::exchange(is_save_scheduled_, true)) {
      save_timer_.set_timeout(kSaveDelay);
    }
  }
}

void ClientInventory::collect_metrics(MetricsWriter& writer) const {
  std::set<Role> exported_roles;
  for (const ClientCertificate& certificate : list_user_certificates()) {
    if (exported_roles.insert(certificate.role).second) {
      add_expiry_metric(certificate.role, certificate.name, certificate.expiry_unix_ms, writer);
    }
  }
}

std::vector<ClientCertificate> ClientInventory::list_certificates() const {
  const auto registry = credentials_.tls.get_registry();
  const std::int64_t oldest_unix_ms = get_unix_milliseconds() - to_milliseconds(kExpiredRetention);
  std::vector<ClientCertificate> certificates;
  for (const auto& [key, certificate] : certificates_) {
    if (certificate.expiry_unix_ms > oldest_unix_ms &&
        certificate.generation >=
            registry->get_record(certificate.role, certificate.name).generation) {
      certificates.push_back(certificate);
    }
  }
  std::ranges::sort(certificates, {}, &ClientCertificate::expiry_unix_ms);
  return certificates;
}

std::vector<ClientCertificate> ClientInventory::list_user_certificates() const {
  std::vector<ClientCertificate> certificates = list_certificates();
  std::erase_if(certificates,
                [](const auto& certificate) { return is_daemon_role(certificate.role); });
  return certificates;
}

Status ClientInventory::merge_certificates(std::string_view encoded_list) {
  BLOCKNAT_ASSIGN_OR_RETURN(list, deserialize_json<ClientCertificateList>(encoded_list));
  if (list.format_version != ClientCertificateList().format_version) {
    return make_error("unknown format_version={}", list.format_version);
  }
  for (const ClientCertificate& certificate : list.certificates) {
    record_certificate(certificate);
  }
  return {};
}

void ClientInventory::poll_peers() {
  poll_timer_.set_timeout(kPollInterval);
  fetch_certificates(kPollTimeout, [] {});
}

void ClientInventory::fetch_certificates(Duration timeout, std::function<void()> on_complete) {
  // Other alerts report a peer that is down.
  peers_.send_to_peers({.target = "/v1/certificates"}, timeout,
                       [this, on_complete = std::move(on_complete)](const PeerBodies& bodies) {
                         for (const auto& [name, body] : bodies) {
                           std::ignore = merge_certificates(body);
                         }
                         on_complete();
                       });
}

void ClientInventory::save_certificates() {
  // After a write, changes are collected for a while: thousands of agents may start at once.
  if (get_monotonic_time() < next_save_time_ || file_writer_.get_pending_count() != 0) {
    save_timer_.set_timeout(kSaveDelay);
    return;
  }
  next_save_time_ = get_monotonic_time() + kSaveIntervalPerCertificate * certificates_.size();
  is_save_scheduled_ = false;
  file_writer_.submit_job(
      [path = get_file_path(), list = ClientCertificateList{.certificates = list_certificates()}] {
        return write_file_durably(path, serialize_json(list));
      },
      [](const Status& status) {
        if (!status) {
          spdlog::warn("the client certificates were not saved: {}", status.error().message);
        }
      });
}

std::filesystem::path ClientInventory::get_file_path() const {
  return credentials_.tls.get_directory() / "clients.json";
}

}  // namespace blocknat::api
