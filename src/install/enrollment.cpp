#include "install/enrollment.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "api/client/api_client.h"
#include "api/client/client_context.h"
#include "base/default_ports.h"
#include "config/json_reader.h"
#include "install/node_config.h"
#include "install/unit_override.h"
#include "io/clock.h"
#include "io/file.h"
#include "io/http/http.h"
#include "pki/authority_store.h"
#include "pki/enrollment_messages.h"
#include "pki/node_credentials.h"
#include "state/resources/validation.h"
#include "store/etcd/store_directory.h"

namespace blocknat::install {
namespace {

namespace fs = std::filesystem;

constexpr Duration kJoinTimeout = 3s;
constexpr std::size_t kMaxControllerCount = 7;

/// The controller's user must reach the files that root writes, also in directories that another
/// daemon's installation created. Keys are created with the mode 0600.
class DaemonUmask {
 public:
  DaemonUmask() = default;
  DaemonUmask(const DaemonUmask&) = delete;
  DaemonUmask& operator=(const DaemonUmask&) = delete;
  ~DaemonUmask() { ::umask(previous_mask_); }

 private:
  mode_t previous_mask_ = ::umask(022);
};

bool is_present(const fs::path& path) {
  return ::access(path.c_str(), F_OK) == 0;
}

bool has_stored_state(const fs::path& data_directory) {
  return std::ranges::any_of(std::array{"store", "history", "border.state", "agent.lock"},
                             [&](const char* name) { return is_present(data_directory / name); });
}

Status bootstrap_store(const InstallLayout& layout) {
  BLOCKNAT_ASSIGN_OR_RETURN(
      directory, store::StoreDirectory::open(layout.get_data_directory(Role::Controller)));
  return directory->bootstrap_log();
}

Status check_new_cluster(const InstallLayout& layout, const std::string& name,
                         const std::map<std::string, Ipv4Address>& controllers) {
  if (!controllers.contains(name)) {
    return make_error("--name {} is not among the members", name);
  }
  if (controllers.size() % 2 == 0 || controllers.size() > kMaxControllerCount) {
    return make_error("--member: expected an odd number of controllers up to {}, got {}",
                      kMaxControllerCount, controllers.size());
  }
  for (const auto& [member_name, address] : controllers) {
    if (!is_valid_name(member_name)) {
      return make_error("--member: \"{}\" is not 1 to 63 letters, digits, '.', '_' or '-'",
                        member_name);
    }
  }
  for (const fs::path& path : {layout.get_config_file(Role::Controller),
                               layout.get_authority_directory(), layout.get_context_file()}) {
    if (is_present(path)) {
      return make_error("{} exists: this machine already belongs to a cluster", path.native());
    }
  }
  if (const fs::path directory = layout.get_data_directory(Role::Controller);
      has_stored_state(directory)) {
    return make_error("{} exists and has data: this machine already belongs to a cluster",
                      directory.native());
  }
  return {};
}

Result<CertificateAuthority> create_authority(const InstallLayout& layout,
                                              const std::string& name) {
  BLOCKNAT_ASSIGN_OR_RETURN(authority, CertificateAuthority::create("blocknat " + name));
  BLOCKNAT_RETURN_IF_ERROR(authority.save(layout.get_authority_directory() / name));
  return authority;
}

/// A daemon's state does not name its cluster, and another cluster's log could replace this one's.
Status check_no_stored_state(const InstallLayout& layout, Role role,
                             const fs::path& authority_path) {
  if (const fs::path directory = layout.get_data_directory(role); has_stored_state(directory)) {
    return make_error(
        "{} may hold another cluster's data: delete its contents. If the data is this "
        "cluster's, keep it and copy ca.crt from a current node to {}",
        directory.native(), authority_path.native());
  }
  return {};
}

Status check_join(const InstallLayout& layout, const JoinToken& token, bool has_underlay) {
  const fs::path authority_path = layout.get_credentials_directory(token.role) / "ca.crt";
  // During a rotation, one of the two has a second certificate.
  const std::string trusted = read_file(authority_path).value_or("");
  if (trusted.empty() && is_daemon_role(token.role)) {
    BLOCKNAT_RETURN_IF_ERROR(check_no_stored_state(layout, token.role, authority_path));
  }
  if (trusted.find(token.authority_certificate) == std::string::npos &&
      token.authority_certificate.find(trusted) == std::string::npos) {
    return make_error("{} belongs to another cluster or to a retired authority; delete it to join",
                      authority_path.native());
  }
  const fs::path config_path = get_config_path(layout, token.role);
  const bool has_tunnel = token.role == Role::Agent || token.role == Role::Border;
  if (has_underlay && !has_tunnel) {
    return make_error("--underlay does not apply to the role {}", to_string(token.role));
  }
  if (has_underlay && is_present(config_path)) {
    return make_error("--underlay: {} exists; edit it instead", config_path.native());
  }
  if (!has_underlay && has_tunnel && !is_present(config_path)) {
    return make_error("--underlay is required: the tunnel address of {} {}", to_string(token.role),
                      token.name);
  }
  return {};
}

Result<CertificateResponse> request_certificates(const JoinToken& token,
                                                 const CertificateRequest& request) {
  BLOCKNAT_ASSIGN_OR_RETURN(tls, TlsContext::create_anonymous(token.authority_certificate));
  std::vector<std::string> failures;
  bool is_any_reachable = false;
  for (const ControllerAddress& controller : token.controllers) {
    const Result<HttpResponse> response = send_http_request(
        {.server = {controller.address, kApiPort}, .tls = tls, .server_role = Role::Controller},
        {.method = "POST", .target = "/v1/join", .body = serialize_json(request)}, kJoinTimeout);
    if (!response) {
      failures.push_back(response.error().message);
      continue;
    }
    BLOCKNAT_ASSIGN_OR_RETURN(body, config::parse_json(response->body));
    const auto result = api::take_body(api::ApiResponse{response->status, body});
    if (result || response->status != api::kServiceUnavailable) {
      return result.and_then(decode_json<CertificateResponse>);
    }
    // This controller is in a minority, and the others may be a majority.
    is_any_reachable = true;
    failures.push_back(result.error().message);
  }
  return make_error("no controller is {}: {}", is_any_reachable ? "available" : "reachable",
                    fmt::join(failures, "; "));
}

Status save_credentials(const fs::path& directory, const std::string& authority_certificate,
                        const Key& key, const std::string& certificate) {
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(directory));
  BLOCKNAT_RETURN_IF_ERROR(write_file_durably(directory / "ca.crt", authority_certificate));
  BLOCKNAT_RETURN_IF_ERROR(save_private_key(key, directory / "node.key"));
  return write_file_durably(directory / "node.crt", certificate);
}

Status save_controller_files(const InstallLayout& layout, const Key& store_key,
                             CertificateResponse& response) {
  for (const char* file : kAuthorityFiles) {
    const fs::path path = layout.get_authority_directory() / file;
    BLOCKNAT_RETURN_IF_ERROR(ensure_directory(path.parent_path()));
    BLOCKNAT_RETURN_IF_ERROR(write_file_durably(path, response.authority_files[file], 0600));
  }
  if (const auto state = response.authority_files.find(AuthorityStore::kStateFile);
      state != response.authority_files.end()) {
    BLOCKNAT_RETURN_IF_ERROR(
        write_file_durably(layout.get_authority_directory() / state->first, state->second, 0600));
  }
  const std::string& trusted = response.trusted_store_authorities.empty()
                                   ? response.authority_files["store/ca.crt"]
                                   : response.trusted_store_authorities;
  BLOCKNAT_RETURN_IF_ERROR(save_credentials(layout.get_store_credentials_directory(), trusted,
                                            store_key, response.store_certificate));
  return response.bootstrap ? bootstrap_store(layout) : Status();
}

/// Makes the existing context use the credentials of `role`, unless it uses the admin's.
Status switch_context(const InstallLayout& layout, Role role) {
  BLOCKNAT_ASSIGN_OR_RETURN(context, api::read_unresolved_context(layout.get_context_file()));
  for (const Role kept_role : {role, Role::Admin}) {
    if (std::error_code error; fs::equivalent(context.credentials_directory,
                                              layout.get_credentials_directory(kept_role), error)) {
      return {};
    }
  }
  context.credentials_directory = layout.get_credentials_directory(role);
  return write_file_durably(layout.get_context_file(), api::format_context(context));
}

}  // namespace

Result<std::map<std::string, std::string>> initialize_cluster(
    const InstallLayout& layout, const std::string& name,
    const std::map<std::string, Ipv4Address>& controllers) {
  BLOCKNAT_RETURN_IF_ERROR(check_new_cluster(layout, name, controllers));
  BLOCKNAT_RETURN_IF_ERROR(check_unit_override(layout, Role::Controller));
  const DaemonUmask daemon_umask;
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(layout.get_data_directory(Role::Controller)));
  BLOCKNAT_ASSIGN_OR_RETURN(authority, create_authority(layout, "cluster"));
  BLOCKNAT_ASSIGN_OR_RETURN(store_authority, create_authority(layout, "store"));
  const CertificateSubject subject{Role::Controller, name, {controllers.at(name)}};
  BLOCKNAT_RETURN_IF_ERROR(
      authority.issue_credentials(subject, layout.get_credentials_directory(Role::Controller)));
  BLOCKNAT_RETURN_IF_ERROR(
      store_authority.issue_credentials(subject, layout.get_store_credentials_directory()));
  BLOCKNAT_RETURN_IF_ERROR(authority.issue_credentials(
      {Role::Admin, "admin"}, layout.get_credentials_directory(Role::Admin)));
  BLOCKNAT_RETURN_IF_ERROR(bootstrap_store(layout));

  JoinToken token{
      .role = Role::Controller,
      .expiry_unix_ms = get_unix_milliseconds() + to_milliseconds(kFoundingTokenValidity),
      .bootstrap = true};
  for (const auto& [member_name, address] : controllers) {
    token.controllers.push_back({member_name, address});
  }
  for (const Role role : {Role::Admin, Role::Controller}) {
    BLOCKNAT_RETURN_IF_ERROR(write_node_config(layout, {role, token.controllers}));
  }
  std::map<std::string, std::string> tokens;
  for (const auto& [member_name, address] : controllers) {
    token.name = member_name;
    tokens[member_name] = sign_join_token(token, authority);
  }
  tokens.erase(name);
  return tokens;
}

Status join_cluster(const InstallLayout& layout, const std::string& token_text,
                    std::optional<Endpoint> underlay) {
  BLOCKNAT_ASSIGN_OR_RETURN(token, decode_join_token(token_text));
  BLOCKNAT_RETURN_IF_ERROR(check_join(layout, token, underlay.has_value()));
  BLOCKNAT_RETURN_IF_ERROR(check_unit_override(layout, token.role));
  const Key key = generate_key();
  const Key store_key = token.role == Role::Controller ? generate_key() : nullptr;
  const CertificateRequest request{token_text, encode_public_key(key),
                                   store_key ? encode_public_key(store_key) : "",
                                   /*saves_authorities=*/true};
  BLOCKNAT_ASSIGN_OR_RETURN(response, request_certificates(token, request));

  std::optional<DaemonUmask> daemon_umask;
  if (is_daemon_role(token.role)) {
    daemon_umask.emplace();
  }
  const fs::path directory = layout.get_credentials_directory(token.role);
  const std::string& trusted = response.trusted_authorities.empty() ? token.authority_certificate
                                                                    : response.trusted_authorities;
  BLOCKNAT_RETURN_IF_ERROR(save_credentials(directory, trusted, key, response.certificate));
  BLOCKNAT_RETURN_IF_ERROR(save_identities(directory, response.identities));
  if (store_key) {
    BLOCKNAT_RETURN_IF_ERROR(save_controller_files(layout, store_key, response));
  }
  if (is_present(get_config_path(layout, token.role))) {
    return is_daemon_role(token.role) ? Status() : switch_context(layout, token.role);
  }
  return write_node_config(layout, {token.role, token.controllers, underlay});
}

}  // namespace blocknat::install
