#include "state/long_hold_ledger.h"

#include <algorithm>

#include "packet/headers.h"

namespace blocknat {
namespace {

/// An agent rounds a hold's end up.
constexpr std::uint64_t kMaxRemainingMs = to_milliseconds(2 * kMaxStreamReuseDelay);
/// A century.
constexpr std::uint64_t kMaxClockMs = to_milliseconds(36'500 * 24h);

Result<std::vector<LongHold>> decode_long_holds(const LongHoldMessages& messages,
                                                std::uint64_t clock_ms) {
  if (clock_ms > kMaxClockMs) {
    return make_error("long holds have the invalid clock_ms={}", clock_ms);
  }
  std::vector<LongHold> holds;
  for (const proto::LongHold& message : messages) {
    const std::optional<LongHold> hold = decode_long_hold(message);
    if (!hold) {
      return make_error("the long hold on {}:{} is invalid",
                        to_string(Ipv4Address(message.address())), message.first_port());
    }
    holds.push_back(*hold);
    holds.back().end_time += static_cast<std::int64_t>(clock_ms) * 1ms;
  }
  return holds;
}

}  // namespace

void append_long_hold(const LongHold& hold, Duration start_time, LongHoldMessages& messages) {
  if (hold.end_time <= start_time) {
    return;
  }
  proto::LongHold& message = *messages.Add();
  message.set_address(hold.group_endpoint.address.get_value());
  message.set_first_port(hold.group_endpoint.port);
  message.set_port_bits(hold.port_bits);
  message.set_protocol(hold.protocol);
  message.set_remote_address(hold.remote.address.get_value());
  message.set_remote_port(hold.remote.port);
  message.set_owner(hold.owner);
  message.set_remaining_ms(std::min<std::uint64_t>(
      std::chrono::ceil<std::chrono::milliseconds>(hold.end_time - start_time).count(),
      kMaxRemainingMs));
}

std::optional<LongHold> decode_long_hold(const proto::LongHold& message) {
  const bool is_valid = message.first_port() <= UINT16_MAX &&
                        message.first_port() % LongHold::kGroupSize == 0 &&
                        message.port_bits() != 0 && message.remaining_ms() != 0 &&
                        message.remaining_ms() <= kMaxRemainingMs &&
                        (message.protocol() == static_cast<std::uint32_t>(IpProtocol::Udp)
                             ? message.remote_port() <= UINT16_MAX
                             : message.protocol() == static_cast<std::uint32_t>(IpProtocol::Icmp) &&
                                   message.remote_port() == 0);
  if (!is_valid) {
    return std::nullopt;
  }
  return LongHold{.group_endpoint = {Ipv4Address(message.address()),
                                     static_cast<std::uint16_t>(message.first_port())},
                  .port_bits = message.port_bits(),
                  .protocol = static_cast<std::uint8_t>(message.protocol()),
                  .remote = {Ipv4Address(message.remote_address()),
                             static_cast<std::uint16_t>(message.remote_port())},
                  .owner = message.owner(),
                  .end_time = static_cast<std::int64_t>(message.remaining_ms()) * 1ms};
}

std::vector<LongHold> decode_valid_holds(const LongHoldMessages& messages) {
  std::vector<LongHold> holds;
  for (const proto::LongHold& message : messages) {
    if (const std::optional<LongHold> hold = decode_long_hold(message)) {
      holds.push_back(*hold);
    }
  }
  return holds;
}

Status LongHoldLedger::import_snapshot(const proto::Snapshot& snapshot) {
  const proto::LongHoldSnapshot& input = snapshot.long_holds();
  BLOCKNAT_ASSIGN_OR_RETURN(holds, decode_long_holds(input.holds(), input.clock_ms()));
  clock_ = static_cast<std::int64_t>(input.clock_ms()) * 1ms;
  for (const LongHold& hold : holds) {
    holds_.get_mutable().restore_hold(hold);
  }
  for (const proto::LongHoldBatchId& batch : input.batch_ids()) {
    batch_ids_[HostId(batch.host_id())] = batch.batch_id();
  }
  return {};
}

void LongHoldLedger::export_snapshot(proto::Snapshot& snapshot) const {
  if (clock_ == 0s && holds_->is_empty() && batch_ids_.empty()) {
    return;
  }
  proto::LongHoldSnapshot& output = *snapshot.mutable_long_holds();
  output.set_clock_ms(to_milliseconds(clock_));
  export_holds(*output.mutable_holds());
  for (const auto& [host_id, batch_id] : batch_ids_) {
    proto::LongHoldBatchId& batch = *output.add_batch_ids();
    batch.set_host_id(host_id.get_value());
    batch.set_batch_id(batch_id);
  }
}

void LongHoldLedger::export_holds(LongHoldMessages& messages) const {
  for (const LongHold& hold : holds_->list_holds()) {
    append_long_hold(hold, clock_, messages);
  }
}

Status LongHoldLedger::apply_record(const proto::LongHoldRecord& record) {
  if (record.has_batch()) {
    BLOCKNAT_RETURN_IF_ERROR(add_holds(record.holds(), record.clock_ms()));
    batch_ids_[HostId(record.batch().host_id())] = record.batch().batch_id();
    return {};
  }
  BLOCKNAT_RETURN_IF_ERROR(decode_long_holds(record.holds(), record.clock_ms()));
  clock_ = std::max<Duration>(clock_, static_cast<std::int64_t>(record.clock_ms()) * 1ms);
  if (holds_->get_first_end_time() <= clock_) {
    holds_.get_mutable().remove_expired_holds(clock_);
  }
  return {};
}

Status LongHoldLedger::add_holds(const LongHoldMessages& messages, std::uint64_t clock_ms) {
  BLOCKNAT_ASSIGN_OR_RETURN(holds, decode_long_holds(messages, clock_ms));
  for (const LongHold& hold : holds) {
    const bool is_full =
        holds_->get_hold_count() >= kMaxRegionHoldCount &&
        holds_->get_hold_count(hold.group_endpoint.address) >= kMaxAddressHoldCount;
    holds_.get_mutable().add_hold(
        hold, is_full ? LongHoldSet::kMinHoldLimit : LongHoldSet::kMaxHoldsPerGroup);
  }
  return {};
}

std::uint64_t LongHoldLedger::get_batch_id(HostId host_id) const {
  const auto entry = batch_ids_.find(host_id);
  return entry != batch_ids_.end() ? entry->second : 0;
}

}  // namespace blocknat
