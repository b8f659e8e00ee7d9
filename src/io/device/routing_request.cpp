#include "io/device/routing_request.h"

#include <algorithm>
#include <cerrno>

namespace blocknat {

FileDescriptor open_routing_socket(int protocol) {
  return FileDescriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
}

bool RoutingRequest::bind_socket(std::uint32_t port_id) {
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_pid = port_id};
  return bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

bool RoutingRequest::execute() {
  return send_request() && receive_messages(nullptr, nullptr) != MNL_CB_ERROR;
}

bool RoutingRequest::execute_dump(const Visitor& visit, const std::function<void()>& on_restart) {
  constexpr int kMaxRestartCount = 8;
  const std::vector<char> request(buffer_.begin(), buffer_.begin() + get_message()->nlmsg_len);
  for (int restart_count = 0; !attempt_dump(visit); ++restart_count) {
    // libmnl reports NLM_F_DUMP_INTR as EINTR.
    if (errno != EINTR || restart_count == kMaxRestartCount) {
      return false;
    }
    socket_ = open_routing_socket(protocol_);  // The old one holds the rest of the dump.
    std::ranges::copy(request, buffer_.begin());
    ignores_interruptions_ = allows_inconsistent_dump_ && restart_count + 1 == kMaxRestartCount;
    on_restart();
  }
  return true;
}

bool RoutingRequest::attempt_dump(Visitor visit) {
  errno = 0;
  const auto call_visitor = [](const nlmsghdr* message, void* visitor) {
    return (*static_cast<decltype(visit)*>(visitor))(message) ? MNL_CB_OK : MNL_CB_ERROR;
  };
  int status = send_request() ? MNL_CB_OK : MNL_CB_ERROR;
  while (status == MNL_CB_OK) {
    status = receive_messages(call_visitor, &visit);
  }
  return status == MNL_CB_STOP;
}

bool RoutingRequest::send_request() {
  return send(socket_.get(), buffer_.data(), get_message()->nlmsg_len, 0) >= 0;
}

int RoutingRequest::receive_messages(mnl_cb_t callback, void* context) {
  const ssize_t size = recv(socket_.get(), buffer_.data(), buffer_.size(), 0);
  if (ignores_interruptions_) {
    auto remaining_size = static_cast<int>(size);
    for (nlmsghdr* message = get_message(); mnl_nlmsg_ok(message, remaining_size);
         message = mnl_nlmsg_next(message, &remaining_size)) {
      message->nlmsg_flags &= ~NLM_F_DUMP_INTR;
    }
  }
  return size > 0 ? mnl_cb_run(buffer_.data(), size, 0, 0, callback, context) : MNL_CB_ERROR;
}

const nlattr* find_attribute(const void* begin, const void* end, std::uint16_t type) {
  for (const auto* attribute = static_cast<const nlattr*>(begin);
       mnl_attr_ok(attribute, static_cast<int>(static_cast<const char*>(end) -
                                               reinterpret_cast<const char*>(attribute)));
       attribute = mnl_attr_next(attribute)) {
    if (mnl_attr_get_type(attribute) == type) {
      return attribute;
    }
  }
  return nullptr;
}

const nlattr* find_nested_attribute(const nlattr* parent, std::uint16_t type) {
  return parent == nullptr
             ? nullptr
             : find_attribute(mnl_attr_get_payload(parent), mnl_attr_next(parent), type);
}

std::vector<const nlattr*> list_nested_attributes(const nlattr* parent) {
  std::vector<const nlattr*> attributes;
  if (parent != nullptr) {
    const auto append = [](const nlattr* attribute, void* output) {
      static_cast<decltype(attributes)*>(output)->push_back(attribute);
      return MNL_CB_OK;
    };
    mnl_attr_parse_nested(parent, append, &attributes);
  }
  return attributes;
}

std::string read_string(const nlattr* attribute) {
  if (attribute == nullptr) {
    return {};
  }
  const char* text = mnl_attr_get_str(attribute);
  return {text, strnlen(text, mnl_attr_get_payload_len(attribute))};
}

}  // namespace blocknat
