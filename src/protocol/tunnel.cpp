#include "protocol/tunnel.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>

namespace blocknat::tunnel {
namespace {

constexpr std::uint32_t kForwardingFlag = 1;
constexpr std::uint32_t kPrefersOthersFlag = 2;
constexpr std::uint32_t kLoopsAddressProbesFlag = 4;
constexpr std::uint32_t kDrainedFlag = 8;
constexpr std::uint32_t kUplinkIdleFlag = 16;
constexpr std::uint32_t kUplinkOutageFlag = 32;
constexpr std::uint32_t kLacksRouterHopFlag = 64;
constexpr std::uint32_t kCongestedFlag = 1024;
/// Release 0.2.0 also uses the flags 128, 256 and 512, and the high half in an AddressProbe.
/// The UplinkHistory of a ProbeReply or an UplinkReport has the two highest bits.
constexpr std::uint32_t kUplinkHistoryShift = 30;

/// The layout of every control frame.
struct ControlFrame {
  boost::endian::big_uint64_t geneve = __builtin_bswap64(ControlHeader::kGeneve);
  boost::endian::big_uint16_t option_class = kOptionClass;
  FrameKind kind = FrameKind::Probe;
  std::uint8_t option_word_count = ControlHeader::kOptionWordCount;
  boost::endian::big_uint32_t host_id = 0;
  /// The incarnation of a Probe, the membership digest and border ID of a ProbeReply, the lease ID
  /// of a Fenced, the border address of a PathCheck or BorderNotice, the address and ID of a
  /// BorderMember, a token, or the rate or limit of light VMs.
  boost::endian::big_uint64_t identifier = 0;
  /// The sequence of a Probe or ProbeReply, the lifetime of a BorderNotice in milliseconds, the
  /// address in an AddressProbe or EgressPermit, a witness clock, the count of an EgressRequest,
  /// the count and port of a BorderMember, a highest rate or a limit, or kKernelEchoArgument.
  boost::endian::big_uint32_t argument = 0;
  /// In a WitnessReply, the contact age in milliseconds. In a Probe, the revision hash. In a
  /// FlowRateReport, the total rate.
  boost::endian::big_uint32_t flags = 0;
  boost::endian::big_uint64_t revision_epoch = 0;
  boost::endian::big_uint64_t revision_sequence = 0;

  LogPosition get_revision() const { return {revision_epoch, revision_sequence}; }
  UplinkHistory get_uplink_history() const {
    return static_cast<UplinkHistory>(flags >> kUplinkHistoryShift);
  }
};
static_assert(sizeof(ControlFrame) == kControlFrameSize);

void append_frame(Bundler& bundler, Endpoint destination, LogPosition revision,
                  ControlFrame frame) {
  frame.revision_epoch = revision.epoch;
  frame.revision_sequence = revision.sequence;
  std::memcpy(bundler.append(destination, sizeof frame), &frame, sizeof frame);
}

std::uint32_t to_flags(UplinkHistory history) {
  return static_cast<std::uint32_t>(history) << kUplinkHistoryShift;
}

ControlFrame load_frame(std::span<const std::uint8_t> bytes) {
  ControlFrame frame;
  std::memcpy(&frame, bytes.data(), sizeof frame);
  return frame;
}

}  // namespace

void append_control(Bundler& bundler, Endpoint destination, const Probe& probe) {
  append_frame(bundler, destination, probe.revision,
               {.kind = FrameKind::Probe,
                .host_id = probe.host_id.get_value(),
                .identifier = probe.incarnation,
                .argument = probe.sequence,
                .flags = probe.revision_hash});
}

void append_control(Bundler& bundler, Endpoint destination, const ProbeReply& reply) {
  append_frame(
      bundler, destination, reply.revision,
      {.kind = FrameKind::ProbeReply,
       .host_id = reply.host_id.get_value(),
       .identifier = std::uint64_t{reply.membership_digest} << 32U | reply.border_id.get_value(),
       .argument = reply.sequence,
       .flags = (reply.is_forwarding ? kForwardingFlag : 0) |
                (reply.prefers_others ? kPrefersOthersFlag : 0) |
                (reply.loops_address_probes ? kLoopsAddressProbesFlag : 0) |
                (reply.is_uplink_idle ? kUplinkIdleFlag : 0) |
                (reply.suspects_uplink_outage ? kUplinkOutageFlag : 0) |
                (reply.lacks_router_hop ? kLacksRouterHopFlag : 0) |
                (reply.is_congested ? kCongestedFlag : 0) | to_flags(reply.uplink_history)});
}

void append_control(Bundler& bundler, Endpoint destination, const Fenced& fenced) {
  append_frame(bundler, destination, fenced.revision,
               {.kind = FrameKind::Fenced,
                .host_id = fenced.host_id.get_value(),
                .identifier = fenced.lease_id.get_value()});
}

void append_control(Bundler& bundler, Endpoint destination, const Echo& echo) {
  append_frame(bundler, destination, {},
               {.kind = FrameKind::Echo,
                .host_id = echo.host_id.get_value(),
                .argument = echo.is_for_kernel ? ControlHeader::kKernelEchoArgument : 0});
}

void append_control(Bundler& bundler, Endpoint destination, const PathCheck& check) {
  append_frame(bundler, destination, {},
               {.kind = FrameKind::PathCheck,
                .host_id = check.host_id.get_value(),
                .identifier = check.silent_border_address.get_value()});
}

void append_control(Bundler& bundler, Endpoint destination, const BorderNotice& notice) {
  append_frame(bundler, destination, {},
               {.kind = FrameKind::BorderNotice,
                .host_id = notice.host_id.get_value(),
                .identifier = notice.border_address.get_value(),
                .argument = static_cast<std::uint32_t>(notice.lifetime / 1ms)});
}

void append_control(Bundler& bundler, Endpoint destination, const AddressProbe& probe) {
  append_frame(bundler, destination, probe.revision,
               {.kind = FrameKind::AddressProbe,
                .host_id = probe.host_id.get_value(),
                .identifier = probe.token,
                .argument = probe.public_address.get_value()});
}

void append_control(Bundler& bundler, Endpoint destination, const WitnessQuery& query) {
  append_frame(bundler, destination, query.marker,
               {.kind = FrameKind::WitnessQuery,
                .host_id = query.host_id.get_value(),
                .identifier = query.token,
                .argument = query.witness_clock,
                .flags = query.is_forwarding ? kForwardingFlag : 0});
}

void append_control(Bundler& bundler, Endpoint destination, const WitnessReply& reply) {
  const auto contact_age = std::chrono::ceil<std::chrono::milliseconds>(
      std::min(reply.contact_age, WitnessReply::kMaxContactAge));
  append_frame(bundler, destination, reply.marker,
               {.kind = FrameKind::WitnessReply,
                .host_id = reply.host_id.get_value(),
                .identifier = reply.token,
                .argument = reply.witness_clock,
                .flags = static_cast<std::uint32_t>(contact_age.count())});
}

void append_control(Bundler& bundler, Endpoint destination, const MembershipQuery& query) {
  append_frame(bundler, destination, {},
               {.kind = FrameKind::MembershipQuery, .host_id = query.host_id.get_value()});
}

void append_control(Bundler& bundler, Endpoint destination, const BorderMember& member) {
  append_frame(bundler, destination, member.revision,
               {.kind = FrameKind::BorderMember,
                .host_id = member.host_id.get_value(),
                .identifier = std::uint64_t{member.underlay.address.get_value()} << 32U |
                              member.border_id.get_value(),
                .argument = std::uint32_t{member.member_count} << 16U | member.underlay.port,
                .flags = member.is_drained ? kDrainedFlag : 0});
}

void append_control(Bundler& bundler, Endpoint destination, const EgressRequest& request) {
  append_frame(bundler, destination, request.revision,
               {.kind = FrameKind::EgressRequest,
                .host_id = request.host_id.get_value(),
                .identifier = request.token,
                .argument = request.unanswered_count});
}

void append_control(Bundler& bundler, Endpoint destination, const EgressPermit& permit) {
  append_frame(bundler, destination, {},
               {.kind = FrameKind::EgressPermit,
                .host_id = permit.host_id.get_value(),
                .identifier = permit.token,
                .argument = permit.probe_destination.get_value()});
}

void append_control(Bundler& bundler, Endpoint destination, const UplinkReport& report) {
  append_frame(bundler, destination, {},
               {.kind = FrameKind::UplinkReport,
                .host_id = report.host_id.get_value(),
                .flags = to_flags(report.history)});
}

void append_control(Bundler& bundler, Endpoint destination, const FlowRateReport& report) {
  append_frame(bundler, destination, {},
               {.kind = FrameKind::FlowRateReport,
                .host_id = report.host_id.get_value(),
                .identifier = report.light_rate,
                .argument = report.highest_rate,
                .flags = report.total_rate});
}

void append_control(Bundler& bundler, Endpoint destination, const FlowRateLimit& limit) {
  append_frame(bundler, destination, {},
               {.kind = FrameKind::FlowRateLimit,
                .host_id = limit.host_id.get_value(),
                .identifier = std::uint64_t{limit.skipped_report_count} << 32U | limit.light_limit,
                .argument = limit.limit,
                .flags = limit.is_congested ? kCongestedFlag : 0});
}

Probe Frame::get_probe() const {
  const ControlFrame frame = load_frame(bytes_);
  return {.host_id = get_host_id(),
          .incarnation = frame.identifier,
          .sequence = frame.argument,
          .revision = frame.get_revision(),
          .revision_hash = frame.flags};
}

ProbeReply Frame::get_probe_reply() const {
  const ControlFrame frame = load_frame(bytes_);
  return {.host_id = get_host_id(),
          .border_id = BorderId(static_cast<std::uint32_t>(frame.identifier)),
          .sequence = frame.argument,
          .is_forwarding = (frame.flags & kForwardingFlag) != 0,
          .prefers_others = (frame.flags & kPrefersOthersFlag) != 0,
          .revision = frame.get_revision(),
          .loops_address_probes = (frame.flags & kLoopsAddressProbesFlag) != 0,
          .membership_digest = static_cast<std::uint32_t>(frame.identifier >> 32U),
          .is_uplink_idle = (frame.flags & kUplinkIdleFlag) != 0,
          .suspects_uplink_outage = (frame.flags & kUplinkOutageFlag) != 0,
          .lacks_router_hop = (frame.flags & kLacksRouterHopFlag) != 0,
          .uplink_history = frame.get_uplink_history(),
          .is_congested = (frame.flags & kCongestedFlag) != 0};
}

Fenced Frame::get_fenced() const {
  return {get_host_id(), get_lease_id(), load_frame(bytes_).get_revision()};
}

Echo Frame::get_echo() const {
  return {get_host_id(), load_frame(bytes_).argument == ControlHeader::kKernelEchoArgument};
}

PathCheck Frame::get_path_check() const {
  return {get_host_id(), Ipv4Address(static_cast<std::uint32_t>(load_frame(bytes_).identifier))};
}

BorderNotice Frame::get_border_notice() const {
  const ControlFrame frame = load_frame(bytes_);
  return {get_host_id(), Ipv4Address(static_cast<std::uint32_t>(frame.identifier)),
          std::min<Duration>(frame.argument.value() * 1ms, BorderNotice::kMaxLifetime)};
}

AddressProbe Frame::get_address_probe() const {
  const ControlFrame frame = load_frame(bytes_);
  return {get_host_id(), Ipv4Address(frame.argument), frame.identifier, frame.get_revision()};
}

WitnessQuery Frame::get_witness_query() const {
  const ControlFrame frame = load_frame(bytes_);
  return {.host_id = get_host_id(),
          .token = frame.identifier,
          .marker = frame.get_revision(),
          .witness_clock = frame.argument,
          .is_forwarding = (frame.flags & kForwardingFlag) != 0};
}

WitnessReply Frame::get_witness_reply() const {
  const ControlFrame frame = load_frame(bytes_);
  return {.host_id = get_host_id(),
          .token = frame.identifier,
          .marker = frame.get_revision(),
          .witness_clock = frame.argument,
          .contact_age = frame.flags.value() * 1ms};
}

BorderMember Frame::get_border_member() const {
  const ControlFrame frame = load_frame(bytes_);
  return {.host_id = get_host_id(),
          .border_id = BorderId(static_cast<std::uint32_t>(frame.identifier)),
          .underlay = {Ipv4Address(static_cast<std::uint32_t>(frame.identifier >> 32U)),
                       static_cast<std::uint16_t>(frame.argument)},
          .is_drained = (frame.flags & kDrainedFlag) != 0,
          .member_count = static_cast<std::uint16_t>(frame.argument >> 16U),
          .revision = frame.get_revision()};
}

EgressRequest Frame::get_egress_request() const {
  const ControlFrame frame = load_frame(bytes_);
  return {get_host_id(), frame.identifier, frame.get_revision(), frame.argument};
}

EgressPermit Frame::get_egress_permit() const {
  const ControlFrame frame = load_frame(bytes_);
  return {get_host_id(), frame.identifier, Ipv4Address(frame.argument)};
}

UplinkReport Frame::get_uplink_report() const {
  return {get_host_id(), load_frame(bytes_).get_uplink_history()};
}

FlowRateReport Frame::get_flow_rate_report() const {
  const ControlFrame frame = load_frame(bytes_);
  return {get_host_id(), frame.argument, frame.flags, static_cast<std::uint32_t>(frame.identifier)};
}

FlowRateLimit Frame::get_flow_rate_limit() const {
  const ControlFrame frame = load_frame(bytes_);
  return {get_host_id(), frame.argument, (frame.flags & kCongestedFlag) != 0,
          static_cast<std::uint32_t>(frame.identifier),
          static_cast<std::uint8_t>(frame.identifier >> 32U)};
}

std::size_t FrameReader::get_control_frame_size() const {
  if (remaining_.size() < kControlFrameSize) {
    return 0;
  }
  const auto& header = *reinterpret_cast<const ControlHeader*>(remaining_.data());
  const bool is_valid = header.is_valid() && header.kind >= FrameKind::Probe &&
                        header.kind <= FrameKind::FlowRateLimit;
  return is_valid ? kControlFrameSize : 0;
}

}  // namespace blocknat::tunnel
