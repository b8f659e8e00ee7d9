// The socket filters of ChangeListener. Linux runs them in the thread that makes a change, before
// its system call returns. Each returns the number of bytes to accept, which is 0 unless the change
// may concern a VM.

#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include "fastpath/bpf/host_watch.h"
#include "fastpath/bpf/kernel.h"

using namespace blocknat;
using namespace blocknat::fastpath;

BLOCKNAT_SHARED_MAP(guest_watches, uint32_t, GuestWatch);
BLOCKNAT_SHARED_MAP(host_watch, uint32_t, HostWatch);
BLOCKNAT_SHARED_MAP(settings_map, uint32_t, AgentSettings);

namespace {

// linux/netfilter.h and linux/if.h, which define these, are not freestanding.
constexpr uint8_t kInetFamily = 1;
constexpr uint8_t kIpFamily = 2;
constexpr uint8_t kNetdevFamily = 5;
constexpr uint8_t kBridgeFamily = 7;
constexpr uint32_t kPromiscuousFlag = 0x100;

/// Linux trims a notification to the filter's result in place, which would also truncate it for the
/// listeners that receive it later.
constexpr uint32_t kWholeBuffer = 0xffff'ffff;

constexpr uint32_t kMaxLinkAttributeCount = 256;
/// More than fit in one buffer of nftables' notifications.
constexpr uint32_t kMaxMessageCount = 4096;

struct LinkMessage {
  nlmsghdr header;
  ifinfomsg body;
};

struct TcMessage {
  nlmsghdr header;
  tcmsg body;
};

/// The first attribute of a chain's or a rule's message is the name of its table.
struct NetfilterMessage {
  nlmsghdr header;
  nfgenmsg body;
  nlattr table;
};

struct IntegerAttribute {
  nlattr header;
  uint32_t value;
};

/// What a change means for one watch.
struct Effect {
  RuleKinds new_rules = 0;
  bool may_change_guest = false;
};

template <typename Value>
bool load_value(__sk_buff* buffer, uint32_t offset, Value& value) {
  return call_helper<BPF_FUNC_skb_load_bytes>(buffer, offset, &value, sizeof value) == 0;
}

/// Returns the value of a link message's attribute, or `default_value` without one.
uint32_t load_link_attribute(__sk_buff* message, uint16_t type, uint32_t default_value = 0) {
  uint32_t offset = sizeof(LinkMessage);
  uint32_t value = default_value;
  repeat_until(kMaxLinkAttributeCount, [&](uint32_t /*index*/) {
    IntegerAttribute attribute{};
    if (!load_value(message, offset, attribute)) {
      return true;
    }
    if (attribute.header.nla_type == type) {
      value = attribute.value;
      return true;
    }
    offset += NLA_ALIGN(attribute.header.nla_len);
    return false;
  });
  return value;
}

/// Applies `get_effect(interface, rule_state)` to each watch, and returns the filter's result.
template <typename Function>
uint32_t apply_change(Function get_effect) {
  uint32_t accepted_size = 0;
  repeat_until(kMaxGuestWatchCount, [&](uint32_t watch_index) {
    HostWatch* host = find_element(host_watch, 0);
    const uint64_t index = make_opaque(watch_index) % kMaxGuestWatchCount;
    if (host == nullptr || flow::load_shared(host->interfaces[index].vm_interface_index) == 0) {
      return false;
    }
    const Effect effect = get_effect(host->interfaces[index], host->rule_states[index]);
    if (effect.new_rules != 0) {
      const uint64_t time_ns = call_helper<BPF_FUNC_ktime_get_ns, uint64_t>();
      const AgentSettings* settings = find_element(settings_map, 0);
      add_rule_kinds(host->rule_states[index], effect.new_rules,
                     settings == nullptr || is_agent_absent(*host, *settings, time_ns));
      accepted_size = kWholeBuffer;
    }
    if (GuestWatch* watch =
            effect.may_change_guest ? find_element(guest_watches, watch_index) : nullptr) {
      set_watch_state(*watch, GuestWatch::kDisarmed);
      accepted_size = kWholeBuffer;
    }
    return false;
  });
  return accepted_size;
}

uint32_t apply_link_change(__sk_buff* buffer) {
  LinkMessage message{};
  if (!load_value(buffer, 0, message) || message.body.ifi_family != 0) {
    return 0;
  }
  const uint32_t index = message.body.ifi_index;
  const uint32_t carrier_loss_count = load_link_attribute(buffer, IFLA_CARRIER_DOWN_COUNT);
  // Any bridge or switch makes its new port promiscuous.
  const RuleKinds port_rules = (message.body.ifi_change & kPromiscuousFlag) != 0 &&
                                       ((message.body.ifi_flags & kPromiscuousFlag) != 0 ||
                                        load_link_attribute(buffer, IFLA_MASTER) != 0)
                                   ? kSwitchRules
                                   : 0;
  return apply_change([=](const WatchedInterface& interface, RuleState /*state*/) {
    return Effect{.new_rules = interface.vm_interface_index == index ? port_rules : RuleKinds{0},
                  .may_change_guest = interface.tap_index == index &&
                                      interface.carrier_loss_count != carrier_loss_count};
  });
}

// A backlog of replies would outlast the process on a persistent TAP (P1). Linux announces a qdisc
// before it activates it.
uint32_t apply_tc_change(__sk_buff* buffer) {
  TcMessage message{};
  // A replacement is a deletion and an addition in one buffer.
  if (!load_value(buffer, 0, message) ||
      (message.header.nlmsg_type == RTM_DELQDISC &&
       !load_value(buffer, NLMSG_ALIGN(message.header.nlmsg_len), message))) {
    return 0;
  }
  const uint32_t index = message.body.tcm_ifindex;
  const uint32_t parent = message.body.tcm_parent;
  const bool is_qdisc = message.header.nlmsg_type == RTM_NEWQDISC;
  const bool is_clsact = TC_H_MAJ(parent) == TC_H_MAJ(TC_H_CLSACT);
  if (is_qdisc && parent == TC_H_CLSACT) {
    return 0;  // It has no filter yet.
  }
  RuleKinds kinds = kEgressRules;
  if (index == TCM_IFINDEX_MAGIC_BLOCK) {
    kinds = kIngressFilters | kEgressRules;  // Any interface may share the block.
  } else if (!is_qdisc && is_clsact && TC_H_MIN(parent) != TC_H_MIN_EGRESS) {
    kinds = kIngressFilters;
  }
  return apply_change([=](const WatchedInterface& interface, RuleState state) {
    const bool is_on_vm = interface.vm_interface_index == index || index == TCM_IFINDEX_MAGIC_BLOCK;
    return Effect{.new_rules = is_on_vm ? kinds : RuleKinds{0},
                  .may_change_guest = interface.is_persistent_tap != 0 &&
                                      ((interface.tap_index == index && kinds == kEgressRules) ||
                                       (is_qdisc && (state & kIfbRedirects) != 0))};
  });
}

template <uint32_t Size>
bool has_text(__sk_buff* buffer, uint32_t offset, const char (&expected)[Size]) {
  char text[Size] = {};
  int difference = load_value(buffer, offset, text) ? 0 : 1;
#pragma unroll
  for (uint32_t index = 0; index < Size; ++index) {
    difference |= text[index] ^ expected[index];
  }
  return difference == 0;
}

/// Returns the rules that `message`, which is at `offset`, may have added to any interface.
RuleKinds get_netfilter_kinds(__sk_buff* buffer, uint32_t offset, const NetfilterMessage& message) {
  const uint32_t type = NFNL_MSG_TYPE(message.header.nlmsg_type);
  if (type != NFT_MSG_NEWCHAIN && type != NFT_MSG_NEWRULE) {
    return 0;
  }
  const uint32_t name_offset = offset + sizeof message;
  switch (message.body.nfgen_family) {
    case kInetFamily:
      return kDeviceChains | kBridgeRules | kForwardingRules;
    case kIpFamily:
      return has_text(buffer, name_offset, kIpTableName) ? 0 : kBridgeRules | kForwardingRules;
    case kNetdevFamily:
      return has_text(buffer, name_offset, kLinkTableName) ? 0 : kDeviceChains;
    case kBridgeFamily:
      return has_text(buffer, name_offset, kLinkTableName) ? 0 : kBridgeRules;
    default:
      return 0;
  }
}

}  // namespace

/// For the link and tc notifications of this namespace.
extern "C" [[gnu::section("socket")]] uint32_t watch_interfaces(__sk_buff* context) {
  nlmsghdr header{};
  if (!load_value(context, 0, header)) {
    return 0;
  }
  if (header.nlmsg_type == RTM_NEWLINK) {
    return apply_link_change(context);
  }
  return header.nlmsg_type == RTM_NEWQDISC || header.nlmsg_type == RTM_DELQDISC ||
                 header.nlmsg_type == RTM_NEWTFILTER
             ? apply_tc_change(context)
             : 0;
}

/// For the link notifications of all namespaces. It runs before a moved interface has arrived.
/// A peer that has a master leads to a switch, which needs other checks of the guest. A bridge's
/// own notifications, which have a family, follow that one and repeat at each change of a port's
/// state.
extern "C" [[gnu::section("socket")]] uint32_t watch_veth_peers(__sk_buff* context) {
  LinkMessage message{};
  if (!load_value(context, 0, message) || message.body.ifi_family != 0 ||
      load_link_attribute(context, message.header.nlmsg_type == RTM_DELLINK ? IFLA_NEW_IFINDEX
                                                                            : IFLA_MASTER) == 0) {
    return 0;
  }
  const uint64_t key =
      make_veth_key(load_link_attribute(context, IFLA_LINK), message.body.ifi_index);
  const uint64_t namespace_id = load_link_attribute(context, IFLA_LINK_NETNSID, kSameNamespace);
  return apply_change([=](const WatchedInterface& interface, RuleState /*state*/) {
    const uint64_t expected_id = flow::load_shared(interface.link_namespace_id);
    return Effect{.may_change_guest =
                      flow::load_shared(interface.veth_key) == key &&
                      (expected_id == namespace_id || expected_id == kUnknownNamespace)};
  });
}

/// For the notifications of nftables, several of which share a buffer.
extern "C" [[gnu::section("socket")]] uint32_t watch_nftables(__sk_buff* context) {
  uint32_t offset = 0;
  RuleKinds kinds = 0;
  repeat_until(kMaxMessageCount, [&](uint32_t /*index*/) {
    NetfilterMessage message{};
    if (!load_value(context, offset, message)) {
      return true;
    }
    kinds |= get_netfilter_kinds(context, offset, message);
    offset += NLMSG_ALIGN(message.header.nlmsg_len);
    return false;
  });
  if (kinds == 0) {
    return 0;
  }
  return apply_change([=](const WatchedInterface& /*interface*/, RuleState /*state*/) {
    return Effect{.new_rules = kinds};
  });
}
