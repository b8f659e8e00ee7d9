#pragma once

#include <boost/json/value.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace blocknat::cli {

struct Column {
  std::string_view header;
  /// JSON pointer to the cell's value within a row.
  std::string_view pointer;
};

/// Formats the value at the JSON `pointer` on one line, with control characters replaced.
/// Returns "-" for a missing, null or empty value.
std::string format_field(const boost::json::value& root, std::string_view pointer);

/// Some rows of a table. A long list is formatted one page at a time, and is never held as JSON.
struct TableRows {
  /// In row order, each ended by a newline.
  std::string cells;
  /// The longest cell of each column.
  std::vector<std::size_t> widths;
};

TableRows format_rows(const boost::json::array& rows, const std::vector<Column>& columns);

/// Prints the headers and all of `parts` as aligned columns.
void print_table_rows(std::span<const TableRows> parts, const std::vector<Column>& columns);

/// Writes `text` to standard output without copying it. Throws std::system_error on failure.
void write_output(std::string_view text);

/// Prints the array `rows` as aligned columns.
void print_table(const boost::json::value& rows, const std::vector<Column>& columns);

/// Prints `value` as JSON if `output_format` is "json", and otherwise as YAML.
void print_document(const boost::json::value& value, std::string_view output_format);

/// Prints the "warnings" of an API response to standard error.
void print_warnings(const boost::json::value& response);

}  // namespace blocknat::cli
