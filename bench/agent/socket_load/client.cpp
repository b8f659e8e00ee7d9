#include "bench/agent/socket_load/client.h"

#include <fmt/format.h>

#include <map>
#include <random>
#include <unordered_map>

#include "bench/agent/socket_load/message.h"
#include "bench/agent/socket_load/poller.h"
#include "io/clock.h"
#include "io/socket.h"

namespace blocknat::bench {
namespace {

constexpr Duration kExchangeTimeout = 10s;
/// Just below the time after which Linux repeats a SYN.
constexpr Duration kStallDuration = 900ms;
/// A client that is further behind its rate gives up the rest, instead of sending a burst.
constexpr Duration kMaxBacklog = 100ms;

struct Exchange {
  FileDescriptor socket;
  Message request;
  MonotonicTime start_time;
  bool has_sent_request = false;
  bool has_reply = false;
};

class Client {
 public:
  explicit Client(const ClientOptions& options) : options_(options) {
    if (options.exchange_count == 0) {
      poller_.watch_descriptor(STDIN_FILENO, EPOLLIN | EPOLLONESHOT);
    }
  }

  std::string run() {
    const MonotonicTime start_time = get_monotonic_time();
    MonotonicTime next_expiry_time = start_time;
    while (!is_stopping_ || !exchanges_.empty()) {
      start_due_exchanges();
      const auto wait_ms = to_milliseconds(next_start_time_ - get_monotonic_time());
      for (const epoll_event& event :
           poller_.wait_for_events(std::clamp<int>(static_cast<int>(wait_ms), 1, 100))) {
        handle_event(event.data.fd);
      }
      if (get_monotonic_time() > next_expiry_time) {
        next_expiry_time = get_monotonic_time() + 1s;
        expire_exchanges();
      }
    }
    std::string outcomes;
    for (const auto& [outcome, count] : outcome_counts_) {
      outcomes += fmt::format(R"({}"{}": {})", outcomes.empty() ? "" : ", ", outcome, count);
    }
    return fmt::format(
        R"({{"outcomes": {{{}}}, "stalled": {}, "max_latency_ms": {}, "duration_ms": {}}})",
        outcomes, stalled_count_, to_milliseconds(max_latency_),
        to_milliseconds(get_monotonic_time() - start_time));
  }

 private:
  void start_due_exchanges() {
    const MonotonicTime current_time = get_monotonic_time();
    next_start_time_ = std::max(next_start_time_, current_time - kMaxBacklog);
    for (int count = 0; count < 64 && !is_stopping_ && next_start_time_ <= current_time &&
                        exchanges_.size() < options_.max_open_count;
         ++count) {
      next_start_time_ += std::chrono::duration_cast<Duration>(1s / options_.rate);
      is_stopping_ = ++started_count_ == options_.exchange_count;
      start_exchange();
    }
  }

  void start_exchange() {
    const int descriptor =
        socket(AF_INET, (options_.is_udp ? SOCK_DGRAM : SOCK_STREAM) | SOCK_NONBLOCK, 0);
    const std::uint64_t token = random_();
    Exchange& exchange = exchanges_[descriptor] = {
        .socket = FileDescriptor(descriptor),
        .request = {.id = static_cast<std::uint16_t>(token), .token = token},
        .start_time = get_monotonic_time()};
    Endpoint server = options_.first_endpoint;
    server.port += random_() % options_.port_count;
    const sockaddr_in address = to_socket_address(server);
    const bool is_connecting =
        connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ||
        errno == EINPROGRESS;
    if (is_connecting && (send_request(exchange) || errno == EAGAIN)) {
      poller_.watch_descriptor(descriptor, exchange.has_sent_request ? EPOLLIN : EPOLLOUT);
    } else {
      finish_with_error(descriptor);
    }
  }

  static bool send_request(Exchange& exchange) {
    exchange.has_sent_request =
        send(exchange.socket.get(), &exchange.request, sizeof(Message), MSG_NOSIGNAL) > 0;
    return exchange.has_sent_request;
  }

  void handle_event(int descriptor) {
    if (descriptor == STDIN_FILENO) {
      is_stopping_ = true;
    } else if (Exchange& exchange = exchanges_.at(descriptor); exchange.has_sent_request) {
      receive_reply(exchange);
    } else if (send_request(exchange)) {
      poller_.watch_descriptor(descriptor, EPOLLIN, EPOLL_CTL_MOD);
    } else {
      finish_with_error(descriptor);
    }
  }

  /// A TCP exchange ends with the server's FIN, so the server has the TIME_WAIT state.
  void receive_reply(Exchange& exchange) {
    const int descriptor = exchange.socket.get();
    Message reply;
    const ssize_t size = recv(descriptor, &reply, sizeof reply, 0);
    if (size < 0) {
      if (errno != EAGAIN) {
        finish_with_error(descriptor);
      }
    } else if (size == 0) {
      finish_exchange(descriptor, exchange.has_reply ? "completed" : "failed");
    } else if (size != sizeof reply || reply != exchange.request.make_reply()) {
      finish_exchange(descriptor, "wrong_reply");
    } else if (options_.is_udp) {
      finish_exchange(descriptor, "completed");
    } else {
      exchange.has_reply = true;
    }
  }

  void finish_with_error(int descriptor) {
    finish_exchange(descriptor, errno == ECONNREFUSED ? "refused" : "failed");
  }

  void finish_exchange(int descriptor, std::string_view outcome) {
    const Duration latency = get_monotonic_time() - exchanges_.at(descriptor).start_time;
    ++outcome_counts_[outcome];
    stalled_count_ += latency > kStallDuration ? 1 : 0;
    max_latency_ = std::max(max_latency_, latency);
    exchanges_.erase(descriptor);
  }

  void expire_exchanges() {
    const MonotonicTime oldest_time = get_monotonic_time() - kExchangeTimeout;
    const std::size_t count = std::erase_if(
        exchanges_, [&](const auto& entry) { return entry.second.start_time < oldest_time; });
    if (count > 0) {
      outcome_counts_["timeout"] += count;
    }
  }

  ClientOptions options_;
  Poller poller_;
  std::mt19937_64 random_{std::random_device()()};
  std::unordered_map<int, Exchange> exchanges_;
  MonotonicTime next_start_time_ = get_monotonic_time();
  bool is_stopping_ = false;
  std::uint64_t started_count_ = 0;
  std::map<std::string_view, std::uint64_t> outcome_counts_;
  std::uint64_t stalled_count_ = 0;
  Duration max_latency_{};
};

}  // namespace

std::string run_client(const ClientOptions& options) {
  return Client(options).run();
}

}  // namespace blocknat::bench
