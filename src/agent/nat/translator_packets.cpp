// Takes batches of packets to their VMs. Each step of a lookup runs for a group of packets in turn,
// so that their cache misses overlap.

#include <algorithm>
#include <array>

#include "agent/nat/flow_prefetch.h"
#include "agent/nat/short_path.h"
#include "agent/nat/translator.h"

namespace blocknat::nat {
namespace {

constexpr flow::Direction kOutbound = flow::Direction::Outbound;
constexpr flow::Direction kInbound = flow::Direction::Inbound;
constexpr std::size_t kGroupSize = 64;

/// The stages assign each member before they read it.
struct Lookup {
  Lookup() {}  // NOLINT(modernize-use-equals-default): that would initialize the members.
  bool is_parsed() const { return status == ParseStatus::Ok; }

  union {
    ParsedPacket parsed;
  };
  ParseStatus status;
  /// The VM that most likely has the flow, or null.
  Vm* vm;
  FlowLookup flow;
  /// Null unless the packet probably opens a flow.
  const PortHint* hint;
};

bool is_syn(const Packet& packet, const ParsedPacket& parsed) {
  return parsed.kind == PacketKind::Tcp && !parsed.is_fragment &&
         (view_header<TcpHeader>(packet.data + parsed.ip_header_length).flags & kTcpSyn) != 0;
}

[[gnu::always_inline]] inline void prefetch_translators(std::span<const Packet> packets) {
  // A group whose ends have one translator probably has no other.
  if (packets.front().translator != packets.back().translator) {
    for (const Packet& packet : packets) {
      packet.translator->prefetch_members();
    }
  }
}

/// Finds the record of each packet in `lookups`, or prefetches its first port.
template <flow::Direction PacketDirection>
[[gnu::always_inline]] inline void prefetch_flows(const Packet* packet, std::span<Lookup> lookups,
                                                  NewFlowPrefetcher* prefetchers, auto get_host) {
  for (const Lookup& lookup : lookups) {
    if (lookup.vm != nullptr) [[likely]] {
      prefetch_state(lookup.vm->get_tables().get_view());
    }
  }
  for (Lookup& lookup : lookups) {
    if (lookup.vm != nullptr && lookup.is_parsed()) [[likely]] {
      prefetch_bucket<PacketDirection>(lookup.vm->get_tables().get_view(),
                                       make_key(PacketDirection, lookup.parsed), lookup.flow);
    } else {
      lookup.flow = {};
    }
  }
  std::size_t new_flow_count = 0;
  for (Lookup& lookup : lookups) {
    const Packet& current = *packet++;
    lookup.hint = nullptr;
    if (lookup.flow.bucket == nullptr) [[unlikely]] {
      continue;
    }
    if (PacketDirection == kInbound || !is_syn(current, lookup.parsed)) {
      prefetch_record<PacketDirection>(lookup.flow);
    }
    if (PacketDirection == kOutbound && lookup.flow.record == nullptr) {
      NewFlowPrefetcher& prefetcher = prefetchers[new_flow_count++];
      prefetcher.prefetch_destination(lookup.vm->get_tables().get_view(),
                                      make_key(kOutbound, lookup.parsed), lookup.flow,
                                      static_cast<std::uint32_t>(get_host(current).random()));
      lookup.hint = &prefetcher.get_hint();
    }
  }
  for (NewFlowPrefetcher& prefetcher : std::span(prefetchers, new_flow_count)) {
    prefetcher.prefetch_range();
  }
  for (NewFlowPrefetcher& prefetcher : std::span(prefetchers, new_flow_count)) {
    prefetcher.prefetch_tuple();
  }
  for (const NewFlowPrefetcher& prefetcher : std::span(prefetchers, new_flow_count)) {
    prefetcher.prefetch_record();
  }
  for (const Lookup& lookup : lookups) {
    if (lookup.flow.record != nullptr) {
      prefetch_flow_end(lookup.vm->get_tables().get_view(), *lookup.flow.record);
    }
  }
}

/// For each packet, calls `get_host`, `prefetch_vm` and `find_vm`, and later `translate` unless the
/// short path has translated it.
template <flow::Direction PacketDirection>
[[gnu::always_inline]] inline void process_batch(std::span<Packet> packets,
                                                 MonotonicTime current_time, auto get_host,
                                                 auto prefetch_vm, auto find_vm, auto translate) {
  std::array<Lookup, kGroupSize> storage;
  std::array<NewFlowPrefetcher, kGroupSize> prefetchers;
  while (!packets.empty()) {
    const std::span lookups = std::span(storage).first(std::min(packets.size(), kGroupSize));
    prefetch_translators(packets.first(lookups.size()));
    for (Packet* packet = packets.data(); Lookup & lookup : lookups) {
      HostServices& host = get_host(*packet);
      host.advance_time(current_time);
      packet->should_forward = false;
      packet->was_fragmented = false;
      lookup.status = host.parse_packet(*packet, lookup.parsed);
      prefetch_vm(*packet++);
    }
    for (const Packet* packet = packets.data(); Lookup & lookup : lookups) {
      lookup.vm = find_vm(*packet++, lookup);
      __builtin_prefetch(lookup.vm);
    }
    prefetch_flows<PacketDirection>(packets.data(), lookups, prefetchers.data(), get_host);
    for (Packet* packet = packets.data(); const Lookup& lookup : lookups) {
      if (lookup.flow.record == nullptr ||
          !try_short_path<PacketDirection>(get_host(*packet), *lookup.vm, *lookup.flow.record,
                                           *packet, lookup.parsed)) {
        translate(*packet, lookup);
      }
      ++packet;
    }
    packets = packets.subspan(lookups.size());
  }
}

/// Searches for the record of a reply whose tag another flow has too, or whose table is moving. The
/// general path would first load the lease, which nothing has prefetched.
[[gnu::noinline]] bool retry_short_path(HostServices& host, Packet& packet, const Lookup& lookup) {
  if (lookup.vm == nullptr) {
    return false;
  }
  const FlowTables& tables = lookup.vm->get_tables();
  flow::Context context{.view = &tables.get_view(), .key = make_key(kInbound, lookup.parsed)};
  if (!flow::find_flow<kInbound>(context, tables.get_state())) {
    return false;
  }
  flow::Flow* const record = flow::find_record(context, context.slot);
  return record != lookup.flow.record &&
         try_short_path<kInbound>(host, *lookup.vm, *record, packet, lookup.parsed);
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
    if (owner.has_port(endpoint.port) && !owner.vm->is_frozen() &&
        (is_error ? owner.vm->translate_inbound_error(packet, parsed, quoted)
                  : owner.vm->translate_inbound(packet, parsed))) {
      return;
    }
  }
  host.count_drop(DropReason::Unsolicited);
  if (is_datagram(parsed)) {
    leases.record_unsolicited_packet(packet.lease_id, make_key(kInbound, parsed));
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

std::size_t translate_outbound(std::span<Packet> packets, MonotonicTime current_time) {
  std::size_t new_flow_count = 0;
  process_batch<kOutbound>(
      packets, current_time,
      [](const Packet& packet) -> HostServices& { return packet.translator->host_; },
      [](const Packet& packet) { packet.translator->vms_.prefetch_vm(packet.vm_index); },
      [](const Packet& packet, const Lookup& /*lookup*/) {
        return packet.translator->vms_.find_vm(packet.vm_index);
      },
      [&](Packet& packet, const Lookup& lookup) {
        if (lookup.vm == nullptr || !lookup.vm->has_guest() || lookup.vm->is_frozen())
            [[unlikely]] {
          packet.translator->host_.counters.drops[DropReason::UnknownVm] += lookup.is_parsed();
        } else if (lookup.is_parsed()) {
          const bool has_opened =
              lookup.hint != nullptr && try_short_open(packet.translator->host_, *lookup.vm,
                                                       *lookup.hint, packet, lookup.parsed);
          new_flow_count +=
              has_opened || lookup.vm->translate_outbound(packet, lookup.parsed, lookup.hint);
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
  process_batch<kInbound>(
      packets, current_time,
      [](const Packet& packet) -> HostServices& { return packet.translator->host_; },
      [](const Packet& packet) { packet.translator->leases_.prefetch_owner(packet.lease_id); },
      [](const Packet& packet, const Lookup& lookup) {
        return lookup.is_parsed() ? packet.translator->leases_.find_owner(
                                        packet.lease_id, lookup.parsed.destination.port)
                                  : nullptr;
      },
      [&](Packet& packet, const Lookup& lookup) {
        Translator& translator = *packet.translator;
        if (lookup.is_parsed() && lookup.parsed.is_fragment) [[unlikely]] {
          translate_fragment(translator.host_, translator.leases_, packet);
        } else if (lookup.is_parsed() && !retry_short_path(translator.host_, packet, lookup)) {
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
    read_packet<kInbound>(context, packet, parsed);
    const flow::Verdict verdict = flow::track_packet<kInbound>(context, tables.get_state());
    if (verdict == flow::Verdict::Held) {
      owner.vm->record_held_packet(context);
    }
    return verdict != flow::Verdict::NoFlow && verdict != flow::Verdict::LeaseMismatch;
  });
  if (!has_record) {
    leases_.record_unsolicited_packet(packet.lease_id, make_key(kInbound, parsed));
  }
}

}  // namespace blocknat::nat
