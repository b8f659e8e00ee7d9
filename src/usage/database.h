#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <unordered_map>

struct sqlite3;
struct sqlite3_stmt;

namespace blocknat::usage {

/// After it, the database must be closed, which discards the open transaction.
class DatabaseError : public std::runtime_error {
 public:
  DatabaseError(const std::string& message, bool is_corruption)
      : std::runtime_error(message), is_corruption_(is_corruption) {}

  bool is_corruption() const { return is_corruption_; }

 private:
  bool is_corruption_;
};

/// A statement parameter that is not text.
struct Blob {
  std::string_view bytes;
};

/// One execution of a statement.
class Rows {
 public:
  explicit Rows(sqlite3_stmt* statement) : statement_(statement) {}
  Rows(Rows&& other) noexcept;
  ~Rows();

  /// These set the next parameter. An unsigned integer keeps its bits.
  void bind_value(std::int64_t value);
  void bind_value(std::string_view text);
  void bind_value(Blob blob);
  void bind_value(std::integral auto value) { bind_value(static_cast<std::int64_t>(value)); }

  /// Returns false after the last row.
  bool advance_row();
  bool is_null(int column) const;
  std::int64_t get_integer(int column) const;
  /// Returns text or a blob, which is valid until the next row.
  std::string_view get_bytes(int column) const;

 private:
  sqlite3_stmt* statement_;
  int parameter_count_ = 0;
};

/// An SQLite connection for one thread. Every function may throw DatabaseError.
class Database {
 public:
  /// `path` may be ":memory:".
  explicit Database(const std::string& path);

  void execute_script(const char* sql);

  /// `sql` is a literal, which has at most one execution at a time.
  Rows select_rows(const char* sql, const auto&... parameters) {
    Rows rows(prepare_statement(sql));
    (rows.bind_value(parameters), ...);
    return rows;
  }
  void execute_statement(const char* sql, const auto&... parameters) {
    select_rows(sql, parameters...).advance_row();
  }
  /// Returns the first column of the first row, unless that is missing or null.
  std::optional<std::int64_t> select_integer(const char* sql, const auto&... parameters) {
    Rows rows = select_rows(sql, parameters...);
    return rows.advance_row() && !rows.is_null(0) ? std::optional(rows.get_integer(0))
                                                  : std::nullopt;
  }

 private:
  sqlite3_stmt* prepare_statement(const char* sql);

  std::shared_ptr<sqlite3> connection_;
  std::unordered_map<const char*, std::shared_ptr<sqlite3_stmt>> statements_;
};

}  // namespace blocknat::usage
