#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "packet/byte_order.h"

namespace blocknat::border {

enum class BfdState : std::uint8_t { AdminDown, Down, Init, Up };

/// A BFD control packet without authentication (RFC 5880, section 4.1).
struct BLOCKNAT_WIRE_LAYOUT BfdPacket {
  static constexpr std::uint8_t kVersion = 1;
  static constexpr std::uint8_t kPollFlag = 0x20;
  static constexpr std::uint8_t kFinalFlag = 0x10;

  std::uint8_t version_and_diagnostic;
  std::uint8_t state_and_flags;
  std::uint8_t detect_multiplier;
  std::uint8_t length;
  BigEndian<std::uint32_t> my_discriminator;
  BigEndian<std::uint32_t> your_discriminator;
  BigEndian<std::uint32_t> desired_min_tx_us;
  BigEndian<std::uint32_t> required_min_rx_us;
  BigEndian<std::uint32_t> required_min_echo_rx_us;

  BfdState get_state() const { return static_cast<BfdState>(state_and_flags >> 6U); }
};
static_assert(sizeof(BfdPacket) == 24);

/// One end of a BFD session in asynchronous mode and the active role (RFC 5880), without I/O. The
/// remote end detects silence after 300 ms.
class BfdSession {
 public:
  /// `discriminator` is nonzero.
  explicit BfdSession(std::uint32_t discriminator) : discriminator_(discriminator) {}

  /// A disabled session is held in state Down. A session starts disabled.
  void set_enabled(bool is_enabled);
  /// Ignores a packet that is invalid or belongs to another session.
  void handle_packet(const BfdPacket& packet, MonotonicTime current_time);
  /// Returns the packet that is due, if any. Call it after each input and every 50 ms.
  std::optional<BfdPacket> take_packet(MonotonicTime current_time);

  BfdState get_state() const { return state_; }
  /// Returns whether the remote end has this session, in any state.
  bool has_remote_session() const { return remote_discriminator_ != 0; }

 private:
  enum class Diagnostic : std::uint8_t {
    None = 0,
    DetectionTimeExpired = 1,
    NeighborSignaledDown = 3,
    PathDown = 5,
  };

  bool is_acceptable(const BfdPacket& packet) const;
  void follow_remote_state(BfdState remote_state);
  void change_state(BfdState state, Diagnostic diagnostic = Diagnostic::None);
  BfdPacket build_packet(Duration desired_interval) const;

  std::uint32_t discriminator_;
  std::uint32_t remote_discriminator_ = 0;
  bool is_enabled_ = false;
  BfdState state_ = BfdState::Down;
  Diagnostic diagnostic_ = Diagnostic::None;
  bool is_polling_ = false;
  bool needs_final_ = false;
  Duration remote_min_rx_ = 1us;
  MonotonicTime detection_deadline_ = kNoDeadline;
  /// Empty after a change of state, which is sent at once.
  std::optional<MonotonicTime> last_send_time_;
};

}  // namespace blocknat::border
