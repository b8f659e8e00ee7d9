// Access to the fields of an encoded message, for messages that are too large to parse whole.
#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <string>
#include <string_view>

namespace blocknat {

struct WireField {
  /// 0 unless the field is a message, a string or a packed array.
  int number = 0;
  /// Includes the tag.
  std::string_view bytes;
  std::string_view payload;
};

/// Removes the first field from `bytes`. Returns nothing if it is malformed or `bytes` is empty.
std::optional<WireField> take_wire_field(std::string_view& bytes);

/// Appends the tag and the length of a field whose payload of `payload_size` bytes follows.
void append_field_header(int number, std::size_t payload_size, std::string& bytes);
void append_message_field(int number, const google::protobuf::MessageLite& message,
                          std::string& bytes);

/// Returns false if `bytes` is malformed.
bool merge_message(std::string_view bytes, google::protobuf::MessageLite& message);

}  // namespace blocknat
