#include "io/transport/link_fault_relay.h"

#include <fcntl.h>

#include <boost/asio.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <thread>

#include "base/time.h"
#include "io/file_descriptor.h"
#include "io/link_faults.h"
#include "io/transport/transport.h"

namespace blocknat {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using UnixProtocol = asio::local::stream_protocol;

asio::awaitable<void> wait_until_reachable(Ipv4Address peer) {
  while (find_link_fault(peer).partitioned) {
    asio::steady_timer timer(co_await asio::this_coro::executor, 10ms);
    co_await timer.async_wait(use_awaitable);
  }
}

/// Ends by exception, when either socket closes.
template <typename Source, typename Sink>
asio::awaitable<void> forward_bytes(Source& source, Sink& sink, Ipv4Address peer) {
  std::vector<char> buffer(128 << 10);
  while (true) {
    const std::size_t length = co_await source.async_read_some(asio::buffer(buffer), use_awaitable);
    co_await wait_until_reachable(peer);
    co_await asio::async_write(sink, asio::buffer(buffer, length), use_awaitable);
  }
}

asio::awaitable<void> relay_connection(UnixProtocol::socket child, Ipv4Address source_address,
                                       Endpoint peer) {
  using asio::experimental::awaitable_operators::operator&&;
  asio::ip::tcp::socket remote(child.get_executor(), to_tcp_endpoint({source_address, 0}));
  remote.set_option(asio::ip::tcp::no_delay(true));
  co_await wait_until_reachable(peer.address);
  co_await remote.async_connect(to_tcp_endpoint(peer), use_awaitable);
  co_await (forward_bytes(child, remote, peer.address) &&
            forward_bytes(remote, child, peer.address));
}

asio::awaitable<void> accept_connections(UnixProtocol::acceptor acceptor,
                                         Ipv4Address source_address, Endpoint peer) {
  while (true) {
    UnixProtocol::socket child = co_await acceptor.async_accept(use_awaitable);
    asio::co_spawn(acceptor.get_executor(),
                   relay_connection(std::move(child), source_address, peer), asio::detached);
  }
}

struct RelayThread final : LinkFaultRelay {
  ~RelayThread() override { context.stop(); }

  asio::io_context context{1};
  std::jthread thread;
};

}  // namespace

Result<std::unique_ptr<LinkFaultRelay>> LinkFaultRelay::start(
    const std::filesystem::path& socket_directory, Ipv4Address source_address,
    std::span<const Endpoint> peers) {
  // The descriptor's path is short enough for a socket address, whatever the directory's length.
  const FileDescriptor directory(::open(socket_directory.c_str(), O_PATH | O_CLOEXEC));
  auto relay = std::make_unique<RelayThread>();
  for (const Endpoint peer : peers) {
    const std::string path = fmt::format("/proc/self/fd/{}/{}", directory.get(), to_string(peer));
    ::unlink(path.c_str());
    try {
      UnixProtocol::acceptor acceptor(relay->context, path);
      asio::co_spawn(relay->context, accept_connections(std::move(acceptor), source_address, peer),
                     asio::detached);
    } catch (const boost::system::system_error& error) {
      return make_error("cannot create a socket in {}: {}", socket_directory.native(),
                        error.code().message());
    }
  }
  relay->thread = std::jthread([&context = relay->context] { context.run(); });
  return relay;
}

}  // namespace blocknat
