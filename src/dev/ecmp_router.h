#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "dev/network_namespace.h"
#include "io/event_loop.h"
#include "io/http/http.h"
#include "launcher/cluster_layout.h"
#include "protocol/link.h"

namespace blocknat::dev {

/// Keeps the router namespace's default route spread over the borders that are ready. It stands in
/// for BGP with BFD: it polls each border every 50 ms, and withdraws one after 300 ms of silence.
/// A silent border remains a last resort, and the last borders keep the route while they restart.
class EcmpRouter {
 public:
  EcmpRouter(EventLoop& loop, const NetworkNamespace& router,
             const std::vector<launcher::NodeSpec>& nodes);

  /// Returns true if every border is ready and the installed route uses it.
  bool has_all_next_hops() const;

 private:
  struct BorderProbe {
    Ipv4Address uplink_address;
    std::unique_ptr<HttpClient> client;
    bool is_pending = false;
    /// The last probe timed out.
    bool is_silent = false;
    /// The border does not answer, or is catching up.
    bool is_restarting = false;
    link::HelloState state = link::HelloState::Down;
  };

  void probe_borders();
  template <typename Value>
  std::vector<Ipv4Address> select_next_hops(Value BorderProbe::* field, Value value) const;
  void update_route();

  const NetworkNamespace& router_;
  std::deque<BorderProbe> borders_;
  /// Empty until a route is installed. An empty vector is a blackhole route.
  std::optional<std::vector<Ipv4Address>> next_hops_;
  Timer timer_;
};

}  // namespace blocknat::dev
