#include "history/compression.h"

#include <zstd.h>

#include <vector>

namespace blocknat::history {
namespace {

constexpr std::size_t kBufferSize = 128 << 10;

/// Returns the next bytes of `input`, which are empty at its end.
ZSTD_inBuffer read_chunk(std::istream& input, std::vector<char>& buffer) {
  input.read(buffer.data(), std::ssize(buffer));
  return {buffer.data(), static_cast<std::size_t>(input.gcount()), 0};
}

class DecompressingStream final : private std::streambuf, public std::istream {
 public:
  explicit DecompressingStream(std::unique_ptr<std::istream> input)
      : std::istream(this), input_(std::move(input)) {}

 private:
  int underflow() override {
    while (true) {
      ZSTD_outBuffer output{output_buffer_.data(), output_buffer_.size(), 0};
      if (ZSTD_isError(ZSTD_decompressStream(context_.get(), &output, &chunk_)) != 0) {
        return EOF;
      }
      if (output.pos != 0) {
        setg(output_buffer_.data(), output_buffer_.data(), output_buffer_.data() + output.pos);
        return static_cast<unsigned char>(output_buffer_.front());
      }
      if (chunk_.pos == chunk_.size) {
        chunk_ = read_chunk(*input_, input_buffer_);
        if (chunk_.size == 0) {
          return EOF;
        }
      }
    }
  }

  std::unique_ptr<std::istream> input_;
  std::shared_ptr<ZSTD_DCtx> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  std::vector<char> input_buffer_ = std::vector<char>(kBufferSize);
  std::vector<char> output_buffer_ = std::vector<char>(kBufferSize);
  ZSTD_inBuffer chunk_{input_buffer_.data(), 0, 0};
};

}  // namespace

Status compress_stream(std::istream& input, std::string& output) {
  const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::vector<char> input_buffer(kBufferSize);
  std::vector<char> output_buffer(kBufferSize);
  for (bool is_last = false; !is_last;) {
    ZSTD_inBuffer chunk = read_chunk(input, input_buffer);
    is_last = chunk.size == 0;
    for (std::size_t remaining = 1; is_last ? remaining != 0 : chunk.pos < chunk.size;) {
      ZSTD_outBuffer compressed{output_buffer.data(), output_buffer.size(), 0};
      remaining = ZSTD_compressStream2(context.get(), &compressed, &chunk,
                                       is_last ? ZSTD_e_end : ZSTD_e_continue);
      if (ZSTD_isError(remaining) != 0) {
        return make_error("compression failed: {}", ZSTD_getErrorName(remaining));
      }
      output.append(output_buffer.data(), compressed.pos);
    }
  }
  if (input.bad()) {
    return make_error("the input cannot be read");
  }
  return {};
}

std::unique_ptr<std::istream> decompress_stream(std::unique_ptr<std::istream> input) {
  return std::make_unique<DecompressingStream>(std::move(input));
}

}  // namespace blocknat::history
