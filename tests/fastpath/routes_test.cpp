#include "fastpath/routes.h"

#include <fstream>
#include <sstream>

#include "tests/fastpath/program_fixture.h"

namespace blocknat::fastpath {
namespace {

using RoutesTest = ProgramTest;

/// Returns the flags of `address` in the calling thread's ARP table, or "" without an entry.
std::string read_arp_flags(const std::string& address) {
  std::ifstream table("/proc/thread-self/net/arp");
  for (std::string line; std::getline(table, line);) {
    std::string entry_address;
    std::string type;
    std::string flags;
    std::istringstream(line) >> entry_address >> type >> flags;
    if (entry_address == address) {
      return flags;
    }
  }
  return "";
}

TEST_F(RoutesTest, ResolvingANeighborThatALookupMissedKeepsItsPermanentEntry) {
  resolve_new_neighbor({kUnderlayInterface, {10, 1, 0, 254}});

  EXPECT_EQ(read_arp_flags("10.1.0.254"), "0x6") << "ATF_COM | ATF_PERM";
}

TEST_F(RoutesTest, RouteLookupStartsTheResolutionOfAnUnknownNeighbor) {
  ASSERT_EQ(read_arp_flags("10.1.0.7"), "");

  RouteResolver().resolve_tunnel_route(kLocalUnderlay.address, Ipv4Address(10, 1, 0, 7));

  EXPECT_EQ(read_arp_flags("10.1.0.7"), "0x0");
}

}  // namespace
}  // namespace blocknat::fastpath
