// The stand-in link, which replaces a network device with UDP: VM to agent, and border to router.
// A datagram is a sequence of records, each an 8-byte header and a payload:
//   u8 version, u8 kind, u16 payload size, u32 port number (network byte order)
#pragma once

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/time.h"
#include "protocol/bundler.h"

namespace blocknat::link {

inline constexpr std::uint8_t kVersion = 1;
inline constexpr std::size_t kRecordHeaderSize = 8;

/// A border sends a Hello to each router endpoint at this interval and when its state changes.
/// The router answers each with a Hello in state Up. Either side declares the other down after
/// kHelloTimeout without one.
inline constexpr Duration kHelloInterval = 20ms;
inline constexpr Duration kHelloTimeout = 300ms;
/// After this long without a Hello, the router uses a border only if no other one is current. A
/// false alarm therefore loses no packet.
inline constexpr Duration kHelloSuspicionTimeout = 70ms;

enum class RecordKind : std::uint8_t {
  /// The payload is an IPv4 packet. The port number names the VM; it is 0 on a border's uplink.
  Packet = 1,
  /// No payload. The port number field holds an index of kHelloStatesByCode.
  Hello = 2,
};

/// In ascending order of priority. The router uses the borders with the highest state above Down.
enum class HelloState : std::uint8_t {
  /// Route nothing to this border.
  Down,
  /// It reaches no host, no controller and no majority of the borders.
  Disconnected,
  /// It cannot reach most hosts, and another border may.
  PartiallyConnected,
  /// It can deliver, but is drained or degraded.
  PreferOthers,
  Up,
};

inline constexpr std::array kHelloStatesByCode{HelloState::Down, HelloState::PreferOthers,
                                               HelloState::Up, HelloState::PartiallyConnected,
                                               HelloState::Disconnected};
/// The states in which a border gets traffic, in descending order of priority.
inline constexpr std::array kRoutedHelloStates{HelloState::Up, HelloState::PreferOthers,
                                               HelloState::PartiallyConnected,
                                               HelloState::Disconnected};
/// The names in a border's /status, indexed by HelloState.
inline constexpr auto kHelloStateNames = std::to_array<std::string_view>(
    {"down", "disconnected", "partially_connected", "prefer_others", "up"});

struct Record {
  RecordKind kind = RecordKind::Packet;
  std::uint32_t port_number = 0;
  std::span<std::uint8_t> packet;

  /// For Hello records. An unknown state counts as Down.
  HelloState get_hello_state() const {
    return port_number < kHelloStatesByCode.size() ? kHelloStatesByCode[port_number]
                                                   : HelloState::Down;
  }
};

/// Writes a record header at `record` and returns the start of its payload.
inline std::uint8_t* write_header(std::uint8_t* record, RecordKind kind, std::uint32_t port_number,
                                  std::size_t payload_size) {
  boost::endian::store_big_u64(record, std::uint64_t{kVersion} << 56U |
                                           static_cast<std::uint64_t>(kind) << 48U |
                                           payload_size << 32U | port_number);
  return record + kRecordHeaderSize;
}

/// Appends a Packet record and returns its `packet_size` bytes for the caller to fill.
inline std::uint8_t* append_packet(Bundler& bundler, Endpoint destination,
                                   std::uint32_t port_number, std::size_t packet_size) {
  return write_header(bundler.append(destination, kRecordHeaderSize + packet_size),
                      RecordKind::Packet, port_number, packet_size);
}

inline void append_hello(Bundler& bundler, Endpoint destination, HelloState state) {
  const auto code = std::ranges::find(kHelloStatesByCode, state) - kHelloStatesByCode.begin();
  write_header(bundler.append(destination, kRecordHeaderSize), RecordKind::Hello,
               static_cast<std::uint32_t>(code), 0);
}

/// Iterates over the records of a datagram: `for (Record record; reader.read_record(record);)`.
/// Callers skip records of unknown kinds.
class RecordReader {
 public:
  explicit RecordReader(std::span<std::uint8_t> datagram) : remaining_(datagram) {}

  /// Returns false at the end of the datagram or at the first malformed record.
  bool read_record(Record& record) {
    if (remaining_.size() < kRecordHeaderSize) {
      return false;
    }
    const std::uint64_t header = boost::endian::load_big_u64(remaining_.data());
    const std::size_t payload_size = static_cast<std::uint16_t>(header >> 32U);
    if (header >> 56U != kVersion || payload_size > remaining_.size() - kRecordHeaderSize) {
      return false;
    }
    record = {static_cast<RecordKind>(header >> 48U), static_cast<std::uint32_t>(header),
              remaining_.subspan(kRecordHeaderSize, payload_size)};
    remaining_ = remaining_.subspan(kRecordHeaderSize + payload_size);
    return true;
  }

  /// After read_record has returned false: whether it stopped at a malformed record.
  bool is_malformed() const { return !remaining_.empty(); }

 private:
  std::span<std::uint8_t> remaining_;
};

}  // namespace blocknat::link
