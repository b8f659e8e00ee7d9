#include "vhost_path/forwarding/packet_thread.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <future>

#include "io/clock.h"
#include "io/entropy.h"

namespace blocknat::vhost_path {
namespace {

constexpr Duration kForever = Duration::max();
/// How often a busy thread looks for signals, and an idle one at a device that has none.
constexpr Duration kPollInterval = 50us;
/// A thread with an uplink renews its deadline this often, also while it is idle.
constexpr Duration kHeartbeatInterval = kMaxStallDuration / 3;
/// The agent probes the borders while its counters show traffic.
constexpr Duration kReportInterval = 10ms;
/// Bounds the time for which a pause waits.
constexpr std::size_t kMaxBurstsPerRound = 16;
/// Until then a queue is polled along with the busy ones, which spares its guest the signals.
constexpr std::uint32_t kMaxIdleRoundCount = 16;
/// The size of the largest ring.
constexpr std::size_t kMaxQueuedFrameCount = 32768;
/// A larger burst from an uplink would leave the cache before its delivery.
constexpr std::size_t kUplinkBurstByteCount = 64 << 10;

/// Assumes that the next frames have the mean size of the nonempty `frames`.
std::size_t choose_uplink_burst_size(std::span<const Frame> frames) {
  std::size_t byte_count = 1;
  for (const Frame& frame : frames) {
    byte_count += frame.size;
  }
  const std::size_t frame_count = kUplinkBurstByteCount * frames.size() / byte_count;
  return std::clamp(frame_count - frame_count % kMaxBurstSize, kMaxBurstSize, kMaxUplinkBurstSize);
}

/// `duration` is below a second.
timespec to_short_timespec(Duration duration) {
  return {.tv_nsec = duration.count()};
}

}  // namespace

PacketThread::PacketThread(const ForwardingState& state, std::size_t thread_index)
    : state_(state),
      thread_index_(thread_index),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      heartbeat_descriptor_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)),
      deadline_(get_monotonic_time() + kMaxStallDuration) {}

Result<std::unique_ptr<PacketThread>> PacketThread::start(
    const ForwardingState& state, std::size_t thread_index,
    const std::function<Status()>& prepare_thread) {
  std::unique_ptr<PacketThread> self(new PacketThread(state, thread_index));
  if (const QueueWatch watch{self->epoll_descriptor_.get()};
      !watch.add_descriptor(self->wake_descriptor_.get()) ||
      !watch.add_descriptor(self->heartbeat_descriptor_.get())) {
    return make_system_error("cannot create the epoll instance of thread_index={}", thread_index);
  }
  std::packaged_task<Status()> preparation(prepare_thread);
  std::future<Status> status = preparation.get_future();
  self->thread_ = std::thread([thread = self.get(), task = std::move(preparation)]() mutable {
    pthread_setname_np(pthread_self(), fmt::format("packets-{}", thread->thread_index_).c_str());
    task();
    thread->run();
  });
  BLOCKNAT_RETURN_IF_ERROR(status.get());
  return self;
}

PacketThread::~PacketThread() {
  if (thread_.joinable()) {
    pause();
    should_stop_ = true;
    resume();
    wake_thread();
    thread_.join();
  }
}

void PacketThread::pause() {
  is_pause_requested_ = true;
  mutex_.lock();
}

void PacketThread::resume() {
  mutex_.unlock();
  is_pause_requested_ = false;
  is_pause_requested_.notify_one();
}

void PacketThread::add_source(const FrameSource& source) {
  const std::uint64_t token = next_token_++;
  Queue& queue = *(queues_[token] = std::make_unique<Queue>(Queue{.source = source}));
  queue.can_signal = source.nic->watch_queue(source.queue_index, {epoll_descriptor_.get(), token});
  if (queue.is_uplink()) {
    uplink_queues_.push_back(&queue);
  }
  activate_queue(queue);
  wake_thread();
}

void PacketThread::remove_sources(const Nic* nic) {
  const auto is_removed = [&](const Queue* queue) { return queue->source.nic == nic; };
  std::erase_if(active_queues_, is_removed);
  std::erase_if(uplink_queues_, is_removed);
  erase_if(queues_, [&](const auto& entry) { return is_removed(entry.second.get()); });
}

void PacketThread::apply_maps() {
  forwarder_.reset();
  if (state_.maps && !state_.uplinks.empty()) {
    forwarder_.emplace(state_, counters_, thread_index_, generate_nonce());
  }
  heartbeat_time_ = {};
  wake_thread();
}

void PacketThread::wake_thread() {
  eventfd_write(wake_descriptor_.get(), 1);
}

void PacketThread::run() {
  std::array<epoll_event, 64> events{};
  MonotonicTime signal_time;
  for (Duration timeout = 0s;;) {
    int event_count = 0;
    const bool reads_signals = timeout != 0s || round_time_ >= signal_time + kPollInterval;
    if (reads_signals) {
      const timespec limit = to_short_timespec(timeout);
      event_count = epoll_pwait2(epoll_descriptor_.get(), events.data(), events.size(),
                                 timeout == kForever ? nullptr : &limit, nullptr);
    }
    // A mutex alone is not fair: this thread would take it again before the other one wakes.
    is_pause_requested_.wait(true);
    const std::scoped_lock lock(mutex_);
    if (should_stop_) {
      return;
    }
    wakeup_count_ += timeout != 0s ? 1 : 0;
    timeout = run_round(std::span(events).first(std::max(event_count, 0)));
    signal_time = reads_signals ? round_time_ : signal_time;
  }
}

Duration PacketThread::run_round(std::span<const epoll_event> events) {
  round_time_ = get_monotonic_time();
  is_translating_ = forwarder_ && state_.maps->is_open();
  if (is_translating_) {
    forwarder_->start_round(round_time_);
  }
  if (round_time_ >= heartbeat_time_) {
    renew_deadline();
  }
  for (const epoll_event& event : events) {
    if (const auto entry = queues_.find(std::uint64_t{event.data.u64}); entry != queues_.end()) {
      activate_queue(*entry->second);
    }
  }
  bool is_busy = false;
  for (std::size_t count = std::min(active_queues_.size(), kMaxBurstsPerRound); count > 0;
       --count) {
    Queue& queue = *active_queues_.front();
    active_queues_.pop_front();
    is_busy |= poll_queue(queue) != 0;
    if (queue.idle_round_count < kMaxIdleRoundCount || !prepare_sleep(queue)) {
      active_queues_.push_back(&queue);
    }
  }
  const auto has_recent_frames = [this] {
    return std::ranges::count(active_queues_, 0U, &Queue::idle_round_count) != 0;
  };
  if (!is_busy && !has_recent_frames()) {
    std::erase_if(active_queues_, [&](Queue* queue) { return prepare_sleep(*queue); });
  }
  flush_frames();
  if (round_time_ >= report_time_) {
    report_time_ = round_time_ + kReportInterval;
    if (is_translating_) {
      forwarder_->report_counts();
    }
  }
  if (is_busy || has_recent_frames()) {
    return 0s;
  }
  const bool has_unsent_frames = std::ranges::count_if(state_.uplinks, [&](const Uplink& uplink) {
                                   return !uplink.nic->flush_queue(thread_index_);
                                 }) != 0;
  return has_unsent_frames || !active_queues_.empty() ? kPollInterval : kForever;
}

void PacketThread::renew_deadline() {
  const bool has_stalled = round_time_ > std::exchange(deadline_, round_time_ + kMaxStallDuration);
  heartbeat_time_ = round_time_ + kHeartbeatInterval;
  if (state_.uplinks.empty()) {
    return;
  }
  const itimerspec heartbeat{.it_value = to_short_timespec(kHeartbeatInterval)};
  timerfd_settime(heartbeat_descriptor_.get(), 0, &heartbeat, nullptr);
  if (is_translating_) {
    forwarder_->refresh_views();
  }
  for (Queue* queue : uplink_queues_) {
    if (has_stalled) {
      queue->stale_count = kMaxQueuedFrameCount;
      activate_queue(*queue);
    }
    if (const std::uint64_t loss_count =
            queue->source.queue_index == 0 ? queue->source.nic->query_loss_count() : 0;
        std::exchange(queue->loss_count, loss_count) != loss_count) {
      record_reply_loss();
    }
  }
  const std::uint64_t deadline_ns = deadline_.time_since_epoch().count();
  if (state_.maps && state_.maps->is_open() && !uplink_queues_.empty()) {
    flow::store_shared(state_.maps->external_state.deadlines[thread_index_].time_ns, deadline_ns);
  }
  if (state_.steering != nullptr) {
    // No reply is taken from the kernel until the stale ones are gone.
    flow::store_shared(state_.steering->deadlines[thread_index_].time_ns,
                       is_translating_ && !has_stalled ? deadline_ns : 0);
  }
}

void PacketThread::record_reply_loss() const {
  if (state_.maps && state_.maps->is_open()) {
    flow::add_shared(state_.maps->external_state.loss_count, 1);
  }
}

void PacketThread::activate_queue(Queue& queue) {
  queue.idle_round_count = 0;
  if (!std::exchange(queue.is_active, true)) {
    active_queues_.push_back(&queue);
  }
}

std::size_t PacketThread::poll_queue(Queue& queue) {
  const FrameSource& source = queue.source;
  if (arena_.get_free_space().size() < 2 * (kFrameHeadroom + kMaxFrameSize)) {
    flush_frames();
  }
  const std::size_t count = source.nic->receive_frames(
      source.queue_index, std::span(burst_).first(queue.burst_size), arena_);
  const bool are_stale = queue.is_uplink() && are_frames_stale(queue, count);
  if (count == 0) {
    ++queue.idle_round_count;
    return 0;
  }
  queue.idle_round_count = 0;
  if (std::exchange(queue.are_signals_enabled, false)) {
    source.nic->set_signals_enabled(source.queue_index, false);
  }
  if (are_stale) [[unlikely]] {
    counters_[FrameCounter::Stalled] += count;
    record_reply_loss();
  } else {
    forward_frames(queue, std::span(burst_).first(count));
  }
  source.nic->release_frames(source.queue_index);
  return count;
}

// A reply of an unknown age could match a later flow, of another guest (P1).
bool PacketThread::are_frames_stale(Queue& queue, std::size_t frame_count) {
  const std::uint64_t generation = queue.source.nic->get_link_generation();
  // The process may have been stopped since this round compared its time with the deadline.
  if (std::exchange(queue.link_generation, generation) != generation ||
      (frame_count != 0 && get_monotonic_time() > deadline_)) [[unlikely]] {
    queue.stale_count = kMaxQueuedFrameCount;
    // The ring may have been attached after the poll.
    return frame_count != 0;
  }
  const bool are_stale = queue.stale_count != 0;
  queue.stale_count -=
      frame_count == 0 ? queue.stale_count : std::min(queue.stale_count, frame_count);
  return are_stale;
}

void PacketThread::forward_frames(Queue& queue, std::span<Frame> frames) {
  const auto [nic, guest, uplink, is_from_host, queue_index] = queue.source;
  if (is_from_host && guest != nullptr) {
    counters_[FrameCounter::FromHost] += frames.size();
    counters_[FrameCounter::GuestQueueFull] += guest->nic->send_frames(0, frames);
  } else if (is_from_host) {
    counters_[FrameCounter::FromHost] += frames.size();
    counters_[FrameCounter::UplinkQueueFull] += uplink->nic->send_frames(thread_index_, frames);
  } else if (!is_translating_) {
    const std::size_t drop_count =
        (guest != nullptr ? guest->tap : uplink->host)->send_frames(thread_index_, frames);
    counters_[FrameCounter::ToHost] += frames.size() - drop_count;
    counters_[FrameCounter::HostRefused] += drop_count;
  } else if (guest != nullptr) {
    forwarder_->forward_guest_frames(*guest, frames);
  } else {
    queue.burst_size = choose_uplink_burst_size(frames);
    forwarder_->forward_uplink_frames(*uplink, frames);
  }
  if (const std::size_t count = is_translating_ ? forwarder_->count_queued_packets() : 0;
      count == 0 || count >= kMaxBurstSize) {
    flush_frames();
  }
}

void PacketThread::flush_frames() {
  if (is_translating_) {
    forwarder_->flush_uplinks();
  }
  arena_.clear();
}

bool PacketThread::prepare_sleep(Queue& queue) {
  if (!queue.can_signal) {
    return false;
  }
  queue.are_signals_enabled = true;
  queue.source.nic->set_signals_enabled(queue.source.queue_index, true);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  queue.is_active = poll_queue(queue) != 0 || queue.stale_count != 0;
  return !queue.is_active;
}

PacketThreads::Pause::Pause(PacketThreads& threads) : threads_(threads) {
  std::ranges::for_each(threads_.threads_, &PacketThread::pause);
}

PacketThreads::Pause::~Pause() {
  std::ranges::for_each(threads_.threads_, &PacketThread::resume);
}

void PacketThreads::set_maps(ForwardingState& state, std::shared_ptr<const AgentMaps> maps) {
  const Pause pause(*this);
  state.maps.swap(maps);
  std::ranges::for_each(threads_, &PacketThread::apply_maps);
}

void PacketThreads::add_nic(FrameSource source, std::size_t first_thread_index) {
  for (; source.queue_index < source.nic->get_queue_count(); ++source.queue_index) {
    threads_[(first_thread_index + source.queue_index) % threads_.size()]->add_source(source);
  }
}

void PacketThreads::remove_nic(const Nic* nic) {
  for (const auto& thread : threads_) {
    thread->remove_sources(nic);
  }
}

}  // namespace blocknat::vhost_path
