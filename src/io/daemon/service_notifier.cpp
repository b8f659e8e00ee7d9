#include "io/daemon/service_notifier.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstdlib>
#include <cstring>

#include "io/file_descriptor.h"

namespace blocknat {
namespace {

constexpr Duration kStartPollInterval = 50ms;
/// Notifications in each WatchdogSec. A full socket may drop some.
constexpr int kNotificationCount = 5;

const char* get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

}  // namespace

void send_local_datagram(std::string_view path, std::string_view message, int attached_descriptor) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = path.copy(address.sun_path, sizeof address.sun_path);
  if (path.starts_with('@')) {
    address.sun_path[0] = '\0';
  }
  const FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  iovec buffer{const_cast<char*>(message.data()), message.size()};
  msghdr header{.msg_name = &address,
                .msg_namelen = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + length),
                .msg_iov = &buffer,
                .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  if (attached_descriptor >= 0) {
    header.msg_control = control.data();
    header.msg_controllen = control.size();
    cmsghdr* const rights = CMSG_FIRSTHDR(&header);
    rights->cmsg_len = CMSG_LEN(sizeof(int));
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), &attached_descriptor, sizeof(int));
  }
  sendmsg(descriptor.get(), &header, MSG_DONTWAIT);
}

ServiceNotifier::ServiceNotifier(EventLoop& loop, std::function<bool()> has_started)
    : has_started_(std::move(has_started)), timer_(loop, [this] { send_notification(); }) {
  if (*get_variable("NOTIFY_SOCKET") != '\0') {
    timer_.set_timeout(0s);
  }
}

void ServiceNotifier::send_notification() {
  const bool is_starting = !has_reported_start_ && has_started_ && !has_started_();
  // After a reload, the watchdog already runs during the start.
  send_local_datagram(get_variable("NOTIFY_SOCKET"),
                      is_starting || has_reported_start_ ? "WATCHDOG=1" : "READY=1\nWATCHDOG=1");
  has_reported_start_ = !is_starting;
  const std::chrono::microseconds watchdog_timeout(
      std::strtoll(get_variable("WATCHDOG_USEC"), nullptr, 10));
  if (is_starting) {
    timer_.set_timeout(kStartPollInterval);
  } else if (watchdog_timeout > 0s) {
    timer_.set_timeout(watchdog_timeout / kNotificationCount);
  }
}

}  // namespace blocknat
