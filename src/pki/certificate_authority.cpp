#include "pki/certificate_authority.h"

#include <openssl/bn.h>
#include <openssl/core_names.h>
#include <openssl/hmac.h>
#include <openssl/x509v3.h>

#include <charconv>

#include "io/entropy.h"
#include "io/file.h"

namespace blocknat {
namespace {

using Extensions = std::vector<std::pair<int, std::string>>;

constexpr Duration kAuthorityValidity = 20 * 365 * 24h;

Status add_subject_field(X509* certificate, const char* field, std::string_view value) {
  if (X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(value.data()),
                                 static_cast<int>(value.size()), -1, 0) != 1) {
    return make_error("invalid certificate field {}='{}': expected 1 to 64 characters", field,
                      value);
  }
  return {};
}

Result<Certificate> create_certificate(const std::string& name, const Key& key, Duration validity,
                                       std::uint32_t authority_number = 0) {
  Certificate certificate(X509_new(), X509_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  BIGNUM* serial = nullptr;
  BN_hex2bn(&serial,
            fmt::format("{:x}{:016x}", authority_number, generate_nonce() | 1ULL << 62).c_str());
  BN_to_ASN1_INTEGER(serial, X509_get_serialNumber(certificate.get()));
  BN_free(serial);
  // Valid since 1970, so that a node whose wall clock is behind still accepts it.
  ASN1_TIME_set(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), validity / 1s);
  if (X509_set_pubkey(certificate.get(), key.get()) != 1) {
    return make_error("the public key is invalid");
  }
  BLOCKNAT_RETURN_IF_ERROR(add_subject_field(certificate.get(), "CN", name));
  return certificate;
}

void sign_certificate(const Certificate& certificate, const Extensions& extensions,
                      const Certificate& issuer, const Key& issuer_key) {
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.get(), certificate.get(), nullptr, nullptr, 0);
  for (const auto& [extension_id, value] : extensions) {
    const std::shared_ptr<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()), X509_EXTENSION_free);
    BLOCKNAT_CHECK(extension && X509_add_ext(certificate.get(), extension.get(), -1) == 1,
                   "extension={}", value);
  }
  BLOCKNAT_CHECK(X509_sign(certificate.get(), issuer_key.get(), EVP_sha256()) > 0);
}

}  // namespace

std::uint32_t get_authority_number(const PeerIdentity& identity) {
  constexpr std::size_t kRandomDigitCount = 16;
  const std::string& serial = identity.serial;
  std::uint32_t number = 0;
  if (serial.size() > kRandomDigitCount) {
    // The long random serial number of another issuer overflows, which leaves 0.
    std::from_chars(serial.data(), serial.data() + serial.size() - kRandomDigitCount, number, 16);
  }
  return number;
}

Result<CertificateAuthority> CertificateAuthority::create(const std::string& name) {
  CertificateAuthority authority;
  authority.key_ = generate_key();
  BLOCKNAT_ASSIGN_OR_RETURN(certificate,
                            create_certificate(name, authority.key_, kAuthorityValidity));
  const Extensions extensions{{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                              {NID_key_usage, "critical,keyCertSign,cRLSign"},
                              {NID_subject_key_identifier, "hash"}};
  sign_certificate(certificate, extensions, certificate, authority.key_);
  authority.certificate_ = certificate;
  return authority;
}

Result<CertificateAuthority> CertificateAuthority::load(const std::filesystem::path& directory) {
  BLOCKNAT_ASSIGN_OR_RETURN(key_pem, read_file(directory / "ca.key"));
  BLOCKNAT_ASSIGN_OR_RETURN(certificate_pem, read_file(directory / "ca.crt"));
  Result<CertificateAuthority> authority = decode(certificate_pem, key_pem);
  return authority ? authority
                   : make_error("{}: {}", directory.native(), authority.error().message);
}

Result<CertificateAuthority> CertificateAuthority::decode(const std::string& certificate_pem,
                                                          const std::string& key_pem) {
  BLOCKNAT_ASSIGN_OR_RETURN(key, decode_private_key(key_pem));
  BLOCKNAT_ASSIGN_OR_RETURN(certificate, decode_certificate(certificate_pem));
  if (EVP_PKEY_is_a(key.get(), "EC") != 1 ||
      X509_check_private_key(certificate.get(), key.get()) != 1) {
    return make_error("ca.key is not the ECDSA key of ca.crt");
  }
  CertificateAuthority authority;
  authority.key_ = key;
  authority.certificate_ = certificate;
  return authority;
}

Status CertificateAuthority::save(const std::filesystem::path& directory) const {
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(directory));
  BLOCKNAT_RETURN_IF_ERROR(save_private_key(key_, directory / "ca.key"));
  return write_file_durably(directory / "ca.crt", get_certificate_pem());
}

Result<std::string> CertificateAuthority::issue_certificate(const CertificateSubject& subject,
                                                            const Key& key) const {
  BLOCKNAT_ASSIGN_OR_RETURN(certificate, create_certificate(subject.name, key, subject.validity,
                                                            subject.authority_number));
  BLOCKNAT_RETURN_IF_ERROR(add_subject_field(certificate.get(), "OU", to_string(subject.role)));
  if (subject.generation != 0) {
    BLOCKNAT_RETURN_IF_ERROR(add_subject_field(certificate.get(), "generationQualifier",
                                               std::to_string(subject.generation)));
  }
  Extensions extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, "serverAuth,clientAuth"},
                        {NID_authority_key_identifier, "keyid"}};
  std::string alternative_names;
  for (const Ipv4Address address : subject.addresses) {
    alternative_names += (alternative_names.empty() ? "IP:" : ",IP:") + to_string(address);
  }
  if (!alternative_names.empty()) {
    extensions.emplace_back(NID_subject_alt_name, alternative_names);
  }
  sign_certificate(certificate, extensions, certificate_, key_);
  return encode_certificate(certificate);
}

std::string CertificateAuthority::compute_mac(std::string_view message) const {
  BIGNUM* scalar = nullptr;
  BLOCKNAT_CHECK(EVP_PKEY_get_bn_param(key_.get(), OSSL_PKEY_PARAM_PRIV_KEY, &scalar) == 1);
  std::vector<unsigned char> secret(BN_num_bytes(scalar));
  BN_bn2bin(scalar, secret.data());
  BN_clear_free(scalar);
  std::string mac(kMacBytes, '\0');
  BLOCKNAT_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                      reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                      reinterpret_cast<unsigned char*>(mac.data()), nullptr) != nullptr);
  return mac;
}

Status CertificateAuthority::issue_credentials(const CertificateSubject& subject,
                                               const std::filesystem::path& directory) const {
  const Key key = generate_key();
  BLOCKNAT_ASSIGN_OR_RETURN(certificate, issue_certificate(subject, key));

  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(directory));
  BLOCKNAT_RETURN_IF_ERROR(write_file_durably(directory / "ca.crt", get_certificate_pem()));
  BLOCKNAT_RETURN_IF_ERROR(save_private_key(key, directory / "node.key"));
  return write_file_durably(directory / "node.crt", certificate);
}

}  // namespace blocknat
