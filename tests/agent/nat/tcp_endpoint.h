#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"
#include "packet/headers.h"

namespace blocknat::nat {

/// Sequence numbers are offsets from the initial ones: the SYN is 0, and the FIN follows the data.
struct RelativeSegment {
  std::uint32_t start = 0;
  std::uint32_t end = 0;
  std::uint32_t acknowledgment = 0;
  std::uint8_t flags = 0;

  std::uint32_t get_payload_length() const {
    return end - start - ((flags & (kTcpSyn | kTcpFin)) != 0);
  }
};

/// A model of one end of a TCP connection: cumulative acknowledgments, go-back-N retransmission
/// with exponential backoff, and a close of each direction by itself. It never sends a reset.
class TcpEndpoint {
 public:
  static constexpr std::uint32_t kSegmentSize = 1400;
  static constexpr std::uint32_t kWindow = 8192;

  /// The endpoint sends `byte_count` bytes, and its FIN no earlier than `close_time`.
  TcpEndpoint(bool is_client, std::uint32_t byte_count, MonotonicTime close_time)
      : is_client_(is_client), fin_offset_(1 + byte_count), close_time_(close_time) {}

  /// Returns true if `segment` has data or an acknowledgment that this endpoint still lacks.
  bool needs_segment(const RelativeSegment& segment) const {
    return (segment.start <= received_ && segment.end > received_) ||
           (received_ != 0 && segment.acknowledgment > acknowledged_);
  }

  void receive_segment(const RelativeSegment& segment, MonotonicTime current_time) {
    if (segment.start <= received_ && segment.end > received_) {
      received_ = segment.end;
      has_received_fin_ = segment.flags & kTcpFin;
    }
    if (received_ == 0) {
      return;
    }
    must_acknowledge_ |= segment.end != segment.start;
    if (segment.acknowledgment > acknowledged_) {
      acknowledged_ = segment.acknowledgment;
      sent_ = std::max(sent_, acknowledged_);
      retransmission_timeout_ = kMinTimeout;
      retransmission_time_ = sent_ == acknowledged_ ? kNoDeadline : current_time + kMinTimeout;
    }
  }

  std::vector<RelativeSegment> take_due_segments(MonotonicTime current_time) {
    if (current_time >= retransmission_time_) {
      sent_ = acknowledged_;
      retransmission_timeout_ = std::min(2 * retransmission_timeout_, kMaxTimeout);
      retransmission_time_ = kNoDeadline;
    }
    is_closed_ |= current_time >= close_time_;
    std::vector<RelativeSegment> segments;
    while (sent_ < get_send_limit()) {
      sent_ =
          segments.emplace_back(make_segment(std::min(sent_ + kSegmentSize, get_send_limit()))).end;
      retransmission_time_ = std::min(retransmission_time_, current_time + retransmission_timeout_);
    }
    if (std::exchange(must_acknowledge_, false) && segments.empty() && acknowledged_ != 0) {
      segments.push_back(make_segment(sent_));
    }
    return segments;
  }

  MonotonicTime get_next_deadline() const {
    return std::min(retransmission_time_, is_closed_ ? kNoDeadline : close_time_);
  }
  bool has_received_fin() const { return has_received_fin_; }
  bool is_finished() const { return has_received_fin_ && acknowledged_ > fin_offset_; }

 private:
  static constexpr Duration kMinTimeout = 200ms;
  static constexpr Duration kMaxTimeout = 120s;

  std::uint32_t get_send_limit() const {
    if (acknowledged_ == 0) {
      return is_client_ || received_ != 0 ? 1 : 0;
    }
    return std::min(fin_offset_ + is_closed_, acknowledged_ + kWindow);
  }

  RelativeSegment make_segment(std::uint32_t end) const {
    const int flags = (sent_ == 0 ? kTcpSyn : 0) | (received_ != 0 ? kTcpAck : 0) |
                      (sent_ <= fin_offset_ && end > fin_offset_ ? kTcpFin : 0);
    return {sent_, end, received_, static_cast<std::uint8_t>(flags)};
  }

  bool is_client_;
  std::uint32_t fin_offset_;
  MonotonicTime close_time_;
  std::uint32_t sent_ = 0;
  std::uint32_t acknowledged_ = 0;
  std::uint32_t received_ = 0;
  bool is_closed_ = false;
  bool has_received_fin_ = false;
  bool must_acknowledge_ = false;
  Duration retransmission_timeout_ = kMinTimeout;
  MonotonicTime retransmission_time_ = kNoDeadline;
};

}  // namespace blocknat::nat
