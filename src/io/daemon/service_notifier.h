#pragma once

#include <functional>
#include <string_view>

#include "io/event_loop.h"

namespace blocknat {

/// Sends `message` to the Unix datagram socket at `path`, or drops it. A leading '@' selects an
/// abstract address. Unlike sd_notify, it never blocks. It passes `attached_descriptor` unless that
/// is -1.
void send_local_datagram(std::string_view path, std::string_view message,
                         int attached_descriptor = -1);

/// Tells systemd that the daemon has started, and then that the thread of `loop` still runs. It
/// does nothing without NOTIFY_SOCKET. See sd_notify(3).
class ServiceNotifier {
 public:
  /// The start is reported once `loop` runs and `has_started`, unless it is empty, returns true.
  explicit ServiceNotifier(EventLoop& loop, std::function<bool()> has_started = {});

 private:
  void send_notification();

  std::function<bool()> has_started_;
  bool has_reported_start_ = false;
  Timer timer_;
};

}  // namespace blocknat
