#include "pki/join_token.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <cctype>

#include "pki/json_codec.h"

namespace blocknat {

BOOST_DESCRIBE_STRUCT(ControllerAddress, (), (name, address))
BOOST_DESCRIBE_STRUCT(JoinToken, (),
                      (role, name, generation, expiry_unix_ms, bootstrap, controllers,
                       authority_certificate))

namespace {

// A token is this prefix, then in base64 a MAC and the JSON that it covers.
constexpr std::string_view kTokenPrefix = "blocknat1.";
constexpr std::size_t kMaxTokenBytes = 16384;
constexpr std::size_t kMacBytes = CertificateAuthority::kMacBytes;

unsigned char* get_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

Result<std::string> decode_envelope(std::string_view text) {
  std::string encoded(text.substr(0, kMaxTokenBytes));
  std::erase_if(encoded, [](unsigned char character) { return std::isgraph(character) == 0; });
  if (!encoded.starts_with(kTokenPrefix)) {
    return make_error("a join token starts with \"{}\"", kTokenPrefix);
  }
  encoded.erase(0, kTokenPrefix.size());
  std::string envelope(encoded.size(), '\0');
  const int size =
      EVP_DecodeBlock(get_bytes(envelope), get_bytes(encoded), static_cast<int>(encoded.size()));
  if (size < static_cast<int>(kMacBytes)) {
    return make_error("the join token is truncated or corrupt");
  }
  envelope.resize(size);
  return envelope;
}

Result<JoinToken> decode_payload(std::string_view envelope) {
  Result<JoinToken> token = deserialize_json<JoinToken>(envelope.substr(kMacBytes));
  if (!token || token->controllers.empty()) {
    return make_error("the join token is truncated or corrupt");
  }
  return token;
}

}  // namespace

std::string sign_join_token(JoinToken token, const CertificateAuthority& authority) {
  if (token.authority_certificate.empty()) {
    token.authority_certificate = authority.get_certificate_pem();
  }
  std::string payload = serialize_json(token);
  // Whole base64 groups, because EVP_DecodeBlock does not remove padding.
  payload.append((3 - (kMacBytes + payload.size()) % 3) % 3, ' ');
  std::string envelope = authority.compute_mac(payload) + payload;
  std::string encoded(envelope.size() / 3 * 4 + 1, '\0');
  encoded.resize(
      EVP_EncodeBlock(get_bytes(encoded), get_bytes(envelope), static_cast<int>(envelope.size())));
  return std::string(kTokenPrefix) + encoded;
}

Result<JoinToken> decode_join_token(std::string_view text) {
  return decode_envelope(text).and_then(decode_payload);
}

Result<JoinToken> verify_join_token(std::string_view text, const CertificateAuthority& authority,
                                    std::int64_t current_unix_ms) {
  BLOCKNAT_ASSIGN_OR_RETURN(envelope, decode_envelope(text));
  const std::string expected_mac = authority.compute_mac(envelope.substr(kMacBytes));
  if (CRYPTO_memcmp(expected_mac.data(), envelope.data(), kMacBytes) != 0) {
    return make_error("the join token was not issued by this cluster");
  }
  BLOCKNAT_ASSIGN_OR_RETURN(token, decode_payload(envelope));
  if (current_unix_ms > token.expiry_unix_ms) {
    return make_error("the join token expired {} s ago, by the controller's clock",
                      (current_unix_ms - token.expiry_unix_ms) / 1000);
  }
  return token;
}

}  // namespace blocknat
