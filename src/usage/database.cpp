#include "usage/database.h"

#include <sqlite3.h>

#include <utility>

namespace blocknat::usage {
namespace {

int check_result(sqlite3* connection, int result) {
  if (result != SQLITE_OK && result != SQLITE_ROW && result != SQLITE_DONE) {
    throw DatabaseError(sqlite3_errmsg(connection),
                        result == SQLITE_CORRUPT || result == SQLITE_NOTADB);
  }
  return result;
}

int check_result(sqlite3_stmt* statement, int result) {
  return check_result(sqlite3_db_handle(statement), result);
}

/// SQLite binds a null pointer as NULL.
const char* get_data(std::string_view bytes) {
  return bytes.empty() ? "" : bytes.data();
}

}  // namespace

Rows::Rows(Rows&& other) noexcept
    : statement_(std::exchange(other.statement_, nullptr)),
      parameter_count_(other.parameter_count_) {}

Rows::~Rows() {
  sqlite3_reset(statement_);
}

void Rows::bind_value(std::int64_t value) {
  check_result(statement_, sqlite3_bind_int64(statement_, ++parameter_count_, value));
}

void Rows::bind_value(std::string_view text) {
  check_result(statement_, sqlite3_bind_text64(statement_, ++parameter_count_, get_data(text),
                                               text.size(), SQLITE_TRANSIENT, SQLITE_UTF8));
}

void Rows::bind_value(Blob blob) {
  check_result(statement_, sqlite3_bind_blob64(statement_, ++parameter_count_, get_data(blob.bytes),
                                               blob.bytes.size(), SQLITE_TRANSIENT));
}

bool Rows::advance_row() {
  return check_result(statement_, sqlite3_step(statement_)) == SQLITE_ROW;
}

bool Rows::is_null(int column) const {
  return sqlite3_column_type(statement_, column) == SQLITE_NULL;
}

std::int64_t Rows::get_integer(int column) const {
  return sqlite3_column_int64(statement_, column);
}

std::string_view Rows::get_bytes(int column) const {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {bytes, static_cast<std::size_t>(sqlite3_column_bytes(statement_, column))};
}

Database::Database(const std::string& path) {
  sqlite3* connection = nullptr;
  const int result =
      sqlite3_open_v2(path.c_str(), &connection,
                      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
  connection_.reset(connection, sqlite3_close_v2);
  check_result(connection, result);
}

void Database::execute_script(const char* sql) {
  check_result(connection_.get(), sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr));
}

sqlite3_stmt* Database::prepare_statement(const char* sql) {
  std::shared_ptr<sqlite3_stmt>& statement = statements_[sql];
  if (!statement) {
    sqlite3_stmt* prepared = nullptr;
    check_result(connection_.get(),
                 sqlite3_prepare_v2(connection_.get(), sql, -1, &prepared, nullptr));
    statement.reset(prepared, sqlite3_finalize);
  }
  return statement.get();
}

}  // namespace blocknat::usage
