// Takes batches of packets to their VMs. Each step of a lookup runs for a group of packets in turn,
// so that their cache misses overlap.

#include <algorithm>
#include <array>

#include "agent/nat/packet_rewrite.h"
#include "agent/nat/translator.h"

namespace blocknat::nat {
namespace {

constexpr std::size_t kGroupSize = 16;

struct Lookup {
  bool is_parsed() const { return status == ParseStatus::Ok; }

  ParsedPacket parsed;
  ParseStatus status = ParseStatus::Ok;
  /// The VM that most likely has the flow.
  Vm* vm = nullptr;
  const flow::Bucket* bucket = nullptr;
  flow::KeyHash hash{};
};

template <flow::Direction PacketDirection>
void prefetch_bucket(Lookup& lookup) {
  const FlowTables& tables = lookup.vm->get_tables();
  const std::span buckets = tables.get_current_buckets();
  if (buckets.empty()) {
    return;
  }
  lookup.hash =
      flow::compute_hash(make_key(PacketDirection, lookup.parsed), tables.get_state().hash_seed);
  lookup.bucket = &buckets[lookup.hash.get_bucket_index(buckets.size())];
  const std::uint32_t tag = lookup.hash.get_tag();
  if constexpr (PacketDirection == flow::Direction::Outbound) {
    __builtin_prefetch(&lookup.bucket->private_entries[tag % flow::kPrivateEntriesPerBucket]);
  } else {
    __builtin_prefetch(lookup.bucket->tags);
    __builtin_prefetch(&lookup.bucket->flows[tag % flow::kFlowsPerBucket]);
    __builtin_prefetch(&lookup.bucket->flows[(tag + 1) % flow::kFlowsPerBucket]);
  }
  __builtin_prefetch(tables.get_state().traffic);
}

/// Prefetches the flow that the private index most likely names.
void prefetch_outbound_flow(const Lookup& lookup) {
  const std::uint32_t tag = lookup.hash.get_tag();
  const auto load_entry = [&](std::uint32_t index) {
    return flow::load_shared(
        lookup.bucket->private_entries[index % flow::kPrivateEntriesPerBucket]);
  };
  const std::uint32_t first = load_entry(tag);
  const std::uint32_t second = load_entry(tag + 1);
  const std::uint32_t index =
      flow::get_flow_index(first >> flow::kFlowIndexBits == tag ? first : second);
  __builtin_prefetch(&lookup.vm->get_tables()
                          .get_current_buckets()[index / flow::kFlowsPerBucket]
                          .flows[index % flow::kFlowsPerBucket]);
}

/// Calls `find_vm`, and later `translate`, with each packet and its Lookup.
template <flow::Direction PacketDirection, typename Finder, typename Translate>
void process_batch(std::span<Packet> packets, Finder find_vm, Translate translate) {
  for (; !packets.empty(); packets = packets.subspan(std::min(packets.size(), kGroupSize))) {
    std::array<Lookup, kGroupSize> storage;
    const std::span lookups = std::span(storage).first(std::min(packets.size(), kGroupSize));
    for (std::size_t index = 0; index < lookups.size(); ++index) {
      packets[index].should_forward = false;
      packets[index].was_fragmented = false;
      find_vm(packets[index], lookups[index]);
      __builtin_prefetch(lookups[index].vm);
    }
    for (const Lookup& lookup : lookups) {
      if (lookup.vm != nullptr) {
        __builtin_prefetch(&lookup.vm->get_tables().get_state());
      }
    }
    for (Lookup& lookup : lookups) {
      if (lookup.vm != nullptr && lookup.is_parsed()) {
        prefetch_bucket<PacketDirection>(lookup);
      }
    }
    for (const Lookup& lookup : lookups) {
      if (PacketDirection == flow::Direction::Outbound && lookup.bucket != nullptr) {
        prefetch_outbound_flow(lookup);
      }
    }
    for (std::size_t index = 0; index < lookups.size(); ++index) {
      translate(packets[index], lookups[index]);
    }
  }
}

bool covers_endpoint(const LeaseConfig& lease, Endpoint endpoint) {
  return endpoint.address == lease.address &&
         static_cast<std::uint16_t>(endpoint.port - lease.first_port) < lease.port_count;
}

bool is_datagram(const ParsedPacket& parsed) {
  return parsed.kind == PacketKind::Udp || parsed.kind == PacketKind::EchoReply;
}

void translate_datagram(HostServices& host, LeaseTable& leases, Packet& packet,
                        const ParsedPacket& parsed) {
  ParsedPacket quoted;
  const bool is_error = parsed.kind == PacketKind::IcmpError;
  if (const ParseStatus status =
          is_error ? parse_quoted_packet(packet.get_bytes(), parsed, quoted) : ParseStatus::Ok;
      status != ParseStatus::Ok) {
    ++host.counters.parse_failures[status];
    return;
  }
  if (parsed.kind == PacketKind::EchoRequest) {
    host.count_drop(DropReason::Unsolicited);
    return;
  }
  const Endpoint endpoint = is_error ? quoted.source : parsed.destination;
  const Lease* const lease = leases.find_lease(packet.lease_id);
  if (lease == nullptr || !covers_endpoint(lease->config, endpoint)) {
    host.count_drop(DropReason::LeaseMismatch);
    return;
  }
  for (const Lease::Owner& owner : lease->owners) {
    if (owner.has_port(endpoint.port) &&
        (is_error ? owner.vm->translate_inbound_error(packet, parsed, quoted)
                  : owner.vm->translate_inbound(packet, parsed))) {
      return;
    }
  }
  host.count_drop(DropReason::Unsolicited);
  if (is_datagram(parsed)) {
    leases.record_unsolicited_packet(packet.lease_id, make_key(flow::Direction::Inbound, parsed));
  }
}

/// No fragment reaches a VM before the whole datagram has been matched to a flow.
void translate_fragment(HostServices& host, LeaseTable& leases, const Packet& fragment) {
  std::vector<std::uint8_t> datagram =
      host.reassemble_datagram(host.inbound_fragments, fragment.lease_id.get_value(), fragment);
  Packet packet{.data = datagram.data(),
                .lease_id = fragment.lease_id,
                .length = static_cast<std::uint32_t>(datagram.size())};
  if (ParsedPacket parsed;
      !datagram.empty() && host.parse_packet(packet, parsed) == ParseStatus::Ok) {
    translate_datagram(host, leases, packet, parsed);
  }
  if (packet.should_forward) {
    host.sink.send_to_vm(packet.port_handle, datagram);
  }
}

}  // namespace

std::size_t translate_outbound(std::span<Packet> packets, MonotonicTime current_time,
                               std::size_t max_new_flow_count) {
  std::size_t new_flow_count = 0;
  process_batch<flow::Direction::Outbound>(
      packets,
      [&](Packet& packet, Lookup& lookup) {
        HostServices& host = packet.translator->host_;
        host.advance_time(current_time);
        lookup.vm = packet.translator->vms_.find_vm(packet.vm_index);
        lookup.status = host.parse_packet(packet, lookup.parsed);
      },
      [&](Packet& packet, const Lookup& lookup) {
        if (lookup.vm == nullptr || !lookup.vm->has_guest()) [[unlikely]] {
          packet.translator->host_.counters.drops[DropReason::UnknownVm] += lookup.is_parsed();
        } else if (lookup.is_parsed()) {
          new_flow_count += lookup.vm->translate_outbound(packet, lookup.parsed,
                                                          new_flow_count >= max_new_flow_count);
        } else {
          lookup.vm->record_parse_failure(lookup.status);
          if (lookup.status == ParseStatus::UnsupportedProtocol) {
            lookup.vm->reject_protocol(packet, lookup.parsed);
          }
        }
      });
  return new_flow_count;
}

void translate_inbound(std::span<Packet> packets, MonotonicTime current_time) {
  process_batch<flow::Direction::Inbound>(
      packets,
      [&](Packet& packet, Lookup& lookup) {
        HostServices& host = packet.translator->host_;
        host.advance_time(current_time);
        lookup.status = host.parse_packet(packet, lookup.parsed);
        const Lease* const lease = packet.translator->leases_.find_lease(packet.lease_id);
        lookup.vm = lease != nullptr && !lease->owners.empty() ? lease->owners[0].vm : nullptr;
      },
      [&](Packet& packet, const Lookup& lookup) {
        Translator& translator = *packet.translator;
        if (lookup.is_parsed() && lookup.parsed.is_fragment) [[unlikely]] {
          translate_fragment(translator.host_, translator.leases_, packet);
        } else if (lookup.is_parsed()) {
          translate_datagram(translator.host_, translator.leases_, packet, lookup.parsed);
        }
      });
}

void Translator::record_discarded_packet(const Packet& packet, MonotonicTime current_time) {
  host_.advance_time(current_time);
  ParsedPacket parsed;
  const Lease* const lease = leases_.find_lease(packet.lease_id);
  if (lease == nullptr || parse_packet(packet.get_bytes(), parsed) != ParseStatus::Ok ||
      !is_datagram(parsed) || !covers_endpoint(lease->config, parsed.destination)) {
    return;
  }
  const bool has_record = std::ranges::any_of(lease->owners, [&](const Lease::Owner& owner) {
    const FlowTables& tables = owner.vm->get_tables();
    flow::Context context = tables.make_context();
    read_packet<flow::Direction::Inbound>(context, packet, parsed);
    const flow::Verdict verdict =
        flow::track_packet<flow::Direction::Inbound>(context, tables.get_state());
    if (verdict == flow::Verdict::Held) {
      owner.vm->record_held_packet(context);
    }
    return verdict != flow::Verdict::NoFlow && verdict != flow::Verdict::LeaseMismatch;
  });
  if (!has_record) {
    leases_.record_unsolicited_packet(packet.lease_id, make_key(flow::Direction::Inbound, parsed));
  }
}

}  // namespace blocknat::nat
