#include "attachment/interface_drops.h"

#include <linux/pkt_sched.h>

namespace blocknat::attachment {

void InterfaceDropCounter::sample_interfaces(const std::vector<unsigned>& interface_indexes,
                                             const LinkTable& links, const HostPolicy& policy) {
  std::map<unsigned, Samples> interfaces;
  for (const unsigned index : interface_indexes) {
    const Link* link = links.find_by_index(index);
    if (link == nullptr || interfaces.contains(index)) {
      continue;
    }
    Samples& samples = interfaces[index];
    samples[{}] = link->receive_drop_count + link->transmit_drop_count;
    for (const QueueingDiscipline& discipline : policy.get_disciplines(index)) {
      // A root qdisc includes the drops of its children.
      if (discipline.parent == TC_H_ROOT || discipline.parent == TC_H_INGRESS) {
        samples[{discipline.handle, discipline.parent}] = discipline.drop_count;
      }
    }
    if (const auto previous = interfaces_.find(index); previous != interfaces_.end()) {
      for (const auto& [key, count] : samples) {
        // A count decreases if it has wrapped around, or its qdisc was replaced.
        const std::uint64_t previous_count = previous->second[key];
        total_ += count >= previous_count ? count - previous_count : count;
      }
    }
  }
  interfaces_ = std::move(interfaces);
}

}  // namespace blocknat::attachment
