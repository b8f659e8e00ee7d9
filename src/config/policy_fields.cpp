#include "config/policy_fields.h"

#include "base/bandwidth.h"
#include "state/resources/traffic_limits.h"

namespace blocknat::config {
namespace {

using LimitKey = std::string_view TrafficLimitField::*;

struct Quota {
  std::string_view key;
  std::uint32_t (proto::Tenant::*get_value)() const;
  void (proto::Tenant::*set_value)(std::uint32_t);
};

constexpr Quota kQuotas[] = {
    {"max_gateways", &proto::Tenant::max_gateways, &proto::Tenant::set_max_gateways},
    {"max_addresses", &proto::Tenant::max_addresses, &proto::Tenant::set_max_addresses},
    {"max_vms", &proto::Tenant::max_vms, &proto::Tenant::set_max_vms}};

std::vector<std::string_view> list_limit_keys(LimitKey key) {
  std::vector<std::string_view> keys;
  for (const TrafficLimitField& field : kTrafficLimitFields) {
    keys.push_back(field.*key);
  }
  return keys;
}

proto::TrafficLimits decode_limits(const ConfigNode& node, LimitKey key) {
  proto::TrafficLimits limits;
  for (const TrafficLimitField& field : kTrafficLimitFields) {
    const ConfigNode* value = node.find(field.*key);
    if (value == nullptr) {
      continue;
    }
    const Result<std::uint32_t> limit =
        field.is_bandwidth ? parse_bandwidth(value->as_string()) : value->as_uint32();
    if (!limit) {
      value->throw_error(limit.error().message);
    }
    (limits.*field.set_value)(*limit);
  }
  return limits;
}

void encode_limits(const proto::TrafficLimits& limits, LimitKey key, boost::json::object& object) {
  for (const TrafficLimitField& field : kTrafficLimitFields) {
    if (const std::uint32_t value = (limits.*field.get_value)(); value != 0 && field.is_bandwidth) {
      object[field.*key] = format_bandwidth(value);
    } else if (value != 0) {
      object[field.*key] = value;
    }
  }
}

}  // namespace

std::vector<std::string_view> list_keys(const proto::Tenant& /*tenant*/) {
  std::vector<std::string_view> keys = list_limit_keys(&TrafficLimitField::per_vm_key);
  for (const Quota& quota : kQuotas) {
    keys.push_back(quota.key);
  }
  return keys;
}

std::vector<std::string_view> list_keys(const proto::VmLimit& /*limit*/) {
  return list_limit_keys(&TrafficLimitField::vm_key);
}

void decode_fields(const ConfigNode& node, proto::Tenant& tenant) {
  if (const proto::TrafficLimits limits = decode_limits(node, &TrafficLimitField::per_vm_key);
      limits.ByteSizeLong() != 0) {
    *tenant.mutable_vm_ceilings() = limits;
  }
  for (const Quota& quota : kQuotas) {
    if (const ConfigNode* value = node.find(quota.key)) {
      (tenant.*quota.set_value)(value->as_uint32());
    }
  }
}

void decode_fields(const ConfigNode& node, proto::VmLimit& limit) {
  *limit.mutable_limits() = decode_limits(node, &TrafficLimitField::vm_key);
}

void encode_fields(const proto::Tenant& tenant, boost::json::object& object) {
  encode_limits(tenant.vm_ceilings(), &TrafficLimitField::per_vm_key, object);
  for (const Quota& quota : kQuotas) {
    if (const std::uint32_t value = (tenant.*quota.get_value)(); value != 0) {
      object[quota.key] = value;
    }
  }
}

void encode_fields(const proto::TrafficLimits& limits, boost::json::object& object) {
  encode_limits(limits, &TrafficLimitField::vm_key, object);
}

}  // namespace blocknat::config
