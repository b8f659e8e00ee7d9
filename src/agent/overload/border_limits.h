#pragma once

#include <map>
#include <optional>

#include "congestion/flow_rate_controller.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// Exchanges the VMs' rates of new flows for a limit with each border that is congested.
class BorderLimits {
 public:
  /// A border counts as congested, and its limit applies, for this long after it has said so.
  static constexpr Duration kLifetime = 1s;

  explicit BorderLimits(Bundler& tunnel) : tunnel_(tunnel) {}

  /// `border` has set ProbeReply::is_congested in its reply to `host_id`.
  void record_congestion(Endpoint border, HostId host_id, MonotonicTime current_time);
  void handle_limit(Ipv4Address source, const tunnel::FlowRateLimit& limit,
                    MonotonicTime current_time);
  /// Called in each sample interval while has_congested_border.
  void send_reports(const congestion::FlowLoad& load, MonotonicTime current_time);

  bool has_congested_border() const { return !borders_.empty(); }
  /// Returns the lowest limit, because replies arrive through every border.
  std::optional<double> get_limit() const;
  /// See congestion::FlowRateController::get_light_limit.
  double get_light_limit() const;

 private:
  struct Border {
    Endpoint endpoint;
    HostId host_id;
    MonotonicTime end_time;
    /// 0 for none.
    std::uint32_t limit = 0;
    std::uint32_t light_limit = 0;
    MonotonicTime limit_end_time;
    /// The border's FlowRateLimit::skipped_report_count, and what remains of it.
    std::uint8_t skipped_report_count = 0;
    std::uint8_t remaining_skip_count = 0;
  };

  Bundler& tunnel_;
  std::map<Ipv4Address, Border> borders_;
};

}  // namespace blocknat::agent
