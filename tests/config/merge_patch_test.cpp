#include "config/merge_patch.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

#include "config/yaml_reader.h"

namespace blocknat::config {
namespace {

namespace json = boost::json;

TEST(MergePatchTest, MergesObjectsAndReplacesOtherValues) {
  const std::array<const char*, 3> cases[] = {
      {R"({"a":1,"b":2})", R"({"a":3,"c":4})", R"({"a":3,"b":2,"c":4})"},
      {R"({"a":1,"b":2})", R"({"a":null,"c":null})", R"({"b":2})"},
      {R"({"a":{"b":1,"c":2}})", R"({"a":{"b":null,"d":3}})", R"({"a":{"c":2,"d":3}})"},
      {R"({"a":[{"b":1},2]})", R"({"a":[{"c":null}]})", R"({"a":[{"c":null}]})"},
      {R"({"a":[1]})", R"({"a":{"b":{"c":null}}})", R"({"a":{"b":{}}})"},
      {R"({"a":{"b":1}})", R"({"a":"text"})", R"({"a":"text"})"},
      {R"({"a":null})", "{}", R"({"a":null})"},
      {R"({"a":1})", "[1]", "[1]"}};
  for (const auto& [target, patch, expected] : cases) {
    json::value value = json::parse(target);

    apply_merge_patch(value, json::parse(patch));

    EXPECT_EQ(value, json::parse(expected)) << target << " with " << patch;
  }
}

TEST(MergePatchTest, ConvertsYamlAndKeepsItsNulls) {
  const auto document = parse_yaml("{a: 1, b: null, c: 'null', d: [{e: ~}]}", "patch");

  EXPECT_EQ(convert_to_json(**document),
            json::parse(R"({"a":"1","b":null,"c":"null","d":[{"e":null}]})"));
}

}  // namespace
}  // namespace blocknat::config
