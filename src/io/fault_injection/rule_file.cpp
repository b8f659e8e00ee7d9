#include "io/fault_injection/rule_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "io/clock.h"
#include "io/file_descriptor.h"

namespace blocknat {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

/// The writer fills the inactive table and then switches, so a reader never waits for it.
struct RuleFile {
  struct Table {
    std::uint32_t rule_count;
    std::array<LinkFaultRule, kMaxLinkFaultRules> rules;
  };
  std::uint32_t format_version;
  std::atomic<std::uint32_t> generation;
  std::array<Table, 2> tables;
};

const RuleFile* attached_file = nullptr;

Result<RuleFile*> map_rule_file(const std::filesystem::path& path) {
  const FileDescriptor descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!descriptor.is_valid()) {
    return make_system_error("cannot open {}", path.native());
  }
  std::uint32_t format_version = kFormatVersion;
  if (::read(descriptor.get(), &format_version, sizeof(format_version)) < 0 ||
      format_version != kFormatVersion) {
    return make_error("{} is not a link fault file of format version {}", path.native(),
                      kFormatVersion);
  }
  if (::ftruncate(descriptor.get(), sizeof(RuleFile)) != 0) {
    return make_system_error("cannot resize {}", path.native());
  }
  void* memory =
      ::mmap(nullptr, sizeof(RuleFile), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (memory == MAP_FAILED) {
    return make_system_error("cannot map {}", path.native());
  }
  auto* file = static_cast<RuleFile*>(memory);
  file->format_version = kFormatVersion;
  return file;
}

}  // namespace

Status write_link_faults(const std::filesystem::path& path, std::span<const LinkFaultRule> rules) {
  if (rules.size() > kMaxLinkFaultRules) {
    return make_error("{} link fault rules exceed the limit of {}", rules.size(),
                      kMaxLinkFaultRules);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(file, map_rule_file(path));
  RuleFile::Table& table = file->tables[(file->generation + 1) % 2];
  std::ranges::copy(rules, table.rules.begin());
  table.rule_count = rules.size();
  ++file->generation;
  ::munmap(file, sizeof(RuleFile));
  return {};
}

bool is_test_program() {
  return true;
}

Status attach_link_faults(const std::filesystem::path& path) {
  BLOCKNAT_ASSIGN_OR_RETURN(file, map_rule_file(path));
  attached_file = file;
  return {};
}

bool has_link_faults() {
  return attached_file != nullptr;
}

LinkFault find_link_fault(Ipv4Address peer) {
  LinkFault result;
  if (!has_link_faults()) {
    return result;
  }
  const RuleFile::Table& table = attached_file->tables[attached_file->generation % 2];
  for (const LinkFaultRule& rule : std::span(table.rules).first(table.rule_count)) {
    const std::uint64_t difference = rule.prefix.get_value() ^ peer.get_value();
    if (difference >> (32 - rule.prefix_length) == 0) {
      result.partitioned |= rule.fault.partitioned;
      result.throttle_mbit_per_second =
          std::max(result.throttle_mbit_per_second, rule.fault.throttle_mbit_per_second);
      result.control_fraction = std::max(result.control_fraction, rule.fault.control_fraction);
      result.packet_fraction = std::max(result.packet_fraction, rule.fault.packet_fraction);
    }
  }
  return result;
}

void throttle_transfer(Ipv4Address peer, std::size_t byte_count) {
  // A late wake-up is credited, so that the rate depends little on the machine's load.
  constexpr Duration kMaxCredit = 5ms;
  constexpr Duration kMinSleepDuration = 100us;
  thread_local Duration debt{};
  if (const unsigned rate = find_link_fault(peer).throttle_mbit_per_second; rate != 0) {
    debt += Duration(byte_count * 8000 / rate);
    if (debt > kMinSleepDuration) {
      const MonotonicTime start_time = get_monotonic_time();
      std::this_thread::sleep_for(debt);
      debt = std::max(debt - (get_monotonic_time() - start_time), -kMaxCredit);
    }
  }
}

}  // namespace blocknat
