#pragma once

#include "fastpath/bpf_object.h"
#include "io/file_descriptor.h"

namespace blocknat::fastpath {

/// Remembers the segment sizes of the large UDP packets that this machine has lately received.
///
/// A veth passes on a packet with UDP segmentation offload unsplit. Before Linux 6.2, a packet
/// socket cannot report its segment size, but a socket filter can read it.
class SegmentSizeRecorder {
 public:
  /// Returns whether a packet socket on a veth needs a recorder.
  static bool is_required();
  static Result<SegmentSizeRecorder> start();

  /// Returns 0 if `frame` is unknown.
  std::uint16_t find_segment_size(unsigned interface_index,
                                  std::span<const std::uint8_t> frame) const;

 private:
  SegmentSizeRecorder(BpfObject object, FileDescriptor socket)
      : object_(std::move(object)), socket_(std::move(socket)) {}

  BpfObject object_;
  FileDescriptor socket_;
};

}  // namespace blocknat::fastpath
