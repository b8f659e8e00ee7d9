#include "agent/overload/syn_filter.h"

#include <cstring>

#include "agent/flow/tcp_state_machine.h"
#include "protocol/link.h"

namespace blocknat::agent {
namespace {

bool is_syn_packet(std::span<const std::uint8_t> packet) {
  if (packet.size() < sizeof(Ipv4Header) + sizeof(TcpHeader)) {
    return false;
  }
  const auto& ip = view_header<Ipv4Header>(packet.data());
  return ip.version_and_length == kIpv4WithoutOptions && ip.protocol == IpProtocol::Tcp &&
         !ip.is_fragment() &&
         flow::is_initial_syn(view_header<TcpHeader>(packet.data() + sizeof ip).flags);
}

}  // namespace

std::size_t SynFilter::remove_syns(Datagram& datagram, Duration queue_delay,
                                   MonotonicTime current_time) {
  heavy_drop_counts_.clear();
  const auto is_too_late = [&](std::uint32_t port_number) {
    const bool is_heavy =
        senders_.record_packet(hash_value(datagram.peer) + port_number, current_time);
    if (is_heavy && queue_delay > kMaxHeavyDelay) {
      ++heavy_drop_counts_[port_number];
      return true;
    }
    return queue_delay > kMaxDelay && senders_.get_light_fraction() > kMaxSparedFraction;
  };
  std::span<std::uint8_t>& bytes = datagram.bytes;
  std::size_t syn_count = 0;
  std::size_t read_size = 0;
  std::size_t kept_size = 0;
  const auto keep_bytes = [&](std::size_t size) {
    std::memmove(bytes.data() + kept_size, bytes.data() + read_size, size);
    kept_size += size;
  };
  link::RecordReader reader(bytes);
  for (link::Record record; reader.read_record(record);) {
    const std::size_t record_size = link::kRecordHeaderSize + record.packet.size();
    if (record.kind == link::RecordKind::Packet && is_syn_packet(record.packet) &&
        is_too_late(record.port_number)) {
      ++syn_count;
    } else {
      keep_bytes(record_size);
    }
    read_size += record_size;
  }
  if (reader.is_malformed()) {
    keep_bytes(bytes.size() - read_size);
  }
  bytes = bytes.first(kept_size);
  return syn_count;
}

}  // namespace blocknat::agent
