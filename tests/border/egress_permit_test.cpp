#include <gtest/gtest.h>

#include "border/forwarding/forwarder.h"
#include "tests/border/test_region.h"
#include "tests/support/recording_sink.h"

namespace blocknat::border {
namespace {

constexpr HostId kHostId(1);

/// Returns whether a border that has revoked a lease of the host at sequence 7 answers a request
/// from `host_sequence` with a permit.
bool is_permit_granted(std::uint64_t host_sequence) {
  TestLog log(2, 40);
  log.grant_blocks(kHostId, {kBlock});
  TableInstaller installer;
  ForwardingView view = install_log(log, installer);
  view.revocations = std::make_shared<RevocationIndex>(
      RevocationIndex{.host_revisions = {{kHostId, {.epoch = 1, .sequence = 7}}}});
  SharedState shared_state;
  shared_state.publish_view(view);
  RecordingSink sink;
  Bundler bundler(sink);
  RecordingUplink uplink;
  Forwarder forwarder(shared_state, bundler, uplink);
  tunnel::append_control(
      bundler, {},
      tunnel::EgressRequest{.host_id = kHostId,
                            .revision = {.epoch = 1, .sequence = host_sequence}});
  bundler.flush();
  auto requests = std::exchange(sink.datagrams, {});

  forwarder.handle_tunnel_datagram({get_host_underlay(kHostId), requests.at(0).bytes},
                                   MonotonicTime{100s});
  bundler.flush();

  tunnel::Frame frame;
  return !sink.datagrams.empty() &&
         tunnel::FrameReader(sink.datagrams[0].bytes).read_frame(frame) &&
         frame.get_kind() == tunnel::FrameKind::EgressPermit;
}

TEST(EgressPermitTest, RequiresTheRevisionOfTheHostsLastRevocation) {
  EXPECT_FALSE(is_permit_granted(6));
  EXPECT_TRUE(is_permit_granted(7));
}

}  // namespace
}  // namespace blocknat::border
