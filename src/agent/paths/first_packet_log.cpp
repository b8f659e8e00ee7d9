#include "agent/paths/first_packet_log.h"

#include <cstring>

namespace blocknat::agent {
namespace {

struct RecordHeader {
  MonotonicTime send_time;
  LeaseId lease_id;
  HostId host_id;
  std::uint32_t packet_size = 0;
};

}  // namespace

void FirstPacketLog::visit_packets(const FirstPacketVisitor& visit) const {
  for (std::span<const std::uint8_t> remaining : generations_) {
    while (!remaining.empty()) {
      RecordHeader header;
      std::memcpy(&header, remaining.data(), sizeof header);
      visit({header.send_time, header.host_id, header.lease_id,
             remaining.subspan(sizeof header, header.packet_size)});
      remaining = remaining.subspan(sizeof header + header.packet_size);
    }
  }
}

void FirstPacketLog::rotate_generations() {
  rotation_time_ = current_time_ + kRetention;
  auto& [older, newer] = generations_;
  older.swap(newer);
  newer.clear();
  // The memory of a burst is returned.
  if (newer.capacity() > 4 * older.size()) {
    newer.shrink_to_fit();
  }
}

void FirstPacketLog::append_record(HostId host_id, LeaseId lease_id,
                                   std::span<const std::uint8_t> packet) {
  std::vector<std::uint8_t>& records = generations_.back();
  const RecordHeader header{current_time_, lease_id, host_id,
                            static_cast<std::uint32_t>(packet.size())};
  if (records.size() + sizeof header + packet.size() <= kMaxGenerationSize) {
    const auto* header_bytes = reinterpret_cast<const std::uint8_t*>(&header);
    records.insert(records.end(), header_bytes, header_bytes + sizeof header);
    records.insert(records.end(), packet.begin(), packet.end());
  }
}

}  // namespace blocknat::agent
