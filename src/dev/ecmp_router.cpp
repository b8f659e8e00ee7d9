#include "dev/ecmp_router.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json.hpp>

#include "dev/dev_network.h"
#include "io/clock.h"

namespace blocknat::dev {
namespace {

constexpr Duration kProbeInterval = 50ms;
constexpr Duration kProbeTimeout = 250ms;

/// Returns the string at `pointer` in a border's /status, or `default_value`.
std::string read_status_field(const Result<HttpResponse>& response, std::string_view pointer,
                              const std::string& default_value) {
  std::error_code error;
  const boost::json::value status = boost::json::parse(response ? response->body : "", error);
  const boost::json::value* field = status.find_pointer(pointer, error);
  return field != nullptr && field->is_string() ? std::string(field->get_string()) : default_value;
}

link::HelloState parse_routing_state(std::string_view name) {
  const auto* const found = std::ranges::find(link::kHelloStateNames, name);
  return found == link::kHelloStateNames.end()
             ? link::HelloState::Down
             : static_cast<link::HelloState>(found - link::kHelloStateNames.begin());
}

}  // namespace

EcmpRouter::EcmpRouter(EventLoop& loop, const NetworkNamespace& router,
                       const std::vector<launcher::NodeSpec>& nodes)
    : router_(router), timer_(loop, [this] { probe_borders(); }) {
  for (const launcher::NodeSpec& node : nodes) {
    if (node.kind == launcher::NodeKind::Border) {
      borders_.push_back({get_uplink_address(borders_.size()),
                          HttpClient::create(loop, {.server = node.get_metrics_endpoint()})});
    }
  }
  // Without a route, the borders' first address probes would use up the rate limit of ICMP errors.
  update_route();
  timer_.set_timeout(0s);
}

bool EcmpRouter::has_all_next_hops() const {
  // The route also uses every border while none is ready, and shrinks when the first one is.
  return next_hops_ && next_hops_->size() == borders_.size() &&
         next_hops_ == select_next_hops(&BorderProbe::state, link::HelloState::Up);
}

void EcmpRouter::probe_borders() {
  timer_.set_timeout(kProbeInterval);
  for (BorderProbe& border : borders_) {
    if (std::exchange(border.is_pending, true)) {
      continue;
    }
    border.client->send(
        {.target = "/status"}, kProbeTimeout,
        [this, &border,
         deadline = get_monotonic_time() + kProbeTimeout](const Result<HttpResponse>& response) {
          border.is_pending = false;
          border.is_silent = !response && get_monotonic_time() >= deadline;
          border.is_restarting =
              read_status_field(response, "/condition", "catching_up") == "catching_up";
          border.state = parse_routing_state(read_status_field(response, "/routing", "down"));
          update_route();
        });
  }
}

template <typename Value>
std::vector<Ipv4Address> EcmpRouter::select_next_hops(Value BorderProbe::* field,
                                                      Value value) const {
  std::vector<Ipv4Address> next_hops;
  for (const BorderProbe& border : borders_) {
    if (border.*field == value) {
      next_hops.push_back(border.uplink_address);
    }
  }
  return next_hops;
}

void EcmpRouter::update_route() {
  std::vector<Ipv4Address> next_hops;
  for (const link::HelloState state : link::kRoutedHelloStates) {
    if (next_hops.empty()) {
      next_hops = select_next_hops(&BorderProbe::state, state);
    }
  }
  if (next_hops.empty()) {
    // One large log entry can occupy the control loops of all borders, while they keep forwarding.
    next_hops = select_next_hops(&BorderProbe::is_silent, true);
  }
  // A route change can wait over 1 s for the kernel's routing lock, which all namespaces share. A
  // restarting border drops packets as a blackhole route does, and then forwards without that wait.
  const bool awaits_restart =
      next_hops.empty() && next_hops_ &&
      std::ranges::includes(select_next_hops(&BorderProbe::is_restarting, true), *next_hops_);
  if (awaits_restart || next_hops == next_hops_) {
    return;
  }
  std::string command =
      next_hops.empty() ? "route replace blackhole default" : "route replace default";
  for (const Ipv4Address next_hop : next_hops) {
    command += " nexthop via " + to_string(next_hop);
  }
  spdlog::debug("router: {}", command);
  if (const Status status = router_.run_ip_commands(command + "\n")) {
    next_hops_ = next_hops;
  } else {
    spdlog::error("cannot update the router: {}", status.error().message);
  }
}

}  // namespace blocknat::dev
