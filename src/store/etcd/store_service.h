#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "io/event_loop.h"
#include "io/transport/tls_context.h"
#include "store/cold_start.h"
#include "store/etcd/store_options.h"
#include "store/log_store.h"

namespace blocknat {
class MetricsWriter;
}

namespace blocknat::store {

/// A controller's store: it supervises the local etcd member as a RecoveryCore directs, and serves
/// the log through whichever members have a quorum.
class StoreService {
 public:
  /// Returns the latest report of each border that was heard in about the last second.
  using RecoveryReportSource = std::function<std::vector<BorderRecoveryReport>()>;

  /// Neither `observer` nor `get_recovery_reports` is called before `loop` runs.
  static Result<std::unique_ptr<StoreService>> create(EventLoop& loop, StoreOptions options,
                                                      LogStoreObserver& observer,
                                                      RecoveryReportSource get_recovery_reports,
                                                      EntryVerifier verify_entries);
  virtual ~StoreService() = default;

  virtual LogStore& get_log_store() = 0;
  /// Returns the credentials from the store's CA.
  virtual const TlsContext& get_tls() const = 0;
  /// Returns whether this controller's log is still the empty one of a new cluster.
  virtual bool is_founding() const = 0;
  /// Overrides S3: the reachable controllers continue in a forced epoch, from `restored_log` if it
  /// is set, and otherwise from the freshest of their logs, or without any, from a border's state.
  /// `on_saved` succeeds once a majority of the controllers votes with that log. It may fail before
  /// this function returns.
  virtual void force_cold_start(std::optional<RestoredLog> restored_log,
                                std::function<void(const Status&)> on_saved) = 0;
  virtual void collect_metrics(MetricsWriter& writer) const = 0;
};

}  // namespace blocknat::store
