#pragma once

#include "base/address.h"
#include "fastpath/attachments.h"
#include "fastpath/bpf/program_settings.h"
#include "fastpath/bpf_object.h"
#include "io/worker_thread.h"

namespace blocknat::fastpath {

/// Creates the veth pair of bpf/reply_merging.h once a host receives bulk traffic, and replaces it
/// if it stops passing packets. The pair outlives the agent.
class ReplyMerger {
 public:
  /// Deletes the pair of the agent with `underlay_address`, if there is one. It blocks.
  static Status delete_pair(Ipv4Address underlay_address);

  /// `programs` are the agent's.
  ReplyMerger(BpfObject programs, Ipv4Address underlay_address, Attachments& attachments);

  /// Call it several times a second while the programs forward packets.
  void check_demand(WorkerThread& worker, MonotonicTime current_time);

 private:
  BpfObject programs_;
  ProgramSettings& settings_;
  Ipv4Address underlay_address_;
  Attachments& attachments_;
  MonotonicTime next_creation_time_;
};

}  // namespace blocknat::fastpath
