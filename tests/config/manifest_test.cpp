#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/json/serialize.hpp>

#include "config/json_reader.h"
#include "tests/support/manifests.h"

namespace blocknat::config {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string get_error(const std::string& text) {
  const auto request = parse_manifest(text);
  return request ? "no error" : request.error().message;
}

TEST(ManifestTest, DecodesAndEncodesTheBandwidthLimit) {
  const auto make_manifest = [](const std::string& bandwidth) {
    return "gateways: [{name: a, addresses: [], max_bandwidth_per_vm: " + bandwidth + "}]";
  };
  const auto gateway = parse_valid_manifest(make_manifest("2.5gbit")).gateways(0);
  EXPECT_EQ(gateway.max_kbit_per_second_per_vm(), 2'500'000U);
  EXPECT_EQ(encode_resource(gateway).at("max_bandwidth_per_vm"), "2500Mbit");
  EXPECT_FALSE(encode_resource(parse_valid_manifest(make_manifest("0")).gateways(0))
                   .contains("max_bandwidth_per_vm"));
  for (const char* bandwidth : {"100", "1MB", "-1Mbit", "0.5kbit", "4001Gbit", "infMbit", "[1]"}) {
    EXPECT_THAT(get_error(make_manifest(bandwidth)), HasSubstr("max_bandwidth_per_vm"))
        << bandwidth;
  }
}

TEST(ManifestTest, EncodesTheMappingUnlessItIsTheDefault) {
  const auto encode_gateway = [](const std::string& mapping) {
    return encode_resource(
        parse_valid_manifest("gateways: [{name: a, addresses: [], mapping: " + mapping + "}]")
            .gateways(0));
  };
  EXPECT_EQ(encode_gateway("endpoint_independent").at("mapping"), "endpoint_independent");
  EXPECT_FALSE(encode_gateway("endpoint_dependent").contains("mapping"));
}

TEST(ManifestTest, FillsInDefaults) {
  const auto request = parse_valid_manifest(kSampleRegion);
  EXPECT_EQ(request.borders(1).underlay_port(), 6081);
  EXPECT_EQ(request.gateways(0).block_size(), 64);
  EXPECT_EQ(request.gateways(0).udp_timeout_ms(), 120'000);
  EXPECT_EQ(request.gateways(1).udp_timeout_ms(), 90'000);
  EXPECT_FALSE(request.has_settings());
}

TEST(ManifestTest, DefaultFloorFollowsALowerPortLimit) {
  const auto request =
      parse_valid_manifest("gateways: [{name: a, addresses: [], max_ports_per_vm: 8}]");
  EXPECT_EQ(request.gateways(0).min_ports_per_vm(), 8);
}

TEST(ManifestTest, ExpandsAddressPrefixes) {
  const auto make_manifest = [](const std::string& addresses) {
    return "gateways: [{name: a, addresses: [" + addresses + "]}]";
  };
  EXPECT_THAT(parse_valid_manifest(make_manifest("1.0.0.4/31, 1.0.0.9/32")).gateways(0).addresses(),
              testing::ElementsAre(0x01000004, 0x01000005, 0x01000009));
  EXPECT_EQ(parse_valid_manifest(make_manifest("1.0.0.0/24")).gateways(0).addresses_size(), 256);
  EXPECT_THAT(get_error(make_manifest("1.0.0.5/30")), HasSubstr("the network is 1.0.0.4/30"));
  EXPECT_THAT(get_error(make_manifest("1.0.0.4/30, 1.0.0.5")), HasSubstr("listed twice"));
  EXPECT_THAT(get_error(make_manifest("0.0.0.0/0")), HasSubstr("exceed the limit of 256"));
  for (const char* prefix : {"1.0.0.0/33", "1.0.0.0/", "1.0.0.0/-1", "1.0.0.0/24/1"}) {
    EXPECT_THAT(get_error(make_manifest(prefix)), HasSubstr("invalid prefix length"));
  }
}

TEST(ManifestTest, ValidatesGuestId) {
  const auto make_vm = [](const std::string& guest_id) {
    return "{kind: vm, name: longer-than-a-device-name, gateway: b, host: c, address: 10.0.0.5, "
           "guest_id: '" +
           guest_id + "'}";
  };
  const std::string longest_id(100, 'f');
  EXPECT_THAT(boost::json::serialize(encode_manifest(parse_valid_manifest(make_vm(longest_id)))),
              HasSubstr(R"("guest_id":")" + longest_id));
  for (const std::string& guest_id : {longest_id + "f", {}, {"a/b"}, {"a b"}, {"a:b"}, {"-a"}}) {
    EXPECT_THAT(get_error(make_vm(guest_id)), HasSubstr("must be 1 to 100 letters")) << guest_id;
  }
}

TEST(ManifestTest, ValidatesAdditionalPrefixes) {
  const auto make_vm = [](const std::string& prefixes) {
    return "{kind: vm, name: a, gateway: b, host: c, address: 10.0.0.5, additional_prefixes: [" +
           prefixes + "]}";
  };
  EXPECT_THAT(boost::json::serialize(
                  encode_manifest(parse_valid_manifest(make_vm("10.0.0.6, 10.8.0.0/24")))),
              HasSubstr(R"("additional_prefixes":["10.0.0.6/32","10.8.0.0/24"])"));
  EXPECT_THAT(get_error(make_vm("10.8.0.1/24")), HasSubstr("has host bits set"));
  EXPECT_THAT(get_error(make_vm("0.0.0.0/0")), HasSubstr("length from 8 to 32"));
  EXPECT_THAT(get_error(make_vm("127.0.0.0/8")), HasSubstr("loopback"));
  EXPECT_THAT(get_error(make_vm("10.8.3.4, 10.8.0.0/16")), HasSubstr("10.8.3.4/32 overlaps"));
  std::string prefixes = "10.1.0.0";
  for (int index = 1; index <= 16; ++index) {
    prefixes += ", 10.1.0." + std::to_string(index);
  }
  EXPECT_THAT(get_error(make_vm(prefixes)), HasSubstr("17 prefixes exceed the limit of 16"));
}

TEST(ManifestTest, DecodesAndEncodesDeniedDestinations) {
  const auto make_manifest = [](const std::string& rules) {
    return "gateways: [{name: a, addresses: [], denied_destinations: [" + rules + "]}]";
  };
  const auto request = parse_valid_manifest(make_manifest(
      "{protocol: TCP, ports: 25}, {address: 1.0.0.0/8}, {address: 1.2.3.4, ports: 135-139}"));
  EXPECT_EQ(
      boost::json::serialize(encode_resource(request.gateways(0)).at("denied_destinations")),
      R"([{"address":"0.0.0.0/0","protocol":"tcp","ports":25},{"address":"1.0.0.0/8","protocol":"any"},)"
      R"({"address":"1.2.3.4/32","protocol":"any","ports":"135-139"}])");
  for (const char* rule :
       {"{}", "{ports: 0}", "{ports: 65536}", "{ports: 9-8}", "{ports: 8-}", "{ports: [25]}",
        "{protocol: icmp, ports: 1}", "{protocol: gre}", "{port: 25}", "{address: 1.0.0.1/8}"}) {
    EXPECT_THAT(get_error(make_manifest(rule)), HasSubstr("denied_destinations[0]")) << rule;
  }
}

TEST(ManifestTest, RoundTripsThroughJson) {
  const auto request = parse_valid_manifest(
      std::string(kSampleRegion) +
      "settings: {host_timeout: 1500ms}\ndelete: [{kind: vm, name: old, uid: 7}]");
  const auto document =
      parse_json(boost::json::serialize(encode_manifest(request))).and_then(convert_json);
  ASSERT_TRUE(document);
  EXPECT_EQ(decode_manifest(**document).DebugString(), request.DebugString());
}

TEST(ManifestTest, IgnoresByteOrderMarkAndCarriageReturns) {
  const std::string text =
      "\xef\xbb\xbf---\r\n\r\n" + boost::replace_all_copy(std::string(kSampleRegion), "\n", "\r\n");
  EXPECT_EQ(parse_valid_manifest(text).DebugString(),
            parse_valid_manifest(kSampleRegion).DebugString());
}

TEST(ManifestTest, ExplicitKeysOverrideMergedKeys) {
  const auto request = parse_valid_manifest(R"(
gateways:
  - &first {name: a, addresses: [203.0.113.1], reuse_delay: 5s}
  - {name: b, <<: *first, addresses: []})");
  EXPECT_EQ(request.gateways(1).name(), "b");
  EXPECT_EQ(request.gateways(1).reuse_delay_ms(), 5000);
  EXPECT_TRUE(request.gateways(1).addresses().empty());
}

TEST(ManifestTest, ErrorsNameTheFileLineAndField) {
  const std::string gateway = "gateways:\n  - name: shop\n    addresses: [203.0.113.1]\n    ";
  const std::pair<std::string, std::string> cases[] = {
      {"blok_size: 64", "blok_size: unknown key"},
      {"name: other", "name: duplicate key"},
      {"block_size: 48", "block_size: 48 is not a power of two"},
      {"block_size: -64", "block_size: expected an integer"},
      {"block_size: 4294967360", "block_size: expected an integer"},
      {"udp_timeout: 30", "udp_timeout: expected a duration with a unit"},
      {"udp_timeout: 0s", "udp_timeout: 0s is outside the range"},
      {"udp_timeout: 50d", "udp_timeout: duration \"50d\" is too long"},
      {"tenant:", "tenant: expected a scalar value, found no value"},
      {"tenant: <script>", "tenant: \"<script>\" must be"},
      {"mapping: full_cone", "mapping: expected one of endpoint_dependent, endpoint_independent"},
      {"flow_log: maybe", "flow_log: expected one of true, false"},
  };
  for (const auto& [line, expected] : cases) {
    EXPECT_THAT(get_error(gateway + line), StartsWith("region.yaml:4: gateways[0]." + expected));
  }
  EXPECT_EQ(get_error("hosts:\n  - name: a"),
            "region.yaml:2: hosts[0]: missing required key \"underlay\"");
  EXPECT_THAT(get_error("hosts:\n\t- name: a"), HasSubstr("line 2 is indented with a tab"));
  EXPECT_THAT(get_error("vms: [\n"), StartsWith("region.yaml:2: invalid YAML"));
}

TEST(ManifestTest, RejectsEmptyAndMultipleDocuments) {
  EXPECT_THAT(get_error("# nothing\n"), HasSubstr("the manifest is empty"));
  EXPECT_THAT(get_error("vms: []\n---\nhosts: []"), HasSubstr("a second YAML document"));
  EXPECT_THAT(get_error(","), HasSubstr("invalid YAML"));
}

TEST(ManifestTest, BoundsNestingAndAliasExpansion) {
  EXPECT_THAT(get_error(std::string(100, '[')), HasSubstr("nesting is deeper"));
  EXPECT_FALSE(parse_json(std::string(100, '[') + std::string(100, ']')));
  EXPECT_THAT(get_error("&a [*a]"), HasSubstr("is undefined or recursive"));
  std::string text = "a0: &a0 [x, x]\n";
  for (int level = 1; level < 15; ++level) {
    text += fmt::format("a{0}: &a{0} [*a{1}, *a{1}, *a{1}, *a{1}, *a{1}]\n", level, level - 1);
  }
  EXPECT_THAT(get_error(text), HasSubstr("more than 4000000 values"));
}

}  // namespace
}  // namespace blocknat::config
