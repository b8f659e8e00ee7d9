#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/random.h"
#include "base/result.h"
#include "io/datagram/receive_queue_policy.h"
#include "io/file_descriptor.h"
#include "protocol/bundler.h"

namespace blocknat {

struct DatagramSocketOptions {
  /// Port 0 selects a free port.
  Endpoint local;
  /// Messages per call of receive_datagrams. With UDP_GRO a message holds several datagrams.
  std::size_t receive_batch_size = 32;
  /// Kernel buffer in each direction. Without CAP_NET_ADMIN, net.core.rmem_max caps it.
  int buffer_size = 32 << 20;
  /// Upper bound of a bundle, which the path MTU may lower. 0 disables bundling.
  std::size_t max_bundle_size = kMaxDatagramSize;
  /// Sends consecutive large datagrams of one size and peer with UDP_SEGMENT, and receives with
  /// UDP_GRO. The datagrams on the wire stay the same. For unbundled traffic.
  bool offloads_segmentation = false;
  /// Turns UDP_GRO off again. The kernel counts a merged message that overflows the queue as one.
  bool counts_each_loss = false;
  /// Sets SO_REUSEPORT, so that several workers can bind `local`.
  bool shares_port = false;
};

struct DatagramCounters {
  std::uint64_t received_count = 0;
  /// Received datagrams that were discarded because their queue had a backlog for too long.
  std::uint64_t expired_count = 0;
  std::uint64_t sent_count = 0;
  /// Datagrams that the kernel refused, for example for a full buffer or a missing route.
  std::uint64_t send_error_count = 0;
};

/// A non-blocking UDP socket that receives and sends in batches, subject to the process's link
/// faults. Not thread-safe.
class DatagramSocket final : public DatagramSink {
 public:
  /// The datagrams that one system call sends.
  static constexpr std::size_t kSendBatchSize = 128;

  static Result<std::unique_ptr<DatagramSocket>> open(const DatagramSocketOptions& options);
  /// Takes over a socket that `open` created, possibly in another process. Ignores `options.local`.
  static Result<std::unique_ptr<DatagramSocket>> adopt(FileDescriptor descriptor,
                                                       DatagramSocketOptions options);

  /// Returns a batch of queued datagrams, with one system call. The caller may
  /// modify their bytes, which stay valid until the next call. A queue that has expired (see
  /// ReceiveQueuePolicy) is discarded first.
  std::span<const Datagram> receive_datagrams();

  /// Returns whether the last receive_datagrams may have left datagrams in the queue.
  bool has_backlog() const { return queue_policy_.has_backlog(); }
  /// See ReceiveQueuePolicy::get_queue_delay.
  Duration get_queue_delay(MonotonicTime current_time) const {
    return queue_policy_.get_queue_delay(current_time);
  }
  /// Returns the buffer space of the queued datagrams, or 0 without a backlog.
  std::size_t query_backlog_size() const;

  /// Drops the datagrams that are queued for reception and returns their number.
  std::size_t discard_queued();

  void send_datagrams(std::span<const Datagram> datagrams) override;
  std::size_t get_bundle_limit(Endpoint destination) override;

  /// Returns the number of received datagrams that expired or that the kernel dropped.
  std::uint64_t query_loss_count() const;

  int get_descriptor() const { return descriptor_.get(); }
  Endpoint get_local_endpoint() const { return options_.local; }
  const DatagramCounters& get_counters() const { return counters_; }

 private:
  /// The storage that one mmsghdr points to.
  struct MessageStorage {
    sockaddr_in address;
    alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control;
  };

  /// The arguments of one recvmmsg or sendmmsg call.
  struct MessageBatch {
    explicit MessageBatch(std::size_t capacity);

    std::vector<mmsghdr> messages;
    std::vector<iovec> buffers;
    std::vector<MessageStorage> storage;
  };

  DatagramSocket(FileDescriptor descriptor, const DatagramSocketOptions& options);
  void record_batch(std::span<const mmsghdr> messages, MonotonicTime current_time);
  /// Sets SO_RCVBUF, unless it already has `size`.
  void resize_receive_queue(int size);
  /// Appends the datagrams of a received message to `received_`.
  void split_message(mmsghdr& message);
  /// Appends `datagram` to `received_`, unless a link fault drops it.
  void accept_datagram(const Datagram& datagram);
  void send_to_socket(std::span<const Datagram> datagrams);
  void send_messages(std::span<mmsghdr> messages);
  /// Retries a failed message: the kernel refuses segments above the path MTU, and segmentation
  /// on some devices.
  void send_unsegmented(msghdr header);

  FileDescriptor descriptor_;
  DatagramSocketOptions options_;
  /// Uninitialized, so that only the pages in use are resident.
  std::unique_ptr<std::uint8_t[]> receive_buffer_;  // NOLINT(modernize-avoid-c-arrays)
  MessageBatch receive_batch_;
  MessageBatch send_batch_;
  std::vector<Datagram> received_;
  ReceiveQueuePolicy queue_policy_;
  std::optional<int> receive_queue_size_;
  boost::unordered_flat_map<Ipv4Address, std::size_t> bundle_limits_;
  Random loss_random_;
  DatagramCounters counters_;
};

}  // namespace blocknat
