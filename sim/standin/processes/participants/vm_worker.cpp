#include "sim/standin/processes/participants/guest_ports.h"
#include "sim/standin/processes/participants/traffic_worker.h"
#include "sim/standin/traffic/vm_endpoints.h"

namespace blocknat::sim {
namespace {

std::vector<bool> find_local_vms(const RunContext& context, std::uint32_t worker_index) {
  std::vector<bool> is_local_vm(context.plan.vms.size());
  for (std::size_t vm = 0; vm < is_local_vm.size(); ++vm) {
    is_local_vm[vm] = context.get_vm_worker_index(vm) == worker_index;
  }
  return is_local_vm;
}

Result<std::unique_ptr<GuestPorts>> open_guest_ports(const RunContext& context,
                                                     std::uint32_t worker_index) {
  switch (context.settings.packet_path) {
    case PacketPath::Tap:
      return open_tap_ports(context, worker_index);
    case PacketPath::VhostUser:
      return open_vhost_user_ports(context, worker_index);
    case PacketPath::Datagram:
      break;
  }
  return open_datagram_ports(context, worker_index);
}

/// Connects a share of the VMs to their hosts.
class VmWorker final : public TrafficWorker, private PacketSink, private GuestPorts::Receiver {
 public:
  VmWorker(const RunContext& context, std::uint32_t worker_index, std::unique_ptr<GuestPorts> ports)
      : TrafficWorker(context, ParticipantKind::VmWorker, {ports->get_descriptor()}),
        ports_(std::move(ports)),
        endpoints_(context.plan, find_local_vms(context, worker_index),
                   combine_hashes(context.plan.scenario.seed, worker_index), *this, statistics_) {}

 private:
  void send_packet(const Packet& packet) override {
    count_sent_packet();
    ports_->send_packet(packet);
  }

  void flush_packets() override { ports_->flush_packets(); }
  bool receive_packets() override { return ports_->receive_packets(*this); }

  void receive_packet(std::uint32_t vm, std::span<const std::uint8_t> bytes) override {
    Delivery& delivery = batch_[batch_size_++];
    delivery.vm = vm;
    decode_packet(bytes, delivery.packet);
    if (batch_size_ == kBatchSize) {
      deliver_batch(get_run_time().value_or(0s));
    }
  }

  void sample_usage(bool is_measured) override {
    TrafficWorker::sample_usage(is_measured);
    const Duration hypervisor_time = ports_->take_hypervisor_time();
    if (is_measured) {
      usage_meter_.charge_guest_ports(to_seconds(hypervisor_time));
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
    } else if (command.type == CommandType::StartFault) {
      for (const VmMigration& migration : context_.plan.faults.at(command.fault_index).migrations) {
        ports_->migrate_vm(migration.vm, migration.host);
      }
    }
  }

  std::uint64_t get_live_count() const override { return endpoints_.get_live_count(); }

  std::unique_ptr<GuestPorts> ports_;
  VmEndpoints endpoints_;
  std::array<Delivery, kBatchSize> batch_;
  std::size_t batch_size_ = 0;
  bool has_reported_finish_ = false;
};

}  // namespace

Result<int> run_vm_worker(const RunContext& context, std::uint32_t worker_index) {
  BLOCKNAT_ASSIGN_OR_RETURN(ports, open_guest_ports(context, worker_index));
  return VmWorker(context, worker_index, std::move(ports)).serve_coordinator();
}

}  // namespace blocknat::sim
