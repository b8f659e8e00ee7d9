// YAML::Emitter takes seconds for a list of 60,000 VMs, so it only escapes the quoted strings.

#include "config/yaml_writer.h"

#include <fmt/format.h>
#include <yaml-cpp/emitter.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "config/json_writer.h"

namespace blocknat::config {
namespace {

namespace json = boost::json;

bool is_keyword(std::string_view text) {
  constexpr std::array<std::string_view, 9> kKeywords{"y",   "n",    "yes",   "no",  "on",
                                                      "off", "true", "false", "null"};
  return std::ranges::any_of(kKeywords, [text](std::string_view keyword) {
    return text.size() == keyword.size() && boost::iequals(text, keyword);
  });
}

/// Accepts a conservative subset of the plain scalars that every reader takes for a string.
bool is_plain_string(std::string_view text) {
  const auto is_plain_character = [](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           std::string_view("-_./:").find(character) != std::string_view::npos;
  };
  if (text.empty() || text.back() == ':' || !std::ranges::all_of(text, is_plain_character)) {
    return false;
  }
  if (std::isdigit(text.front()) != 0) {
    // An IPv4 address or a duration. No number or timestamp has three dots or such a suffix.
    return std::ranges::count(text, '.') == 3 || text.ends_with('s') || text.ends_with('m') ||
           text.ends_with('h');
  }
  return std::isalpha(text.front()) != 0 && !is_keyword(text);
}

void append_string(std::string_view text, std::string& output) {
  if (is_plain_string(text)) {
    output += text;
    return;
  }
  YAML::Emitter emitter;
  emitter << YAML::EscapeNonAscii << YAML::DoubleQuoted << std::string(text);
  output += emitter.c_str();
}

bool is_block(const json::value& value) {
  return (value.is_object() && !value.get_object().empty()) ||
         (value.is_array() && !value.get_array().empty());
}

/// The first line continues at the end of `output`; the other lines start with `indentation`.
void append_value(const json::value& value, std::size_t indentation, std::string& output) {
  if (value.is_string()) {
    append_string(value.get_string(), output);
  } else if (!is_block(value)) {
    output += format_json(value);
  } else if (const json::array* items = value.if_array()) {
    for (const json::value& item : *items) {
      if (&item != items->begin()) {
        output.append("\n").append(indentation, ' ');
      }
      output += "- ";
      append_value(item, indentation + 2, output);
    }
  } else {
    for (const json::key_value_pair& entry : value.get_object()) {
      if (&entry != value.get_object().begin()) {
        output.append("\n").append(indentation, ' ');
      }
      append_string(entry.key(), output);
      if (is_block(entry.value())) {
        output.append(":\n").append(indentation + 2, ' ');
      } else {
        output += ": ";
      }
      append_value(entry.value(), indentation + 2, output);
    }
  }
}

}  // namespace

std::string format_yaml(const json::value& value, std::size_t indentation) {
  std::string output;
  append_value(value, indentation, output);
  return output;
}

}  // namespace blocknat::config
