#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "vhost_path/forwarding/forwarder.h"

namespace blocknat::vhost_path {

/// A queue that a thread reads. Exactly one of `guest` and `uplink` is set.
struct FrameSource {
  Nic* nic = nullptr;
  const Guest* guest = nullptr;
  const Uplink* uplink = nullptr;
  /// `nic` is the TAP device of the guest or the uplink, whose frames are passed on unchanged.
  bool is_from_host = false;
  std::size_t queue_index = 0;
};

/// Polls its queues in turn, a burst at a time, while any has frames. Then it sleeps until one
/// signals. Another thread may call the other methods only between pause and resume.
class PacketThread {
 public:
  /// `state` has its uplinks. `prepare_thread` runs first on the new thread.
  static Result<std::unique_ptr<PacketThread>> start(const ForwardingState& state,
                                                     std::size_t thread_index,
                                                     const std::function<Status()>& prepare_thread);
  /// The thread must not be paused.
  ~PacketThread();

  /// Waits for the end of the current round of bursts.
  void pause();
  void resume();

  void add_source(const FrameSource& source);
  void remove_sources(const Nic* nic);
  /// Call it after each change of ForwardingState::maps, while the previous maps are still valid.
  void apply_maps();
  const FrameCounters& get_counters() const { return counters_; }
  std::uint64_t get_wakeup_count() const { return wakeup_count_; }

 private:
  struct Queue {
    bool is_uplink() const { return source.uplink != nullptr && !source.is_from_host; }

    FrameSource source;
    bool can_signal = false;
    /// In `active_queues_`.
    bool is_active = false;
    bool are_signals_enabled = true;
    std::size_t burst_size = kMaxBurstSize;
    /// The rounds in a row in which it had no frame.
    std::uint32_t idle_round_count = 0;
    /// These three are for an uplink. The first is how many frames may be of an unknown age.
    std::size_t stale_count = 0;
    std::uint64_t link_generation = 0;
    std::uint64_t loss_count = 0;
  };

  PacketThread(const ForwardingState& state, std::size_t thread_index);
  void run();
  /// Returns how long the thread may sleep.
  Duration run_round(std::span<const epoll_event> events);
  void renew_deadline();
  void record_reply_loss() const;
  void activate_queue(Queue& queue);
  /// Returns the number of frames.
  std::size_t poll_queue(Queue& queue);
  bool are_frames_stale(Queue& queue, std::size_t frame_count);
  void forward_frames(Queue& queue, std::span<Frame> frames);
  void flush_frames();
  /// Returns false if the queue had frames after all.
  bool prepare_sleep(Queue& queue);
  void wake_thread();

  const ForwardingState& state_;
  std::size_t thread_index_;
  FileDescriptor epoll_descriptor_;
  FileDescriptor wake_descriptor_;
  FileDescriptor heartbeat_descriptor_;
  std::atomic<bool> is_pause_requested_ = false;
  /// The thread holds it for each round. It guards the members below.
  std::mutex mutex_;
  bool should_stop_ = false;
  FrameCounters counters_;
  /// Empty without the agent's maps, or without uplinks.
  std::optional<Forwarder> forwarder_;
  /// Whether the current round uses it.
  bool is_translating_ = false;
  /// Keyed by QueueWatch::token.
  boost::unordered_flat_map<std::uint64_t, std::unique_ptr<Queue>> queues_;
  std::uint64_t next_token_ = 1;
  std::deque<Queue*> active_queues_;
  std::vector<Queue*> uplink_queues_;
  std::array<Frame, kMaxUplinkBurstSize> burst_;
  PacketArena arena_{3 * (kFrameHeadroom + kMaxFrameSize)};
  MonotonicTime round_time_;
  /// See fastpath::ThreadDeadline.
  MonotonicTime deadline_;
  MonotonicTime heartbeat_time_;
  MonotonicTime report_time_;
  std::uint64_t wakeup_count_ = 0;
  std::thread thread_;
};

/// The packet threads of the process, all of which a Pause stops.
class PacketThreads {
 public:
  class [[nodiscard]] Pause {
   public:
    explicit Pause(PacketThreads& threads);
    Pause(const Pause&) = delete;
    Pause& operator=(const Pause&) = delete;
    ~Pause();

   private:
    PacketThreads& threads_;
  };

  void add_thread(std::unique_ptr<PacketThread> thread) { threads_.push_back(std::move(thread)); }
  const std::vector<std::unique_ptr<PacketThread>>& get_threads() const { return threads_; }

  /// Replaces `state.maps` during a Pause of its own.
  void set_maps(ForwardingState& state, std::shared_ptr<const AgentMaps> maps);
  /// Both require a Pause. The first spreads the queues of `source.nic` over the threads, from
  /// `first_thread_index` on.
  void add_nic(FrameSource source, std::size_t first_thread_index);
  void remove_nic(const Nic* nic);

 private:
  std::vector<std::unique_ptr<PacketThread>> threads_;
};

}  // namespace blocknat::vhost_path
