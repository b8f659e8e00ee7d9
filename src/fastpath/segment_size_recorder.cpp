#include "fastpath/segment_size_recorder.h"

#include <bpf/bpf.h>

#include <cstring>

#include "fastpath/bpf/segment_size_maps.h"
#include "io/device/features.h"
#include "io/device/interfaces.h"
#include "io/socket.h"

namespace blocknat::fastpath {
namespace {

alignas(8) constexpr std::uint8_t kObjectFile[] = {
#include "segment_size_program.o.inc"
};

constexpr unsigned kAllInterfaces = 0;

}  // namespace

bool SegmentSizeRecorder::is_required() {
  return !can_describe_udp_segments();
}

Result<SegmentSizeRecorder> SegmentSizeRecorder::start() {
  BLOCKNAT_ASSIGN_OR_RETURN(object, BpfObject::load(kObjectFile, {}));
  // Such a socket sees a frame before the sockets of one interface do.
  BLOCKNAT_ASSIGN_OR_RETURN(socket, open_packet_socket(kAllInterfaces, kEtherTypeAll, {}));
  if (!set_socket_option(socket.get(), SOL_SOCKET, SO_ATTACH_BPF,
                         object.get_program_descriptor("record_segment_size"))) {
    return make_system_error("cannot attach the filter that records UDP segment sizes");
  }
  return SegmentSizeRecorder(std::move(object), std::move(socket));
}

std::uint16_t SegmentSizeRecorder::find_segment_size(unsigned interface_index,
                                                     std::span<const std::uint8_t> frame) const {
  FramePrefix prefix{};
  if (frame.size() < FramePrefix::kHeaderSize) {
    return 0;
  }
  std::memcpy(&prefix, frame.data(),
              frame.size() < sizeof prefix ? FramePrefix::kHeaderSize : sizeof prefix);
  const std::uint32_t key = prefix.compute_key(interface_index);
  std::uint16_t segment_size = 0;
  bpf_map_lookup_elem(object_.get_map_descriptor("segment_sizes"), &key, &segment_size);
  return segment_size;
}

}  // namespace blocknat::fastpath
