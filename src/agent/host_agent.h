#pragma once

#include <string>
#include <vector>

#include "agent/control/demand_reporter.h"
#include "agent/control/lease_reconciler.h"
#include "agent/control/long_hold_reporter.h"
#include "agent/control/query_scheduler.h"
#include "agent/control/refusal_times.h"
#include "agent/control/registration.h"
#include "agent/control/report_scheduler.h"
#include "agent/control/session_monitor.h"
#include "agent/control/usage_reporter.h"
#include "agent/control/vm_reconciler.h"
#include "agent/control/witness.h"
#include "agent/migration/migrator.h"
#include "agent/nat/heap_table_store.h"
#include "agent/overload/overload_summary.h"
#include "agent/paths/border_monitor.h"
#include "agent/paths/direct_egress.h"
#include "agent/reply_loss_tracker.h"
#include "state/features.h"

namespace blocknat::agent {

struct HostOptions {
  std::string name;
  /// Determines the process nonce and the choice of ports: secret, and new for every process.
  std::uint64_t seed = 1;
  /// The nonces of predecessors that the caller has proved dead (S7).
  std::vector<std::uint64_t> dead_process_nonces;
  /// Its `seed` is ignored.
  nat::TranslatorOptions translator;
  /// Memory that outlives the HostAgent. It is empty, unless the caller resumes the host. With
  /// null, the flows end with the HostAgent, which then saves no checkpoint.
  nat::TableStore* table_store = nullptr;
};

/// What the hosts of one process share.
struct SharedServices {
  AgentEnvironment& environment;
  BorderSelector& border_selector;
  BorderMonitor& borders;
  VmPortTable& ports;
  Bundler& tunnel;
  const OverloadSummary& overloads;
};

struct HostCounters {
  std::uint64_t sent_reports = 0;
  std::uint64_t controller_switches = 0;
  std::uint64_t fenced_leases = 0;
  std::uint64_t supersessions = 0;
  /// Updates that were ignored because they prove lost history (S4).
  std::uint64_t conflicting_updates = 0;
  /// Outbound packets dropped because no border is declared.
  std::uint64_t unroutable_packets = 0;
};

/// One host's side of the control protocol. It reconciles the host's Translator with the committed
/// state and reports demands and releases. AgentCore is its only driver.
class alignas(64) HostAgent final : public nat::TranslatorSink, migration::MigrationHost {
 public:
  HostAgent(HostIndex index, HostOptions options, SharedServices services,
            MonotonicTime current_time);

  void handle_session_open();
  void handle_session_close(MonotonicTime current_time);
  void handle_update(const proto::AgentUpdate& update, MonotonicTime current_time);
  void handle_fenced(Ipv4Address source, const tunnel::Fenced& fenced, MonotonicTime current_time);
  void handle_egress_permit(const tunnel::EgressPermit& permit) { egress_.handle_permit(permit); }
  void handle_address_probe(Ipv4Address source, const tunnel::AddressProbe& probe,
                            MonotonicTime current_time);
  void handle_witness_query(Ipv4Address source, const tunnel::WitnessQuery& query,
                            MonotonicTime current_time);
  /// Excludes `duration`, in which the process did not run, from every timeout and hold.
  void handle_stall(Duration duration);
  /// Call after the translator has processed packets.
  void handle_traffic(MonotonicTime current_time);
  /// A kernel program has received a reply from the border at `source` since `earliest_time`.
  void record_border_reception(Ipv4Address source, MonotonicTime earliest_time) const {
    services_.borders.record_reception(source, earliest_time);
  }
  /// Does the work that is due. Call it after every other event, and at get_next_deadline.
  void handle_timeout(MonotonicTime current_time);
  MonotonicTime get_next_deadline() const;

  void request_report() override { scheduler_.request_immediate_report(); }
  std::optional<nat::ProbationProgress> find_probation_progress(LeaseId lease_id) const override;

  void send_to_border(LeaseId lease_id, std::span<const std::uint8_t> packet) override;
  void send_fragment_to_border(LeaseId flow_lease_id, LeaseId lease_id,
                               std::span<const std::uint8_t> fragment) override;
  void count_unroutable_packet() { ++counters_.unroutable_packets; }
  void send_to_vm(PortHandle port, std::span<const std::uint8_t> packet) override;
  void record_flow_event(nat::FlowEvent event, const nat::FlowInfo& flow) override;
  void record_flow_counts(const flow::CountRecord& record) override {
    services_.environment.record_flow_counts(record);
  }
  void report_error(const Error& error) override;
  void save_long_holds() override;

  /// Continues the incarnation of a predecessor's last checkpoint, with the flows in the table
  /// store (S0). Requires a new HostAgent, which must be discarded after an error.
  Status resume(const proto::HandoverHost& checkpoint, MonotonicTime current_time);
  /// Attaches the VMs of an earlier declaration until a controller answers, so that their
  /// connections are refused (P5). Requires a new HostAgent.
  void apply_stored_declaration(const proto::HostConfig& config, MonotonicTime current_time);

  const std::string& get_name() const { return name_; }
  /// Invalid until the first update that declares the host.
  HostId get_host_id() const { return probe_.host_id; }
  bool is_registered() const { return registration_.is_registered(); }
  nat::Translator& get_translator() { return translator_; }
  const nat::Translator& get_translator() const { return translator_; }
  migration::Migrator& get_migrator() { return migrator_; }
  const migration::Migrator& get_migrator() const { return migrator_; }
  const HostView& get_view() const { return view_; }
  const SessionMonitor& get_session() const { return session_; }
  const VmReconciler& get_vms() const { return vms_; }
  const LeaseReconciler& get_leases() const { return leases_; }
  const DemandReporter& get_demands() const { return demands_; }
  const DirectEgress& get_egress() const { return egress_; }
  DirectEgress& get_egress() { return egress_; }
  const AddressMonitor& get_addresses() const { return losses_.get_addresses(); }
  ReplyLossTracker& get_losses() { return losses_; }
  HostComponents get_components() const {
    return {translator_,          vms_,
            refusal_times_,       get_addresses(),
            services_.borders,    services_.environment,
            services_.environment};
  }
  const HostCounters& get_counters() const { return counters_; }
  const SharedServices& get_services() const { return services_; }

 private:
  void send_to_peer(const proto::Host& peer, const proto::MigrationMessage& message) override {
    services_.environment.send_to_peer(index_, peer, message);
  }
  bool is_control_plane_reachable() const override { return session_.is_control_plane_reachable(); }
  void withdraw_lease(LeaseId lease_id, MonotonicTime current_time) override {
    leases_.withdraw_lease(lease_id, current_time);
  }
  bool has_border_before(tunnel::LogPosition revision) const override {
    return services_.borders.has_forwarding_border_before(revision);
  }
  void log_event(std::string_view message) override { services_.environment.log_event(message); }

  /// Returns true if a move has taken or dropped a packet that the translator has generated.
  bool divert_generated_packet(LeaseId lease_id, std::span<const std::uint8_t> packet);
  /// Only a registered host takes part in the moves of `config`.
  void apply_vms(proto::HostConfig config, MonotonicTime current_time);
  bool conflicts_with_view(const proto::AgentUpdate& update) const;
  void apply_changes(const HostViewChanges& changes, MonotonicTime current_time);
  void handle_supersession(MonotonicTime current_time);
  void handle_registration(MonotonicTime current_time);
  void apply_lease_changes(const HostViewChanges& changes, MonotonicTime current_time);
  void apply_tunnel_config();
  bool can_report_long_holds() const {
    return is_registered() && has_feature(view_.get_enabled_features(), Feature::LongHolds);
  }
  /// Call it before a change of the view, the incarnation or the leases has any effect outside this
  /// object, so that a successor never knows less than its predecessor has used or said (S6).
  void save_checkpoint() override;
  void accept_queries(const proto::AgentUpdate& update, MonotonicTime current_time);
  void add_query_result(const QueryScheduler::Query& query, MonotonicTime current_time);
  void collect_translator_changes(MonotonicTime current_time);
  RequestStatus get_request_status(MonotonicTime current_time) const;
  MonotonicTime get_report_deadline() const;
  /// Reports at once when the last interface has been opened, for which `apply --wait` waits.
  void poll_devices(MonotonicTime current_time);
  void send_report(MonotonicTime current_time);
  void start_heartbeat(MonotonicTime current_time);
  void maintain_direct_egress(MonotonicTime current_time);

  /// Null if HostOptions has a table store.
  std::unique_ptr<nat::HeapTableStore> own_table_store_;
  nat::Translator translator_;
  /// The host's ID, incarnation and applied revision.
  tunnel::Probe probe_;
  SharedServices services_;

  HostIndex index_;
  std::string name_;
  HostView view_;
  Registration registration_;
  SessionMonitor session_;
  VmReconciler vms_;
  LongHoldReporter long_holds_;
  LeaseReconciler leases_;
  DemandReporter demands_;
  ReportScheduler scheduler_;
  ReplyLossTracker losses_;
  DirectEgress egress_;
  migration::Migrator migrator_;
  Witness witness_;
  UsageReporter usage_;
  RefusalTimes refusal_times_;
  QueryScheduler queries_;
  std::vector<proto::AgentQueryResult> query_results_;
  bool has_stored_declaration_ = false;
  MonotonicTime device_poll_time_ = kNoDeadline;
  HostCounters counters_;
};

}  // namespace blocknat::agent
