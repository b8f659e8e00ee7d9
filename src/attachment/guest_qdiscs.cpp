#include "attachment/guest_qdiscs.h"

#include <linux/pkt_sched.h>
#include <spdlog/spdlog.h>

#include "attachment/open_interface.h"
#include "io/device/interfaces.h"
#include "io/device/virtual_links.h"
#include "state/resources/vm_interface.h"

namespace blocknat::attachment {
namespace {

/// Returns the interface's first qdisc that can delay packets, or null. A TAP never stops its
/// queue, so no other qdisc has a lasting backlog.
const QueueingDiscipline* find_shaper(const Link& link, const HostPolicy& policy) {
  constexpr auto kWorkConservingKinds = std::to_array<std::string_view>(
      {"bfifo", "choke", "codel",  "drr",     "ets",   "fq_codel",   "fq_pie",          "gred",
       "hhf",   "mq",    "multiq", "noqueue", "pfifo", "pfifo_fast", "pfifo_head_drop", "pie",
       "prio",  "qfq",   "red",    "sfb",     "sfq",   "skbprio"});
  for (const QueueingDiscipline& discipline : policy.get_disciplines(link.index)) {
    if (discipline.parent != TC_H_INGRESS && discipline.handle != 0 &&
        std::ranges::count(kWorkConservingKinds, discipline.kind) == 0) {
      return &discipline;
    }
  }
  return nullptr;
}

}  // namespace

Status check_guest_shapers(const proto::Vm& vm, const Link& guest_link, const LinkTable& links,
                           const HostPolicy& policy, const fastpath::PinDirectory* pins,
                           std::uint32_t vlan_filter_id) {
  if (!is_guest_tap(vm, guest_link) || !guest_link.is_persistent) {
    return {};
  }
  if (const QueueingDiscipline* shaper = find_shaper(guest_link, policy)) {
    if (!guest_link.has_carrier) {
      std::ignore = sync_link_state(guest_link.index);  // Discards the backlog from before.
    }
    return make_error(
        "the qdisc {} of the persistent TAP {} could pass replies to its next process; use a "
        "policer instead, or let the guest's process create the TAP",
        shaper->kind, guest_link.name);
  }
  for (const auto& [index, link] : links.get_links()) {
    if (link.kind == "ifb" && find_shaper(link, policy) != nullptr &&
        (policy.has_tc_redirects(guest_link, pins, vlan_filter_id) ||
         policy.has_chain_redirects(guest_link))) {
      return make_error(
          "the persistent TAP {} has a filter that can redirect, and a backlog in the IFB {} "
          "could pass to its next process; let the guest's process create the TAP",
          guest_link.name, link.name);
    }
  }
  return {};
}

void discard_previous_requests(const proto::Vm& vm, const LinkTable& links,
                               const HostPolicy& policy) {
  const Link* tap =
      is_own_tap(vm) ? links.find_by_name(get_interface_key(vm.interface())) : nullptr;
  const auto is_configured = [](const QueueingDiscipline& discipline) {
    return discipline.parent == TC_H_ROOT && discipline.handle != 0;
  };
  if (tap != nullptr && tap->is_up &&
      std::ranges::any_of(policy.get_disciplines(tap->index), is_configured)) {
    if (const Status status = restart_link(tap->index); !status) {
      spdlog::warn("vm={}: {}", vm.name(), status.error().message);
    }
  }
}

}  // namespace blocknat::attachment
