#pragma once

#include <compare>
#include <map>

#include "pki/certificate_authority.h"
#include "pki/json_codec.h"

namespace blocknat {

/// The stages of a rotation, in order. Each begins only when every controller is in the one before.
enum class RotationStage : std::uint32_t {
  /// There is one cluster CA and one store CA.
  Stable,
  /// The controllers also trust the new CAs.
  Trusting,
  /// Agents, borders and clients get certificates from the new CA, and trust both.
  MigratingPeers,
  /// The controllers get certificates from the new CAs.
  MigratingControllers,
};

/// The certificates and keys of the cluster's CA and the store's CA, in PEM format.
struct AuthorityPair {
  std::string cluster_certificate;
  std::string cluster_key;
  std::string store_certificate;
  std::string store_key;

  auto operator<=>(const AuthorityPair&) const = default;
};
BOOST_DESCRIBE_STRUCT(AuthorityPair, (),
                      (cluster_certificate, cluster_key, store_certificate, store_key))

/// Of two states the greater one wins, so controllers converge without the store.
struct AuthorityState {
  static constexpr std::uint32_t kStageCount = 4;

  std::uint32_t format_version = 1;
  /// The number of stages that have ended since the cluster was created.
  std::uint32_t step = 0;
  AuthorityPair current;
  /// Empty in the Stable stage.
  AuthorityPair next;

  RotationStage get_stage() const { return static_cast<RotationStage>(step % kStageCount); }
  /// Returns the number of completed rotations, which is also the number of `current`.
  std::uint32_t get_number() const { return step / kStageCount; }
  /// Returns the number of the CA that must issue the certificates of `role`.
  std::uint32_t get_issuer_number(Role role) const;
  std::string get_cluster_bundle() const {
    return current.cluster_certificate + next.cluster_certificate;
  }
  std::string get_store_bundle() const {
    return current.store_certificate + next.store_certificate;
  }
  /// Returns the state of the following stage. Leaving Stable generates the new CAs.
  Result<AuthorityState> make_successor() const;

  auto operator<=>(const AuthorityState&) const = default;
};
BOOST_DESCRIBE_STRUCT(AuthorityState, (), (format_version, step, current, next))

/// The CAs in a controller's authority directory. "cluster" and "store" hold the current ones. From
/// the first rotation on, kStateFile overrides them, so that one write changes the whole state.
class AuthorityStore {
 public:
  static constexpr const char* kStateFile = "rotation.json";

  struct Issuers {
    CertificateAuthority cluster;
    CertificateAuthority store;
  };

  static Result<AuthorityStore> load(const std::filesystem::path& directory);

  const AuthorityState& get_state() const { return state_; }
  /// `number` is that of the current or the next CAs.
  const Issuers& get_issuers(std::uint32_t number) const { return issuers_.at(number); }
  /// Returns the files of the directory by relative path, for a joining controller.
  std::map<std::string, std::string> export_files() const;

  /// Validates and saves `state`, and then uses it.
  [[nodiscard]] Status replace_state(const AuthorityState& state);

 private:
  explicit AuthorityStore(std::filesystem::path directory) : directory_(std::move(directory)) {}
  Status use_state(const AuthorityState& state);

  std::filesystem::path directory_;
  AuthorityState state_;
  std::map<std::uint32_t, Issuers> issuers_;
};

}  // namespace blocknat
