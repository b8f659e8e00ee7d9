#include "agent/control/usage_ledger.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

namespace blocknat::agent {
namespace {

constexpr std::size_t kMaxReportBytes = 256 << 10;
/// A receipt that takes longer says nothing about the clock.
constexpr std::int64_t kMaxRoundTripMs = 1000;
constexpr std::int64_t kClockToleranceMs = 2000;
constexpr std::int64_t kMaxClockOffsetMs = std::int64_t{1} << 48;

UsageByGateway list_declared_gateways(const proto::HostConfig& config) {
  UsageByGateway usage;
  for (const proto::GatewayConfig& entry : config.gateways()) {
    usage[{entry.gateway().tenant(), entry.gateway().name()}];
  }
  return usage;
}

}  // namespace

UsageLedger::UsageLedger(std::string host_name, std::uint64_t seed, proto::UsageLedgerState state)
    : host_name_(std::move(host_name)), random_(seed), state_(std::move(state)) {}

void UsageLedger::restart_counting(proto::UsageLedgerState durable_state,
                                   std::span<const VmTraffic> vms) {
  state_ = std::move(durable_state);
  if (proto::UsagePeriod* period = find_open_period()) {
    period->set_has_gap(true);
    close_period();
  }
  for (const VmTraffic& vm : vms) {
    add_counted_traffic(vm);
    has_uncounted_traffic_ |= vm.counts != UsageCounts{};
  }
}

void UsageLedger::record_sample(std::span<const VmTraffic> vms, const proto::HostConfig& config,
                                Time time) {
  const std::int64_t hour = get_hour(time.unix_ms);
  const Duration elapsed = time.boot_time - state_.sample_boot_time_ms() * 1ms;
  state_.set_sample_boot_time_ms(to_milliseconds(time.boot_time));
  // After a restore, `config` may give a UID to another gateway than the one that had the traffic.
  const UsageByGateway increase = take_increase(vms);
  update_gateway_names(vms, config);
  if (!increase.empty()) {
    add_usage(increase, hour);
  }
  const UsageByGateway declared_gateways = list_declared_gateways(config);
  // The gateways for which an hour without a sample needs a period.
  UsageByGateway possible_gateways = declared_gateways;
  for (const auto& [key, counts] : increase) {
    possible_gateways[key];
  }
  bool has_gap = false;
  if (proto::UsagePeriod* period = find_open_period(); period && period->hour() != hour) {
    has_gap = !increase.empty() && elapsed > kMaxSampleInterval;
    period->set_has_gap(period->has_gap() || has_gap);
    // A step of the wall clock skips no hour.
    const std::int64_t first_skipped_hour =
        std::max({period->hour() + 1, get_hour(time.unix_ms - to_milliseconds(elapsed)) + 1,
                  hour - kUsageRetentionHours});
    close_period();
    for (std::int64_t skipped_hour = first_skipped_hour; skipped_hour < hour; ++skipped_hour) {
      add_usage(possible_gateways, skipped_hour).set_has_gap(has_gap);
      close_period();
    }
  }
  if (has_gap) {
    add_usage(possible_gateways, hour).set_has_gap(true);
  }
  if (declared_gateways.empty()) {
    close_period();  // The host may be switched off next.
  } else {
    add_usage(declared_gateways, hour);
  }
}

void UsageLedger::close_period() {
  if (proto::UsagePeriod* period = find_open_period()) {
    period->set_is_final(true);
  }
}

proto::UsageReport UsageLedger::make_report(std::int64_t unix_ms) const {
  proto::UsageReport report;
  report.set_time_unix_ms(unix_ms);
  std::size_t byte_count = 0;
  for (int index = 0; index < state_.periods_size(); ++index) {
    if (byte_count < kMaxReportBytes || index + 1 == state_.periods_size()) {
      byte_count += (*report.add_periods() = state_.periods(index)).ByteSizeLong();
    }
  }
  return report;
}

void UsageLedger::handle_receipt(const proto::UsageReceipt& receipt, std::int64_t unix_ms) {
  const auto& ids = receipt.replicated_period_ids();
  const auto is_replicated = [&](const proto::UsagePeriod& period) {
    return period.is_final() && std::find(ids.begin(), ids.end(), period.id()) != ids.end();
  };
  auto& periods = *state_.mutable_periods();
  periods.erase(std::remove_if(periods.begin(), periods.end(), is_replicated), periods.end());
  if (receipt.time_unix_ms() > 0 && receipt.time_unix_ms() < kMaxClockOffsetMs &&
      receipt.report_time_unix_ms() <= unix_ms &&
      receipt.report_time_unix_ms() >= unix_ms - kMaxRoundTripMs) {
    const std::int64_t offset_ms = receipt.time_unix_ms() - unix_ms;
    if (std::abs(offset_ms) <= kClockToleranceMs) {
      state_.clear_clock_offset_ms();
    } else if (std::abs(offset_ms - state_.clock_offset_ms()) > kClockToleranceMs) {
      state_.set_clock_offset_ms(offset_ms);
    }
    correct_period_hours(receipt);
  }
}

void UsageLedger::correct_period_hours(const proto::UsageReceipt& receipt) {
  const auto& ids = receipt.misdated_period_ids();
  const std::int64_t hour = receipt.time_unix_ms() / kMillisecondsPerHour;
  for (proto::UsagePeriod& period : *state_.mutable_periods()) {
    // After an earlier receipt, a controller may have stored the period with its corrected hour.
    if (std::abs(period.hour() - hour) > 1 &&
        std::find(ids.begin(), ids.end(), period.id()) != ids.end()) {
      period.set_hour(hour);
      period.set_has_gap(true);
    }
  }
}

Duration UsageLedger::get_time_to_next_hour(std::int64_t unix_ms) const {
  return 1ms *
         ((get_hour(unix_ms) + 1) * kMillisecondsPerHour - unix_ms - state_.clock_offset_ms());
}

proto::UsageLedgerState UsageLedger::get_durable_state() const {
  proto::UsageLedgerState state;
  *state.mutable_periods() = state_.periods();
  return state;
}

std::int64_t UsageLedger::get_hour(std::int64_t unix_ms) const {
  return (unix_ms + state_.clock_offset_ms()) / kMillisecondsPerHour;
}

proto::UsagePeriod* UsageLedger::find_open_period() {
  auto& periods = *state_.mutable_periods();
  return periods.empty() || periods.rbegin()->is_final() ? nullptr : &*periods.rbegin();
}

proto::UsagePeriod& UsageLedger::add_usage(UsageByGateway usage, std::int64_t hour) {
  proto::UsagePeriod* period = find_open_period();
  if (period == nullptr) {
    if (state_.periods_size() >= kMaxPeriodCount) {
      state_.mutable_periods()->DeleteSubrange(0, 1);
    }
    period = state_.add_periods();
    period->set_host(host_name_);
    period->set_hour(hour);
    period->set_id(random_() | 1);
    period->set_has_gap(std::exchange(has_uncounted_traffic_, false));
  }
  for (const auto& [key, counts] : decode_usage(period->gateways())) {
    add_counts(counts, usage[key]);
  }
  *period->mutable_gateways() = encode_usage(usage);
  return *period;
}

UsageByGateway UsageLedger::take_increase(std::span<const VmTraffic> vms) {
  std::unordered_map<std::uint64_t, UsageCounts> counted_traffic;
  for (const proto::CountedTraffic& counted : state_.counted_traffic()) {
    counted_traffic[counted.state_id()] = decode_counts(counted.counts());
  }
  state_.clear_counted_traffic();
  UsageByGateway increase;
  for (VmTraffic vm : vms) {
    const UsageCounts& counted = counted_traffic[vm.state_id];
    const auto names = state_.gateways_by_uid().find(vm.gateway_uid);
    if (names == state_.gateways_by_uid().end()) {
      vm.counts = counted;  // The increase waits for a sample that has the names.
    } else if (vm.counts != counted) {
      add_counts(subtract_counts(vm.counts, counted),
                 increase[{names->second.tenant(), names->second.gateway()}]);
    }
    add_counted_traffic(vm);
  }
  return increase;
}

void UsageLedger::add_counted_traffic(const VmTraffic& vm) {
  proto::CountedTraffic& counted = *state_.add_counted_traffic();
  counted.set_state_id(vm.state_id);
  counted.mutable_counts()->Add(vm.counts.begin(), vm.counts.end());
}

void UsageLedger::update_gateway_names(std::span<const VmTraffic> vms,
                                       const proto::HostConfig& config) {
  google::protobuf::Map<std::uint32_t, proto::GatewayUsage> gateways;
  for (const VmTraffic& vm : vms) {
    if (state_.gateways_by_uid().contains(vm.gateway_uid)) {
      gateways[vm.gateway_uid] = state_.gateways_by_uid().at(vm.gateway_uid);
    }
  }
  for (const proto::GatewayConfig& entry : config.gateways()) {
    proto::GatewayUsage& names = gateways[entry.gateway().uid()];
    names.set_tenant(entry.gateway().tenant());
    names.set_gateway(entry.gateway().name());
  }
  state_.mutable_gateways_by_uid()->swap(gateways);
}

}  // namespace blocknat::agent
