#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "vhost_path/nic/nic.h"

namespace blocknat::vhost_path {

/// The descriptor of a TAP device. The host receives the frames that are sent to it.
class TapNic final : public Nic {
 public:
  /// Opens the device `name`, and sets it up. If it does not exist, it is created, and ends with
  /// the result. It blocks.
  static Result<std::unique_ptr<TapNic>> open(const std::string& name);

  /// Fails unless `descriptor` is attached to the device `name`.
  static Result<std::unique_ptr<TapNic>> adopt(FileDescriptor descriptor, const std::string& name);

  TapNic(FileDescriptor descriptor, std::string name);

  int get_descriptor() const { return descriptor_.get(); }
  unsigned get_interface_index() const { return interface_index_; }
  /// Returns false if the device was deleted, renamed or moved to another namespace. It takes no
  /// lock of the kernel.
  bool has_device() const;
  /// Selects the offloads of the frames that receive_frames returns. It blocks.
  void set_receive_offloads(Offloads offloads);

  bool watch_queue(std::size_t /*queue_index*/, QueueWatch watch) override {
    return watch.add_descriptor(descriptor_.get());
  }
  std::size_t receive_frames(std::size_t queue_index, std::span<Frame> frames,
                             PacketArena& arena) override;
  /// A frame has at most two parts.
  std::size_t send_frames(std::size_t queue_hint, std::span<const Frame> frames) override;

 private:
  FileDescriptor descriptor_;
  std::string name_;
  unsigned interface_index_;
};

}  // namespace blocknat::vhost_path
