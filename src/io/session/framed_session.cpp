#include "io/session/framed_session.h"

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/random.h"
#include "io/entropy.h"
#include "io/link_faults.h"

namespace blocknat {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr std::uint8_t kFormatVersion = 1;
/// A header without a message. Its size field is the sender's count of controller replacements.
constexpr std::uint8_t kReplacementNotice = 0x80 | kFormatVersion;
constexpr std::size_t kMinInputCapacity = 4096;
constexpr std::size_t kMaxRetainedInputCapacity = 65536;

struct FrameHeader {
  std::uint8_t format_version;
  boost::endian::big_uint32_t message_size;
};
static_assert(sizeof(FrameHeader) == 5);

std::atomic<std::uint64_t> next_session_id = 1;

}  // namespace

FramedSession::FramedSession(EventLoop& loop, std::shared_ptr<Transport> transport,
                             const SessionLimits& limits, const SessionHandlers& handlers)
    : loop_(loop),
      transport_(std::move(transport)),
      limits_(limits),
      handlers_(&handlers),
      id_(next_session_id++),
      idle_timer_(
          loop,
          [this] {
            close(fmt::format("nothing received for {}", format_duration(limits_.idle_timeout)));
          }),
      input_(kMinInputCapacity, '\0') {
  if (get_peer().role != Role::Controller && get_peer().role != Role::Border) {
    limits_.max_message_bytes =
        std::min(limits_.max_message_bytes, limits_.max_agent_message_bytes);
  }
}

void FramedSession::start(std::function<void()> on_finish) {
  on_finish_ = std::move(on_finish);
  restart_idle_timer();
  read_next();
  if (handlers_->on_open) {
    handlers_->on_open(*this);
  }
}

void FramedSession::detach() {
  handlers_ = nullptr;
  closed_ = true;
  transport_->close();
}

void FramedSession::close(std::string_view reason) {
  if (std::exchange(closed_, true)) {
    return;
  }
  transport_->close();
  loop_.post([self = shared_from_this(), text = std::string(reason)] {
    if (self->handlers_ == nullptr) {
      return;
    }
    self->on_finish_();
    if (self->handlers_->on_close) {
      self->handlers_->on_close(*self, text);
    }
  });
}

void FramedSession::send(std::string_view message) {
  if (append_frame_header(message.size())) {
    open_output_.append(message);
  }
}

void FramedSession::send(std::shared_ptr<const std::string> message) {
  if (message->size() < kMinInputCapacity) {
    send(*message);
  } else if (append_frame_header(message->size())) {
    seal_output();
    output_queue_.push_back(std::move(message));
  }
}

bool FramedSession::append_frame_header(std::size_t message_size) {
  if (queued_bytes_ > limits_.max_queued_bytes) {
    close(fmt::format("{} queued bytes exceed the limit of {}", queued_bytes_,
                      limits_.max_queued_bytes));
  }
  if (closed_ || is_partitioned()) {
    return false;
  }
  announce_replacements();
  const FrameHeader header{kFormatVersion, static_cast<std::uint32_t>(message_size)};
  open_output_.append(reinterpret_cast<const char*>(&header), sizeof(header));
  queued_bytes_ += sizeof(header) + message_size;
  if (!std::exchange(writing_, true)) {
    loop_.post([self = shared_from_this()] { self->write_next(); });
  }
  return true;
}

// Without this, a peer would learn a controller's new address only at its next periodic poll.
void FramedSession::announce_replacements() {
  const std::uint32_t count = transport_->get_tls()->get_registry()->get_replacement_count();
  if (std::exchange(announced_replacement_count_, count) != count) {
    const FrameHeader notice{kReplacementNotice, count};
    open_output_.append(reinterpret_cast<const char*>(&notice), sizeof(notice));
    queued_bytes_ += sizeof(notice);
  }
}

void FramedSession::seal_output() {
  if (!open_output_.empty()) {
    output_queue_.push_back(std::make_shared<const std::string>(std::exchange(open_output_, {})));
  }
}

void FramedSession::write_next() {
  seal_output();
  writing_ = !closed_ && !output_queue_.empty();
  if (!writing_) {
    return;
  }
  asio::async_write(*transport_, asio::buffer(*output_queue_.front()),
                    [self = shared_from_this()](error_code error, std::size_t byte_count) {
                      if (error) {
                        self->close(error.message());
                        return;
                      }
                      self->queued_bytes_ -= byte_count;
                      self->output_queue_.pop_front();
                      self->write_next();
                    });
}

void FramedSession::read_next() {
  transport_->async_read_some(
      asio::buffer(input_) + input_size_,
      [self = shared_from_this()](error_code error, std::size_t byte_count) {
        if (error) {
          self->close(error == asio::ssl::error::stream_truncated ? "closed by the peer"
                                                                  : error.message());
          return;
        }
        self->input_size_ += byte_count;
        self->parse_frames();
        if (!self->is_partitioned()) {
          self->restart_idle_timer();
        }
        if (!self->closed_) {
          self->read_next();
        }
      });
}

std::size_t FramedSession::get_max_message_bytes() const {
  return handlers_->get_max_message_bytes
             ? std::min(limits_.max_message_bytes, handlers_->get_max_message_bytes(*this))
             : limits_.max_message_bytes;
}

void FramedSession::parse_frames() {
  std::string_view unparsed(input_.data(), input_size_);
  std::size_t required_capacity = kMinInputCapacity;
  while (!closed_ && unparsed.size() >= sizeof(FrameHeader)) {
    FrameHeader header{};
    std::memcpy(&header, unparsed.data(), sizeof(header));
    const std::size_t message_size = header.message_size;
    if (header.format_version == kReplacementNotice) {
      if (get_peer().role == Role::Controller) {
        transport_->get_tls()->report_replacement_count(header.message_size);
      }
      unparsed.remove_prefix(sizeof(header));
    } else if (header.format_version != kFormatVersion) {
      close(fmt::format("unsupported frame format version {}", header.format_version));
    } else if (const std::size_t limit = get_max_message_bytes(); message_size > limit) {
      close(fmt::format("a message of {} bytes exceeds the limit of {}", message_size, limit));
    } else if (unparsed.size() < sizeof(header) + message_size) {
      required_capacity += message_size;
      break;
    } else {
      receive_with_link_faults(unparsed.substr(sizeof(header), message_size));
      unparsed.remove_prefix(sizeof(header) + message_size);
    }
  }
  if (unparsed.size() != input_size_) {
    std::memmove(input_.data(), unparsed.data(), unparsed.size());
    input_size_ = unparsed.size();
  }
  if (input_.size() < required_capacity ||
      input_.size() > std::max(required_capacity, kMaxRetainedInputCapacity)) {
    input_.resize(required_capacity);
    input_.shrink_to_fit();
  }
}

void FramedSession::receive_with_link_faults(std::string_view message) {
  thread_local Random random(generate_nonce());
  const LinkFault fault = find_link_fault(get_remote_endpoint().address);
  if (fault.partitioned) {
    return;
  }
  if (!random.draw_bool(fault.control_fraction)) {
    deliver_message(message);
    return;
  }
  enum class Effect { Lose, Duplicate, Reorder };
  const auto effect = static_cast<Effect>(random.draw_below(3));
  if (effect == Effect::Duplicate) {
    deliver_message(message);
  }
  if (effect != Effect::Lose) {
    const auto timer = std::make_shared<asio::steady_timer>(transport_->get_executor(),
                                                            random.draw_duration(1ms, 200ms));
    timer->async_wait([timer, self = shared_from_this(), copy = std::string(message)](error_code) {
      self->deliver_message(copy);
    });
  }
}

void FramedSession::deliver_message(std::string_view message) {
  if (const std::string_view defect = transport_->find_certificate_defect(); !defect.empty()) {
    close(fmt::format("the peer's certificate {}", defect));
  }
  if (!closed_) {
    handlers_->on_message(*this, message);
  }
}

void FramedSession::restart_idle_timer() {
  if (limits_.idle_timeout > 0s) {
    idle_timer_.set_timeout(limits_.idle_timeout);
  }
}

bool FramedSession::is_partitioned() const {
  return find_link_fault(get_remote_endpoint().address).partitioned;
}

}  // namespace blocknat
