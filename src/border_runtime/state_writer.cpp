#include "border_runtime/state_writer.h"

#include <fcntl.h>

#include "io/file.h"

namespace blocknat::border {

StateWriter::StateWriter(EventLoop& loop, std::filesystem::path path,
                         std::function<void(const Status&)> on_completion)
    : path_(std::move(path)), on_completion_(std::move(on_completion)), worker_(loop) {}

void StateWriter::start_write(StateWrite write) {
  worker_.submit_job([this, write = std::move(write)] { return perform_write(write); },
                     on_completion_);
}

Status StateWriter::perform_write(const StateWrite& write) {
  if (write.replaces_file) {
    append_descriptor_.reset();
    return write_file_durably(path_, write.encode_bytes());
  }
  if (!append_descriptor_.is_valid()) {
    append_descriptor_.reset(open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
    if (!append_descriptor_.is_valid()) {
      return make_system_error("cannot open {}", path_.string());
    }
  }
  BLOCKNAT_RETURN_IF_ERROR(write_all(append_descriptor_.get(), write.encode_bytes()));
  if (fdatasync(append_descriptor_.get()) != 0) {
    return make_system_error("cannot sync {}", path_.string());
  }
  return {};
}

}  // namespace blocknat::border
