#include "fastpath/program_link.h"

#include <bpf/bpf.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <poll.h>
#include <sys/wait.h>

#include "fastpath/attachments.h"
#include "fastpath/routes.h"
#include "io/device/routing_request.h"
#include "io/socket.h"
#include "tests/fastpath/program_fixture.h"

namespace blocknat::fastpath {
namespace {

bool is_loopback_open() {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in address = to_socket_address({{127, 0, 0, 1}, 7000});
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  EXPECT_EQ(bind(descriptor.get(), generic_address, sizeof address), 0);
  EXPECT_EQ(sendto(descriptor.get(), "x", 1, 0, generic_address, sizeof address), 1);
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return poll(&request, 1, /*timeout=*/100) == 1;
}

FileDescriptor load_program(int verdict) {
  const auto instructions = std::to_array<bpf_insn>(
      {{.code = BPF_ALU64 | BPF_MOV, .imm = verdict}, {.code = BPF_JMP | BPF_EXIT}});
  return FileDescriptor(bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "return_verdict", "",
                                      instructions.data(), instructions.size(), nullptr));
}

/// The parameter selects tcx.
class ProgramLinkTest : public ProgramTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ProgramTest::SetUp();
    if (IsSkipped() || (GetParam() && !has_tcx())) {
      GTEST_SKIP();
    }
    pins_ = PinDirectory::create_private().value();
  }

  static std::unique_ptr<ProgramLink> attach_program(int verdict,
                                                     const std::optional<PinDirectory>& pins) {
    return create_link(load_program(verdict).get(), {kLoopbackIndex}, pins, GetParam()).value();
  }

  static void attach_in_killed_process(const std::optional<PinDirectory>& pins) {
    const pid_t child_id = fork();
    if (child_id == 0) {
      if (const auto link = attach_program(TC_ACT_SHOT, pins); !is_loopback_open()) {
        kill(getpid(), SIGKILL);
      }
      _exit(1);
    }
    int status = 0;
    ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
    ASSERT_TRUE(WIFSIGNALED(status));
  }

  const PinDirectory& get_pins() const { return pins_; }

 private:
  PinDirectory pins_;
};

INSTANTIATE_TEST_SUITE_P(ClsactAndTcx, ProgramLinkTest, testing::Bool());

TEST_P(ProgramLinkTest, UnpinnedProgramRunsUntilTheLinkIsDestroyed) {
  auto link = attach_program(TC_ACT_SHOT, std::nullopt);
  EXPECT_FALSE(is_loopback_open());
  link.reset();
  EXPECT_TRUE(is_loopback_open());
}

TEST_P(ProgramLinkTest, UnpinnedProgramOfAKilledProcessStops) {
  attach_in_killed_process(std::nullopt);
  EXPECT_TRUE(wait_until(is_loopback_open));

  const auto successor = attach_program(TC_ACT_SHOT, std::nullopt);
  EXPECT_FALSE(is_loopback_open());
}

TEST_P(ProgramLinkTest, SuccessorReplacesThePinnedProgramOfAKilledProcess) {
  attach_in_killed_process(get_pins());
  EXPECT_FALSE(is_loopback_open());

  // The packet would reach the predecessor's program if both were attached.
  attach_program(TC_ACT_UNSPEC, get_pins());
  EXPECT_TRUE(is_loopback_open());
}

TEST_P(ProgramLinkTest, DetachesOnlyTheSelectedPinnedPrograms) {
  attach_in_killed_process(get_pins());
  detach_pinned_programs(get_pins(), [](const LinkTarget& target) {
    return target.interface_index != kLoopbackIndex;
  });
  EXPECT_FALSE(is_loopback_open());
  detach_pinned_programs(get_pins());
  EXPECT_TRUE(is_loopback_open());
}

using ClsactLinkTest = ProgramTest;

TEST_F(ClsactLinkTest, RestoresADeletedQdisc) {
  const FileDescriptor program = load_program(TC_ACT_SHOT);
  const auto link = create_link(program.get(), {kLoopbackIndex}, {}, /*uses_tcx=*/false).value();
  ASSERT_TRUE(RoutingRequest(RTM_DELQDISC, NLM_F_ACK,
                             tcmsg{.tcm_ifindex = kLoopbackIndex, .tcm_parent = TC_H_CLSACT})
                  .execute());
  EXPECT_TRUE(is_loopback_open());
  EXPECT_TRUE(link->set_program(program.get()));
  EXPECT_FALSE(is_loopback_open());
}

using TcxLinkTest = ProgramTest;

TEST_F(TcxLinkTest, FirstPositionPrecedesAnotherProgramThatAcceptsEveryPacket) {
  if (!has_tcx()) {
    GTEST_SKIP();
  }
  const auto other = create_link(load_program(TC_ACT_OK).get(), {kLoopbackIndex}, {}).value();
  const FileDescriptor program = load_program(TC_ACT_SHOT);
  auto link = create_link(program.get(), {kLoopbackIndex}, {}).value();
  EXPECT_TRUE(is_loopback_open());
  link.reset();
  link = create_link(program.get(), {kLoopbackIndex, Hook::Ingress, Position::First}, {}).value();
  EXPECT_FALSE(is_loopback_open());
}

TEST_F(TcxLinkTest, AttachmentsRetryAFailure) {
  if (!has_tcx()) {
    GTEST_SKIP();
  }
  // The kernel refuses to attach one program twice to a hook.
  const FileDescriptor program = load_program(TC_ACT_SHOT);
  auto conflicting_link = create_link(program.get(), {kLoopbackIndex}, {}).value();
  Attachments attachments;
  attachments.attach_program(program.get(), kLoopbackIndex, Hook::Ingress);
  ASSERT_TRUE(wait_until([&] { return attachments.get_failure_count() == 1; }));
  conflicting_link.reset();
  ASSERT_TRUE(wait_until([&] { return attachments.get_failure_count() == 0; }));
  EXPECT_FALSE(is_loopback_open());
}

TEST_F(TcxLinkTest, AttachmentCancelsADelayedDetachment) {
  const FileDescriptor program = load_program(TC_ACT_SHOT);
  std::atomic<int> callback_count = 0;
  const auto count_callback = [&] { ++callback_count; };
  Attachments attachments;
  attachments.attach_program(program.get(), kLoopbackIndex, Hook::Ingress);
  attachments.detach_program(kLoopbackIndex, {}, 1h);
  attachments.detach_inherited_programs(count_callback);
  ASSERT_TRUE(wait_until([&] { return callback_count == 1; }));
  EXPECT_FALSE(is_loopback_open());

  attachments.detach_program(kLoopbackIndex, {}, 20ms);
  attachments.attach_program(program.get(), kLoopbackIndex, Hook::Ingress, count_callback);
  ASSERT_TRUE(wait_until([&] { return callback_count == 2; }));
  std::this_thread::sleep_for(100ms);
  EXPECT_FALSE(is_loopback_open());

  attachments.detach_program(kLoopbackIndex, {}, 20ms);
  EXPECT_TRUE(wait_until(is_loopback_open));
}

}  // namespace
}  // namespace blocknat::fastpath
