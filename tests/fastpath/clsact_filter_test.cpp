#include "fastpath/clsact_filter.h"

#include <bpf/bpf.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <poll.h>
#include <sys/wait.h>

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

Result<std::unique_ptr<ClsactFilter>> attach_dropping_program() {
  const auto instructions = std::to_array<bpf_insn>(
      {{.code = BPF_ALU64 | BPF_MOV, .imm = TC_ACT_SHOT}, {.code = BPF_JMP | BPF_EXIT}});
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "drop_packet", "",
                                             instructions.data(), instructions.size(), nullptr));
  return ClsactFilter::attach(program.get(), kLoopbackIndex, Hook::Ingress);
}

using ClsactFilterTest = ProgramTest;

TEST_F(ClsactFilterTest, RunsTheProgramUntilItIsDestroyed) {
  auto filter = attach_dropping_program();
  ASSERT_TRUE(filter) << filter.error().message;
  EXPECT_FALSE(is_loopback_open());
  filter->reset();
  EXPECT_TRUE(is_loopback_open());
}

TEST_F(ClsactFilterTest, ProgramOfAKilledProcessStopsAndIsReplaced) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    if (const auto filter = attach_dropping_program(); filter && !is_loopback_open()) {
      kill(getpid(), SIGKILL);
    }
    _exit(1);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
  ASSERT_TRUE(WIFSIGNALED(status));
  EXPECT_TRUE(wait_until(is_loopback_open));

  const auto successor = attach_dropping_program();
  EXPECT_FALSE(is_loopback_open());
}

TEST_F(ClsactFilterTest, RestoresADeletedQdisc) {
  const auto filter = attach_dropping_program();
  ASSERT_TRUE(filter);
  ASSERT_TRUE(RoutingRequest(RTM_DELQDISC, NLM_F_ACK,
                             tcmsg{.tcm_ifindex = kLoopbackIndex, .tcm_parent = TC_H_CLSACT})
                  .execute());
  EXPECT_TRUE(is_loopback_open());
  EXPECT_TRUE((*filter)->ensure_attached());
  EXPECT_FALSE(is_loopback_open());
}

}  // namespace
}  // namespace blocknat::fastpath
