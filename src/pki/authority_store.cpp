#include "pki/authority_store.h"

#include "io/file.h"

namespace blocknat {
namespace {

AuthorityPair encode_pair(const CertificateAuthority& cluster, const CertificateAuthority& store) {
  return {cluster.get_certificate_pem(), cluster.get_key_pem(), store.get_certificate_pem(),
          store.get_key_pem()};
}

Result<AuthorityStore::Issuers> decode_pair(const AuthorityPair& pair) {
  BLOCKNAT_ASSIGN_OR_RETURN(
      cluster, CertificateAuthority::decode(pair.cluster_certificate, pair.cluster_key));
  BLOCKNAT_ASSIGN_OR_RETURN(store,
                            CertificateAuthority::decode(pair.store_certificate, pair.store_key));
  return AuthorityStore::Issuers{cluster, store};
}

Result<AuthorityState> read_state(const std::filesystem::path& directory) {
  if (std::error_code error;
      std::filesystem::exists(directory / AuthorityStore::kStateFile, error)) {
    return read_file(directory / AuthorityStore::kStateFile)
        .and_then(deserialize_json<AuthorityState>);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(cluster, CertificateAuthority::load(directory / "cluster"));
  BLOCKNAT_ASSIGN_OR_RETURN(store, CertificateAuthority::load(directory / "store"));
  return AuthorityState{.current = encode_pair(cluster, store)};
}

}  // namespace

std::uint32_t AuthorityState::get_issuer_number(Role role) const {
  const RotationStage first_stage = role == Role::Controller ? RotationStage::MigratingControllers
                                                             : RotationStage::MigratingPeers;
  return get_number() + (get_stage() >= first_stage ? 1 : 0);
}

Result<AuthorityState> AuthorityState::make_successor() const {
  AuthorityState successor = *this;
  ++successor.step;
  if (successor.get_stage() == RotationStage::Stable) {
    successor.current = std::exchange(successor.next, {});
  } else if (get_stage() == RotationStage::Stable) {
    BLOCKNAT_ASSIGN_OR_RETURN(cluster, CertificateAuthority::create(
                                           fmt::format("blocknat cluster {}", get_number() + 1)));
    BLOCKNAT_ASSIGN_OR_RETURN(
        store, CertificateAuthority::create(fmt::format("blocknat store {}", get_number() + 1)));
    successor.next = encode_pair(cluster, store);
  }
  return successor;
}

Result<AuthorityStore> AuthorityStore::load(const std::filesystem::path& directory) {
  AuthorityStore store(directory);
  const Status status = read_state(directory).and_then(
      [&](const AuthorityState& state) { return store.use_state(state); });
  if (!status) {
    return make_error("cannot load the authorities in {}: {}", directory.native(),
                      status.error().message);
  }
  return store;
}

std::map<std::string, std::string> AuthorityStore::export_files() const {
  std::map<std::string, std::string> files{{"cluster/ca.crt", state_.current.cluster_certificate},
                                           {"cluster/ca.key", state_.current.cluster_key},
                                           {"store/ca.crt", state_.current.store_certificate},
                                           {"store/ca.key", state_.current.store_key}};
  if (state_.step != 0) {
    files[kStateFile] = serialize_json(state_);
  }
  return files;
}

Status AuthorityStore::replace_state(const AuthorityState& state) {
  AuthorityStore replacement(directory_);
  BLOCKNAT_RETURN_IF_ERROR(replacement.use_state(state));
  BLOCKNAT_RETURN_IF_ERROR(
      write_file_durably(directory_ / kStateFile, serialize_json(state), 0600));
  *this = std::move(replacement);
  // This removes the keys of a retired CA.
  const Issuers& issuers = get_issuers(state.get_number());
  BLOCKNAT_RETURN_IF_ERROR(issuers.cluster.save(directory_ / "cluster"));
  return issuers.store.save(directory_ / "store");
}

Status AuthorityStore::use_state(const AuthorityState& state) {
  if (state.format_version != AuthorityState().format_version) {
    return make_error("the authority state has format_version={}, expected {}",
                      state.format_version, AuthorityState().format_version);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(current, decode_pair(state.current));
  issuers_.emplace(state.get_number(), current);
  if (state.get_stage() != RotationStage::Stable) {
    BLOCKNAT_ASSIGN_OR_RETURN(next, decode_pair(state.next));
    issuers_.emplace(state.get_number() + 1, next);
  }
  state_ = state;
  return {};
}

}  // namespace blocknat
