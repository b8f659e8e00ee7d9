#include "io/session/peer_sessions.h"

#include "tests/io/tls_fixture.h"

namespace blocknat {
namespace {

using testing::ElementsAre;

class PeerSessionsTest : public TlsFixture {
 protected:
  PeerSessionsTest() {
    const auto is_expected = [this](const std::string& name) {
      ++check_count;
      return name == expected_name;
    };
    const auto handle_message = [this](const std::string& /*sender*/, std::string_view message) {
      message_sizes.push_back(message.size());
    };
    EXPECT_TRUE(sessions.listen(issue_context(Role::Agent, "host-0"), is_expected, handle_message));
    client = SessionClient::start(
        loop, issue_context(Role::Agent, "host-1"),
        {.servers = {sessions.get_local_endpoint()}, .server_role = Role::Agent},
        {.on_message = [](Session&, std::string_view) {},
         .on_close = [this](Session&, std::string_view) { ++close_count; }});
    EXPECT_TRUE(wait_until([&] { return client->get_session() != nullptr; }));
  }

  PeerSessions sessions{loop, kAnyLoopbackPort};
  std::unique_ptr<SessionClient> client;
  std::string expected_name = "host-2";
  std::vector<std::size_t> message_sizes;
  int check_count = 0;
  int close_count = 0;
};

TEST_F(PeerSessionsTest, LargeMessageOfAnUnexpectedSenderClosesItsSession) {
  client->get_session()->send(std::string(257, 'x'));

  EXPECT_TRUE(wait_until([&] { return close_count == 1; }));
  EXPECT_THAT(message_sizes, testing::IsEmpty());
}

TEST_F(PeerSessionsTest, HeartbeatOfAnUnexpectedSenderIsDiscardedAndItsSessionStaysUsable) {
  client->get_session()->send("early");
  // Once for its size, and once for its delivery.
  ASSERT_TRUE(wait_until([&] { return check_count == 2; }));

  expected_name = "host-1";
  client->get_session()->send(std::string(1 << 20, 'x'));

  ASSERT_TRUE(wait_until([&] { return !message_sizes.empty(); }));
  EXPECT_THAT(message_sizes, ElementsAre(1 << 20));
  EXPECT_EQ(close_count, 0);
}

}  // namespace
}  // namespace blocknat
