#include "io/daemon/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "base/version.h"

namespace blocknat {
namespace {

void answer_metrics_request(const MonitoringHandlers& handlers,
                            const HttpServer::Responder& respond) {
  const auto writer = std::make_shared<MetricsWriter>();
  writer->add_gauge("blocknat_build_info", "Version of the running program.", 1,
                    {{"version", get_version()}});
  handlers.collect_metrics(*writer);
  const auto send_metrics = [writer, respond] {
    respond({200, "text/plain; version=0.0.4", {}, writer->serialize()});
  };
  handlers.collect_slow_metrics ? handlers.collect_slow_metrics(*writer, send_metrics)
                                : send_metrics();
}

HttpResponse answer_other_request(const MonitoringHandlers& handlers, const std::string& path) {
  if (path == "/healthz" || path == "/readyz") {
    const Status status = path == "/readyz" ? handlers.check_ready() : Status{};
    return {
        status ? 200U : 503U, "text/plain", {}, (status ? "ok" : status.error().message) + "\n"};
  }
  if (path == "/status" && handlers.get_status) {
    return {.body = handlers.get_status()};
  }
  if (path == "/leases" && handlers.list_leases) {
    return {.content_type = "text/plain", .body = handlers.list_leases()};
  }
  return {404, "text/plain", {}, "not found\n"};
}

void answer_monitoring_request(const MonitoringHandlers& handlers, const HttpRequest& request,
                               const HttpServer::Responder& respond) {
  const std::string path = request.target.substr(0, request.target.find('?'));
  if (request.method != "GET" && request.method != "HEAD") {
    respond({405, "text/plain", {{"allow", "GET, HEAD"}}, "method not allowed\n"});
  } else if (path == "/metrics") {
    answer_metrics_request(handlers, respond);
  } else {
    respond(answer_other_request(handlers, path));
  }
}

}  // namespace

prometheus::ClientMetric& MetricsWriter::add_sample(std::string_view name, std::string_view help,
                                                    prometheus::MetricType type, Labels labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {std::string(name), std::string(help), type, {}});
  }
  prometheus::ClientMetric& sample = family->metric.emplace_back();
  sample.label = std::move(labels);
  return sample;
}

void MetricsWriter::add_counter(std::string_view name, std::string_view help, double value,
                                Labels labels) {
  add_sample(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
}

void MetricsWriter::add_gauge(std::string_view name, std::string_view help, double value,
                              Labels labels) {
  add_sample(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void MetricsWriter::add_histogram(std::string_view name, std::string_view help,
                                  std::span<const double> upper_bounds,
                                  std::span<const std::uint64_t> bucket_counts, double sum,
                                  Labels labels) {
  BLOCKNAT_CHECK(bucket_counts.size() == upper_bounds.size() + 1);
  auto& histogram =
      add_sample(name, help, prometheus::MetricType::Histogram, std::move(labels)).histogram;
  histogram.sample_sum = sum;
  for (std::size_t index = 0; index < bucket_counts.size(); ++index) {
    histogram.sample_count += bucket_counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count, index < upper_bounds.size()
                                     ? upper_bounds[index]
                                     : std::numeric_limits<double>::infinity()});
  }
}

std::string MetricsWriter::serialize() const {
  return prometheus::TextSerializer().Serialize(families_);
}

Result<std::unique_ptr<HttpServer>> start_monitoring_server(EventLoop& loop, Endpoint endpoint,
                                                            MonitoringHandlers handlers) {
  return HttpServer::listen(loop, {.endpoint = endpoint, .max_connection_count = 64},
                            [handlers = std::move(handlers)](const HttpRequest& request,
                                                             const HttpServer::Responder& respond) {
                              answer_monitoring_request(handlers, request, respond);
                            });
}

}  // namespace blocknat
