#pragma once

// Internal to src/io: this header exposes Asio.

#include <deque>

#include "io/session/session.h"
#include "io/transport/transport.h"

namespace blocknat {

/// Session over an authenticated Transport. A frame is a format version byte, a 32-bit big-endian
/// message length, and the message.
class FramedSession final : public Session, public std::enable_shared_from_this<FramedSession> {
 public:
  /// `handlers` must stay valid until `on_close` has returned or detach() is called.
  FramedSession(EventLoop& loop, std::shared_ptr<Transport> transport, const SessionLimits& limits,
                const SessionHandlers& handlers);

  /// Invokes `on_open` and starts reading. `on_finish` is invoked just before `on_close`.
  void start(std::function<void()> on_finish);
  /// Closes the connection; no handler is invoked afterwards.
  void detach();

  void send(std::string_view message) override;
  void send(std::shared_ptr<const std::string> message) override;
  void close(std::string_view reason) override;
  std::uint64_t get_id() const override { return id_; }
  std::size_t get_queued_bytes() const override { return queued_bytes_; }
  const PeerIdentity& get_peer() const override { return *transport_->get_peer(); }
  Endpoint get_remote_endpoint() const override { return transport_->get_remote_endpoint(); }

 private:
  bool append_frame_header(std::size_t message_size);
  void announce_replacements();
  void seal_output();
  void write_next();
  void read_next();
  std::size_t get_max_message_bytes() const;
  void parse_frames();
  void receive_with_link_faults(std::string_view message);
  void deliver_message(std::string_view message);
  void restart_idle_timer();
  bool is_partitioned() const;

  EventLoop& loop_;
  std::shared_ptr<Transport> transport_;
  SessionLimits limits_;
  const SessionHandlers* handlers_;
  std::function<void()> on_finish_;
  std::uint64_t id_;
  Timer idle_timer_;
  std::uint32_t announced_replacement_count_ = 0;
  bool closed_ = false;

  std::string input_;
  std::size_t input_size_ = 0;

  /// Frames that follow `output_queue_` and can still be appended to.
  std::string open_output_;
  std::deque<std::shared_ptr<const std::string>> output_queue_;
  std::size_t queued_bytes_ = 0;
  bool writing_ = false;
};

}  // namespace blocknat
