#include "agent_runtime/declaration_file.h"

#include <spdlog/spdlog.h>

#include "io/file.h"

namespace blocknat::agent {

DeclarationFile::DeclarationFile(EventLoop& loop, const std::filesystem::path& data_directory,
                                 std::string_view host_name)
    : path_(data_directory / "declaration"),
      header_(fmt::format("blocknat-declaration 1 {}\n", host_name)),
      writer_(loop) {}

std::optional<proto::HostConfig> DeclarationFile::load_declaration() const {
  constexpr std::size_t kMaxFileSize = 64 << 20;
  const std::string contents = read_file(path_, kMaxFileSize).value_or("");
  proto::HostConfig config;
  if (!contents.starts_with(header_) || !config.ParseFromString(contents.substr(header_.size()))) {
    return std::nullopt;
  }
  return config;
}

void DeclarationFile::save_declaration(const proto::HostConfig& config) {
  pending_contents_ = header_ + config.SerializeAsString();
  write_pending_contents();
}

void DeclarationFile::write_pending_contents() {
  if (pending_contents_.empty() || writer_.get_pending_count() != 0) {
    return;
  }
  writer_.submit_job(
      [path = path_, contents = std::exchange(pending_contents_, {})] {
        return write_file_durably(path, contents, 0600);
      },
      [this](const Status& status) {
        if (!status) {
          spdlog::warn("cannot save the host's declaration: {}", status.error().message);
        }
        write_pending_contents();
      });
}

}  // namespace blocknat::agent
