#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/identity.h"
#include "base/time.h"
#include "pki/pem.h"

namespace blocknat {

struct CertificateSubject {
  Role role = Role::Viewer;
  std::string name;
  /// Subject alternative names, which etcd, curl and browsers check on a server.
  std::vector<Ipv4Address> addresses;
  Duration validity = 365 * 24h;
  /// See IdentityRecord.
  std::uint32_t generation = 0;
  /// The number of rotations before the issuer was created. It becomes the serial number's prefix.
  std::uint32_t authority_number = 0;
};

/// Returns the CertificateSubject::authority_number of a certificate.
std::uint32_t get_authority_number(const PeerIdentity& identity);

/// Issues ECDSA P-256 certificates that are valid for both client and server authentication.
class CertificateAuthority {
 public:
  static constexpr std::size_t kMacBytes = 32;

  /// Generates a key and a self-signed certificate.
  static Result<CertificateAuthority> create(const std::string& name);
  /// Reads ca.crt and ca.key from `directory`.
  static Result<CertificateAuthority> load(const std::filesystem::path& directory);

  static Result<CertificateAuthority> decode(const std::string& certificate_pem,
                                             const std::string& key_pem);

  /// Writes ca.crt and ca.key to `directory`.
  [[nodiscard]] Status save(const std::filesystem::path& directory) const;
  /// Generates a key for `subject`, and writes ca.crt, node.crt and node.key to `directory`.
  /// Thread-safe.
  [[nodiscard]] Status issue_credentials(const CertificateSubject& subject,
                                         const std::filesystem::path& directory) const;
  /// Returns a certificate for `key` in PEM format.
  Result<std::string> issue_certificate(const CertificateSubject& subject, const Key& key) const;
  std::string get_certificate_pem() const { return encode_certificate(certificate_); }
  std::string get_key_pem() const { return encode_private_key(key_); }

  /// Returns the HMAC-SHA256 of `message` under this authority's private key.
  std::string compute_mac(std::string_view message) const;

 private:
  CertificateAuthority() = default;

  Key key_;
  Certificate certificate_;
};

}  // namespace blocknat
