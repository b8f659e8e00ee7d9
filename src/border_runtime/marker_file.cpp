#include "border_runtime/marker_file.h"

#include <unistd.h>

#include "io/file.h"

namespace blocknat::border {
namespace {

constexpr Duration kRetryInterval = 10s;

}  // namespace

MarkerFile::MarkerFile(EventLoop& loop, std::filesystem::path path)
    : path_(std::move(path)), is_set_(::access(path_.c_str(), F_OK) == 0), writer_(loop) {}

void MarkerFile::set_value(bool value, MonotonicTime current_time) {
  if (value == is_set_ || writer_.get_pending_count() != 0 || current_time < retry_time_) {
    return;
  }
  writer_.submit_job(
      [path = path_, value] {
        return value ? write_file_durably(path, "").has_value()
                     : ::unlink(path.c_str()) == 0 || errno == ENOENT;
      },
      [this, value, current_time](bool is_written) {
        if (is_written) {
          is_set_ = value;
        } else {
          retry_time_ = current_time + kRetryInterval;
        }
      });
}

}  // namespace blocknat::border
