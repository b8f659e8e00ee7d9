#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"

struct evp_pkey_st;
struct x509_st;

namespace blocknat {

using Key = std::shared_ptr<evp_pkey_st>;
using Certificate = std::shared_ptr<x509_st>;

/// Returns a new ECDSA P-256 key.
Key generate_key();

Result<Key> load_private_key(const std::filesystem::path& path);
/// The file is readable by its owner only.
[[nodiscard]] Status save_private_key(const Key& key, const std::filesystem::path& path);
std::string encode_private_key(const Key& key);
Result<Key> decode_private_key(const std::string& pem);
std::string encode_public_key(const Key& key);
/// Accepts only ECDSA P-256 keys.
Result<Key> decode_public_key(const std::string& pem);

Result<Certificate> load_certificate(const std::filesystem::path& path);
/// Reads the first certificate of `pem`.
Result<Certificate> decode_certificate(const std::string& pem);
std::string encode_certificate(const Certificate& certificate);

}  // namespace blocknat
