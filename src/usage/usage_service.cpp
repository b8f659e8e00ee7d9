#include "usage/usage_service.h"

#include <list>

#include "base/default_ports.h"
#include "io/background_cpus.h"
#include "io/clock.h"

namespace blocknat::usage {
namespace {

constexpr Duration kTickInterval = 250ms;
constexpr Duration kPullInterval = 500ms;
/// Ends a session whose pull was dropped.
constexpr Duration kIdleTimeout = 5s;
/// Agents repeat their reports, so those beyond this are dropped.
constexpr std::size_t kMaxQueuedBytes = 32 << 20;
constexpr std::size_t kRequestOverheadBytes = 256;

}  // namespace

/// Fetches one peer's changes, with one pull outstanding at a time.
class UsageService::PeerPuller {
 public:
  PeerPuller(EventLoop& loop, const TlsContext& tls, UsageReplica& replica, std::string peer_name,
             SessionClient::Options options)
      : replica_(replica),
        peer_name_(std::move(peer_name)),
        timer_(loop, [this] { send_pull(); }),
        client_(SessionClient::start(
            loop, tls, std::move(options),
            {.on_open = [this](Session& /*session*/) { timer_.set_timeout(0s); },
             .on_message = [this](Session& /*session*/,
                                  std::string_view bytes) { handle_changes(bytes); }})) {}

 private:
  void send_pull() {
    const std::string pull = replica_.make_pull(peer_name_);
    if (pull.empty()) {
      timer_.set_timeout(kPullInterval);
    } else if (Session* session = client_->get_session()) {
      session->send(pull);
    }
  }

  void handle_changes(std::string_view bytes) {
    const bool has_more_changes =
        replica_.handle_changes(peer_name_, std::string(bytes), get_monotonic_time());
    timer_.set_timeout(has_more_changes ? 0s : kPullInterval);
  }

  UsageReplica& replica_;
  std::string peer_name_;
  Timer timer_;
  std::unique_ptr<SessionClient> client_;
};

void UsageService::start_thread(const TlsContext& tls, Options options) {
  thread_ = std::jthread([this, tls, options = std::move(options)] { run_thread(tls, options); });
}

void UsageService::stop_thread() {
  loop_.post([this] { loop_.stop(); });
  thread_ = {};
}

void UsageService::submit_request(PeerIdentity sender, std::string request,
                                  std::function<void(std::string)> respond) {
  if (sender.role == Role::Agent && queued_bytes_ > kMaxQueuedBytes) {
    return;
  }
  queued_bytes_ += request.size() + kRequestOverheadBytes;
  loop_.post([this, sender = std::move(sender), request = std::move(request),
              respond = std::move(respond)] {
    queued_bytes_ -= request.size() + kRequestOverheadBytes;
    if (auto response = replica_->handle_request(sender, request, get_monotonic_time())) {
      respond(std::move(*response));
    }
  });
}

void UsageService::submit_job(std::function<void(UsageReplica&)> job) {
  loop_.post([this, job = std::move(job)] { job(*replica_); });
}

UsageService::Metrics UsageService::get_metrics() const {
  const std::scoped_lock lock(metrics_mutex_);
  return metrics_;
}

void UsageService::run_thread(const TlsContext& tls, const Options& options) {
  pthread_setname_np(pthread_self(), "usage");
  move_to_background_cpus();
  const std::string own_name = tls.get_identity().name;
  std::vector<std::string> peer_names;
  for (const auto& [name, address] : options.controllers) {
    if (name != own_name) {
      peer_names.push_back(name);
    }
  }
  UsageReplica replica(options.directory, peer_names, get_monotonic_time());
  replica_ = &replica;
  std::list<PeerPuller> pullers;
  for (const std::string& name : peer_names) {
    pullers.emplace_back(
        loop_, tls, replica, name,
        SessionClient::Options{.servers = {{options.controllers.at(name), kControlPort}},
                               .source_address = options.controllers.at(own_name),
                               .limits = {.idle_timeout = kIdleTimeout},
                               .min_retry_delay = 250ms,
                               .max_retry_delay = 1s});
  }
  Timer timer(loop_, [&] {
    replica.handle_timeout(get_monotonic_time());
    timer.set_timeout(kTickInterval);
    const std::scoped_lock lock(metrics_mutex_);
    metrics_ = {replica.get_lifetime_totals(), replica.get_failure_count(),
                replica.get_dropped_period_count()};
  });
  timer.set_timeout(0s);
  loop_.run();
  replica.commit_changes(get_monotonic_time());
}

}  // namespace blocknat::usage
