#include "protocol/link.h"
#include "sim/standin/processes/participants/guest_ports.h"
#include "sim/standin/processes/participants/traffic_worker.h"

namespace blocknat::sim {
namespace {

/// One socket for all VMs, which exchanges bundles with the agents' stand-in links.
class DatagramPorts final : public GuestPorts {
 public:
  DatagramPorts(const RunContext& context, std::unique_ptr<DatagramSocket> socket)
      : socket_(std::move(socket)) {
    for (const std::uint32_t agent : context.layout.agent_by_host) {
      link_endpoint_by_host_.push_back(context.layout.agents[agent].get_link_endpoint());
    }
    for (const PlannedVm& vm : context.plan.vms) {
      host_by_vm_.push_back(vm.host);
    }
  }

  int get_descriptor() const override { return socket_->get_descriptor(); }
  void flush_packets() override { bundler_.flush(); }
  void migrate_vm(std::uint32_t vm, std::uint32_t host) override { host_by_vm_[vm] = host; }

  void send_packet(const Packet& packet) override {
    const std::uint32_t vm = packet.tag.vm;
    encode_packet(packet, link::append_packet(bundler_, link_endpoint_by_host_[host_by_vm_[vm]], vm,
                                              get_encoded_size(packet)));
  }

  bool receive_packets(Receiver& receiver) override {
    return drain_socket(*socket_, [&](const Datagram& datagram) {
      link::RecordReader reader(datagram.bytes);
      for (link::Record record; reader.read_record(record);) {
        if (record.kind == link::RecordKind::Packet) {
          receiver.receive_packet(record.port_number, record.packet);
        }
      }
    });
  }

 private:
  std::unique_ptr<DatagramSocket> socket_;
  Bundler bundler_{*socket_};
  std::vector<Endpoint> link_endpoint_by_host_;
  std::vector<std::uint16_t> host_by_vm_;
};

}  // namespace

Result<std::unique_ptr<GuestPorts>> open_datagram_ports(const RunContext& context,
                                                        std::uint32_t worker_index) {
  BLOCKNAT_ASSIGN_OR_RETURN(
      socket, DatagramSocket::open({.local = context.layout.vm_workers.at(worker_index).endpoint}));
  return std::make_unique<DatagramPorts>(context, std::move(socket));
}

}  // namespace blocknat::sim
