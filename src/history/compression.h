#pragma once

#include <istream>
#include <memory>

#include "base/result.h"

/// Streaming Zstandard, so that a segment is never in memory uncompressed.
namespace blocknat::history {

/// Appends the rest of `input` to `output`, compressed.
Status compress_stream(std::istream& input, std::string& output);

/// Returns the rest of `input`, decompressed. The stream ends where `input` is corrupt.
std::unique_ptr<std::istream> decompress_stream(std::unique_ptr<std::istream> input);

}  // namespace blocknat::history
