#include "agent/host_agent.h"

#include <algorithm>

#include "agent/control/queries.h"

namespace blocknat::agent {
namespace {

constexpr std::size_t kMaxQueryResultCount = 64;
constexpr Duration kDevicePollInterval = 5ms;

nat::TranslatorOptions make_translator_options(const HostOptions& options) {
  nat::TranslatorOptions translator_options = options.translator;
  translator_options.seed = combine_hashes(options.seed, 1);
  return translator_options;
}

}  // namespace

HostAgent::HostAgent(HostIndex index, HostOptions options, SharedServices services,
                     MonotonicTime current_time)
    : own_table_store_(options.table_store ? nullptr : std::make_unique<nat::HeapTableStore>()),
      translator_(make_translator_options(options),
                  options.table_store ? *options.table_store : *own_table_store_, *this,
                  current_time),
      services_(services),
      index_(index),
      name_(std::move(options.name)),
      registration_(combine_hashes(options.seed, 2), std::move(options.dead_process_nonces)),
      session_(combine_hashes(options.seed, 4)),
      vms_(index, translator_, services.ports, services.environment),
      long_holds_(translator_, combine_hashes(options.seed, 11)),
      leases_(translator_, long_holds_),
      demands_(translator_),
      scheduler_(combine_hashes(options.seed, 3), current_time),
      losses_(translator_, services.borders, leases_, combine_hashes(options.seed, 7)),
      egress_(combine_hashes(options.seed, 8)),
      migrator_({*this, translator_, vms_, services.ports, services.border_selector, view_,
                 services.tunnel, combine_hashes(options.seed, 9) | 1}) {
  session_.handle_close(current_time);
  services_.environment.record_process_nonce(index_, registration_.get_process_nonce());
}

void HostAgent::handle_session_open() {
  session_.handle_open();
  scheduler_.request_immediate_report();
}

void HostAgent::handle_session_close(MonotonicTime current_time) {
  session_.handle_close(current_time);
}

void HostAgent::handle_update(const proto::AgentUpdate& update, MonotonicTime current_time) {
  accept_queries(update, current_time);
  if (conflicts_with_view(update)) {
    if (counters_.conflicting_updates++ == 0) {
      services_.environment.log_event(
          fmt::format("host={} ignores a controller with another history at revision={}", name_,
                      to_string(view_.get_revision())));
    }
    return;
  }
  session_.record_update(update, current_time);
  scheduler_.set_report_spacing(update.report_spacing_ms() * 1ms);
  const std::optional<HostViewChanges> changes = view_.apply_update(update);
  if (!changes) {
    // A delta from a state that was lost: only a report makes the controller send the rest.
    if (update.status() == proto::AgentUpdate::OK &&
        view_.get_revision().is_before(from_proto(update.revision()))) {
      scheduler_.request_immediate_report();
    }
    return;
  }
  apply_changes(*changes, current_time);
  if (is_registered()) {
    long_holds_.confirm_batch(update.long_hold_batch_id());
    demands_.apply_pool_status(update, view_.get_config(), current_time);
  }
}

void HostAgent::handle_fenced(Ipv4Address source, const tunnel::Fenced& fenced,
                              MonotonicTime current_time) {
  const LeaseReconciler::HeldLease* held = leases_.find_usable_lease(fenced.lease_id);
  if (held == nullptr) {
    return;
  }
  if (fenced.revision < held->revision) {
    services_.borders.mark_lagging(source, fenced.revision, held->revision);
    return;
  }
  ++counters_.fenced_leases;
  leases_.withdraw_lease(fenced.lease_id, current_time);
  save_checkpoint();
  scheduler_.request_immediate_report();
}

void HostAgent::handle_witness_query(Ipv4Address source, const tunnel::WitnessQuery& query,
                                     MonotonicTime current_time) {
  if (!is_registered()) {
    return;
  }
  if (witness_.raise_marker(query.marker)) {
    save_checkpoint();
  }
  // A fence may wait out the contact while this host is suspended.
  const MonotonicTime boot_time(services_.environment.query_boot_time(current_time));
  services_.borders.send_witness_reply(source, witness_.answer_query(query, boot_time));
  if (witness_.has_unsaved_contact()) {
    save_checkpoint();
  }
}

void HostAgent::handle_stall(Duration duration) {
  losses_.handle_stall(duration);
  session_.handle_stall(duration);
}

void HostAgent::handle_traffic(MonotonicTime current_time) {
  services_.borders.probe_selected(probe_, current_time);
}

void HostAgent::handle_timeout(MonotonicTime current_time) {
  if (const auto reason = session_.handle_timeout(current_time)) {
    ++counters_.controller_switches;
    services_.environment.switch_controller(index_, *reason);
  }
  translator_.set_control_plane_reachable(session_.is_control_plane_reachable(), current_time);
  translator_.set_long_holds_enabled(has_feature(view_.get_enabled_features(), Feature::LongHolds));
  migrator_.handle_timeout(current_time);
  if (current_time >= translator_.get_next_deadline()) {
    translator_.handle_timeout(current_time);
  }
  migrator_.check_long_holds();
  if (current_time >= scheduler_.get_heartbeat_deadline()) {
    start_heartbeat(current_time);
  }
  refusal_times_.sample_counters(translator_, current_time);
  if (const auto query = queries_.take_query(current_time)) {
    add_query_result(*query, current_time);
  }
  if (current_time >= device_poll_time_) {
    poll_devices(current_time);
  }
  collect_translator_changes(current_time);
  scheduler_.update_interval(get_request_status(current_time));
  if (current_time >= get_report_deadline()) {
    send_report(current_time);
  }
}

MonotonicTime HostAgent::get_next_deadline() const {
  return std::min({translator_.get_next_deadline(), session_.get_next_deadline(),
                   get_report_deadline(), scheduler_.get_heartbeat_deadline(),
                   queries_.get_next_deadline(), device_poll_time_, migrator_.get_next_deadline()});
}

std::optional<nat::ProbationProgress> HostAgent::find_probation_progress(LeaseId lease_id) const {
  const auto held = leases_.get_leases().find(lease_id);
  const bool is_routed = held != leases_.get_leases().end() &&
                         services_.borders.get_forwarding_revision() >= held->second.revision;
  return translator_.find_probation_progress(lease_id, is_routed,
                                             services_.borders.can_probe_addresses());
}

bool HostAgent::divert_generated_packet(LeaseId lease_id, std::span<const std::uint8_t> packet) {
  if (nat::is_lease_alias(lease_id)) {
    migrator_.send_to_source(lease_id, packet);
    return true;
  }
  // A reset could pass a lagging border, and end a flow that has moved.
  return migrator_.is_packet_relayed(lease_id, packet);
}

void HostAgent::send_to_border(LeaseId lease_id, std::span<const std::uint8_t> packet) {
  if (!divert_generated_packet(lease_id, packet) &&
      !services_.border_selector.send_packet(probe_.host_id, lease_id, packet)) {
    count_unroutable_packet();
  }
}

void HostAgent::send_fragment_to_border(LeaseId flow_lease_id, LeaseId lease_id,
                                        std::span<const std::uint8_t> fragment) {
  if (!divert_generated_packet(lease_id, fragment) &&
      !services_.border_selector.send_on_flow_path(probe_.host_id, flow_lease_id, lease_id,
                                                   fragment)) {
    count_unroutable_packet();
  }
}

void HostAgent::send_to_vm(PortHandle port, std::span<const std::uint8_t> packet) {
  services_.ports.send_packet(port, packet);
}

void HostAgent::record_flow_event(nat::FlowEvent event, const nat::FlowInfo& flow) {
  if (const proto::Vm* vm = vms_.find_declaration(flow.vm_id);
      vm != nullptr && !migrator_.is_port_relayed(flow.lease_id, flow.public_endpoint.port)) {
    services_.environment.record_flow_event(event, flow, *vm);
  }
}

void HostAgent::report_error(const Error& error) {
  services_.environment.log_event(fmt::format("host={}: {}", name_, error.message));
}

void HostAgent::save_long_holds() {
  // A checkpoint without an incarnation cannot be resumed.
  if (is_registered()) {
    save_checkpoint();
  }
}

void HostAgent::save_checkpoint() {
  if (own_table_store_) {
    return;
  }
  proto::HandoverHost checkpoint;
  checkpoint.set_name(name_);
  registration_.export_state(checkpoint);
  *checkpoint.mutable_view() = view_.export_update();
  leases_.export_state(checkpoint);
  long_holds_.export_state(checkpoint);
  witness_.export_state(checkpoint);
  losses_.export_state(checkpoint);
  checkpoint.set_migration(migrator_.export_state());
  services_.environment.save_checkpoint(index_, checkpoint);
}

Status HostAgent::resume(const proto::HandoverHost& checkpoint, MonotonicTime current_time) {
  if (checkpoint.name() != name_ || checkpoint.incarnation() == 0 ||
      !view_.apply_update(checkpoint.view()) ||
      view_.get_incarnation() != checkpoint.incarnation()) {
    return make_error("the state of host={} with incarnation={} cannot be resumed by host={}",
                      checkpoint.name(), checkpoint.incarnation(), name_);
  }
  registration_.import_state(checkpoint);
  services_.environment.record_process_nonce(index_, registration_.get_process_nonce());
  probe_.revision = view_.get_revision().get_position();
  probe_.revision_hash = static_cast<std::uint32_t>(view_.get_revision().hash);
  witness_.import_state(checkpoint);
  losses_.import_state(checkpoint);
  apply_tunnel_config();
  long_holds_.import_state(checkpoint, current_time);
  BLOCKNAT_RETURN_IF_ERROR(migrator_.import_state(checkpoint.migration(), current_time));
  apply_vms(view_.get_config(), current_time);
  migrator_.resume_arrivals(current_time);
  leases_.import_state(checkpoint, probe_.revision, current_time);
  // The predecessor may have died while it applied the view.
  for (const proto::HandoverLease& held : checkpoint.leases()) {
    if (const LeaseId lease_id(held.lease().lease_id()); !view_.get_leases().contains(lease_id)) {
      leases_.remove_lease(lease_id, current_time);
    }
  }
  for (const auto& [lease_id, lease] : view_.get_leases()) {
    leases_.update_lease(lease, probe_.revision, current_time);
  }
  migrator_.resume_leases();
  migrator_.apply_view(/*is_registered=*/true, current_time);
  translator_.finish_recovery(current_time);
  save_checkpoint();
  return {};
}

void HostAgent::apply_stored_declaration(const proto::HostConfig& config,
                                         MonotonicTime current_time) {
  has_stored_declaration_ = true;
  apply_vms(config, current_time);
}

void HostAgent::apply_vms(proto::HostConfig config, MonotonicTime current_time) {
  if (!is_registered()) {
    config.clear_moves();
  }
  vms_.apply_config(config, current_time);
}

bool HostAgent::conflicts_with_view(const proto::AgentUpdate& update) const {
  const Revision revision = from_proto(update.revision());
  const Revision& applied = view_.get_revision();
  return update.status() != proto::AgentUpdate::NOT_READY && revision.epoch == applied.epoch &&
         revision.sequence == applied.sequence && revision.hash != applied.hash;
}

void HostAgent::apply_changes(const HostViewChanges& changes, MonotonicTime current_time) {
  // Restarted controllers would otherwise list this host as out of sync until its next heartbeat.
  if (probe_.revision.epoch != view_.get_revision().epoch) {
    scheduler_.request_immediate_report();
  }
  probe_.revision = view_.get_revision().get_position();
  probe_.revision_hash = static_cast<std::uint32_t>(view_.get_revision().hash);
  const auto previous_expectation = registration_.get_expected_incarnation();
  const Registration::Change change = registration_.observe_view(view_, current_time);
  if (change == Registration::Change::Registered) {
    witness_.record_registration(probe_.revision);
    long_holds_.report_all_holds();
  }
  const bool has_new_config =
      std::exchange(has_stored_declaration_, false) || changes.config_changed;
  // The checkpoint already keeps a successor from using a released lease.
  const bool has_lost_lease = !std::ranges::all_of(
      changes.removed_leases,
      [this](const proto::Lease& lease) { return leases_.is_released(LeaseId(lease.lease_id())); });
  if (has_new_config && is_registered()) {
    migrator_.prepare_view(current_time);
  }
  if (has_new_config || change != Registration::Change::None || !changes.updated_leases.empty() ||
      has_lost_lease) {
    save_checkpoint();
  }
  if (has_new_config) {
    services_.environment.save_declaration(index_, view_.get_config());
  }
  if (registration_.get_expected_incarnation() != previous_expectation) {
    scheduler_.request_immediate_report();
  }
  if (change == Registration::Change::Superseded) {
    handle_supersession(current_time);
  }
  // An agent without an incarnation attaches its VMs too, so that it can refuse explicitly.
  if (has_new_config || change != Registration::Change::None) {
    apply_tunnel_config();
    if (usage_.record_removed_vms(get_components(), view_.get_config(), current_time)) {
      scheduler_.request_statistics();
    }
    apply_vms(view_.get_config(), current_time);
    scheduler_.request_immediate_report();
  }
  if (change == Registration::Change::Registered) {
    handle_registration(current_time);
  } else if (is_registered()) {
    apply_lease_changes(changes, current_time);
  }
  if (has_new_config || change != Registration::Change::None || !changes.removed_leases.empty()) {
    migrator_.apply_view(is_registered(), current_time);
  }
}

void HostAgent::handle_supersession(MonotonicTime current_time) {
  ++counters_.supersessions;
  services_.environment.log_event(
      fmt::format("host={} lost incarnation={}: it was deleted, or another agent registered", name_,
                  probe_.incarnation));
  services_.environment.record_process_nonce(index_, registration_.get_process_nonce());
  leases_.remove_all_leases(current_time);
}

void HostAgent::handle_registration(MonotonicTime current_time) {
  services_.environment.log_event(
      fmt::format("host={} registered incarnation={}", name_, probe_.incarnation));
  for (const auto& [lease_id, lease] : view_.get_leases()) {
    leases_.update_lease(lease, probe_.revision, current_time);
  }
}

void HostAgent::apply_lease_changes(const HostViewChanges& changes, MonotonicTime current_time) {
  for (const proto::Lease& lease : changes.removed_leases) {
    leases_.remove_lease(LeaseId(lease.lease_id()), current_time);
  }
  for (const proto::Lease& lease : changes.updated_leases) {
    leases_.update_lease(lease, probe_.revision, current_time);
  }
}

void HostAgent::apply_tunnel_config() {
  const proto::HostConfig& config = view_.get_config();
  probe_.incarnation = registration_.get_incarnation();
  if (config.has_host()) {
    probe_.host_id = HostId(config.host().uid());
    services_.borders.set_borders(config, probe_.revision);
  }
}

void HostAgent::accept_queries(const proto::AgentUpdate& update, MonotonicTime current_time) {
  for (const proto::AgentQuery& message : update.queries()) {
    QueryScheduler::Query query{.query_id = message.query_id()};
    if (!query.request.ParseFromString(message.request())) {
      continue;
    }
    query.cost = estimate_query_cost(get_components(), query.request);
    if (query.cost <= QueryScheduler::kNegligibleCost) {
      add_query_result(query, current_time);
    } else {
      queries_.add_query(std::move(query), current_time);
    }
  }
}

void HostAgent::add_query_result(const QueryScheduler::Query& query, MonotonicTime current_time) {
  if (query_results_.size() < kMaxQueryResultCount) {
    proto::AgentQueryResult& result = query_results_.emplace_back();
    result.set_query_id(query.query_id);
    result.set_response(
        answer_query(get_components(), query.request, current_time).SerializeAsString());
    scheduler_.request_immediate_report();
  }
}

void HostAgent::collect_translator_changes(MonotonicTime current_time) {
  if (can_report_long_holds() && long_holds_.collect_holds(current_time)) {
    scheduler_.record_new_request();
  }
  const bool has_new_release = leases_.collect_releases(current_time);
  if (!has_new_release && !translator_.has_control_update()) {
    return;
  }
  if (has_new_release) {
    save_checkpoint();
  }
  if (demands_.collect_demands(current_time) || has_new_release) {
    scheduler_.record_new_request();
  }
}

RequestStatus HostAgent::get_request_status(MonotonicTime current_time) const {
  const bool has_request =
      is_registered() ? demands_.has_grantable_demand() || leases_.has_unconfirmed_releases() ||
                            long_holds_.has_unconfirmed_batch() || migrator_.has_request()
                      : registration_.is_requesting(current_time);
  return {.has_request = has_request,
          .is_urgent = !is_registered() || demands_.has_urgent_demand() || migrator_.has_request(),
          .has_unanswered_request = session_.has_unanswered_request(),
          .has_constrained_pool = demands_.has_constrained_pool(),
          .awaits_update = demands_.has_demand() || view_.get_revision() == Revision{}};
}

MonotonicTime HostAgent::get_report_deadline() const {
  return session_.is_open() ? scheduler_.get_report_deadline() : kNoDeadline;
}

void HostAgent::poll_devices(MonotonicTime current_time) {
  if (services_.environment.is_opening_devices()) {
    device_poll_time_ = current_time + kDevicePollInterval;
  } else if (std::exchange(device_poll_time_, kNoDeadline) != kNoDeadline) {
    scheduler_.request_immediate_report();
  }
}

void HostAgent::send_report(MonotonicTime current_time) {
  proto::AgentReport report;
  poll_devices(current_time);
  report.set_is_opening_interfaces(device_poll_time_ != kNoDeadline);
  registration_.fill_report(report, current_time);
  view_.fill_report(report);
  if (is_registered()) {
    demands_.fill_report(report);
    long_holds_.fill_report(report, current_time);
    leases_.fill_report(report, /*awaits_long_holds=*/can_report_long_holds());
    migrator_.fill_report(report);
  }
  for (proto::AgentQueryResult& result : std::exchange(query_results_, {})) {
    *report.add_query_results() = std::move(result);
  }
  if (scheduler_.are_statistics_due(current_time) || usage_.has_regained_border(get_components())) {
    proto::HostUsage usage = usage_.summarize_usage(get_components(), current_time);
    services_.overloads.add_summary(current_time, usage);
    report.set_statistics(usage.SerializeAsString());
  }
  const RequestStatus status = get_request_status(current_time);
  scheduler_.record_report(status, current_time);
  session_.record_report(status.has_request, current_time);
  ++counters_.sent_reports;
  services_.environment.send_report(index_, report);
}

void HostAgent::start_heartbeat(MonotonicTime current_time) {
  scheduler_.record_heartbeat(view_.get_config().settings().host_timeout_ms() * 1ms, current_time);
  vms_.retry_attachments(current_time);
  // A hold, too, depends on its peer's packets arriving.
  const nat::TranslatorCounters counters = translator_.get_counters();
  const bool has_live_flows = counters.live_flow_count + counters.held_tuple_count != 0;
  services_.borders.send_keepalives(probe_, has_live_flows, current_time);
  losses_.handle_heartbeat(probe_.host_id, view_.get_config(), counters.inbound_packets,
                           current_time);
  maintain_direct_egress(current_time);
}

void HostAgent::maintain_direct_egress(MonotonicTime current_time) {
  AgentEnvironment& environment = services_.environment;
  const bool is_direct = is_registered() && view_.get_config().settings().direct_egress() &&
                         has_feature(view_.get_enabled_features(), Feature::DirectEgress);
  if (is_direct && !translator_.is_ending_flows()) {
    tunnel::EgressRequest request = egress_.make_request(probe_.host_id, probe_.revision,
                                                         environment.query_boot_time(current_time));
    // Only the VMs' own counters include the packets of the fast path.
    std::uint64_t sent_count = 0;
    std::uint64_t received_count = 0;
    for (const nat::VmStatus& vm : translator_.list_vms()) {
      sent_count += vm.outbound_packets;
      received_count += vm.inbound_packets;
    }
    request.unanswered_count =
        egress_.take_unanswered_count(sent_count, received_count, current_time);
    services_.borders.request_egress_permit(request);
  }
  const std::size_t old_rejected_count = egress_.count_rejected_addresses();
  egress_.probe_addresses(
      probe_.host_id, is_direct ? translator_.list_public_addresses() : std::vector<Ipv4Address>(),
      std::bind_front(&AgentEnvironment::send_direct_probe, &environment), current_time);
  if (const std::size_t count = egress_.count_rejected_addresses(); count != old_rejected_count) {
    environment.log_event(fmt::format(
        "host={} uses the tunnel for {} public addresses whose direct probes do not return", name_,
        count));
  }
}

void HostAgent::handle_address_probe(Ipv4Address source, const tunnel::AddressProbe& probe,
                                     MonotonicTime current_time) {
  egress_.handle_probe_answer(probe);
  if (losses_.handle_probe_answer(source, probe, current_time)) {
    save_checkpoint();
  }
}

}  // namespace blocknat::agent
