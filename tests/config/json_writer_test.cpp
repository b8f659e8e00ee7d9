#include "config/json_writer.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

namespace blocknat::config {
namespace {

TEST(JsonWriterTest, EveryAsciiCharacterSurvivesInKeysAndValues) {
  for (int code = 0; code < 128; ++code) {
    const std::string text = std::string("\xc3\xa9") + static_cast<char>(code);
    const boost::json::value document = boost::json::object{{text, text}};
    EXPECT_EQ(boost::json::parse(format_json(document)), document);
  }
}

}  // namespace
}  // namespace blocknat::config
