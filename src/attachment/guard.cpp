#include "attachment/guard.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <array>
#include <csignal>

#include "attachment/host_policy.h"
#include "base/hash.h"
#include "io/child_process.h"
#include "io/clock.h"
#include "io/file.h"

namespace blocknat::attachment {
namespace {

using fastpath::AgentMapSet;
using fastpath::GuestWatch;
using fastpath::Listener;

constexpr Duration kStartTimeout = 10s;
/// For the rules that Linux does not announce. The guard reads them only while the agent is late.
constexpr Duration kPollInterval = 1s;
/// Limits the use of the RTNL lock under a stream of notifications.
constexpr Duration kMinCheckGap = 2ms;

/// Returns a number that changes when `path` is replaced, or 0 if it does not exist.
std::uint64_t identify_file(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? combine_hashes(status.st_dev, status.st_ino) : 0;
}

class Guard {
 public:
  Status start(const std::filesystem::path& pin_directory) {
    BLOCKNAT_ASSIGN_OR_RETURN(pins, fastpath::PinDirectory::open(pin_directory));
    pins_ = pins;
    pin_id_ = identify_pin();
    for (const auto& [name, map] :
         {std::pair("guest_watches", &maps_.guest_watches),
          std::pair("host_watch", &maps_.host_watch), std::pair("settings_map", &maps_.settings)}) {
      BLOCKNAT_ASSIGN_OR_RETURN(
          opened, fastpath::BpfMap::open(pins_, AgentMapSet::kPinPrefix + std::string(name)));
      *map = std::move(opened);
    }
    BLOCKNAT_ASSIGN_OR_RETURN(
        listener, fastpath::ChangeListener::start(loop_, maps_, Listener::Guard, [this] {
          check_timer_.set_deadline(earliest_check_time_);
        }));
    listener_ = std::move(listener);
    maps_.get_host().guard_program_id = identify_file("/proc/self/exe");
    return {};
  }

  void run() {
    poll_timer_.set_timeout(kPollInterval);
    loop_.run();
  }

 private:
  std::uint64_t identify_pin() const {
    return identify_file(pins_.get_path() / (AgentMapSet::kPinPrefix + std::string("host_watch")));
  }

  bool is_needed() const {
    return !listener_->is_replaced() && identify_pin() == pin_id_ &&
           (maps_.is_listening(Listener::Agent) ||
            std::ranges::any_of(maps_.get_watches(), [](const GuestWatch& watch) {
              return flow::load_shared(watch.device_id) != GuestWatch::kDisarmed;
            }));
  }

  bool is_agent_absent() const {
    return fastpath::is_agent_absent(maps_.get_host(),
                                     maps_.settings.get_elements<fastpath::AgentSettings>().front(),
                                     get_monotonic_time().time_since_epoch().count());
  }

  void poll_state() {
    if (!is_needed()) {
      loop_.stop();
    } else if (is_agent_absent()) {
      check_rules();
    }
    poll_timer_.set_timeout(kPollInterval);
  }

  void check_rules() {
    fastpath::HostWatch& host = maps_.get_host();
    std::map<std::uint32_t, fastpath::RuleState> previous_states;
    for (std::uint32_t index = 0; index < fastpath::kMaxGuestWatchCount; ++index) {
      if (flow::load_shared(host.interfaces[index].vm_interface_index) != 0) {
        previous_states[index] = flow::load_shared(host.rule_states[index]);
      }
    }
    const Result<LinkTable> links = LinkTable::query();
    const Result<HostPolicy> policy = links.and_then(HostPolicy::query);
    earliest_check_time_ = get_monotonic_time() + kMinCheckGap;
    if (!policy) {
      check_timer_.set_deadline(earliest_check_time_);
      return;
    }
    for (const auto& [index, previous_state] : previous_states) {
      const fastpath::WatchedInterface& interface = host.interfaces[index];
      const Link* link = links->find_by_index(flow::load_shared(interface.vm_interface_index));
      if (link == nullptr) {
        continue;
      }
      const fastpath::RuleKinds kinds =
          get_rule_kinds(policy->query_interface(*link, &pins_, /*vlan_filter_id=*/0));
      // The IFB's backlog could outlast the TAP's process (P1).
      if (interface.is_persistent_tap != 0 &&
          (kinds & ~previous_state & fastpath::kIfbRedirects) != 0) {
        set_watch_state(maps_.get_watches()[index], GuestWatch::kDisarmed);
      }
      fastpath::store_rule_kinds(host.rule_states[index], previous_state, kinds, is_agent_absent());
    }
  }

  EventLoop loop_;
  fastpath::PinDirectory pins_;
  std::uint64_t pin_id_ = 0;
  fastpath::WatchMaps maps_;
  std::unique_ptr<fastpath::ChangeListener> listener_;
  MonotonicTime earliest_check_time_;
  Timer check_timer_{loop_, [this] { check_rules(); }};
  Timer poll_timer_{loop_, [this] { poll_state(); }};
};

/// Writes an error, or only a newline, to `report`.
[[noreturn]] void serve_as_guard(const std::filesystem::path& pin_directory,
                                 FileDescriptor report) {
  setsid();  // A signal to the agent's process group must not reach the guard.
  prctl(PR_SET_NAME, "blocknat-guard");
  std::ignore = std::signal(SIGHUP, SIG_IGN);
  Guard guard;
  const Status status = guard.start(pin_directory);
  // Whoever reads the agent's output until its end must not wait for the guard.
  const FileDescriptor null_device(open("/dev/null", O_RDWR));
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device.get(), descriptor);
  }
  std::ignore = write_all(report.get(), status ? "\n" : status.error().message);
  report.reset();
  if (status) {
    guard.run();
  }
  _exit(0);  // The ChangeListener must outlive its thread.
}

}  // namespace

Status ensure_guard(const fastpath::GuestWatcher& watcher) {
  const fastpath::WatchMaps& maps = watcher.get_maps();
  if (maps.is_listening(Listener::Guard) &&
      maps.get_host().guard_program_id == identify_file("/proc/self/exe")) {
    return {};
  }
  BLOCKNAT_ASSIGN_OR_RETURN(
      process, ChildProcess::start({.arguments = {"/proc/self/exe", std::string(kGuardOption),
                                                  watcher.get_pins().get_path()}}));
  if (process.wait_for_exit(kStartTimeout) != 0) {
    return make_error("the guard has not started");
  }
  return {};
}

Status run_guard(const std::filesystem::path& pin_directory) {
  std::array<int, 2> descriptors{};
  if (pipe(descriptors.data()) != 0) {
    return make_system_error("cannot create a pipe");
  }
  const FileDescriptor reader(descriptors[0]);
  FileDescriptor writer(descriptors[1]);
  const pid_t process_id = fork();
  if (process_id < 0) {
    return make_system_error("cannot fork the guard");
  }
  if (process_id == 0) {
    serve_as_guard(pin_directory, std::move(writer));
  }
  writer.reset();
  std::string report(1024, '\0');
  report.resize(std::max<ssize_t>(read(reader.get(), report.data(), report.size()), 0));
  return report == "\n" ? Status() : make_error("the guard has failed: {}", report);
}

}  // namespace blocknat::attachment
