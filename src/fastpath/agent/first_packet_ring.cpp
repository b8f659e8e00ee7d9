#include "fastpath/agent/first_packet_ring.h"

#include <atomic>
#include <cstring>

#include "agent/flow/shared_memory.h"
#include "packet/checksum.h"

namespace blocknat::fastpath {

void visit_first_packets(std::span<const FirstPacketRecord> ring, HostId host_id,
                         const agent::FirstPacketVisitor& visit) {
  for (const FirstPacketRecord& shared : ring) {
    const std::uint32_t version = flow::load_shared(shared.version);
    FirstPacketRecord record{};
    std::memcpy(&record, &shared, sizeof record);
    std::atomic_thread_fence(std::memory_order_acquire);
    // A torn record could put one VM's query into another's flow (P1).
    if (version % 2 != 0 || flow::load_shared(shared.version) != version || record.size == 0) {
      continue;
    }
    const std::span packet(record.packet, record.size);
    fill_transport_checksum(packet);
    visit({MonotonicTime(Duration(record.time_ns)), host_id, LeaseId(record.lease_id), packet});
  }
}

void record_first_packet(const AgentMapSet& maps, std::span<const std::uint8_t> packet,
                         std::uint64_t lease_id, std::uint64_t time_ns) {
  const std::span ring = maps.first_packets.get_elements<FirstPacketRecord>();
  const std::uint64_t count =
      flow::add_shared(maps.settings.get_elements<AgentSettings>().front().first_packet_count, 1);
  __builtin_prefetch(&ring[(count + 1) % kFirstPacketCapacity], 1);
  FirstPacketRecord& record = ring[count % kFirstPacketCapacity];
  const std::uint32_t version = flow::load_shared(record.version) & ~1U;
  if (flow::replace_shared(record.version, version, version + 1)) {
    std::memcpy(record.packet, packet.data(), packet.size());
    record.size = packet.size();
    record.time_ns = time_ns;
    record.lease_id = lease_id;
    flow::store_shared(record.version, version + 2);
  }
}

}  // namespace blocknat::fastpath
