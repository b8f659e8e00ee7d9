#include "agent_runtime/host_lock.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <sstream>
#include <tuple>

#include "base/hash.h"
#include "io/file.h"

namespace blocknat::agent {
namespace {

/// Each start in a crash loop adds a nonce, while the registered one may be much older.
constexpr std::size_t kMaxNoncesPerHost = 64;
constexpr off_t kMaxFileSize = 16 << 20;

}  // namespace

Result<FileDescriptor> HostLock::lock_directory(const std::filesystem::path& data_directory) {
  return lock_file(data_directory / "agent.lock").map_error([](const Error& error) {
    return Error{error.message + " (to upgrade a running agent, send it SIGHUP)"};
  });
}

std::uint64_t HostLock::identify_file(const FileDescriptor& descriptor) {
  struct statx status{};
  statx(descriptor.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status);
  return combine_hashes(combine_hashes(status.stx_ino, status.stx_btime.tv_sec),
                        status.stx_btime.tv_nsec);
}

HostLock::HostLock(FileDescriptor descriptor, Endpoint underlay, const std::string& memory_location)
    : descriptor_(std::move(descriptor)) {
  // A copy of the file that another machine wrote has another endpoint, and proves nothing. A
  // holder with other memory may have left programs there. One of release 0.1.0 has left none.
  const std::string header =
      fmt::format("blocknat-agent-lock 2 {} {}", to_string(underlay), memory_location);
  read_nonces({header, "blocknat-agent-lock 1 " + to_string(underlay)});
  std::ignore = ftruncate(descriptor_.get(), 0);
  append_line(header);
  for (const auto& [host_name, nonces] : dead_nonces_) {
    for (const std::uint64_t nonce : nonces) {
      record_nonce(host_name, nonce);
    }
  }
}

std::vector<std::uint64_t> HostLock::get_dead_nonces(const std::string& host_name) const {
  const auto found = dead_nonces_.find(host_name);
  return found == dead_nonces_.end() ? std::vector<std::uint64_t>() : found->second;
}

void HostLock::record_nonce(const std::string& host_name, std::uint64_t nonce) {
  append_line(fmt::format("{} {}", host_name, nonce));
}

void HostLock::read_nonces(const std::set<std::string>& expected_headers) {
  std::string contents(std::clamp<off_t>(lseek(descriptor_.get(), 0, SEEK_END), 0, kMaxFileSize),
                       '\0');
  contents.resize(
      std::max<ssize_t>(0, pread(descriptor_.get(), contents.data(), contents.size(), 0)));
  std::istringstream input(contents);
  std::string header;
  if (!std::getline(input, header) || !expected_headers.contains(header)) {
    return;
  }
  std::string host_name;
  for (std::uint64_t nonce = 0; input >> host_name >> nonce;) {
    std::vector<std::uint64_t>& nonces = dead_nonces_[host_name];
    if (nonces.size() == kMaxNoncesPerHost) {
      nonces.erase(nonces.begin());
    }
    nonces.push_back(nonce);
  }
}

void HostLock::append_line(const std::string& line) {
  const std::string bytes = line + '\n';
  if (pwrite(descriptor_.get(), bytes.data(), bytes.size(), file_size_) != std::ssize(bytes)) {
    spdlog::warn(make_system_error("cannot write agent.lock").value().message);
    return;
  }
  file_size_ += std::ssize(bytes);
}

}  // namespace blocknat::agent
