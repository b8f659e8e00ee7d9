#include "agent/nat/long_hold_table.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "agent/flow/hold_filter.h"

namespace blocknat::nat {
namespace {

/// A hold's end is rounded up to this part of its delay, so that the holds of a port group merge,
/// and a lasting stream restarts its hold only this often in each delay.
constexpr int kStepsPerDelay = 16;
constexpr Duration kMinSaveInterval = 100ms;
/// Keeps saves and cleanups of a large table below about a fiftieth of a CPU.
constexpr Duration kIntervalPerHold = 10us;
constexpr Duration kMinCleanupInterval = 1s;
/// The holds of released blocks are forgotten at least this often.
constexpr Duration kMaxCleanupInterval = 60s;

Endpoint get_public_endpoint(const flow::Key& key) {
  return {Ipv4Address(key.local_address), key.local_port};
}

Endpoint get_remote_endpoint(const flow::Key& key) {
  return {Ipv4Address(key.remote_address), key.remote_port};
}

Endpoint get_first_endpoint(const flow::PortRange& range) {
  return {Ipv4Address(range.address), range.ports.first};
}

bool blocks_destination(const LongHold& hold, const flow::Key& key, std::uint64_t guest) {
  return hold.owner != guest && hold.includes_destination(static_cast<std::uint8_t>(key.protocol),
                                                          get_remote_endpoint(key));
}

std::uint32_t get_service_bits(const LongHold& hold) {
  const auto protocol = static_cast<IpProtocol>(hold.protocol);
  return protocol == IpProtocol::Udp && hold.remote.port == 0
             ? ~(flow::kDnsServiceBit | flow::kEchoServiceBit)
             : flow::get_service_bit({.remote_port = hold.remote.port, .protocol = protocol});
}

}  // namespace

bool LongHoldTable::hold_tuple(const flow::Key& key, std::uint64_t owner, Duration delay,
                               MonotonicTime start_time) {
  const Duration step = delay / kStepsPerDelay;
  const LongHold hold{.group_endpoint = LongHold::get_group_endpoint(get_public_endpoint(key)),
                      .port_bits = LongHold::make_port_bits(key.local_port, 1),
                      .protocol = static_cast<std::uint8_t>(key.protocol),
                      .remote = get_remote_endpoint(key),
                      .owner = owner,
                      .end_time = start_time.time_since_epoch() + delay};
  if (holds_.covers_hold(hold)) {
    return !has_unsaved_import_;
  }
  if (!new_holds_.covers_hold(hold)) {
    LongHold rounded_hold = hold;
    rounded_hold.end_time = (hold.end_time / step + 1) * step;
    new_holds_.add_hold(rounded_hold);
    ++started_count_;
  }
  return false;
}

void LongHoldTable::renew_hold(const flow::Key& key, Duration delay, MonotonicTime current_time) {
  holds_.visit_holds(get_public_endpoint(key), 1, [&](const LongHold& hold) {
    if (hold.remote == get_remote_endpoint(key) &&
        hold.protocol == static_cast<std::uint8_t>(key.protocol) && key.remote_address != 0) {
      hold_tuple(key, hold.owner, delay, current_time);
    }
  });
}

void LongHoldTable::import_holds(std::span<const LongHold> holds, MonotonicTime start_time) {
  for (LongHold hold : holds) {
    hold.end_time += start_time.time_since_epoch();
    if (const auto successor = successors_.find(hold.owner); successor != successors_.end()) {
      hold.owner = successor->second;
    }
    add_hold(hold);
    has_unsaved_import_ = true;
    ++version_;
  }
}

void LongHoldTable::set_successor(std::uint64_t previous_owner, std::uint64_t owner) {
  // Without its entry, a guest only avoids the tuples of its own streams.
  constexpr std::size_t kMaxSuccessorCount = 4096;
  if (successors_.size() == kMaxSuccessorCount) {
    successors_.clear();
  }
  if (previous_owner != 0) {
    successors_[previous_owner] = owner;
  }
}

void LongHoldTable::add_hold(const LongHold& hold) {
  for (const LongHold& widened_hold : holds_.add_hold(hold)) {
    unreported_holds_.add_hold(widened_hold);
  }
}

bool LongHoldTable::is_tuple_held(const flow::Key& key, std::uint64_t guest) const {
  bool is_held = false;
  holds_.visit_holds(get_public_endpoint(key), 1, [&](const LongHold& hold) {
    is_held |= blocks_destination(hold, key, guest);
  });
  return is_held;
}

flow::HoldFilter LongHoldTable::compute_filter(const flow::PortRange& range,
                                               std::uint64_t guest) const {
  flow::HoldFilter filter{};
  holds_.visit_holds(get_first_endpoint(range), range.ports.count, [&](const LongHold& hold) {
    if (hold.owner != guest) {
      const std::uint32_t address = hold.remote.address.get_value();
      filter.port_bits |= hold.port_bits;
      filter.address_bits |= address != 0 ? flow::get_address_bit(address) : UINT32_MAX;
      filter.service_bits |= get_service_bits(hold);
    }
  });
  return filter;
}

std::uint32_t LongHoldTable::count_held_ports(const flow::PortRange& range, const flow::Key& key,
                                              std::uint64_t guest) const {
  std::uint32_t port_count = 0;
  Endpoint group_endpoint;
  std::uint64_t counted_bits = 0;
  holds_.visit_holds(get_first_endpoint(range), range.ports.count, [&](const LongHold& hold) {
    if (std::exchange(group_endpoint, hold.group_endpoint) != hold.group_endpoint) {
      counted_bits = 0;
    }
    if (blocks_destination(hold, key, guest)) {
      port_count += std::popcount(hold.port_bits & ~counted_bits);
      counted_bits |= hold.port_bits;
    }
  });
  return port_count;
}

bool LongHoldTable::handle_timeout(const std::function<bool(Endpoint)>& is_leased,
                                   MonotonicTime current_time) {
  const Duration work_interval = kIntervalPerHold * holds_.get_hold_count();
  if (!holds_.is_empty() && current_time >= next_cleanup_time_) {
    const std::size_t old_count = holds_.get_hold_count();
    holds_.remove_expired_holds(current_time.time_since_epoch());
    unreported_holds_.remove_expired_holds(current_time.time_since_epoch());
    std::vector<Endpoint> released_groups;
    for (const auto& [endpoint, holds] : holds_.get_groups()) {
      if (!is_leased(endpoint) && !has_unconfirmed_hold(endpoint, LongHold::kGroupSize)) {
        released_groups.push_back(endpoint);
      }
    }
    for (const Endpoint endpoint : released_groups) {
      holds_.take_group(endpoint);
    }
    version_ += holds_.get_hold_count() != old_count ? 1 : 0;
    next_cleanup_time_ = current_time + work_interval +
                         std::clamp(holds_.get_first_end_time() - current_time.time_since_epoch(),
                                    kMinCleanupInterval, kMaxCleanupInterval);
  }
  if (!has_unsaved_hold() || current_time < next_save_time_) {
    return false;
  }
  for (const LongHold& hold : std::exchange(new_holds_, {}).list_holds()) {
    add_hold(hold);
    unreported_holds_.add_hold(hold);
  }
  has_unsaved_import_ = false;
  ++version_;
  next_save_time_ = current_time + kMinSaveInterval + work_interval;
  return true;
}

MonotonicTime LongHoldTable::get_next_deadline() const {
  return std::min(has_unsaved_hold() ? next_save_time_ : kNoDeadline,
                  holds_.is_empty() ? kNoDeadline : next_cleanup_time_);
}

void LongHoldTable::start_batch(std::size_t max_count) {
  while (!unreported_holds_.is_empty() && batch_.get_hold_count() < max_count) {
    for (const LongHold& hold :
         unreported_holds_.take_group(unreported_holds_.get_groups().begin()->first)) {
      batch_.add_hold(hold);
    }
  }
}

bool LongHoldTable::has_unconfirmed_hold(Endpoint first_endpoint, std::uint32_t port_count) const {
  return new_holds_.contains_any_port(first_endpoint, port_count) ||
         unreported_holds_.contains_any_port(first_endpoint, port_count) ||
         batch_.contains_any_port(first_endpoint, port_count);
}

std::vector<Endpoint> LongHoldTable::list_unconfirmed_groups() const {
  std::vector<Endpoint> endpoints;
  for (const LongHoldSet* holds : {&new_holds_, &unreported_holds_, &batch_}) {
    for (const auto& [endpoint, group] : holds->get_groups()) {
      endpoints.push_back(endpoint);
    }
  }
  return endpoints;
}

}  // namespace blocknat::nat
