#include "agent_runtime/host_file.h"

#include <spdlog/spdlog.h>

#include "io/file.h"

namespace blocknat::agent {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr std::size_t kMaxFileSize = 1 << 30;

}  // namespace

HostFile::HostFile(EventLoop& loop, const std::filesystem::path& data_directory,
                   std::string_view file_name, std::string_view host_name)
    : path_(data_directory / file_name),
      header_(fmt::format("blocknat-{} 1 {}\n", file_name, host_name)),
      retry_timer_(loop,
                   [this] {
                     if (writer_.get_pending_count() == 0) {
                       start_write();
                     }
                   }),
      writer_(loop) {}

HostFile::~HostFile() {
  start_write();
}

bool HostFile::load_message(google::protobuf::MessageLite& message) const {
  const std::string contents = read_file(path_, kMaxFileSize).value_or("");
  return contents.starts_with(header_) && message.ParseFromString(contents.substr(header_.size()));
}

void HostFile::save_message(const google::protobuf::MessageLite& message) {
  if (std::string contents = header_ + message.SerializeAsString(); contents != contents_) {
    contents_ = std::move(contents);
    needs_write_ = true;
  }
  if (writer_.get_pending_count() == 0) {
    start_write();
  }
}

void HostFile::start_write() {
  if (!std::exchange(needs_write_, false)) {
    return;
  }
  writer_.submit_job(
      [path = path_, contents = contents_] { return write_file_durably(path, contents, 0600); },
      [this](const Status& status) {
        if (!std::exchange(has_write_error_, !status) && !status) {
          spdlog::warn("cannot save the host's {}: {}; retrying", path_.filename().native(),
                       status.error().message);
        }
        if (!status && !std::exchange(needs_write_, true)) {
          retry_timer_.set_timeout(kRetryInterval);
        } else {
          start_write();
        }
      });
}

}  // namespace blocknat::agent
