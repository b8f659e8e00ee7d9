// A reload. The running agent replaces its program with execve, and passes on its sockets as open
// descriptors. The process ID and the host lock stay the same, packets wait in the sockets, and two
// agents never run at once. The flows stay where they are, as in any restart.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "protocol/diagnostics.pb.h"
#include "protocol/handover.pb.h"

namespace blocknat::agent {

/// Executes `state.arguments` with `state` and the descriptors that it names. Returns only on
/// failure, after which the caller may continue.
Error execute_successor(const proto::HandoverProcess& state);

/// What a program that was started by execute_successor received.
class InheritedState {
 public:
  /// Returns nothing after an ordinary start. Call it before starting threads.
  static Result<std::optional<InheritedState>> receive();

  /// The caller uses duplicates of the descriptors, so that roll_back remains possible.
  const proto::HandoverProcess& get_state() const { return state_; }
  /// Closes the inherited descriptors. Call it before sending any packet or message.
  void commit();
  /// Executes the predecessor's program and options with the unchanged state. Returns only on
  /// failure, or if this start already is a rollback.
  Error roll_back(const Error& reason);
  /// Returns the outcome of the handover, once this program has started.
  proto::ReloadStatus get_outcome() const;

 private:
  proto::HandoverProcess state_;
  FileDescriptor state_file_;
  FileDescriptor predecessor_program_;
  std::optional<std::string> rollback_reason_;
};

/// Blocks or unblocks SIGHUP, which would end a process that has no handler for it yet.
void set_handover_signal_blocked(bool is_blocked);

}  // namespace blocknat::agent
