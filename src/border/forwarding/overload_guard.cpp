#include "border/forwarding/overload_guard.h"

#include <algorithm>
#include <utility>

#include "packet/parse.h"

namespace blocknat::border {
namespace {

constexpr std::uint16_t kDnsPort = 53;

/// Returns the sender of a SYN or a DNS query, and nothing for any other frame.
std::optional<std::uint64_t> find_first_packet_sender(tunnel::Frame frame) {
  ParsedPacket parsed;
  if (frame.get_kind() != tunnel::FrameKind::Data ||
      parse_packet(frame.get_packet(), parsed) != ParseStatus::Ok || parsed.is_fragment) {
    return std::nullopt;
  }
  const std::uint8_t* const transport = frame.get_packet().data() + parsed.ip_header_length;
  const bool is_first_packet =
      parsed.kind == PacketKind::Tcp
          ? (view_header<TcpHeader>(transport).flags & (kTcpSyn | kTcpAck)) == kTcpSyn
          : parsed.kind == PacketKind::Udp && parsed.destination.port == kDnsPort;
  const std::uint64_t host_bits = std::uint64_t{frame.get_host_id().get_value()} << 32U;
  return is_first_packet ? std::optional(host_bits | parsed.source.address.get_value())
                         : std::nullopt;
}

}  // namespace

void OverloadGuard::handle_backlog(const congestion::QueueMonitor::Read& read) {
  read_time_ = read.end_time;
  const bool is_lasting = monitor_.get_backlog_duration() >= kDropGracePeriod;
  is_dropping_ = is_lasting && (read.has_backlog || read.is_slow());
  if (is_lasting && !limits_.forwards_mostly_in_kernel()) {
    limits_.record_backlog(read_time_);
  }
}

std::uint64_t OverloadGuard::count_packets() const {
  std::uint64_t packet_count =
      counters_.outbound_packets.get_value() + counters_.inbound_packets.get_value();
  for (const SingleWriterCounter& drops : counters_.drops) {
    packet_count += drops.get_value();
  }
  return packet_count;
}

bool OverloadGuard::would_drops_help() const {
  return static_cast<double>(first_packet_count_ - previous_totals_.first_packet_count) *
             congestion::FlowRateController::kMaxPacketsPerFlow >=
         static_cast<double>(count_packets() - previous_totals_.packet_count);
}

std::span<std::uint8_t> OverloadGuard::drop_first_packets(std::span<std::uint8_t> datagram) {
  const bool may_drop = is_dropping_ && would_drops_help();
  std::size_t kept_size = 0;
  std::size_t read_size = 0;
  const auto keep_bytes = [&](std::span<const std::uint8_t> bytes) {
    if (kept_size != read_size) {
      std::ranges::copy(bytes, datagram.data() + kept_size);
    }
    kept_size += bytes.size();
  };
  tunnel::FrameReader reader(datagram);
  for (tunnel::Frame frame; reader.read_frame(frame); read_size += frame.get_bytes().size()) {
    const std::optional<std::uint64_t> sender = find_first_packet_sender(frame);
    first_packet_count_ += sender ? 1 : 0;
    if (sender && senders_.record_packet(*sender, read_time_) && may_drop) {
      counters_.count_drop(DropReason::FirstPacketOverload);
      monitor_.record_drop(read_time_);
    } else {
      keep_bytes(frame.get_bytes());
    }
  }
  keep_bytes(datagram.subspan(read_size));  // The forwarder counts a malformed frame.
  return datagram.first(kept_size);
}

void OverloadGuard::take_sample(MonotonicTime current_time) {
  Totals totals{
      .outbound_count = counters_.outbound_packets.get_value(),
      .packet_count = count_packets(),
      .first_packet_count = first_packet_count_,
      .first_packet_drop_count = counters_.get_drop_count(DropReason::FirstPacketOverload),
      .time = current_time};
  for (const auto reason : {DropReason::Overload, DropReason::Stall, DropReason::QueueOverflow}) {
    totals.overload_drop_count += counters_.get_drop_count(reason);
  }
  previous_totals_ = std::exchange(totals_, totals);
  const Totals& previous = previous_totals_;
  if (totals.overload_drop_count != previous.overload_drop_count) {
    monitor_.record_drop(current_time);
  }
  const double scale = static_cast<double>(worker_.count) / to_seconds(totals.time - previous.time);
  const auto get_rate = [&](std::uint64_t Totals::* count) {
    return scale * static_cast<double>(totals.*count - previous.*count);
  };
  congestion::Pressure pressure = monitor_.take_sample(current_time);
  // First packets are counted only during a backlog.
  pressure.loss_fraction = pressure.backlog_fraction * get_rate(&Totals::first_packet_drop_count) /
                           std::max(get_rate(&Totals::first_packet_count), 1.0);
  limits_.record_sample(
      worker_.index,
      {.pressure = limits_.forwards_mostly_in_kernel() ? congestion::Pressure{} : pressure,
       .packet_rate = get_rate(&Totals::packet_count),
       .outbound_packet_rate = get_rate(&Totals::outbound_count)},
      current_time);
}

}  // namespace blocknat::border
