// Any replies from BIRD give an error or a status that the controllers can decode.

#include "base/check.h"
#include "border/bird_query.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace blocknat;
  std::string reply(data, data + size);
  border::is_bird_reply_complete(reply);
  if (const auto status = border::query_routing_status([&](const std::string&) { return reply; })) {
    BLOCKNAT_CHECK(proto::RoutingStatus().ParseFromString(status->SerializeAsString()));
  }
  return 0;
}
