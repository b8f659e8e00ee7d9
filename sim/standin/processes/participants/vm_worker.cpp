#include "protocol/link.h"
#include "sim/standin/processes/participants/traffic_worker.h"
#include "sim/standin/traffic/vm_endpoints.h"

namespace blocknat::sim {
namespace {

std::vector<bool> find_local_vms(const RunContext& context, std::uint32_t worker_index) {
  std::vector<bool> is_local_vm(context.plan.initial_vm_count);
  for (std::size_t vm = 0; vm < is_local_vm.size(); ++vm) {
    is_local_vm[vm] = context.layout.vm_worker_by_host[context.plan.vms[vm].host] == worker_index;
  }
  return is_local_vm;
}

/// Connects a share of the VMs to their agents' stand-in links.
class VmWorker final : public TrafficWorker {
 public:
  VmWorker(const RunContext& context, std::uint32_t worker_index,
           std::unique_ptr<DatagramSocket> socket)
      : TrafficWorker(context, ParticipantKind::VmWorker, std::move(socket)),
        endpoints_(context.plan, find_local_vms(context, worker_index),
                   combine_hashes(context.plan.scenario.seed, worker_index), *this, statistics_) {
    for (const std::uint32_t agent : context.layout.agent_by_host) {
      link_endpoint_by_host_.push_back(context.layout.agents[agent].get_link_endpoint());
    }
  }

 private:
  void send_packet(const Packet& packet) override {
    append_packet(link_endpoint_by_host_[context_.plan.vms[packet.tag.vm].host], packet.tag.vm,
                  packet);
  }

  void handle_datagram(const Datagram& datagram) override {
    link::RecordReader reader(datagram.bytes);
    for (link::Record record; reader.read_record(record);) {
      if (record.kind == link::RecordKind::Packet) {
        Delivery& delivery = batch_[batch_size_++];
        delivery.vm = record.port_number;
        decode_packet(record.packet, delivery.packet);
      }
      if (batch_size_ == kBatchSize) {
        deliver_batch(get_run_time().value_or(0s));
      }
    }
  }

  void deliver_batch(Duration run_time) {
    endpoints_.handle_deliveries(std::span(batch_).first(std::exchange(batch_size_, 0)), run_time);
  }

  Duration advance_time(Duration run_time) override {
    deliver_batch(run_time);
    const Duration next_time = endpoints_.advance_time(run_time);
    if (endpoints_.is_finished() && !std::exchange(has_reported_finish_, true)) {
      send_notice({.type = NoticeType::Done});
    }
    return next_time;
  }

  void handle_command(const Command& command) override {
    if (command.type == CommandType::EndFault) {
      endpoints_.start_replacement_vms(command.fault_index);
    }
  }

  std::uint64_t get_live_count() const override { return endpoints_.get_live_count(); }

  VmEndpoints endpoints_;
  std::vector<Endpoint> link_endpoint_by_host_;
  std::array<Delivery, kBatchSize> batch_;
  std::size_t batch_size_ = 0;
  bool has_reported_finish_ = false;
};

}  // namespace

Result<int> run_vm_worker(const RunContext& context, std::uint32_t worker_index) {
  BLOCKNAT_ASSIGN_OR_RETURN(
      socket, DatagramSocket::open({.local = context.layout.vm_workers.at(worker_index).endpoint,
                                    .uses_shared_memory = context.settings.uses_shared_memory}));
  return VmWorker(context, worker_index, std::move(socket)).serve_coordinator();
}

}  // namespace blocknat::sim
