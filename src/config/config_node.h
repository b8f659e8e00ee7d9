#pragma once

#include <chrono>
#include <cstdint>
#include <initializer_list>
#include <limits>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace blocknat::config {

/// Invalid input. The message has the form `FILE:LINE: PATH: PROBLEM`.
/// Decoders throw it; `decode_document` converts it to a `Result`.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One value of a YAML or JSON document, with strict typed accessors. Every accessor throws
/// `ConfigError` if the value has another type or is out of range. A null value is accepted as
/// an empty list or an empty map.
class ConfigNode {
 public:
  enum class Type : std::uint8_t { Null, Scalar, List, Map };

  /// `line` is 1-based, or 0 if the source has no line numbers.
  ConfigNode(Type type, int line, std::string scalar = {});

  /// Finishes a tree. `source_name` prefixes error messages and may be empty.
  static std::unique_ptr<const ConfigNode> make_document(ConfigNode root, std::string source_name);

  /// Appends a list item or, with a `key` found on `key_line`, a map entry.
  void append_child(ConfigNode child, std::string key = {}, int key_line = 0);
  void reserve_children(std::size_t count) { children_.reserve(count); }

  bool is_null() const { return type_ == Type::Null; }
  bool is_scalar() const { return type_ == Type::Scalar; }
  bool is_list() const { return type_ == Type::List; }
  bool is_map() const { return type_ == Type::Map; }
  int get_line() const { return line_; }
  /// Returns this node's key in its parent map.
  const std::string& get_key() const { return key_; }

  /// Requires a map with no duplicate key and no key outside `allowed_keys`.
  void check_keys(std::span<const std::string_view> allowed_keys) const;
  void check_keys(std::initializer_list<std::string_view> allowed_keys) const {
    check_keys(std::span(allowed_keys.begin(), allowed_keys.size()));
  }
  /// Returns the value of an optional key, or nullptr.
  const ConfigNode* find(std::string_view key) const;
  /// Returns the value of a required key.
  const ConfigNode& at(std::string_view key) const;
  std::span<const ConfigNode> get_entries() const;
  std::span<const ConfigNode> get_items() const;

  const std::string& as_string() const;
  /// Returns the index of the value in `choices`, ignoring letter case.
  std::size_t as_choice(std::initializer_list<std::string_view> choices) const;
  bool as_bool() const;
  /// Reads a decimal integer in [minimum, maximum].
  std::uint64_t as_uint64(std::uint64_t minimum = 0, std::uint64_t maximum = UINT64_MAX) const;
  std::uint32_t as_uint32(std::uint32_t minimum = 0, std::uint32_t maximum = UINT32_MAX) const {
    return static_cast<std::uint32_t>(as_uint64(minimum, maximum));
  }
  /// Reads a finite number in [minimum, maximum].
  double as_double(double minimum = 0, double maximum = std::numeric_limits<double>::max()) const;
  /// Reads a duration in the syntax of `parse_duration`.
  std::chrono::nanoseconds as_duration() const;

  /// Throws a `ConfigError` that names this node's file, line and path.
  [[noreturn]] void throw_error(std::string_view problem) const;

 private:
  void link_children();
  void require_type(Type type, std::string_view description) const;
  std::string format_path() const;

  Type type_;
  int line_;
  const ConfigNode* parent_ = nullptr;
  std::string key_;  ///< In the root: the source name.
  std::string scalar_;
  std::vector<ConfigNode> children_;
};

/// Truncates `text`, and escapes every byte that is not printable ASCII.
std::string escape_input(std::string_view text);

/// Like escape_input, in double quotes.
std::string quote_input(std::string_view text);

}  // namespace blocknat::config
