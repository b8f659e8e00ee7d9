#include "agent_runtime/handover.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <sstream>

namespace blocknat::agent {
namespace {

/// Holds "PROCESS_ID STATE_DESCRIPTOR PROGRAM_DESCRIPTOR".
constexpr const char* kHandoverVariable = "BLOCKNAT_HANDOVER";
/// Holds the error of a successor that has returned to its predecessor's program.
constexpr const char* kRollbackVariable = "BLOCKNAT_ROLLBACK_REASON";

std::vector<int> list_descriptors(const proto::HandoverProcess& state) {
  std::vector<int> descriptors = {state.lock_descriptor(), state.tunnel_descriptor(),
                                  state.link_descriptor()};
  if (state.has_private_memory_descriptor()) {
    descriptors.push_back(state.private_memory_descriptor());
  }
  for (const proto::HandoverDevice& device : state.devices()) {
    descriptors.insert(descriptors.end(), {device.packet_descriptor(), device.arp_descriptor()});
  }
  std::erase(descriptors, -1);
  return descriptors;
}

/// Makes execve close every descriptor but the standard ones and `descriptors`. Asio opens its
/// sockets without close-on-exec.
void set_inherited_descriptors(const std::vector<int>& descriptors) {
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  for (const int descriptor : descriptors) {
    fcntl(descriptor, F_SETFD, 0);
  }
}

/// Returns only on failure.
Error execute_program(const std::string& program,
                      google::protobuf::RepeatedPtrField<std::string> arguments,
                      const proto::HandoverProcess& state, int state_descriptor,
                      int predecessor_descriptor) {
  std::vector<int> descriptors = list_descriptors(state);
  descriptors.insert(descriptors.end(), {state_descriptor, predecessor_descriptor});
  set_inherited_descriptors(descriptors);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  setenv(kHandoverVariable,
         fmt::format("{} {} {}", getpid(), state_descriptor, predecessor_descriptor).c_str(), 1);
  set_handover_signal_blocked(true);
  execvp(program.c_str(), pointers.data());
  Error error = make_system_error("cannot execute {}", program).value();
  set_handover_signal_blocked(false);
  set_inherited_descriptors({});
  unsetenv(kHandoverVariable);
  return error;
}

}  // namespace

Error execute_successor(const proto::HandoverProcess& state) {
  const FileDescriptor state_file(memfd_create("blocknat-handover", 0));
  const FileDescriptor own_program(open("/proc/self/exe", O_RDONLY));
  if (!state_file.is_valid() || !state.SerializeToFileDescriptor(state_file.get())) {
    return make_system_error("cannot write the handover state").value();
  }
  return execute_program(state.arguments(0), state.arguments(), state, state_file.get(),
                         own_program.get());
}

Result<std::optional<InheritedState>> InheritedState::receive() {
  const char* value = std::getenv(kHandoverVariable);
  std::istringstream fields(value == nullptr ? "" : value);
  unsetenv(kHandoverVariable);
  pid_t process_id = 0;
  int state_descriptor = -1;
  int program_descriptor = -1;
  if (!(fields >> process_id >> state_descriptor >> program_descriptor) || process_id != getpid()) {
    return std::nullopt;
  }
  InheritedState inherited;
  if (const char* reason = std::getenv(kRollbackVariable)) {
    inherited.rollback_reason_ = reason;
    unsetenv(kRollbackVariable);
  }
  inherited.state_file_.reset(state_descriptor);
  inherited.predecessor_program_.reset(program_descriptor);
  if (lseek(state_descriptor, 0, SEEK_SET) != 0 ||
      !inherited.state_.ParseFromFileDescriptor(state_descriptor)) {
    return make_error("the handover state in descriptor={} is unreadable", state_descriptor);
  }
  return inherited;
}

void InheritedState::commit() {
  for (const int descriptor : list_descriptors(state_)) {
    close(descriptor);
  }
}

proto::ReloadStatus InheritedState::get_outcome() const {
  proto::ReloadStatus outcome;
  outcome.set_reload_id(state_.reload_id());
  outcome.set_state(rollback_reason_ ? proto::ReloadStatus::FAILED
                                     : proto::ReloadStatus::SUCCEEDED);
  outcome.set_error(rollback_reason_.value_or(""));
  return outcome;
}

Error InheritedState::roll_back(const Error& reason) {
  if (!predecessor_program_.is_valid()) {
    return {"there is no earlier program to return to"};
  }
  setenv(kRollbackVariable, reason.message.c_str(), 1);
  return execute_program(fmt::format("/proc/self/fd/{}", predecessor_program_.get()),
                         state_.effective_arguments(), state_, state_file_.get(), -1);
}

void set_handover_signal_blocked(bool is_blocked) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(is_blocked ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace blocknat::agent
