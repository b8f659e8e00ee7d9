#include "pki/pem.h"

#include <openssl/pem.h>

#include <array>

#include "base/check.h"
#include "io/file.h"

namespace blocknat {
namespace {

template <typename Writer>
std::string encode_pem(Writer write) {
  const std::shared_ptr<BIO> output(BIO_new(BIO_s_mem()), BIO_free);
  BLOCKNAT_CHECK(write(output.get()) == 1);
  char* bytes = nullptr;
  const std::size_t byte_count = BIO_get_mem_data(output.get(), &bytes);
  return {bytes, byte_count};
}

/// Returns null if `pem` is invalid.
template <typename Object, typename Reader>
std::shared_ptr<Object> decode_pem(const std::string& pem, Reader read, void (*destroy)(Object*)) {
  const std::shared_ptr<BIO> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())),
                                   BIO_free);
  // Without a callback, OpenSSL would prompt on the terminal for an encrypted PEM block.
  const auto refuse_password = [](char*, int, int, void*) { return -1; };
  return {read(input.get(), nullptr, refuse_password, nullptr), destroy};
}

template <typename Object, typename Reader>
Result<std::shared_ptr<Object>> load_pem(const std::filesystem::path& path, Reader read,
                                         void (*destroy)(Object*)) {
  BLOCKNAT_ASSIGN_OR_RETURN(pem, read_file(path, 1 << 20));
  if (std::shared_ptr<Object> object = decode_pem(pem, read, destroy)) {
    return object;
  }
  return make_error("{} is not a valid PEM file", path.native());
}

}  // namespace

Key generate_key() {
  Key key(EVP_EC_gen(SN_X9_62_prime256v1), EVP_PKEY_free);
  BLOCKNAT_CHECK(key != nullptr);
  return key;
}

Result<Key> load_private_key(const std::filesystem::path& path) {
  return load_pem(path, PEM_read_bio_PrivateKey, EVP_PKEY_free);
}

Status save_private_key(const Key& key, const std::filesystem::path& path) {
  return write_file_durably(path, encode_private_key(key), 0600);
}

std::string encode_private_key(const Key& key) {
  return encode_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Result<Key> decode_private_key(const std::string& pem) {
  if (Key key = decode_pem(pem, PEM_read_bio_PrivateKey, EVP_PKEY_free)) {
    return key;
  }
  return make_error("expected a private key in PEM format");
}

std::string encode_public_key(const Key& key) {
  return encode_pem([&](BIO* output) { return PEM_write_bio_PUBKEY(output, key.get()); });
}

Result<Key> decode_public_key(const std::string& pem) {
  Key key = decode_pem(pem, PEM_read_bio_PUBKEY, EVP_PKEY_free);
  std::array<char, 64> curve{};
  if (!key || EVP_PKEY_get_group_name(key.get(), curve.data(), curve.size(), nullptr) != 1 ||
      std::string_view(curve.data()) != SN_X9_62_prime256v1) {
    return make_error("expected an ECDSA P-256 public key in PEM format");
  }
  return key;
}

Result<Certificate> load_certificate(const std::filesystem::path& path) {
  return load_pem(path, PEM_read_bio_X509, X509_free);
}

Result<Certificate> decode_certificate(const std::string& pem) {
  if (Certificate certificate = decode_pem(pem, PEM_read_bio_X509, X509_free)) {
    return certificate;
  }
  return make_error("expected a certificate in PEM format");
}

std::string encode_certificate(const Certificate& certificate) {
  return encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

}  // namespace blocknat
