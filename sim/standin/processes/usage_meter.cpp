#include "sim/standin/processes/usage_meter.h"

#include <unistd.h>

#include <array>
#include <ctime>
#include <filesystem>
#include <fstream>

namespace blocknat::sim {
namespace {

std::uint64_t read_peak_rss_bytes(pid_t process_id) {
  std::ifstream status(fmt::format("/proc/{}/status", process_id));
  std::uint64_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") {
      status >> kibibytes;
      break;
    }
  }
  return kibibytes * 1024;
}

/// Returns the sum over the process's current threads, or 0 if the kernel keeps no statistics.
double read_run_queue_seconds(pid_t process_id) {
  namespace fs = std::filesystem;
  double seconds = 0;
  std::error_code error;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process_id), error);
       !error && thread != fs::directory_iterator(); thread.increment(error)) {
    std::uint64_t run_ns = 0;
    std::uint64_t wait_ns = 0;
    std::ifstream(thread->path() / "schedstat") >> run_ns >> wait_ns;
    seconds += wait_ns * 1e-9;
  }
  return seconds;
}

double read_steal_seconds() {
  std::ifstream statistics("/proc/stat");
  std::string label;
  statistics >> label;
  // The eighth column of the first line.
  std::array<double, 8> ticks{};
  for (double& column : ticks) {
    statistics >> column;
  }
  return ticks.back() / sysconf(_SC_CLK_TCK);
}

}  // namespace

double UsageMeter::take_cpu_seconds(pid_t process_id) {
  clockid_t clock = 0;
  timespec cpu_time{};
  if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &cpu_time) != 0) {
    return 0;
  }
  const double cpu_seconds = cpu_time.tv_sec + cpu_time.tv_nsec * 1e-9;
  const double previous = std::exchange(cpu_seconds_by_process_[process_id], cpu_seconds);
  // A lower reading means that the process ID has been reused.
  return cpu_seconds >= previous ? cpu_seconds - previous : cpu_seconds;
}

void UsageMeter::sample_process(const std::string& kind, pid_t process_id, bool is_measured) {
  const double cpu_seconds = take_cpu_seconds(process_id);
  RunQueueTime& wait = run_queue_time_by_process_[process_id];
  const double previous = std::exchange(wait.total_seconds, read_run_queue_seconds(process_id));
  if (is_measured) {
    // The sum falls when a thread ends.
    const double wait_seconds = std::max(0.0, wait.total_seconds - previous);
    wait.measured_seconds += wait_seconds;
    usage_[kind].add_usage({.cpu_seconds = cpu_seconds,
                            .max_rss_bytes = read_peak_rss_bytes(process_id),
                            .run_queue_seconds = wait_seconds,
                            .max_run_queue_seconds = wait.measured_seconds});
  }
}

void UsageMeter::sample_machine(bool is_measured) {
  const double previous = std::exchange(steal_seconds_, read_steal_seconds());
  if (is_measured) {
    usage_["simulator"].steal_seconds += steal_seconds_ - previous;
  }
}

void UsageMeter::sample_receive_thread(const std::string& kind, pid_t thread_id, bool is_measured) {
  const double cpu_seconds = take_cpu_seconds(thread_id);
  if (is_measured) {
    usage_[kind].add_usage({.cpu_seconds = cpu_seconds, .receive_seconds = cpu_seconds});
  }
}

void UsageMeter::charge_guest_ports(double cpu_seconds) {
  usage_["simulator"].cpu_seconds -= cpu_seconds;
  usage_["agent"].add_usage({.cpu_seconds = cpu_seconds, .guest_port_seconds = cpu_seconds});
}

}  // namespace blocknat::sim
