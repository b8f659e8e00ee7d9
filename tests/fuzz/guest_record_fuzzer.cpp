// Fuzzes the file in which an agent keeps its VMs' guests.

#include "attachment/guest_record.h"
#include "base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace blocknat::attachment;
  const std::string header = format_guest_records({});
  if (const auto records = parse_guest_records(header + std::string(data, data + size))) {
    BLOCKNAT_CHECK(parse_guest_records(format_guest_records(*records)) == *records);
  }
  return 0;
}
