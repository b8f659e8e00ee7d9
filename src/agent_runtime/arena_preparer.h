#pragma once

#include <thread>

#include "base/huge_page_arena.h"
#include "base/time.h"
#include "io/background_cpus.h"

namespace blocknat::agent {

/// Returns a thread that spares the packet thread the page faults of its hosts'
/// nat::HeapTableStore.
inline std::jthread start_arena_preparer() {
  return std::jthread([](const std::stop_token& token) {
    move_to_background_cpus();
    while (!token.stop_requested()) {
      get_process_arena().prepare_chunks();
      std::this_thread::sleep_for(50ms);
    }
  });
}

}  // namespace blocknat::agent
