#include "attachment/gateway_rules.h"

#include <gtest/gtest.h>

#include <vector>

namespace blocknat::attachment {
namespace {

GatewayConnection make_connection(unsigned vm_interface_index) {
  return {.vm_interface_index = vm_interface_index,
          .port_index = vm_interface_index + 100,
          .vm_address = Ipv4Address(10, 0, 0, 5),
          .is_routed = true,
          .is_tracked = true};
}

TEST(GatewayRulesTest, VmsWithOneAddressGetDifferentZones) {
  const std::vector connections{make_connection(1), make_connection(2), make_connection(32769)};

  const std::string script = format_gateway_rules(connections).script;

  EXPECT_NE(script.find("101 : 32769, 102 : 32770, 32869 : 32771,"), std::string::npos) << script;
}

}  // namespace
}  // namespace blocknat::attachment
