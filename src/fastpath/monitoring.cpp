#include "fastpath/monitoring.h"

namespace blocknat::fastpath {

void write_metrics(const BpfObject* object, MetricsWriter& writer, std::size_t failure_count) {
  writer.add_gauge("blocknat_fast_path_enabled",
                   "1 if the kernel fast path is loaded, and no attachment or update has failed.",
                   object != nullptr && failure_count == 0 ? 1 : 0);
  if (object != nullptr) {
    write_traffic_metrics(object->read_counters(), writer);
  }
}

void write_traffic_metrics(const Counters& counters, MetricsWriter& writer) {
  for (const auto& [direction, count] :
       {std::pair{"outbound", counters.outbound}, {"inbound", counters.inbound}}) {
    writer.add_counter("blocknat_fast_path_packets_total",
                       "Packets forwarded in the kernel. The daemon's other counters exclude them.",
                       static_cast<double>(count.packets), {{"direction", direction}});
    writer.add_counter("blocknat_fast_path_bytes_total", "IPv4 bytes forwarded in the kernel.",
                       static_cast<double>(count.bytes), {{"direction", direction}});
  }
}

}  // namespace blocknat::fastpath
