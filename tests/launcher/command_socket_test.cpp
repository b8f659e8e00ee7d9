#include "launcher/command_socket.h"

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"

namespace blocknat::launcher {
namespace {

/// Returns the result or error, as the verb says, whose size is the command's argument.
Result<std::string> make_reply(const Command& command) {
  const std::string text(std::stoul(command.at(1)), 'x');
  return command[0] == "result" ? Result<std::string>(text) : make_error("{}", text);
}

class CommandSocketTest : public ::testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::filesystem::path socket_path_ = directory_.get_path() / "socket";
  std::unique_ptr<CommandServer> server_ = CommandServer::start(socket_path_, make_reply).value();
};

TEST_F(CommandSocketTest, DeliversRepliesOfAnySize) {
  for (const std::size_t size : {0, 65534, 65535, 65536, 1'000'000}) {
    EXPECT_EQ(send_command(socket_path_, {"result", std::to_string(size)}).value().size(), size);
    EXPECT_EQ(send_command(socket_path_, {"error", std::to_string(size)}).error().message.size(),
              size);
  }
}

TEST_F(CommandSocketTest, RejectsACommandAboveTheLimit) {
  const auto reply = send_command(socket_path_, {"result", "1", std::string(65536, 'x')});

  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().message, "the command has 65546 bytes, and the limit is 65536");
}

}  // namespace
}  // namespace blocknat::launcher
