#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <thread>

#include "base/result.h"
#include "fastpath/program_link.h"
#include "io/clock.h"
#include "io/event_loop.h"

namespace blocknat::fastpath {

/// Keeps programs attached to interfaces, at most one tc and one XDP program to each, and retries
/// what fails. An XDP program is optional, and is not retried.
///
/// Without a PinDirectory, the programs stop with this object or its process. With one, they run
/// until they are detached, and a successor's attach_program replaces them atomically.
///
/// A change waits for an RCU grace period, so changes are applied in order on another thread.
class Attachments {
 public:
  /// Fails if this process cannot load tc programs, or does not share their clock.
  static Status check_kernel_support();

  explicit Attachments(std::optional<PinDirectory> pins = std::nullopt) : pins_(std::move(pins)) {}
  Attachments(const Attachments&) = delete;
  Attachments& operator=(const Attachments&) = delete;
  /// Returns after every requested change is applied, and every unpinned program is detached.
  ~Attachments();

  /// Replaces an earlier request for the interface. `program_descriptor` must outlive this object
  /// or the next request. The callbacks run on the other thread.
  void attach_program(int program_descriptor, unsigned interface_index, Hook hook,
                      const std::function<void()>& on_attached = {},
                      Position position = Position::Last, bool checks_index = false);
  /// The program stays for `delay`, within which an attach_program needs no new link.
  void detach_program(unsigned interface_index, const std::function<void()>& on_detaching = {},
                      Duration delay = {});
  /// Detaches the program from each interface whose latest request has it.
  void withdraw_program(int program_descriptor);
  /// Detaches a predecessor's programs from the interfaces and hooks that have no request.
  void detach_inherited_programs(const std::function<void()>& on_detached = {});

  /// Returns the number of existing interfaces on which the last attempt to attach has failed.
  std::size_t get_failure_count() const { return failure_count_; }

 private:
  struct Request {
    int program_descriptor = -1;
    LinkTarget target;
    std::function<void()> on_attached;
    std::unique_ptr<ProgramLink> link;
    bool has_failed = false;
    MonotonicTime detach_time = kNoDeadline;
  };

  /// Applies each detach_program whose delay ends by `time`.
  void detach_due_programs(MonotonicTime time);
  Status update_link(Request& request);
  void apply_request(Request& request);
  /// Retries the failed requests, and restores the filters that another program has deleted.
  void repair_links();
  void schedule_repair();
  Status watch_filters();

  std::optional<PinDirectory> pins_;
  /// Keyed by interface index, and whether the hook is XDP. Only `thread_` uses it.
  std::map<std::pair<unsigned, bool>, Request> requests_;
  std::atomic<std::size_t> failure_count_ = 0;
  EventLoop loop_;
  FileDescriptor tc_notifications_;
  std::optional<ReadWatcher> tc_watcher_;
  MonotonicTime repair_time_ = kNoDeadline;
  Timer repair_timer_{loop_, [this] { repair_links(); }};
  Timer detach_timer_{loop_, [this] { detach_due_programs(get_monotonic_time()); }};
  std::thread thread_{[this] { loop_.run(); }};
};

}  // namespace blocknat::fastpath
