#pragma once

#include <map>
#include <optional>
#include <vector>

#include "api/administration/peer_clients.h"
#include "base/wall_time.h"

namespace blocknat::api {

/// Returns `own_unix_ms` unless a majority of all the clocks is more than 2 s ahead of it, or
/// behind it. It then returns the nearest time that no majority contradicts.
std::int64_t select_majority_time(std::int64_t own_unix_ms, std::vector<std::int64_t> peer_unix_ms);

/// Readings of several machines' clocks for one instant.
struct ClockReadings {
  std::int64_t own_unix_ms = 0;
  std::size_t controller_count = 1;
  std::vector<std::int64_t> peer_unix_ms;
  /// The result of a peer's find_confirmed_time.
  std::optional<std::int64_t> peer_confirmed_unix_ms;
  std::vector<std::int64_t> border_unix_ms;
};

/// Returns select_majority_time, unless the clocks that were not read could outvote it, or no
/// peer's was read.
std::optional<std::int64_t> find_confirmed_time(const ClockReadings& readings);

/// Returns a confirmed time if this controller or a peer has one. Otherwise the uncertainty covers
/// the peers' clocks or, without any, the median of the borders'.
WallTime select_wall_time(const ClockReadings& readings);

/// The wall clock for the times that outlive a leader: those of the log, of drain deadlines and of
/// certificates. It is this machine's, unless the other controllers outvote that.
class MajorityClock {
 public:
  MajorityClock(EventLoop& loop, const TlsContext& tls,
                const std::map<std::string, Ipv4Address>& controllers);

  WallTime get_wall_time() const { return select_wall_time(read_clocks()); }
  std::int64_t get_unix_milliseconds() const { return get_wall_time().unix_ms; }
  /// Returns 0 if find_confirmed_time has no result.
  std::int64_t get_confirmed_unix_milliseconds() const;

  /// `unix_ms` is 0 for a border whose release does not report its clock.
  void record_border_time(const std::string& name, std::int64_t unix_ms);

 private:
  struct BorderClock {
    /// Empty if the border does not report its clock.
    std::optional<std::int64_t> offset_ms;
    std::int64_t report_boot_ms = 0;
  };

  ClockReadings read_clocks() const;
  void poll_peers();
  void log_offset_change();

  std::size_t peer_count_;
  PeerClients peers_;
  /// Each peer's wall clock minus the local boot time. It stays valid while that peer is down.
  std::map<std::string, std::int64_t> offsets_ms_;
  /// The same for the confirmed time of the last poll that had one.
  std::optional<std::int64_t> confirmed_offset_ms_;
  std::map<std::string, BorderClock> border_clocks_;
  bool is_outvoted_ = false;
  bool is_contradicted_ = false;
  Timer poll_timer_;
};

}  // namespace blocknat::api
