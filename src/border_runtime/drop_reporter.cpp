#include "border_runtime/drop_reporter.h"

namespace blocknat::border {

void DropReporter::add_drops(std::span<const std::unique_ptr<Worker>> workers,
                             SharedState& shared_state, MonotonicTime current_time,
                             proto::BorderHealth& health) {
  std::uint64_t drop_count = 0;
  for (const auto& worker : workers) {
    for (const auto reason : {DropReason::Overload, DropReason::FirstPacketOverload,
                              DropReason::Stall, DropReason::QueueOverflow}) {
      drop_count += worker->get_counters().get_drop_count(reason);
    }
  }
  if (std::exchange(overload_drop_count_, drop_count) != drop_count) {
    overload_end_time_ = current_time + 60s;
  }
  health.set_is_overloaded(current_time < overload_end_time_);
  for (const auto& entry : shared_state.get_unverifiable_datagrams().list_entries(current_time)) {
    proto::UnverifiableDatagram& datagram = *health.add_unverifiable_datagrams();
    datagram.set_public_address(entry.destination.address.get_value());
    datagram.set_public_port(entry.destination.port);
    datagram.set_remote_address(entry.source.address.get_value());
    datagram.set_remote_port(entry.source.port);
  }
}

}  // namespace blocknat::border
