#include "store/etcd/store_service.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <set>

#include "base/default_ports.h"
#include "io/clock.h"
#include "io/daemon/metrics.h"
#include "io/entropy.h"
#include "io/transport/link_fault_relay.h"
#include "store/border_state_request.h"
#include "store/etcd/client/etcd_log_store.h"
#include "store/etcd/client/log_keys.h"
#include "store/etcd/client/log_transactions.h"
#include "store/etcd/disk/raft_log.h"
#include "store/etcd/etcd_process.h"
#include "store/etcd/member_run.h"
#include "store/etcd/recovery_transport.h"
#include "store/recovery_core.h"

namespace blocknat::store {
namespace {

using proto::RecoveryStatus;

constexpr Duration kSeedingPollInterval = 10ms;
/// Longer than an election.
constexpr Duration kMemberPartitionTimeout = 5s;
/// A controller is silent while it syncs its promise, so a restore does not fail on silence alone.
constexpr Duration kRestorePromiseTimeout = 10s;

std::optional<LogPosition> read_log_position(const StoreDirectory& directory) {
  const std::optional<std::filesystem::path> data_path = directory.find_current_data();
  if (!data_path) {
    return std::nullopt;
  }
  const Result<RaftLog> log = read_raft_log(*data_path);
  if (!log) {
    spdlog::error("store: this disk counts as empty: {}", log.error().message);
    return std::nullopt;
  }
  const LogPosition position = log->get_position();
  spdlog::info("store: local log ends at epoch={} term={} index={}", position.epoch, position.term,
               position.index);
  return position;
}

struct Override {
  std::optional<RestoredLog> restored_log;
  std::function<void(const Status&)> on_saved;
};

/// A forced cold start without any log. It continues as a restore of a border's state.
struct BorderOverride {
  BorderStateRequest request;
  std::function<void(const Status&)> on_saved;
};

/// A restored log takes the `epoch` that was just promised, which makes it the freshest. It is
/// marked as forced itself, because a crash discards the override but not the log.
Status install_restored_log(const RestoredLog& log, std::uint64_t epoch,
                            StoreDirectory& directory) {
  KeyValues contents = build_checkpointed_log(log.contents, log.checkpoint);
  contents[kForcedEpochKey] = encode_number(epoch);
  contents[kEpochStartKey] = encode_epoch_start(epoch, epoch, log.contents.head);
  return directory.install_log(epoch, contents);
}

RecoveryConfig build_recovery_config(const StoreOptions& options,
                                     const proto::StoreDiskState& state) {
  RecoveryConfig config{.name = options.name,
                        .random_seed = generate_nonce(),
                        .promised_epoch = state.promised_epoch()};
  for (const auto& [name, address] : options.controllers) {
    config.controller_names.push_back(name);
  }
  return config;
}

class Supervisor final : public StoreService, RecoveryActions, MemberObserver {
 public:
  Supervisor(EventLoop& loop, StoreOptions options, TlsContext tls,
             std::unique_ptr<StoreDirectory> directory, LogStoreObserver& observer,
             RecoveryReportSource get_recovery_reports, EntryVerifier verify_entries)
      : options_(std::move(options)),
        tls_(std::move(tls)),
        directory_(std::move(directory)),
        observer_(observer),
        get_recovery_reports_(std::move(get_recovery_reports)),
        verify_entries_(std::move(verify_entries)),
        core_(build_recovery_config(options_, directory_->get_state()), *this),
        timer_(loop, [this] { handle_timeout(); }),
        log_store_(loop, observer),
        member_worker_(loop) {}

  Status start(EventLoop& loop) {
    std::vector<Endpoint> peer_endpoints;
    for (const auto& [name, address] : options_.controllers) {
      connections_[name] = std::make_shared<EtcdConnection>(address, name != options_.name, tls_);
      peer_endpoints.push_back({address, kStorePeerPort});
    }
    // No member runs on a read-only disk.
    if (options_.relays_peer_traffic && ::access(directory_->get_path().c_str(), W_OK) == 0) {
      BLOCKNAT_ASSIGN_OR_RETURN(
          relay, LinkFaultRelay::start(directory_->get_path(),
                                       options_.controllers.at(options_.name), peer_endpoints));
      relay_ = std::move(relay);
    }
    const auto on_status = [this](const std::string& peer_name, const RecoveryStatus& status) {
      const std::uint64_t count = status.corrupt_copy_count();
      if (std::exchange(peer_corrupt_copy_counts_[peer_name], count) < count) {
        is_verification_requested_ = true;
      }
      core_.handle_peer_status(peer_name, status, get_monotonic_time());
      publish_state();
    };
    const auto on_disconnect = [this](const std::string& peer_name) {
      core_.handle_peer_disconnected(peer_name, get_monotonic_time());
      publish_state();
    };
    BLOCKNAT_ASSIGN_OR_RETURN(
        transport, RecoveryTransport::start(loop, tls_, options_, on_status, on_disconnect));
    transport_ = std::move(transport);
    stop_member();
    timer_.set_timeout(0s);
    return {};
  }

  LogStore& get_log_store() override { return log_store_; }
  const TlsContext& get_tls() const override { return tls_; }

  bool is_founding() const override {
    // A majority promises an epoch while it waits for the other founding members.
    return core_.get_promised_epoch() == kBootstrapEpoch ||
           (bootstrap_generation_ == directory_->get_state().current_generation() &&
            core_.get_serving_controllers().empty());
  }

  void force_cold_start(std::optional<RestoredLog> restored_log,
                        std::function<void(const Status&)> on_saved) override {
    if (override_ || border_override_) {
      on_saved(make_error("another restore or forced cold start is in progress"));
      return;
    }
    if (!restored_log && core_.reaches_majority() && core_.lacks_logs(/*ignores_stopping=*/true)) {
      border_override_.emplace(BorderStateRequest(get_monotonic_time()), std::move(on_saved));
    } else {
      start_override(std::move(restored_log), std::move(on_saved));
    }
  }

  void collect_metrics(MetricsWriter& writer) const override {
    writer.add_gauge("blocknat_store_available", "Whether a store quorum is reachable",
                     status_.epoch != 0);
    writer.add_gauge("blocknat_store_member_voting", "Whether the local etcd member is a voter",
                     core_.get_phase() == RecoveryStatus::VOTING && !is_member_partitioned());
    writer.add_gauge("blocknat_store_database_bytes", "Size of the local etcd member's database",
                     static_cast<double>(member_status_.database_bytes()));
    writer.add_counter("blocknat_store_member_starts_total", "Starts of the local etcd member",
                       static_cast<double>(member_start_count_));
    writer.add_counter("blocknat_store_request_failures_total",
                       "Store requests that failed or timed out",
                       static_cast<double>(log_store_.get_failure_count()));
  }

 private:
  void start_override(std::optional<RestoredLog> restored_log,
                      std::function<void(const Status&)> on_saved) {
    // An isolated controller would later overrule a majority that is still running.
    if (!core_.reaches_majority()) {
      on_saved(make_error("{} hears no majority of the controllers; start or replace the others",
                          options_.name));
      return;
    }
    if (const auto previous = std::exchange(unconfirmed_override_, nullptr)) {
      previous->on_saved(make_error("another restore or forced cold start has replaced this one"));
    }
    seeded_epoch_ = 0;
    const std::uint64_t restored_epoch = restored_log ? restored_log->contents.head.epoch : 0;
    override_ = std::make_shared<Override>(std::move(restored_log), std::move(on_saved));
    if (!core_.request_override(get_unix_milliseconds(), get_monotonic_time(), restored_epoch)) {
      std::exchange(override_, nullptr)->on_saved(make_error("the new epoch could not be saved"));
    }
    publish_state();
  }

  void broadcast_status(const RecoveryStatus& status) override {
    RecoveryStatus extended_status = status;
    extended_status.set_corrupt_copy_count(corrupt_copy_count_);
    transport_->broadcast_status(extended_status);
  }

  bool save_promise(std::uint64_t epoch) override {
    return log_step(directory_->save_promise(epoch), fmt::format("promised epoch {}", epoch));
  }

  bool adopt_seed() override {
    seeded_epoch_ = core_.get_promised_epoch();
    return log_step(directory_->adopt_candidate(core_.get_promised_epoch()),
                    fmt::format("adopted the seed of epoch {}", core_.get_promised_epoch()));
  }

  void stop_member() override {
    member_worker_.cancel_tasks();
    extend_seed({});
    replace_seed(nullptr);
    member_status_.Clear();
    member_head_ = {};
    partition_start_time_.reset();
    if (override_ && override_->restored_log) {
      restore_epoch_ = core_.get_promised_epoch();
      restore_deadline_ = get_monotonic_time() + kRestorePromiseTimeout;
    } else {
      finish_stopping();
    }
  }

  /// Controllers that have not promised the restored log's epoch may continue in an earlier one,
  /// and that log would replace theirs at any later time. Meanwhile, the others wait for this stop.
  void continue_restore() {
    if (restore_epoch_ == 0) {
      return;
    }
    if (!core_.requests_override() || get_monotonic_time() >= restore_deadline_ ||
        core_.get_promised_epoch() != restore_epoch_) {
      core_.cancel_override();
      std::exchange(override_, nullptr)
          ->on_saved(make_error("no majority of the controllers has accepted the restore, and the "
                                "log is unchanged; repeat the request"));
    } else if (!core_.has_majority_promise()) {
      return;
    }
    finish_stopping();
    restore_epoch_ = 0;
  }

  void finish_stopping() {
    if (override_) {
      member_worker_.submit_task([this, request = override_,
                                  epoch = restore_epoch_](const Worker::Context& context) {
        const Status status = request->restored_log
                                  ? install_restored_log(*request->restored_log, epoch, *directory_)
                                  : Status();
        context.post([this, status] {
          if (status) {
            unconfirmed_override_ = std::exchange(override_, nullptr);
          } else {
            core_.cancel_override();
            std::exchange(override_, nullptr)->on_saved(status);
          }
        });
      });
    }
    member_worker_.submit_task([this](const Worker::Context& context) {
      context.post([this, position = read_log_position(*directory_),
                    generation = directory_->get_state().current_generation()] {
        if (position && position->epoch == kBootstrapEpoch) {
          bootstrap_generation_ = generation;
        }
        core_.handle_member_stopped(position, get_monotonic_time());
        publish_state();
      });
      // The directory of a failed seed or learner may have filled the disk.
      if (const Status status = directory_->remove_unused_data(); !status) {
        spdlog::warn("store: {}", status.error().message);
      }
    });
  }

  void start_seed(std::uint64_t epoch, bool is_forced) override {
    start_member(epoch, [=](MemberRun& run) { return run.run_seed(is_forced); });
  }

  void extend_seed(std::vector<AppendRequest> appends) override {
    const std::scoped_lock lock(joining_mutex_);
    seed_extension_ = std::move(appends);
  }

  void replace_seed(std::shared_ptr<const RestoredLog> log) override {
    const std::scoped_lock lock(joining_mutex_);
    seed_replacement_ = std::move(log);
  }

  void start_join(std::uint64_t epoch, const std::string& sponsor_name) override {
    start_member(epoch, [sponsor = connections_.at(sponsor_name)](MemberRun& run) {
      return run.run_learner(sponsor);
    });
  }

  void handle_seed_ready(const SeedContents& contents) override {
    core_.handle_seed_ready(contents, get_monotonic_time());
    publish_state();
  }

  void handle_promotion() override {
    core_.handle_member_promoted(get_monotonic_time());
    publish_state();
  }

  void handle_member_status(const etcd::StatusResponse& status) override {
    member_status_ = status;
    const MonotonicTime current_time = get_monotonic_time();
    core_.handle_member_health(status.leader() != 0, current_time);
    if (status.leader() != 0 || core_.get_serving_controllers().empty()) {
      partition_start_time_.reset();
    } else if (!partition_start_time_) {
      partition_start_time_ = current_time;
    }
    publish_state();
  }

  void handle_local_head(const LogHead& head) override {
    if (head.sequence > member_head_.sequence) {
      member_head_ = head;
      publish_status();
    }
  }

  void handle_corrupt_copy() override { ++corrupt_copy_count_; }

  bool is_peer_joining(const std::string& peer_url) const override {
    const std::scoped_lock lock(joining_mutex_);
    return joining_peer_urls_.contains(peer_url);
  }

  std::vector<std::shared_ptr<EtcdConnection>> list_serving_members() const override {
    const std::scoped_lock lock(joining_mutex_);
    return serving_members_;
  }

  std::vector<AppendRequest> take_seed_extension() override {
    const std::scoped_lock lock(joining_mutex_);
    return std::exchange(seed_extension_, {});
  }

  std::shared_ptr<const RestoredLog> take_seed_replacement() override {
    const std::scoped_lock lock(joining_mutex_);
    return std::exchange(seed_replacement_, nullptr);
  }

  bool take_verification_request() override { return is_verification_requested_.exchange(false); }

  static bool log_step(const Status& status, const std::string& description) {
    if (status) {
      spdlog::info("store: {}", description);
    } else {
      spdlog::error("store: {}", status.error().message);
    }
    return status.has_value();
  }

  void start_member(std::uint64_t epoch, const std::function<Status(MemberRun&)>& run_member) {
    ++member_start_count_;
    member_worker_.submit_task([=, this](const Worker::Context& context) {
      MemberRun run(context, options_, tls_, *directory_, *this, verify_entries_, epoch);
      context.post([this, error = run_member(run).error()] {
        spdlog::error("store: the member failed: {}", error.message);
        core_.handle_member_failure(get_monotonic_time());
        publish_state();
      });
    });
  }

  void continue_border_override(std::span<const BorderRecoveryReport> recovery_reports) {
    if (!border_override_) {
      return;
    }
    const auto state = border_override_->request.poll_state(recovery_reports, get_monotonic_time());
    if (core_.lacks_logs(/*ignores_stopping=*/true) && state && *state == nullptr) {
      return;
    }
    auto on_saved = std::move(border_override_->on_saved);
    border_override_.reset();
    if (!core_.lacks_logs(/*ignores_stopping=*/false)) {
      start_override(std::nullopt, std::move(on_saved));
    } else if (state) {
      start_override(**state, std::move(on_saved));
    } else {
      on_saved(tl::make_unexpected(state.error()));
    }
  }

  void handle_timeout() {
    const std::vector<BorderRecoveryReport> recovery_reports = get_recovery_reports_();
    core_.handle_recovery_reports(recovery_reports, get_monotonic_time());
    continue_border_override(recovery_reports);
    timer_.set_deadline(core_.get_phase() == RecoveryStatus::SEEDING
                            ? get_monotonic_time() + kSeedingPollInterval
                            : core_.get_next_deadline());
    publish_state();
  }

  void publish_state() {
    std::set<std::string> joining_peer_urls;
    for (const auto& [name, address] : options_.controllers) {
      if (core_.is_peer_joining(name)) {
        joining_peer_urls.insert(get_peer_url(options_, connections_.at(name)->get_address()));
      }
    }
    StoreRoute route{.epoch = core_.get_promised_epoch(), .is_writable = core_.is_established()};
    for (const std::string& name : core_.get_serving_controllers()) {
      route.members.push_back(connections_.at(name));
    }
    for (const auto& [name, connection] : connections_) {
      route.declared_members.push_back(connection);
    }
    {
      const std::scoped_lock lock(joining_mutex_);
      joining_peer_urls_ = std::move(joining_peer_urls);
      serving_members_ = route.members;
    }
    log_store_.set_route(std::move(route));
    publish_status();
    continue_restore();
    confirm_override();
  }

  /// Until a majority has joined, the others can still continue from their own logs.
  void confirm_override() {
    if (!unconfirmed_override_ || !core_.is_established()) {
      return;
    }
    const auto request = std::exchange(unconfirmed_override_, nullptr);
    request->on_saved((!request->restored_log && seeded_epoch_ == 0) ||
                              seeded_epoch_ == core_.get_promised_epoch()
                          ? Status()
                          : make_error("the controllers have continued from another controller's "
                                       "log; repeat the request"));
  }

  /// Returns whether the local member has had no leader for some time while another has had one.
  bool is_member_partitioned() const {
    return partition_start_time_ &&
           get_monotonic_time() - *partition_start_time_ >= kMemberPartitionTimeout;
  }

  void publish_status() {
    const std::uint64_t leader_id = member_status_.leader();
    // Like a stopped member, a partitioned one reports no head, which `status` shows as an alert.
    StoreStatus status =
        core_.get_store_status(is_member_partitioned() ? LogHead{} : member_head_,
                               leader_id != 0 && leader_id == member_status_.header().member_id());
    if (border_override_) {
      border_override_->request.add_snapshot_request(status);
    }
    if (status.wait_reason != status_.wait_reason && !status.wait_reason.empty()) {
      spdlog::info("store: {}", status.wait_reason);
    }
    if (status != status_) {
      status_ = std::move(status);
      observer_.handle_store_status(status_);
    }
  }

  const StoreOptions options_;
  const TlsContext tls_;
  std::unique_ptr<StoreDirectory> directory_;
  LogStoreObserver& observer_;
  RecoveryReportSource get_recovery_reports_;
  const EntryVerifier verify_entries_;
  /// The data directory in which the empty log of a new cluster was found.
  std::optional<std::uint64_t> bootstrap_generation_;
  RecoveryCore core_;
  Timer timer_;
  std::unique_ptr<LinkFaultRelay> relay_;
  std::unique_ptr<RecoveryTransport> transport_;
  std::map<std::string, std::shared_ptr<EtcdConnection>> connections_;
  EtcdLogStore log_store_;

  std::optional<BorderOverride> border_override_;
  /// Set until the member has stopped and any restored log is durable.
  std::shared_ptr<const Override> override_;
  /// The epoch of `override_` while it waits for a majority's promises, or 0.
  std::uint64_t restore_epoch_ = 0;
  MonotonicTime restore_deadline_;
  /// Set from the end of `override_` until a majority votes.
  std::shared_ptr<const Override> unconfirmed_override_;
  /// Of the last seed that this process has tried to adopt since the last override, or 0.
  std::uint64_t seeded_epoch_ = 0;
  StoreStatus status_;
  etcd::StatusResponse member_status_;
  LogHead member_head_;
  std::optional<MonotonicTime> partition_start_time_;
  std::uint64_t member_start_count_ = 0;
  std::uint64_t corrupt_copy_count_ = 0;
  std::map<std::string, std::uint64_t> peer_corrupt_copy_counts_;
  std::atomic<bool> is_verification_requested_ = false;
  mutable std::mutex joining_mutex_;
  std::set<std::string> joining_peer_urls_;
  std::vector<std::shared_ptr<EtcdConnection>> serving_members_;
  std::vector<AppendRequest> seed_extension_;
  std::shared_ptr<const RestoredLog> seed_replacement_;
  /// Last, because its tasks use the other members.
  Worker member_worker_;
};

}  // namespace

Result<std::unique_ptr<StoreService>> StoreService::create(
    EventLoop& loop, StoreOptions options, LogStoreObserver& observer,
    RecoveryReportSource get_recovery_reports, EntryVerifier verify_entries) {
  if (!options.controllers.contains(options.name)) {
    return make_error("{} is not among the declared controllers", options.name);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(tls, TlsContext::load(options.credentials_directory));
  BLOCKNAT_ASSIGN_OR_RETURN(directory, StoreDirectory::open(options.data_directory));
  // A restart does not wait for this: the running member's version is checked as well.
  if (directory->get_state().promised_epoch() <= kBootstrapEpoch) {
    BLOCKNAT_RETURN_IF_ERROR(check_etcd_version(options.etcd_program));
  }
  if (options.bootstrap) {
    BLOCKNAT_RETURN_IF_ERROR(directory->bootstrap_log());
  }
  auto supervisor =
      std::make_unique<Supervisor>(loop, std::move(options), tls, std::move(directory), observer,
                                   std::move(get_recovery_reports), std::move(verify_entries));
  BLOCKNAT_RETURN_IF_ERROR(supervisor->start(loop));
  return supervisor;
}

}  // namespace blocknat::store
