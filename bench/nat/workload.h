#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <random>
#include <span>
#include <utility>
#include <vector>

#include "agent/nat/heap_table_store.h"
#include "agent/nat/translator.h"
#include "base/random.h"

namespace blocknat::nat {

struct WorkloadOptions {
  std::uint32_t host_count = 1;
  std::uint32_t vms_per_host = 20;
  std::uint32_t gateways_per_host = 16;
  /// Destinations are drawn with Zipf exponent 1.1, and a host's VMs with exponent 1.
  std::uint32_t destination_count = 10000;
  bool records_call_times = false;
  /// The translators act as if kernel programs used their tables too.
  bool are_tables_shared = false;
};

/// The endpoints' view of one TCP connection.
struct Connection {
  std::uint32_t host_index = 0;
  std::uint32_t destination_rank = 0;
  VmIndex vm_index = 0;
  std::uint16_t private_port = 0;
  Endpoint public_endpoint;
  std::uint32_t client_sequence = 0;
  std::uint32_t server_sequence = 0;
  /// What the translator adds to `client_sequence`.
  std::uint32_t sequence_shift = 0;
};

struct Segment {
  bool is_outbound = true;
  std::uint8_t flags = kTcpAck;
  std::uint16_t payload_length = 0;
};

/// The parts of the translators' time.
enum class Phase : std::uint8_t { Syn, OtherSegment, Timer, Count };
using PhaseTimes = std::array<Duration, static_cast<std::size_t>(Phase::Count)>;

/// Drives translators with TCP segments in virtual time, as their VMs, servers and control plane.
/// It checks every translated packet, and accumulates the real time spent inside the translators.
class Workload : private TranslatorSink {
 public:
  explicit Workload(const WorkloadOptions& options);

  std::vector<Connection> draw_connections(std::size_t count);
  /// Sends `segment` on each connection, in batches.
  void send_segments(std::span<Connection> connections, Segment segment);
  /// Sends the SYN-ACK and the ACK.
  void complete_handshakes(std::span<Connection> connections);
  std::vector<Connection> open_connections(std::size_t count);
  void close_connections(std::span<Connection> connections);
  /// Advances the virtual time, and runs the timers that are due.
  void advance_time(Duration duration);

  /// From now on, `byte_count` bytes are written before each send_segments and advance_time, as the
  /// kernel's copies do between the batches of a daemon.
  void set_cache_eviction(std::size_t byte_count) { eviction_buffer_.resize(byte_count); }

  /// Returns the time spent inside the translators since the last call.
  Duration take_translator_time();
  /// Returns the duration of each call into a translator since the last call, if
  /// WorkloadOptions::records_call_times is set.
  std::vector<Duration> take_call_times();
  /// Returns the time of each Phase since the last call.
  PhaseTimes take_phase_times() { return std::exchange(phase_times_, {}); }
  std::size_t get_memory_usage() const;
  std::uint64_t sum_counter(std::uint64_t TranslatorCounters::* counter) const;

 private:
  static constexpr std::size_t kBatchSize = 128;
  using PacketBuffer = std::array<std::uint8_t, 1344>;

  void send_to_vm(std::uint64_t port_handle, std::span<const std::uint8_t> packet) override;
  void send_to_border(LeaseId lease_id, std::span<const std::uint8_t> packet) override;

  template <Phase CallPhase, typename Function>
  [[gnu::noinline]] void time_call(Function function);
  void evict_caches();
  void run_timers(Translator& translator, MonotonicTime start_time);
  void grant_blocks(Translator& translator, MonotonicTime current_time);
  void send_batch(std::span<Connection> connections, Segment segment);
  std::vector<bool>::reference get_socket_flag(const Connection& connection);

  WorkloadOptions options_;
  Random random_{1};
  std::discrete_distribution<std::uint32_t> vm_distribution_;
  std::discrete_distribution<std::uint32_t> destination_distribution_;
  MonotonicTime current_time_{1s};
  Duration translator_time_{};
  PhaseTimes phase_times_{};
  std::vector<Duration> call_times_;
  /// The batch in progress, and how many of its SYNs wait in a translator.
  std::span<Connection> batch_;
  std::size_t waiting_count_ = 0;
  std::deque<HeapTableStore> stores_;
  std::vector<std::unique_ptr<Translator>> translators_;
  std::uint64_t lease_count_ = 0;
  /// A bit per hash of an open socket, so that no socket is drawn twice.
  std::vector<bool> open_sockets_;
  std::vector<std::uint8_t> eviction_buffer_;
  std::vector<PacketBuffer> buffers_{kBatchSize};
};

}  // namespace blocknat::nat
