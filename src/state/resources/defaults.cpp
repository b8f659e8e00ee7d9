#include "state/resources/defaults.h"

#include "base/long_hold_set.h"

namespace blocknat {

proto::Settings make_default_settings() {
  proto::Settings settings;
  settings.set_host_timeout_ms(30'000);
  return settings;
}

proto::Gateway make_default_gateway() {
  proto::Gateway gateway;
  gateway.set_block_size(64);
  gateway.set_min_ports_per_vm(64);
  gateway.set_reuse_delay_ms(60'000);
  gateway.set_stream_reuse_delay_ms(to_milliseconds(kDefaultStreamReuseDelay));
  gateway.set_tcp_established_timeout_ms(7'440'000);
  gateway.set_tcp_transitory_timeout_ms(60'000);
  gateway.set_udp_timeout_ms(120'000);
  gateway.set_icmp_timeout_ms(60'000);
  return gateway;
}

Duration get_stream_reuse_delay(const proto::Gateway& gateway) {
  return gateway.has_stream_reuse_delay_ms() ? gateway.stream_reuse_delay_ms() * 1ms
                                             : kDefaultStreamReuseDelay;
}

}  // namespace blocknat
