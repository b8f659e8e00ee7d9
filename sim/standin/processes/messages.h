#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sim/standin/report/report.h"

// Messages between the coordinator and the participants of a run: one supervisor per machine, the
// VM workers, the internet workers and, with namespaces, the router ports.
namespace blocknat::sim {

enum class ParticipantKind : std::uint8_t { Supervisor, VmWorker, InternetWorker, RouterPort };
BOOST_DESCRIBE_ENUM(ParticipantKind, Supervisor, VmWorker, InternetWorker, RouterPort)

enum class CommandType : std::uint8_t {
  StartControllers,
  StartBorders,
  StartAgents,
  AwaitRoutes,
  StartTraffic,
  StartFault,
  EndFault,
  SendResults,
  Exit
};
BOOST_DESCRIBE_ENUM(CommandType, StartControllers, StartBorders, StartAgents, AwaitRoutes,
                    StartTraffic, StartFault, EndFault, SendResults, Exit)

/// Traffic starts this long after the StartTraffic command.
inline constexpr Duration kStartDelay = 200ms;

struct Command {
  CommandType type = CommandType::Exit;
  /// StartTraffic: the start of the warm-up on the coordinator's monotonic clock.
  std::int64_t start_time_ns = 0;
  std::uint32_t fault_index = 0;
  /// StartFault: the index of the controller that leads, if the fault concerns it.
  std::uint32_t leader = 0;
  int exit_status = 0;
};
BOOST_DESCRIBE_STRUCT(Command, (), (type, start_time_ns, fault_index, leader, exit_status))

enum class NoticeType : std::uint8_t {
  /// The first message, with `kind` and `fingerprint`.
  Hello,
  /// A supervisor's nodes are ready, a router port's border is announced, or a VM worker's
  /// connections all have an outcome.
  Done,
  /// `error` says what failed.
  Failure,
  Progress,
  /// `error` describes a violation, so that the log has it even if the run does not finish.
  Violation,
  /// The answer to SendResults, with `statistics` and `usage`.
  Results
};
BOOST_DESCRIBE_ENUM(NoticeType, Hello, Done, Failure, Progress, Violation, Results)

struct Notice {
  NoticeType type = NoticeType::Done;
  ParticipantKind kind = ParticipantKind::Supervisor;
  std::uint64_t fingerprint = 0;
  std::string error;
  Progress progress;
  TrafficStatistics statistics;
  UsageByKind usage;
};
BOOST_DESCRIBE_STRUCT(Notice, (), (type, kind, fingerprint, error, progress, statistics, usage))

std::string encode_message(const Command& command);
std::string encode_message(const Notice& notice);
Result<Command> decode_command(std::string_view text);
Result<Notice> decode_notice(std::string_view text);

}  // namespace blocknat::sim
