#include "launcher/command_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <sstream>
#include <utility>

#include "io/socket.h"

// A request is one message of NUL-terminated words. A reply's text is split into messages that
// start with '='. The last starts with '+' instead if it is a result, and with '-' for an error.
namespace blocknat::launcher {
namespace {

constexpr std::size_t kMaxMessageSize = 65536;

/// Opens a socket and calls `attach` (bind or connect) on it. The path is resolved through a
/// directory descriptor, since sun_path holds only 108 bytes.
Result<FileDescriptor> open_socket(const std::filesystem::path& path, decltype(connect)* attach) {
  const FileDescriptor directory(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof(address.sun_path) - 1, "/proc/self/fd/{}/{}",
                   directory.get(), path.filename().string());
  if (attach(descriptor.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("cannot open the socket {}", path.string());
  }
  return descriptor;
}

std::string receive_message(int connection, time_t timeout_seconds) {
  const timeval timeout{.tv_sec = timeout_seconds};
  setsockopt(connection, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  std::string message(kMaxMessageSize, '\0');
  message.resize(std::max<ssize_t>(0, recv(connection, message.data(), message.size(), 0)));
  return message;
}

void send_reply(int connection, char last_marker, std::string_view text) {
  set_socket_option(connection, SOL_SOCKET, SO_SNDTIMEO, timeval{.tv_sec = 10});
  for (bool is_last = false; !is_last;) {
    const std::string_view part = text.substr(0, kMaxMessageSize - 1);
    text.remove_prefix(part.size());
    is_last = text.empty();
    const std::string message = fmt::format("{}{}", is_last ? last_marker : '=', part);
    is_last |= send(connection, message.data(), message.size(), MSG_NOSIGNAL) < 0;
  }
}

}  // namespace

Result<std::unique_ptr<CommandServer>> CommandServer::start(
    const std::filesystem::path& socket_path, Handler handler) {
  unlink(socket_path.c_str());
  BLOCKNAT_ASSIGN_OR_RETURN(listener, open_socket(socket_path, bind));
  if (listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error("cannot listen on {}", socket_path.string());
  }
  return std::unique_ptr<CommandServer>(new CommandServer(std::move(listener), std::move(handler)));
}

CommandServer::CommandServer(FileDescriptor listener, Handler handler)
    : listener_(std::move(listener)),
      handler_(std::move(handler)),
      thread_([this] { serve_connections(); }) {}

CommandServer::~CommandServer() {
  shutdown(listener_.get(), SHUT_RDWR);  // Makes accept4 fail with EINVAL.
  thread_.join();
}

void CommandServer::serve_connections() {
  while (true) {
    const FileDescriptor connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (connection.get() >= 0) {
      serve_command(connection.get());
    } else if (errno == EINVAL) {
      return;
    }
  }
}

void CommandServer::serve_command(int connection) {
  Command command;
  std::istringstream words(receive_message(connection, 1));
  for (std::string word; std::getline(words, word, '\0');) {
    command.push_back(word);
  }
  if (command.empty()) {
    return;
  }
  const Result<std::string> result = handler_(command);
  send_reply(connection, result ? '+' : '-', result ? *result : result.error().message);
}

Result<std::string> send_command(const std::filesystem::path& socket_path, const Command& command) {
  BLOCKNAT_ASSIGN_OR_RETURN(connection, open_socket(socket_path, connect));
  std::string request;
  for (const std::string& word : command) {
    request.append(word).push_back('\0');
  }
  if (request.size() > kMaxMessageSize) {
    return make_error("the command has {} bytes, and the limit is {}", request.size(),
                      kMaxMessageSize);
  }
  if (send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL) < 0) {
    return make_system_error("cannot send a command to {}", socket_path.string());
  }
  std::string text;
  std::string message;
  do {
    message = receive_message(connection.get(), 60);
    if (message.empty()) {
      return make_error("no reply from {}", socket_path.string());
    }
    text += message.substr(1);
  } while (message.front() == '=');
  if (message.front() != '+') {
    return make_error("{}", text);
  }
  return text;
}

}  // namespace blocknat::launcher
