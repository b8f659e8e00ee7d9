#pragma once

#include "io/datagram/datagram_socket.h"

namespace blocknat::border {

/// Sends the padded answers to address probes from the source ports that the kernel path gives to
/// replies, so that they sample the same paths of the underlay (S10).
class ProbeAnswerSink final : public DatagramSink {
 public:
  /// `socket` sends the other datagrams, or all unless `is_enabled`, which requires one frame per
  /// datagram.
  ProbeAnswerSink(DatagramSocket& socket, bool is_enabled)
      : socket_(socket), is_enabled_(is_enabled) {}

  void send_datagrams(std::span<const Datagram> datagrams) override;
  std::size_t get_bundle_limit(Endpoint destination) override {
    return socket_.get_bundle_limit(destination);
  }

 private:
  /// Returns false unless `datagram` is a padded answer whose port is free.
  bool send_answer(const Datagram& datagram) const;

  DatagramSocket& socket_;
  bool is_enabled_;
};

}  // namespace blocknat::border
