#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <tuple>
#include <vector>

#include "agent/flow/port_search.h"
#include "agent/nat/port_pool.h"

namespace blocknat::nat {

/// One VM's DNS queries and pings on blocks in probation (S11), where a previous holder's peer may
/// still be sending. A packet is delivered only if it has the digest of a recent request.
///
/// The table has only a Held record of each tuple. So the kernel program leaves these packets to
/// the agent, and the tuple stays held after the agent has forgotten the requests. The record of a
/// ping also has its socket and last request, from which a successor continues it.
class VerifiedFlows {
 public:
  VerifiedFlows(HostServices& host, const FlowTables& tables, PortPool& ports)
      : host_(host),
        tables_(tables),
        ports_(ports),
        may_have_saved_echoes_(tables.get_state().vm_id != 0) {}

  /// Records the request in `context`, which admit_flow has accepted. After Opened, `context.flow`
  /// has its translation.
  flow::OpenResult record_request(flow::Context& context, std::uint64_t digest);
  bool has_flow(const flow::Key& private_key) {
    restore_echoes();
    return flows_.contains(private_key);
  }
  /// Like record_request, but only on the socket's current tuple, whose probation may have ended.
  /// Returns false if there is none.
  bool continue_echo(flow::Context& context, std::uint64_t digest);
  /// Takes a packet for which track_packet has returned Held. Returns true if it answers a request,
  /// and gives `context.flow` the private endpoint of that.
  bool record_reply(flow::Context& context, std::uint64_t digest);
  /// Takes any other such packet. During a probation it may come from a previous holder's peer, so
  /// that its tuple becomes Foreign.
  void record_unsolicited_packet(flow::Context& context) const;

  void end_expired_flows();
  void end_denied_flows();
  void end_all_flows(FlowEvent event);
  /// Returns false as soon as `visit` does.
  bool visit_flows(const std::function<bool(const flow::Flow&)>& visit) const;

 private:
  struct Request {
    std::uint64_t digest = 0;
    std::uint32_t time_ms = 0;
    std::uint32_t private_address = 0;
    std::uint16_t private_port = 0;
    bool is_answered = false;
  };
  struct Tuple {
    /// Of the last socket. Its state is Opening, or Answered once every DNS query has an answer.
    /// It is Free after the flow has ended.
    flow::Flow flow{};
    /// Oldest first. Those of earlier sockets keep a duplicated reply from counting as a stray.
    std::vector<Request> requests;
  };
  struct KeyOrder {
    bool operator()(const flow::Key& first, const flow::Key& second) const {
      const auto to_tuple = [](const flow::Key& key) {
        return std::tie(key.local_address, key.remote_address, key.local_port, key.remote_port,
                        key.protocol);
      };
      return to_tuple(first) < to_tuple(second);
    }
  };

  /// Returns the tuple of the socket in `context.key`, with a restarted hold, if it is still
  /// usable.
  Tuple* continue_flow(flow::Context& context);
  /// Returns a tuple without a live flow, with a restarted hold, if there is one.
  Tuple* claim_tuple(flow::Context& context);
  /// Restarts the hold of the record in `context.slot`, or adds one for `context.flow`.
  bool hold_tuple(flow::Context& context, bool may_be_foreign) const;
  void add_request(Tuple& tuple, flow::Context& context, std::uint64_t digest);
  void save_echo(const Tuple& tuple) const;
  /// Continues a predecessor's pings. Only the first call reads the table.
  void restore_echoes();
  void restore_echo(flow::Flow record);
  /// Returns false if the limit on tuples is reached, and each has a live flow.
  bool make_room();
  void start_flow(Tuple& tuple, const flow::Context& context);
  void end_flow(Tuple& tuple, FlowEvent event);
  void set_state(Tuple& tuple, FlowState state);
  bool has_expired(IpProtocol protocol, std::uint32_t request_time_ms) const;

  HostServices& host_;
  const FlowTables& tables_;
  PortPool& ports_;
  /// By public key.
  std::map<flow::Key, Tuple, KeyOrder> tuples_;
  /// By private key.
  std::map<flow::Key, Tuple*, KeyOrder> flows_;
  std::int32_t live_count_ = 0;
  bool may_have_saved_echoes_;
};

}  // namespace blocknat::nat
