#include "state/resources/tenant_limits.h"

#include <google/protobuf/util/message_differencer.h>

#include "base/bandwidth.h"
#include "state/resources/defaults.h"
#include "state/resources/destination_policy.h"

namespace blocknat {
namespace {

using google::protobuf::util::MessageDifferencer;
using proto::Gateway;

/// What the operator's value of a field is to the tenant.
enum class Bound {
  /// For these two, 0 is no limit.
  MaxCount,
  MaxBandwidth,
  /// 0 is the lowest value.
  MaxReservation,
  MaxDuration,
  MinDuration
};

struct Limit {
  std::string_view key;
  Bound bound;
  std::uint32_t (Gateway::*get_value)() const;
  void (Gateway::*set_value)(std::uint32_t);
};

constexpr Limit kLimits[] = {
    {"max_ports_per_vm", Bound::MaxCount, &Gateway::max_ports_per_vm,
     &Gateway::set_max_ports_per_vm},
    {"max_flows_per_vm", Bound::MaxCount, &Gateway::max_flows_per_vm,
     &Gateway::set_max_flows_per_vm},
    {"max_connection_rate_per_vm", Bound::MaxCount, &Gateway::max_connection_rate_per_vm,
     &Gateway::set_max_connection_rate_per_vm},
    {"max_bandwidth_per_vm", Bound::MaxBandwidth, &Gateway::max_kbit_per_second_per_vm,
     &Gateway::set_max_kbit_per_second_per_vm},
    {"min_ports_per_vm", Bound::MaxReservation, &Gateway::min_ports_per_vm,
     &Gateway::set_min_ports_per_vm},
    {"reuse_delay", Bound::MinDuration, &Gateway::reuse_delay_ms, &Gateway::set_reuse_delay_ms},
    {"stream_reuse_delay", Bound::MinDuration, &Gateway::stream_reuse_delay_ms,
     &Gateway::set_stream_reuse_delay_ms},
    {"tcp_established_timeout", Bound::MaxDuration, &Gateway::tcp_established_timeout_ms,
     &Gateway::set_tcp_established_timeout_ms},
    {"tcp_transitory_timeout", Bound::MaxDuration, &Gateway::tcp_transitory_timeout_ms,
     &Gateway::set_tcp_transitory_timeout_ms},
    {"udp_timeout", Bound::MaxDuration, &Gateway::udp_timeout_ms, &Gateway::set_udp_timeout_ms},
    {"icmp_timeout", Bound::MaxDuration, &Gateway::icmp_timeout_ms, &Gateway::set_icmp_timeout_ms},
};

const Gateway& get_operator_limits(const Gateway& gateway) {
  return gateway.has_operator_limits() ? gateway.operator_limits() : gateway;
}

void copy_limits(const Gateway& source, Gateway& destination) {
  for (const Limit& limit : kLimits) {
    (destination.*limit.set_value)((source.*limit.get_value)());
  }
}

/// Clears the field if it would equal the values of `gateway`, which `operator_values` may alias.
void set_operator_limits(const Gateway& operator_values, Gateway& gateway) {
  Gateway operator_limits;
  Gateway tenant_limits;
  copy_limits(operator_values, operator_limits);
  copy_limits(gateway, tenant_limits);
  gateway.clear_operator_limits();
  if (!MessageDifferencer::Equals(operator_limits, tenant_limits)) {
    *gateway.mutable_operator_limits() = std::move(operator_limits);
  }
}

bool is_within_bound(Bound bound, std::uint32_t value, std::uint32_t operator_value) {
  if (bound == Bound::MaxCount || bound == Bound::MaxBandwidth) {
    return operator_value == 0 || (value != 0 && value <= operator_value);
  }
  return bound == Bound::MinDuration ? value >= operator_value : value <= operator_value;
}

std::string format_value(Bound bound, std::uint32_t value) {
  if (bound == Bound::MaxDuration || bound == Bound::MinDuration) {
    return format_duration(value * 1ms);
  }
  if (value == 0 && bound != Bound::MaxReservation) {
    return "0 (no limit)";
  }
  return bound == Bound::MaxBandwidth ? format_bandwidth(value) : std::to_string(value);
}

Status check_limits(const Gateway& values, const Gateway& operator_values) {
  for (const Limit& limit : kLimits) {
    const std::uint32_t value = (values.*limit.get_value)();
    const std::uint32_t operator_value = (operator_values.*limit.get_value)();
    if (!is_within_bound(limit.bound, value, operator_value)) {
      return make_error("{}: {} is {} the operator's {}", limit.key,
                        format_value(limit.bound, value),
                        limit.bound == Bound::MinDuration ? "below" : "above",
                        format_value(limit.bound, operator_value));
    }
  }
  return {};
}

/// Returns the fields of `gateway` that only an operator may change.
Gateway extract_reserved_fields(Gateway gateway) {
  copy_limits(Gateway(), gateway);
  gateway.clear_addresses();
  gateway.clear_tenant_rules();
  // The planner owns these, or rejects their change for every role.
  gateway.clear_uid();
  gateway.clear_generation();
  gateway.clear_tenant();
  gateway.clear_block_size();
  gateway.clear_draining_addresses();
  gateway.clear_grown_addresses();
  gateway.clear_operator_limits();
  return gateway;
}

}  // namespace

Status check_tenant_gateway(const Gateway& declared, const Gateway& current) {
  if (!MessageDifferencer::Equals(extract_reserved_fields(declared),
                                  extract_reserved_fields(current))) {
    return make_error(
        "a tenant may change only addresses, limits, timeouts and tenant_rules, and must repeat "
        "the other keys, such as flow_log, mapping and denied_destinations");
  }
  // A controller of release 0.2.0 passes a declaration on without the field.
  Gateway values = declared;
  values.set_stream_reuse_delay_ms(to_milliseconds(get_stream_reuse_delay(declared)));
  return check_limits(values, get_operator_limits(current));
}

Status check_restrictions_kept(const Gateway& source, const Gateway& destination) {
  if (source.flow_log() && !destination.flow_log()) {
    return make_error("flow_log is off");
  }
  if (!includes_rules(destination.denied_destinations(), source.denied_destinations())) {
    return make_error("denied_destinations lacks a rule");
  }
  if (!includes_rules(source.exempt_destinations(), destination.exempt_destinations())) {
    return make_error("exempt_destinations has a further rule");
  }
  // The tenant could return the destination to its operator's values afterwards.
  Gateway limits = get_operator_limits(destination);
  limits.clear_min_ports_per_vm();  // It restricts the gateway's reservations, and no VM.
  return check_limits(limits, get_operator_limits(source));
}

const proto::AddressDrain* find_operator_drain(const Gateway& gateway, std::uint32_t address) {
  for (const proto::AddressDrain& drain : gateway.draining_addresses()) {
    if (drain.address() == address && !drain.is_started_by_tenant()) {
      return &drain;
    }
  }
  return nullptr;
}

void keep_operator_limits(const Gateway& current, Gateway& gateway) {
  set_operator_limits(get_operator_limits(current), gateway);
}

void patch_operator_limits(const Gateway& current,
                           const std::function<bool(std::string_view)>& is_patched,
                           Gateway& gateway) {
  Gateway operator_values = get_operator_limits(current);
  for (const Limit& limit : kLimits) {
    if (is_patched(limit.key)) {
      (operator_values.*limit.set_value)((gateway.*limit.get_value)());
    }
  }
  set_operator_limits(operator_values, gateway);
}

void normalize_operator_limits(Gateway& gateway) {
  if (gateway.has_operator_limits()) {
    const bool is_within_limits = check_limits(gateway, gateway.operator_limits()).has_value();
    set_operator_limits(is_within_limits ? gateway.operator_limits() : gateway, gateway);
  }
}

}  // namespace blocknat
