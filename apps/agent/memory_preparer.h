#pragma once

#include <optional>

#include "agent/nat/tables/table_memory.h"
#include "io/worker_thread.h"

namespace blocknat::agent {

/// Supplies growing flow tables with resident memory from a thread that starts on first use. In a
/// virtual machine the first access to a huge page can take many milliseconds, during which the
/// packet thread would forward nothing.
class MemoryPreparer {
 public:
  explicit MemoryPreparer(EventLoop& loop) {
    nat::set_table_shortage_handler([this, &loop] {
      if (!worker_) {
        worker_.emplace(loop);
      }
      if (worker_->get_pending_count() == 0) {
        worker_->submit_job(nat::prepare_table_region, nat::add_table_region);
      }
    });
  }
  MemoryPreparer(const MemoryPreparer&) = delete;
  MemoryPreparer& operator=(const MemoryPreparer&) = delete;
  ~MemoryPreparer() { nat::set_table_shortage_handler({}); }

 private:
  std::optional<WorkerThread> worker_;
};

}  // namespace blocknat::agent
