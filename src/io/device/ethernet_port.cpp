#include "io/device/ethernet_port.h"

#include <tuple>

#include "io/clock.h"
#include "io/socket.h"

namespace blocknat {
namespace {

constexpr int kArpBatchSize = 16;

struct __attribute__((packed)) ArpMessage {
  OffloadHeader offload;
  ArpFrame frame;
};

template <typename Value>
std::span<const std::uint8_t> view_bytes(const Value& value) {
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}

/// The sender of a request repeats it if it or its reply is lost.
void write_arp_frame(int descriptor, const ArpFrame& frame) {
  const ArpMessage message{.frame = frame};
  std::ignore = write(descriptor, &message, sizeof message);
}

}  // namespace

EthernetPort::EthernetPort(FileDescriptor packet_descriptor, FileDescriptor arp_descriptor,
                           const EthernetGateway& gateway)
    : DevicePort(std::move(packet_descriptor)),
      arp_descriptor_(std::move(arp_descriptor)),
      gateway_(gateway) {}

void EthernetPort::answer_arp_requests() {
  ArpMessage request{};
  for (int count = 0; count < kArpBatchSize &&
                      read(arp_descriptor_.get(), &request, sizeof request) == sizeof request;
       ++count) {
    answer_arp_request(arp_descriptor_.get(), view_bytes(request.frame));
  }
}

void EthernetPort::send_arp_frame(const ArpFrame& frame) {
  write_arp_frame(arp_descriptor_.is_valid() ? get_arp_descriptor() : get_descriptor(), frame);
}

std::uint64_t EthernetPort::query_overflow_count() const {
  return query_socket_memory(get_descriptor(), SK_MEMINFO_DROPS, /*fallback=*/0) +
         query_socket_memory(get_arp_descriptor(), SK_MEMINFO_DROPS, /*fallback=*/0);
}

std::span<const std::uint8_t> EthernetPort::get_link_header() const {
  return view_bytes(gateway_.get_outgoing_header());
}

bool EthernetPort::accept_frame(std::span<const std::uint8_t> frame) {
  if (gateway_.accept_ipv4_frame(frame)) [[likely]] {
    return true;
  }
  answer_arp_request(get_descriptor(), frame);
  return false;
}

void EthernetPort::answer_arp_request(int descriptor, std::span<const std::uint8_t> frame) {
  if (const std::optional<ArpFrame> reply = gateway_.answer_arp_request(frame)) {
    write_arp_frame(descriptor, *reply);
  } else if (gateway_.is_undeclared_request(frame)) {
    undeclared_request_time_ = get_monotonic_time();
  }
}

}  // namespace blocknat
