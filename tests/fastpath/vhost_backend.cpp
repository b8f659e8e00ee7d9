#include "tests/fastpath/vhost_backend.h"

#include "io/clock.h"

namespace blocknat::fastpath {

using vhost_path::StoredFrame;

StoredFrame store_frame(const Frame& frame) {
  StoredFrame stored{Bytes(sizeof(EthernetHeader) + frame.packet.size())};
  auto& header =
      view_header<EthernetHeader>(stored.bytes.data()) = {frame.destination, frame.source};
  header.type.set(kEtherTypeIpv4);
  std::ranges::copy(frame.packet, stored.bytes.begin() + sizeof header);
  return stored;
}

Frame load_frame(const StoredFrame& stored) {
  const auto& header = view_header<EthernetHeader>(stored.bytes.data());
  EXPECT_EQ(header.type.get(), kEtherTypeIpv4);
  return {header.destination, header.source,
          Bytes(stored.bytes.begin() + sizeof header, stored.bytes.end())};
}

VhostBackend::VhostBackend(const PinDirectory& pins, const AgentMapSet& maps) {
  open_external_path(maps);
  const auto opened = vhost_path::AgentMaps::open(pins.get_path());
  EXPECT_TRUE(opened) << opened.error().message;
  state.maps = opened.value();
  state.uplinks = {{kUnderlayInterface, &uplink_nic, &host}};
  state.steering = steering.get();
  for (const unsigned index : {0U, 1U}) {
    guests_[index] = {&guest_nics[index], &host, kFirstVmInterface + index, 0, [] { return true; }};
    state.guests[kFirstVmInterface + index] = &guests_[index];
  }
  forwarder.emplace(state, counters, 0, 1);
}

void VhostBackend::forward_burst(unsigned interface_index, std::span<const StoredFrame> burst) {
  arena_.clear();
  std::vector<vhost_path::Frame> frames;
  for (const StoredFrame& stored : burst) {
    frames.push_back(place_frame(stored, arena_));
  }
  forwarder->start_round(get_monotonic_time());
  if (interface_index == kUnderlayInterface) {
    forwarder->forward_uplink_frames(state.uplinks.front(), frames);
  } else {
    forwarder->forward_guest_frames(*state.guests.at(interface_index), frames);
  }
}

std::optional<Frame> VhostBackend::forward_frame(unsigned interface_index, const Frame& frame) {
  const StoredFrame input = store_frame(frame);
  forward_burst(interface_index, {&input, 1});
  forwarder->flush_uplinks();
  forwarder->report_counts();
  if (const std::vector<StoredFrame> passed = host.take_frames(); !passed.empty()) {
    EXPECT_EQ(passed.front().bytes, input.bytes);
    return std::nullopt;
  }
  std::vector<StoredFrame> output = uplink_nic.take_frames();
  for (const std::uint8_t index : {0, 1}) {
    for (const StoredFrame& delivered : guest_nics[index].take_frames()) {
      EXPECT_EQ(load_frame(delivered).destination.back(), index);
      output.push_back(delivered);
    }
  }
  EXPECT_EQ(output.size(), 1U);
  return load_frame(output.at(0));
}

}  // namespace blocknat::fastpath
