#pragma once

#include "launcher/cluster_options.h"

namespace blocknat::launcher {

/// Returns the command line of `node`. The first start of a controller creates the store.
std::vector<std::string> make_node_arguments(const ClusterOptions& options, const NodeSpec& node,
                                             bool is_first_start);

/// Gives `border` a --fast-path-blocks of `block_count`, unless it has that option. Linux can
/// allocate a BPF map without yielding the CPU. The default of 256 MiB then stalls the other nodes
/// on that CPU, real-time threads included, for about 700 ms on a virtual machine.
void limit_fast_path_blocks(NodeSpec& border, std::size_t block_count);

/// Writes the program that the controllers run to power off silent borders.
Status write_fence_command(const ClusterOptions& options);

}  // namespace blocknat::launcher
