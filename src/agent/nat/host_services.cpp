#include "agent/nat/host_services.h"

namespace blocknat::nat {

std::vector<std::uint8_t> HostServices::reassemble_datagram(Reassembler& reassembler,
                                                            std::uint64_t scope,
                                                            const Packet& fragment) {
  std::vector<std::uint8_t> datagram;
  if (reassembler.add_fragment(scope, fragment.get_bytes(), current_time, datagram) ==
      ReassemblyStatus::Invalid) {
    count_drop(DropReason::InvalidFragment);
  }
  request_timeout(reassembler.get_next_deadline());
  return datagram;
}

void HostServices::discard_expired_fragments() {
  for (Reassembler* const reassembler : {&outbound_fragments, &inbound_fragments}) {
    reassembler->discard_expired(current_time);
    request_timeout(reassembler->get_next_deadline());
  }
}

}  // namespace blocknat::nat
