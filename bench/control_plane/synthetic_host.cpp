#include "bench/control_plane/synthetic_host.h"

#include "io/clock.h"
#include "io/entropy.h"
#include "protocol/diagnostics.pb.h"
#include "state/features.h"

namespace blocknat::bench {
namespace {

constexpr Duration kRetransmitInterval = 100ms;
/// Each report repeats the outstanding releases, so larger reports are sent less often.
constexpr Duration kPacingPerRelease = 250us;
constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kStatisticsInterval = 5s;

}  // namespace

std::string format_quantiles(const sim::Histogram& microseconds) {
  std::string text;
  for (const double quantile : {0.5, 0.99, 0.999, 1.0}) {
    text += fmt::format(" {:.1f}", microseconds.get_quantile(quantile) / 1e3);
  }
  return text;
}

SyntheticHost::SyntheticHost(EventLoop& loop, const TlsContext& tls,
                             SessionClient::Options session_options, const Workload& workload,
                             HeldBlockFlags& held_blocks, LoadCounters& counters)
    : workload_(workload),
      held_blocks_(held_blocks),
      counters_(counters),
      process_nonce_(generate_nonce() | 1),
      report_timer_(loop, [this] { send_report(); }),
      client_(SessionClient::start(
          loop, tls, std::move(session_options),
          {.on_open = [this](Session&) { send_report(); },
           .on_message = [this](Session&, std::string_view bytes) { handle_update(bytes); },
           .on_close =
               [this](Session&, std::string_view) {
                 synchronization_time_ = kNoDeadline;
                 heartbeat_time_.reset();
               }})) {}

void SyntheticHost::replace_leases(bool is_quiet, Random& random, MonotonicTime scheduled_time) {
  std::vector<VmLeases*> candidates;
  for (auto& [vm_id, vm] : vms_) {
    if (workload_.is_quiet_gateway(vm.gateway_id) == is_quiet && !vm.is_late) {
      candidates.push_back(&vm);
    }
  }
  if (candidates.empty()) {
    return;
  }
  VmLeases& vm = *candidates[random.draw_below(candidates.size())];
  const std::size_t block_count = is_quiet ? 1 : workload_.blocks_per_request;
  for (std::size_t count = 0; count < block_count && !vm.leases.empty(); ++count) {
    release_lease(vm.leases.front());
    vm.leases.pop_front();
    vm.request_times.push_back(scheduled_time);
  }
  if (synchronization_time_ != kNoDeadline) {
    report_timer_.set_deadline(earliest_report_time_);
  }
}

void SyntheticHost::release_lease(const proto::Lease& lease) {
  proto::ReleasedLease& released = released_leases_[lease.lease_id()];
  released.set_lease_id(lease.lease_id());
  released.set_address(lease.address());
  released.set_first_port(lease.first_port());
  get_held_flag(lease) = false;
}

void SyntheticHost::discard_view() {
  view_ = {};
}

void SyntheticHost::force_resync() {
  if (std::exchange(synchronization_time_, kNoDeadline) != kNoDeadline) {
    discard_view();
    resync_start_time_ = get_monotonic_time();
    client_->get_session()->close("forced resync");
  }
}

bool SyntheticHost::has_all_leases() const {
  return !vms_.empty() && std::ranges::all_of(vms_, [](const auto& entry) {
    return entry.second.leases.size() >= entry.second.target_count;
  });
}

void SyntheticHost::send_report() {
  Session* session = client_->get_session();
  if (session == nullptr) {
    return;
  }
  proto::AgentReport report;
  *report.mutable_node_version() = make_node_version();
  report.set_process_nonce(process_nonce_);
  report.set_report_sequence(++report_sequence_);
  report.set_incarnation(incarnation_);
  if (incarnation_ == 0) {
    report.set_expected_incarnation(view_.get_incarnation());
  }
  view_.fill_report(report);
  if (get_monotonic_time() >= statistics_time_) {
    statistics_time_ = get_monotonic_time() + kStatisticsInterval;
    report.set_statistics(encode_statistics());
  }
  for (const auto& [vm_id, vm] : vms_) {
    if (vm.leases.size() < vm.target_count) {
      proto::BlockDemand& demand = *report.add_demands();
      demand.set_gateway_id(vm.gateway_id);
      demand.set_vm_id(vm_id);
      demand.set_desired_blocks(vm.target_count);
      demand.set_required_blocks(vm.target_count);
      demand.set_urgent(workload_.is_urgent || workload_.is_quiet_gateway(demand.gateway_id()));
    }
  }
  for (const auto& [lease_id, released] : released_leases_) {
    *report.add_released_leases() = released;
  }
  session->send(report.SerializeAsString());
  if (!heartbeat_time_ && synchronization_time_ != kNoDeadline && has_all_leases()) {
    heartbeat_time_ = get_monotonic_time();
  }
  earliest_report_time_ = get_monotonic_time() + kPacingPerRelease * report.released_leases_size();
  report_timer_.set_timeout(has_all_leases() ? kHeartbeatInterval : kRetransmitInterval);
}

void SyntheticHost::handle_update(std::string_view bytes) {
  proto::AgentUpdate update;
  BLOCKNAT_CHECK(update.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  const std::optional<HostViewChanges> changes = view_.apply_update(update);
  if (!changes || view_.get_process_nonce() != process_nonce_) {
    return;
  }
  const MonotonicTime current_time = get_monotonic_time();
  record_answer(current_time);
  const bool is_first_update = synchronization_time_ == kNoDeadline;
  synchronization_time_ = std::min(synchronization_time_, current_time);
  for (const proto::Lease& lease : changes->updated_leases) {
    accept_lease(lease, current_time);
  }
  for (const std::uint64_t lease_id : update.removed_lease_ids()) {
    counters_.release_count += released_leases_.erase(lease_id);
  }
  if (update.base_lease_digest() == 0) {
    counters_.release_count += std::erase_if(released_leases_, [&](const auto& entry) {
      return !view_.get_leases().contains(LeaseId(entry.first));
    });
  }
  if (incarnation_ == 0) {
    incarnation_ = view_.get_incarnation();
    assign_targets();
  } else if (update.has_config() && !is_first_update) {
    follow_config(current_time);
  }
  if (is_first_update) {
    send_report();
    heartbeat_time_.reset();  // This report is an acknowledgement.
  } else if (!changes->updated_leases.empty() && has_all_leases()) {
    report_timer_.set_timeout(kHeartbeatInterval);
  }
}

void SyntheticHost::record_answer(MonotonicTime current_time) {
  if (const auto time = std::exchange(heartbeat_time_, std::nullopt)) {
    counters_.heartbeat_latency.record_value(to_microseconds(current_time - *time));
  }
  if (const auto time = std::exchange(resync_start_time_, std::nullopt)) {
    counters_.resync_latency.record_value(to_microseconds(current_time - *time));
    ++counters_.resync_count;
  }
}

void SyntheticHost::assign_targets() {
  const auto& vms = view_.get_config().vms();
  const std::size_t lease_count = (workload_.lease_count - 1) / workload_.host_count + 1;
  for (std::size_t index = 0; index < lease_count; ++index) {
    const proto::Vm& declaration = vms[index % vms.size()];
    VmLeases& vm = vms_[declaration.attachment_id()];
    vm.gateway_id = declaration.gateway_uid();
    ++vm.target_count;
  }
}

void SyntheticHost::follow_config(MonotonicTime current_time) {
  std::map<std::uint64_t, VmLeases> previous_vms = std::exchange(vms_, {});
  for (const proto::Vm& vm : view_.get_config().vms()) {
    if (auto previous = previous_vms.extract(vm.attachment_id())) {
      vms_.insert(std::move(previous));
    } else {
      vms_[vm.attachment_id()] = {.gateway_id = vm.gateway_uid(),
                                  .target_count = 1,
                                  .is_late = true,
                                  .request_times = {current_time}};
    }
  }
  for (const auto& [vm_id, vm] : previous_vms) {
    for (const proto::Lease& lease : vm.leases) {
      release_lease(lease);
    }
  }
  send_report();
}

std::string SyntheticHost::encode_statistics() const {
  proto::HostUsage usage;
  usage.set_is_complete(true);
  for (const auto& [vm_id, leases] : vms_) {
    proto::VmUsage& vm = *usage.add_vms();
    vm.set_vm_id(vm_id);
    vm.set_live_flows(400);
    vm.set_held_tuples(1500);
    vm.set_created_flows(report_sequence_ * 25);
    vm.set_outbound_packets(report_sequence_ * 250);
    vm.set_inbound_packets(report_sequence_ * 500);
    vm.set_outbound_bytes(report_sequence_ * 25'000);
    vm.set_inbound_bytes(report_sequence_ * 500'000);
  }
  return usage.SerializeAsString();
}

void SyntheticHost::accept_lease(const proto::Lease& lease, MonotonicTime current_time) {
  if (lease.lease_id() <= last_lease_id_) {
    return;
  }
  last_lease_id_ = lease.lease_id();
  if (!vms_.contains(lease.vm_ids(0))) {
    release_lease(lease);
    return;
  }
  VmLeases& vm = vms_.at(lease.vm_ids(0));
  vm.leases.push_back(lease);
  ++counters_.grant_count;
  BLOCKNAT_CHECK(!get_held_flag(lease).exchange(true), "lease {} covers a block that is held",
                 lease.lease_id());
  counters_.first_grant_time = std::min(counters_.first_grant_time, current_time);
  if (!vm.request_times.empty()) {
    (vm.is_late                                       ? counters_.floor_grant_latency
     : workload_.is_quiet_gateway(lease.gateway_id()) ? counters_.quiet_grant_latency
                                                      : counters_.grant_latency)
        .record_value(to_microseconds(current_time - vm.request_times.front()));
    vm.request_times.pop_front();
  }
}

std::atomic<bool>& SyntheticHost::get_held_flag(const proto::Lease& lease) {
  const std::size_t address_index = lease.address() - kFirstPublicAddress.get_value();
  return held_blocks_.at((address_index << 16 | lease.first_port()) / kBlockSize);
}

}  // namespace blocknat::bench
