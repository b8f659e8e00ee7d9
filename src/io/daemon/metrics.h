#pragma once

#include <prometheus/metric_family.h>

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/http/http.h"

namespace blocknat {

/// Collects the samples of one scrape. Cores keep plain counters, which the daemon copies here.
class MetricsWriter {
 public:
  /// Name and value pairs, such as {{"reason", "no_flow"}}.
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void add_counter(std::string_view name, std::string_view help, double value, Labels labels = {});
  void add_gauge(std::string_view name, std::string_view help, double value, Labels labels = {});
  /// `bucket_counts` is not cumulative, and has one more element than `upper_bounds`, for +Inf.
  void add_histogram(std::string_view name, std::string_view help,
                     std::span<const double> upper_bounds,
                     std::span<const std::uint64_t> bucket_counts, double sum, Labels labels = {});

  /// Returns the Prometheus text format.
  std::string serialize() const;

 private:
  prometheus::ClientMetric& add_sample(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

struct MonitoringHandlers {
  /// Serves /metrics.
  std::function<void(MetricsWriter&)> collect_metrics;
  /// May be empty. Follows `collect_metrics`, and calls its second argument once it is complete.
  std::function<void(MetricsWriter&, std::function<void()>)> collect_slow_metrics;
  /// Serves /readyz: 200, or 503 with the error's message.
  std::function<Status()> check_ready;
  /// Serves /status as JSON. May be empty.
  std::function<std::string()> get_status;
  /// Serves /leases as text. May be empty.
  std::function<std::string()> list_leases;
};

/// Serves /metrics, /healthz, /readyz, /status and /leases over plain HTTP.
Result<std::unique_ptr<HttpServer>> start_monitoring_server(EventLoop& loop, Endpoint endpoint,
                                                            MonitoringHandlers handlers);

}  // namespace blocknat
