#include "config/json_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

namespace blocknat::config {
namespace {

namespace json = boost::json;

void append_string(std::string_view text, std::string& output) {
  const auto needs_escape = [](unsigned char character) {
    return character < ' ' || character == '"' || character == '\\';
  };
  if (std::ranges::any_of(text, needs_escape)) {
    output += json::serialize(json::string_view(text));
  } else {
    output += '"';
    output += text;
    output += '"';
  }
}

void append_indented_json(const json::value& value, std::size_t indentation, std::string& output);

void append_indented_json(const json::key_value_pair& entry, std::size_t indentation,
                          std::string& output) {
  append_string(entry.key(), output);
  output += ": ";
  append_indented_json(entry.value(), indentation, output);
}

void append_members(const auto& members, std::size_t indentation, std::string& output) {
  for (const auto& member : members) {
    if (&member != &*members.begin()) {
      output += ",\n";
    }
    output.append(indentation, ' ');
    append_indented_json(member, indentation, output);
  }
}

/// Boost.JSON has no indenting serializer.
void append_indented_json(const json::value& value, std::size_t indentation, std::string& output) {
  const auto append_collection = [&](const auto& members, char opening, char closing) {
    output += opening;
    if (!members.empty()) {
      output += '\n';
      append_members(members, indentation + 2, output);
      output.append("\n").append(indentation, ' ');
    }
    output += closing;
  };
  if (const auto* object = value.if_object()) {
    append_collection(*object, '{', '}');
  } else if (const auto* array = value.if_array()) {
    append_collection(*array, '[', ']');
  } else if (const auto* text = value.if_string()) {
    append_string(*text, output);
  } else if (value.is_int64()) {
    output += fmt::format_int(value.get_int64()).c_str();
  } else {
    output += value.is_double() ? fmt::format("{}", value.get_double()) : json::serialize(value);
  }
}

}  // namespace

std::string format_json(const json::value& value) {
  std::string output;
  append_indented_json(value, 0, output);
  return output;
}

std::string format_json_items(const json::array& items, std::size_t indentation) {
  std::string output;
  append_members(items, indentation, output);
  return output;
}

}  // namespace blocknat::config
