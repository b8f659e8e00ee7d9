#include "fastpath/agent/reply_merger.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "agent/flow/shared_memory.h"
#include "io/device/features.h"
#include "io/device/interfaces.h"
#include "io/device/virtual_links.h"

namespace blocknat::fastpath {
namespace {

constexpr Duration kMinCreationInterval = 10s;
/// A pair that is only behind, on a starved CPU, is kept.
constexpr Duration kMaxStallDuration = 1s;
constexpr unsigned kMaxQueueCount = 64;
constexpr unsigned kMaxMtu = 65535;

/// The names contain the underlay address, because several agents may share a network namespace.
VethPairOptions make_pair_options(Ipv4Address underlay_address) {
  return {.name = fmt::format("bngro{:08x}", underlay_address.get_value()),
          .peer_name = fmt::format("bngrp{:08x}", underlay_address.get_value()),
          .mtu = kMaxMtu,
          .queue_count = std::clamp(std::thread::hardware_concurrency(), 1U, kMaxQueueCount)};
}

bool has_same_indexes(const VethPair& pair, const VethPairOptions& options) {
  return if_nametoindex(options.name.c_str()) == pair.index &&
         if_nametoindex(options.peer_name.c_str()) == pair.peer_index;
}

/// Fills `devices`, the programs' `merger_devices`.
Status register_pair(const VethPair& pair, const VethPairOptions& options, const BpfMap& devices) {
  constexpr std::uint32_t kInputKey = 0;
  constexpr std::uint32_t kOutputKey = 1;
  BLOCKNAT_RETURN_IF_ERROR(devices.store_value(&kInputKey, &pair.index));
  BLOCKNAT_RETURN_IF_ERROR(devices.store_value(&kOutputKey, &pair.peer_index));
  // Another device may have taken an index before its entry was stored.
  if (!has_same_indexes(pair, options)) {
    return make_error("veth {} was removed during its creation", options.name);
  }
  return {};
}

Result<VethPair> replace_pair(Ipv4Address underlay_address, const BpfMap& devices) {
  BLOCKNAT_RETURN_IF_ERROR(ReplyMerger::delete_pair(underlay_address));
  const VethPairOptions options = make_pair_options(underlay_address);
  BLOCKNAT_ASSIGN_OR_RETURN(pair, create_veth_pair(options));
  BLOCKNAT_RETURN_IF_ERROR(register_pair(pair, options, devices));
  // A veth merges only the packets of a peer that has no TCP segmentation offload.
  for (const char* feature : {"tx-tcp-segmentation", "tx-tcp-ecn-segmentation",
                              "tx-tcp-mangleid-segmentation", "tx-tcp6-segmentation"}) {
    BLOCKNAT_RETURN_IF_ERROR(request_device_feature(options.name, feature, false));
  }
  BLOCKNAT_RETURN_IF_ERROR(request_device_feature(options.peer_name, "rx-gro", true));
  BLOCKNAT_RETURN_IF_ERROR(set_interface_up(options.peer_name));
  BLOCKNAT_RETURN_IF_ERROR(set_interface_up(options.name));
  return pair;
}

}  // namespace

Status ReplyMerger::delete_pair(Ipv4Address underlay_address) {
  const unsigned index = if_nametoindex(make_pair_options(underlay_address).name.c_str());
  return index != 0 ? delete_link(index) : Status();
}

ReplyMerger::ReplyMerger(BpfObject programs, Ipv4Address underlay_address, Attachments& attachments)
    : programs_(std::move(programs)),
      settings_(programs_.get_array<ProgramSettings>("program_settings").front()),
      underlay_address_(underlay_address),
      attachments_(attachments) {}

void ReplyMerger::check_demand(WorkerThread& worker, MonotonicTime current_time) {
  if (flow::load_shared(settings_.needs_merger) == 0 || current_time < next_creation_time_) {
    return;
  }
  flow::store_shared(settings_.needs_merger, 0);
  const MonotonicTime wait_start{Duration(flow::load_shared(settings_.merger_wait_start_ns))};
  if (flow::load_shared(settings_.merger_index) != 0) {
    if (wait_start == MonotonicTime() || current_time < wait_start + kMaxStallDuration) {
      return;
    }
    spdlog::warn("the veth pair that merges replies passes no packet, and will be replaced");
    flow::store_shared(settings_.merger_index, 0);
  }
  // Another device may have the previous pair's interface index by now.
  attachments_.withdraw_program(programs_.get_program_descriptor("deliver_merged"));
  next_creation_time_ = current_time + kMinCreationInterval;
  worker.submit_job(
      [address = underlay_address_, devices = programs_.get_map("merger_devices")] {
        return replace_pair(address, devices);
      },
      [this](const Result<VethPair>& pair) {
        if (!pair) {
          spdlog::warn("replies reach the VMs unmerged: {}", pair.error().message);
          return;
        }
        // Otherwise the request could replace that of a VM whose device has taken the index.
        if (!has_same_indexes(*pair, make_pair_options(underlay_address_))) {
          return;
        }
        attachments_.attach_program(programs_.get_program_descriptor("deliver_merged"),
                                    pair->peer_index, Hook::Ingress,
                                    [&settings = settings_, input_index = pair->index] {
                                      flow::store_shared(settings.merger_wait_start_ns, 0);
                                      flow::store_shared(settings.merger_index, input_index);
                                    });
      });
}

}  // namespace blocknat::fastpath
