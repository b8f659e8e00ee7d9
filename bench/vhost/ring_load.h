// A closed loop of seven-packet TCP connections, between virtio devices on both sides of a
// forwarder.
#pragma once

#include <stop_token>

#include "base/time.h"
#include "packet/build.h"
#include "sim/standin/virtio/virtio_device.h"

namespace blocknat::bench {

struct Options {
  /// Has the socket `nic`, and `guests/guestN`.
  std::filesystem::path directory;
  std::uint32_t guest_count = 20;
  /// Of the forwarder, of the clients and of the servers each. The NIC has as many queues.
  std::uint32_t thread_count = 1;
  /// The TAP device for the frames that are not the load's, or empty.
  std::string tap_name;
};

inline constexpr std::size_t kPayloadSize = 64;

constexpr Ipv4Address get_guest_address(std::uint32_t guest_index) {
  return Ipv4Address(Ipv4Address(10, 0, 0, 5).get_value() + guest_index);
}

inline std::filesystem::path get_guest_socket(const Options& options, std::uint32_t guest_index) {
  return options.directory / "guests" / fmt::format("guest{}", guest_index);
}

/// Returns false unless `bytes` is a TCP packet with valid checksums, which `fields` then views.
bool read_segment(std::span<const std::uint8_t> bytes, TcpPacketFields& fields);

/// Answers each segment on the NIC as its server would, through the tunnel if it came that way.
Status run_servers(const Options& options, const std::stop_token& stop_token);

/// Keeps the guests' connections in flight for as many seconds as each line of standard input says,
/// and then prints their counts as a line of JSON.
Status run_clients(const Options& options);

/// Forwards between the same devices with blocknat-vhost's thread, and translates nothing.
Status run_plain_forwarder(const Options& options);

}  // namespace blocknat::bench
