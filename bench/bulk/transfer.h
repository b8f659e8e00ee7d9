#pragma once

#include "dev/network_namespace.h"

namespace blocknat::bench {

struct TransferOptions {
  /// QUIC-like UDP instead of TCP: datagrams of 1,350 bytes with DF, sent with UDP_SEGMENT,
  /// received with UDP_GRO, and acknowledged.
  bool is_udp = false;
  /// The server sends.
  bool is_download = false;
  std::uint64_t byte_count = 0;
};

/// Transfers the bytes between `guest` and 198.51.100.1 in `internet`, with a window that overflows
/// no queue. Aborts if a byte is lost or wrong.
void run_transfer(const dev::NetworkNamespace& guest, const dev::NetworkNamespace& internet,
                  const TransferOptions& options);

}  // namespace blocknat::bench
