#include "config/address_pool_fields.h"

#include <algorithm>

#include "config/number_range.h"
#include "state/resources/address_pools.h"
#include "state/resources/validation.h"

namespace blocknat::config {

std::vector<std::string_view> list_keys(const proto::AddressPool& /*pool*/) {
  return {"prefixes"};
}

void decode_fields(const ConfigNode& node, proto::AddressPool& pool) {
  std::vector<Ipv4Prefix> prefixes;
  for (const ConfigNode& item : node.at("prefixes").get_items()) {
    const Result<Ipv4Prefix> prefix = parse_ipv4_prefix(item.as_string());
    if (!prefix) {
      item.throw_error(prefix.error().message);
    }
    prefixes.push_back(*prefix);
  }
  std::ranges::sort(prefixes);
  for (const Ipv4Prefix prefix : prefixes) {
    proto::AddressPrefix& added = *pool.add_prefixes();
    added.set_address(prefix.address.get_value());
    added.set_length(prefix.length);
  }
}

void encode_fields(const proto::AddressPool& pool, boost::json::object& object) {
  boost::json::array& prefixes = object["prefixes"].emplace_array();
  for (const Ipv4Prefix prefix : list_pool_prefixes(pool)) {
    prefixes.emplace_back(to_string(prefix));
  }
}

void decode_address_request(const ConfigNode& node, proto::Gateway& gateway) {
  NumberRange range;
  if (const ConfigNode* pool = node.find("address_pool")) {
    gateway.set_address_pool(pool->as_string());
    if (gateway.address_pool().empty()) {
      pool->throw_error("expected the name of a pool");
    }
    range = {1, 1};
  }
  if (const ConfigNode* count = node.find("address_count")) {
    const auto parsed = parse_number_range(count->as_string(), kMaxAddressesPerGateway);
    if (!parsed) {
      count->throw_error(
          fmt::format("expected a count from 1 to {}, or a range such as 2-8; found {}",
                      kMaxAddressesPerGateway, quote_input(count->as_string())));
    }
    if (gateway.address_pool().empty()) {
      count->throw_error("needs an address_pool");
    }
    range = *parsed;
  }
  gateway.set_min_address_count(range.first);
  gateway.set_max_address_count(range.last);
}

void encode_address_request(const proto::Gateway& gateway, boost::json::object& object) {
  if (!gateway.address_pool().empty()) {
    object["address_pool"] = gateway.address_pool();
    object["address_count"] =
        encode_number_range({gateway.min_address_count(), gateway.max_address_count()});
  }
}

}  // namespace blocknat::config
