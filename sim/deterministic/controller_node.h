#pragma once

#include "controller/controller_core.h"
#include "sim/deterministic/store_client.h"
#include "sim/deterministic/store_member.h"

namespace blocknat::deterministic {

/// Runs a ControllerCore and its store member.
class ControllerNode final : public Node, controller::ControllerOutput {
 public:
  ControllerNode(World& world, std::string name)
      : Node(world, std::move(name)), client_(world, *this) {}

  /// These require a node that is alive.
  controller::ControllerCore& get_core() { return *core_; }
  StoreMember& get_member() { return *member_; }
  /// Returns the newest revision that a disk fault has taken from this controller.
  const Revision& get_erased_revision() const { return erased_revision_; }

  void back_up_disk() override { disk_.backup = disk_.current; }
  /// Sends the end of a session from `client` to this controller.
  void close_session(const Node& client, controller::SessionId session_id);

 private:
  void start_process(DiskState disk_state) override;
  void end_process(bool is_power_loss) override;
  void handle_timeout() override;
  MonotonicTime get_next_deadline() const override { return core_->get_next_deadline(); }

  void send_agent_update(controller::SessionId session_id,
                         const proto::AgentUpdate& update) override;
  void send_border_update(controller::SessionId session_id,
                          const proto::BorderUpdate& update) override;
  void send_peer_message(const std::string& peer_name, const proto::PeerMessage& message) override;
  void run_fence_command(std::uint64_t fence_id, const std::vector<std::string>& borders) override;
  void log_event(const std::string& message) override;

  /// Starts as the empty log of a cluster that was just created.
  Disk<StoreDisk> disk_{{.log = MemberLog{}}, {.log = MemberLog{}}};
  Revision erased_revision_;
  StoreClient client_;
  std::optional<controller::ControllerCore> core_;
  std::optional<StoreMember> member_;
};

}  // namespace blocknat::deterministic
