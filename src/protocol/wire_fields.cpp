#include "protocol/wire_fields.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>

namespace blocknat {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

CodedInputStream open_stream(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
}

}  // namespace

std::optional<WireField> take_wire_field(std::string_view& bytes) {
  CodedInputStream input = open_stream(bytes);
  const std::uint32_t tag = input.ReadTag();
  WireField field;
  int payload_size = 0;
  if (WireFormatLite::GetTagWireType(tag) == WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
    field.number = WireFormatLite::GetTagFieldNumber(tag);
    if (!input.ReadVarintSizeAsInt(&payload_size) || !input.Skip(payload_size)) {
      return std::nullopt;
    }
  } else if (!WireFormatLite::SkipField(&input, tag)) {
    return std::nullopt;
  }
  field.bytes = bytes.substr(0, input.CurrentPosition());
  field.payload = field.bytes.substr(field.bytes.size() - payload_size);
  bytes.remove_prefix(field.bytes.size());
  return field;
}

void append_field_header(int number, std::size_t payload_size, std::string& bytes) {
  std::array<std::uint8_t, 16> header{};
  std::uint8_t* end = WireFormatLite::WriteTagToArray(
      number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED, header.data());
  end = CodedOutputStream::WriteVarint64ToArray(payload_size, end);
  bytes.append(reinterpret_cast<const char*>(header.data()), end - header.data());
}

void append_message_field(int number, const google::protobuf::MessageLite& message,
                          std::string& bytes) {
  const std::size_t payload_size = message.ByteSizeLong();
  append_field_header(number, payload_size, bytes);
  bytes.resize(bytes.size() + payload_size);
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(bytes.data() + bytes.size() - payload_size));
}

bool merge_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  CodedInputStream input = open_stream(bytes);
  return message.MergeFromCodedStream(&input) && input.ConsumedEntireMessage();
}

}  // namespace blocknat
