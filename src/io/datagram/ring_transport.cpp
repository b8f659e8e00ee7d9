#include "io/datagram/ring_transport.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace blocknat {
namespace {

constexpr std::size_t kLargeDatagramSize = 2048;
constexpr std::size_t kMaxPeerCount = 1024;
/// A reader that leaves a datagram unread for this long may have exited.
constexpr Duration kReaderCheckDelay = 10ms;

/// In host byte order, since only a peer on the same machine can use it.
struct WakeUp {
  /// Includes the format version of the datagram and the ring. No link record starts with 0xff.
  static constexpr std::array<std::uint8_t, 8> kMagic = {0xff, 'r', 'i', 'n', 'g', 0, 0, 1};

  std::array<std::uint8_t, 8> magic = kMagic;
  RingHandle handle;
};

}  // namespace

RingTransport::RingTransport(DatagramHandler send_to_socket)
    : send_to_socket_(std::move(send_to_socket)),
      read_buffer_(std::make_unique_for_overwrite<ReadBuffer>()) {}

RingTransport::WriteResult RingTransport::write_datagram(const Datagram& datagram,
                                                         MonotonicTime current_time) {
  const bool is_large = datagram.bytes.size() >= kLargeDatagramSize;
  const auto entry = is_large && writers_.size() < kMaxPeerCount
                         ? writers_.try_emplace(datagram.peer).first
                         : writers_.find(datagram.peer);
  if (entry == writers_.end()) {
    return WriteResult::NoRing;
  }
  std::optional<DatagramRing>& ring = entry->second.ring;
  if (ring && ring->get_oldest_time() < current_time - kReaderCheckDelay && !ring->has_peer()) {
    ring.reset();
  }
  if (ring && ring->was_attached()) {
    const bool is_written = ring->write_datagram(datagram.bytes, current_time);
    if (ring->is_reader_waiting()) {
      send_wake_up(datagram.peer, ring->get_handle());
    }
    return is_written ? WriteResult::Written : WriteResult::RingFull;
  }
  if (is_large && ++entry->second.large_datagram_count == kOfferThreshold) {
    entry->second.large_datagram_count = 0;
    if (!ring) {
      ring = DatagramRing::create();
    }
    if (ring) {
      send_wake_up(datagram.peer, ring->get_handle());
    }
  }
  return WriteResult::NoRing;
}

void RingTransport::send_wake_up(Endpoint peer, RingHandle handle) {
  auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(WakeUp)>>(WakeUp{.handle = handle});
  send_to_socket_({peer, bytes});
}

bool RingTransport::handle_wake_up(const Datagram& datagram) {
  if (datagram.bytes.size() != sizeof(WakeUp) ||
      !std::ranges::equal(datagram.bytes.first(WakeUp::kMagic.size()), WakeUp::kMagic)) {
    return false;
  }
  WakeUp wake_up;
  std::memcpy(&wake_up, datagram.bytes.data(), sizeof wake_up);
  if (std::ranges::none_of(readers_, [&](const Reader& reader) {
        return reader.ring.get_handle() == wake_up.handle;
      })) {
    if (std::optional<DatagramRing> ring =
            readers_.size() < kMaxPeerCount ? DatagramRing::attach(wake_up.handle) : std::nullopt) {
      std::erase_if(readers_, [](const Reader& reader) { return !reader.ring.has_peer(); });
      readers_.push_back({datagram.peer, *std::move(ring)});
      set_polling(true);
    }
  }
  return true;
}

void RingTransport::read_datagrams(MonotonicTime current_time, const DatagramHandler& handler) {
  if (is_polling_ && current_time > polling_end_time_) {
    set_polling(false);
  }
  std::span<std::uint8_t> buffer(*read_buffer_);
  std::size_t empty_count = 0;
  while (empty_count < readers_.size() && buffer.size() >= kMaxDatagramSize) {
    auto& [peer, ring] = readers_[next_reader_index_++ % readers_.size()];
    if (ring.get_oldest_time() == kNoDeadline) {
      ++empty_count;
      continue;
    }
    empty_count = 0;
    const std::span bytes = ring.read_datagram(buffer);
    buffer = buffer.subspan(bytes.size());
    handler({peer, bytes});
  }
  has_backlog_ = empty_count < readers_.size();
  if (buffer.size() < read_buffer_->size()) {
    polling_end_time_ = current_time + kPollingPeriod;
    if (!is_polling_) {
      set_polling(true);
    }
  }
}

std::size_t RingTransport::discard_datagrams(MonotonicTime oldest_time) {
  std::size_t discarded_count = 0;
  for (Reader& reader : readers_) {
    for (; reader.ring.get_oldest_time() < oldest_time; ++discarded_count) {
      reader.ring.read_datagram({});
    }
  }
  return discarded_count;
}

void RingTransport::set_polling(bool is_polling) {
  is_polling_ = is_polling;
  for (Reader& reader : readers_) {
    reader.ring.set_reader_waiting(!is_polling);
  }
}

}  // namespace blocknat
