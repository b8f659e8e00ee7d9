// The tunnel between agents and borders. A datagram is one Geneve frame, or a bundle: several
// frames back to back. A data frame ends where its IPv4 packet ends. A control frame has the
// Geneve O bit, one option and no payload.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/bundler.h"
#include "protocol/log_position.h"
#include "protocol/tunnel_header.h"

namespace blocknat::tunnel {

/// Agent to border: proves that the host is alive and requests a ProbeReply.
struct Probe {
  HostId host_id;
  std::uint64_t incarnation = 0;
  std::uint32_t sequence = 0;
  /// The newest revision that the agent has applied.
  LogPosition revision;
  /// The low bits of that revision's hash, or 0 if they are unknown.
  std::uint32_t revision_hash = 0;

  bool operator==(const Probe&) const = default;
};

/// What a border knows of earlier packets from the internet (S10). The first three are ordered by
/// the strength of their evidence.
enum class UplinkHistory : std::uint8_t {
  NoSteadyTraffic,
  SteadyTraffic,
  /// Steady traffic has stopped arriving, although packets left.
  Outage,
  /// The border may have lost it with its disk, and requests an UplinkReport.
  Unknown,
};

/// Agent to border: returns what the borders said before the receiver started.
struct UplinkReport {
  HostId host_id;
  UplinkHistory history = UplinkHistory::NoSteadyTraffic;
};

/// Border to agent.
struct ProbeReply {
  static constexpr Duration kUplinkIdleDelay = 3s;

  HostId host_id;
  BorderId border_id;
  /// Copied from the probe.
  std::uint32_t sequence = 0;
  /// False while the border has not caught up or has lost its router.
  bool is_forwarding = false;
  /// True while the border forwards but is drained or lags; use it only if no other answers.
  bool prefers_others = false;
  /// The revision of the border's installed table.
  LogPosition revision;
  /// The border sends AddressProbe frames through its router.
  bool loops_address_probes = false;
  /// See state/membership_digest.h. 0 if the border answers no MembershipQuery.
  std::uint32_t membership_digest = 0;
  /// No packet from the internet has reached the border for kUplinkIdleDelay.
  bool is_uplink_idle = false;
  /// Before that they arrived steadily, and the border has kept sending.
  bool suspects_uplink_outage = false;
  /// Address probes are on, but the border has no Ethernet next hop to which it could send them.
  bool lacks_router_hop = false;
  UplinkHistory uplink_history = UplinkHistory::NoSteadyTraffic;
  /// One of the border's queues has a backlog, and it requests FlowRateReport frames.
  bool is_congested = false;

  bool operator==(const ProbeReply&) const = default;
};

/// Border to agent: the table at `revision` does not give the packet's block to `lease_id`.
/// The lease is dead only if `revision` is at or after a revision at which the agent held it;
/// otherwise the border lags, and the agent should use another one.
struct Fenced {
  HostId host_id;
  LeaseId lease_id;
  LogPosition revision;

  bool operator==(const Fenced&) const = default;
};

/// Border to agent, which returns it unchanged. It tells a border that it can reach the hosts.
struct Echo {
  HostId host_id;
  /// The host's kernel program returns the frame, even if the agent is paused or dead (S7). An
  /// agent that receives it instead answers without this flag.
  bool is_for_kernel = false;
};

/// Sent by an agent about a border that does not answer it. It travels from the agent to another
/// border, from there to the silent border, and from there to the agent, which repeats it until it
/// returns. The repetition tells the silent border to relay that host's replies.
struct PathCheck {
  /// How long the silent border remembers a check, and so relays after the last one.
  static constexpr Duration kLifetime = 3s;

  HostId host_id;
  Ipv4Address silent_border_address;
};

/// Border to agent: another border has stopped answering, cannot forward or loses packets.
struct BorderNotice {
  static constexpr Duration kMaxLifetime = 5s;

  HostId host_id;
  Ipv4Address border_address;
  /// How long the host should avoid that border, in whole milliseconds. 0 revokes a notice.
  Duration lifetime{};

  bool operator==(const BorderNotice&) const = default;
};

/// Tests whether replies to a public address can arrive. It travels from the agent to a border,
/// from there to the router as a packet for `public_address`, and back through any border.
struct AddressProbe {
  /// These bits of `token` select the packet's source address and port, and so its path.
  static constexpr std::uint64_t kPathMask = 0xffff;

  HostId host_id;
  Ipv4Address public_address;
  /// Returned unchanged. Anyone can send such a packet, so it must not be predictable.
  std::uint64_t token = 0;
  /// In an answer, for an agent of release 0.2.0: the revision of the border's installed table.
  LogPosition revision;

  bool operator==(const AddressProbe&) const = default;
};

/// Border to agent: shows a witness the border's marker, and requests a WitnessReply (S9).
struct WitnessQuery {
  HostId host_id;
  std::uint64_t token = 0;
  LogPosition marker;
  /// Copied from the last reply, or 0.
  std::uint32_t witness_clock = 0;
  /// The border forwards, and has no marker after `marker`.
  bool is_forwarding = false;

  bool operator==(const WitnessQuery&) const = default;
};

/// Agent to border.
struct WitnessReply {
  static constexpr Duration kMaxContactAge = 24h;

  HostId host_id;
  /// Copied from the query.
  std::uint64_t token = 0;
  /// The host has attested no later marker, in this or an earlier incarnation.
  LogPosition marker;
  std::uint32_t witness_clock = 0;
  /// The time since a forwarding border last had no later marker, rounded up to milliseconds.
  Duration contact_age = kMaxContactAge;

  bool operator==(const WitnessReply&) const = default;
};

/// Agent to border: requests a BorderMember for each member.
struct MembershipQuery {
  HostId host_id;
};

/// Border to agent: one of the `member_count` members at `revision`.
struct BorderMember {
  HostId host_id;
  BorderId border_id;
  Endpoint underlay;
  bool is_drained = false;
  std::uint16_t member_count = 0;
  LogPosition revision;

  bool operator==(const BorderMember&) const = default;
};

/// Agent to border: requests an EgressPermit.
struct EgressRequest {
  HostId host_id;
  std::uint64_t token = 0;
  /// The host sends on no lease that was revoked at or before this revision.
  LogPosition revision;
  /// How many more packets the host has sent than received since its last request. The borders do
  /// not see direct packets, and need this to detect an outage beyond the router (S10).
  std::uint32_t unanswered_count = 0;

  bool operator==(const EgressRequest&) const = default;
};

/// Border to agent: none of the host's leases is revoked, so it may send past the borders (S12).
struct EgressPermit {
  /// From the moment of the request, on the host's clock.
  static constexpr Duration kLifetime = 3s;
  /// On the leader's clock.
  static constexpr Duration kMaxLifetime = 4s;

  HostId host_id;
  /// Copied from the request.
  std::uint64_t token = 0;
  /// A public address of the region, to which the host can send an AddressProbe through the fabric.
  Ipv4Address probe_destination;

  bool operator==(const EgressPermit&) const = default;
};

/// Agent to a border that is congested: the new flows per second that the host has admitted.
struct FlowRateReport {
  HostId host_id;
  /// Those of its busiest VM, of all, and of the light ones.
  std::uint32_t highest_rate = 0;
  std::uint32_t total_rate = 0;
  std::uint32_t light_rate = 0;

  bool operator==(const FlowRateReport&) const = default;
};

/// Border to agent, in answer to a FlowRateReport.
struct FlowRateLimit {
  HostId host_id;
  /// The new flows per second that each VM may open, or 0 for any number.
  std::uint32_t limit = 0;
  /// As in a ProbeReply.
  bool is_congested = false;
  /// A light VM may open this many if `limit` is lower.
  std::uint32_t light_limit = 0;
  /// The sample intervals without a report that follow each report.
  std::uint8_t skipped_report_count = 0;

  bool operator==(const FlowRateLimit&) const = default;
};

/// Appends a data frame header and returns the `packet_size` bytes that follow it, which the
/// caller fills with an IPv4 packet whose total length is exactly `packet_size`.
inline std::uint8_t* append_data(Bundler& bundler, Endpoint destination, HostId host_id,
                                 LeaseId lease_id, std::size_t packet_size) {
  std::uint8_t* frame = bundler.append(destination, kDataHeaderSize + packet_size);
  const DataHeader header = make_data_header(host_id.get_value(), lease_id.get_value());
  std::memcpy(frame, &header, kDataHeaderSize);
  return frame + kDataHeaderSize;
}

void append_control(Bundler& bundler, Endpoint destination, const Probe& probe);
void append_control(Bundler& bundler, Endpoint destination, const ProbeReply& reply);
void append_control(Bundler& bundler, Endpoint destination, const Fenced& fenced);
void append_control(Bundler& bundler, Endpoint destination, const Echo& echo);
void append_control(Bundler& bundler, Endpoint destination, const PathCheck& check);
void append_control(Bundler& bundler, Endpoint destination, const BorderNotice& notice);
void append_control(Bundler& bundler, Endpoint destination, const AddressProbe& probe);
void append_control(Bundler& bundler, Endpoint destination, const WitnessQuery& query);
void append_control(Bundler& bundler, Endpoint destination, const WitnessReply& reply);
void append_control(Bundler& bundler, Endpoint destination, const MembershipQuery& query);
void append_control(Bundler& bundler, Endpoint destination, const BorderMember& member);
void append_control(Bundler& bundler, Endpoint destination, const EgressRequest& request);
void append_control(Bundler& bundler, Endpoint destination, const EgressPermit& permit);
void append_control(Bundler& bundler, Endpoint destination, const UplinkReport& report);
void append_control(Bundler& bundler, Endpoint destination, const FlowRateReport& report);
void append_control(Bundler& bundler, Endpoint destination, const FlowRateLimit& limit);

/// A view of one well-formed frame.
class Frame {
 public:
  Frame() = default;
  explicit Frame(std::span<std::uint8_t> bytes) : bytes_(bytes) {}

  std::span<std::uint8_t> get_bytes() const { return bytes_; }
  FrameKind get_kind() const { return static_cast<FrameKind>(bytes_[10]); }
  HostId get_host_id() const { return HostId(get_header().get_host_id()); }

  /// For Data and Fenced frames.
  LeaseId get_lease_id() const { return LeaseId(get_header().get_lease_id()); }
  /// For Data frames: at least 20 bytes, of which only the total length has been checked.
  std::span<std::uint8_t> get_packet() const { return bytes_.subspan(kDataHeaderSize); }

  /// Each requires the matching kind.
  Probe get_probe() const;
  ProbeReply get_probe_reply() const;
  Fenced get_fenced() const;
  Echo get_echo() const;
  PathCheck get_path_check() const;
  BorderNotice get_border_notice() const;
  AddressProbe get_address_probe() const;
  WitnessQuery get_witness_query() const;
  WitnessReply get_witness_reply() const;
  BorderMember get_border_member() const;
  EgressRequest get_egress_request() const;
  EgressPermit get_egress_permit() const;
  UplinkReport get_uplink_report() const;
  FlowRateReport get_flow_rate_report() const;
  FlowRateLimit get_flow_rate_limit() const;

 private:
  const DataHeader& get_header() const {
    return *reinterpret_cast<const DataHeader*>(bytes_.data());
  }

  std::span<std::uint8_t> bytes_;
};

/// Iterates over the frames of a datagram: `for (Frame frame; reader.read_frame(frame);)`.
class FrameReader {
 public:
  explicit FrameReader(std::span<std::uint8_t> datagram) : remaining_(datagram) {}

  /// Returns false at the end of the datagram or at the first malformed frame.
  bool read_frame(Frame& frame) {
    const std::size_t frame_size = get_frame_size();
    if (frame_size == 0 || frame_size > remaining_.size()) {
      return false;
    }
    frame = Frame(remaining_.first(frame_size));
    remaining_ = remaining_.subspan(frame_size);
    return true;
  }

  /// After read_frame has returned false: whether it stopped at a malformed frame.
  bool is_malformed() const { return !remaining_.empty(); }

 private:
  static constexpr std::size_t kMinPacketSize = 20;

  /// Returns 0 if no valid header follows.
  std::size_t get_frame_size() const {
    if (remaining_.size() < kDataHeaderSize + kMinPacketSize) {
      return 0;
    }
    if (!reinterpret_cast<const DataHeader*>(remaining_.data())->is_valid()) [[unlikely]] {
      return get_control_frame_size();
    }
    const std::size_t packet_size =
        std::size_t{remaining_[kDataHeaderSize + 2]} << 8U | remaining_[kDataHeaderSize + 3];
    return packet_size < kMinPacketSize ? 0 : kDataHeaderSize + packet_size;
  }
  std::size_t get_control_frame_size() const;

  std::span<std::uint8_t> remaining_;
};

}  // namespace blocknat::tunnel
