// Fuzzes the parser of the kernel's nftables rules.

#include <linux/netfilter/nfnetlink.h>

#include <algorithm>

#include "base/check.h"
#include "io/device/ip_rules.h"
#include "io/device/routing_request.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // The kernel pads each message.
  const std::size_t length = NLMSG_LENGTH(sizeof(nfgenmsg) + NLMSG_ALIGN(size));
  std::vector<char> buffer(length);
  auto* message = reinterpret_cast<nlmsghdr*>(buffer.data());
  message->nlmsg_len = length;
  std::copy_n(data, size, buffer.begin() + NLMSG_LENGTH(sizeof(nfgenmsg)));
  for (const blocknat::InterfaceMatch& match : blocknat::parse_ip_rule(message).interface_matches) {
    BLOCKNAT_CHECK(match.name.empty() || match.index == 0);
  }
  return 0;
}
