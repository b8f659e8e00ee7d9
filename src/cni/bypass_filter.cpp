#include "cni/bypass_filter.h"

#include <bpf/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <optional>
#include <vector>

#include "io/device/ethernet.h"
#include "io/device/filter_label.h"
#include "io/device/virtual_links.h"
#include "io/file_descriptor.h"

namespace blocknat::cni {
namespace {

/// BPF_TCX_INGRESS and BPF_F_BEFORE, which headers before Linux 6.6 lack.
constexpr unsigned kTcxIngress = 46;
constexpr unsigned kBeforeAll = 1U << 3U;
constexpr std::array kLinkPrefixes{Ipv4Prefix{Ipv4Address(224, 0, 0, 0), 4},
                                   Ipv4Prefix{Ipv4Address(255, 255, 255, 255)}};

bpf_attach_type get_hook() {
  return std::bit_cast<bpf_attach_type>(kTcxIngress);
}

std::vector<bpf_insn> assemble_filter(const MacAddress& gateway,
                                      std::span<const Ipv4Prefix> direct_prefixes) {
  std::vector<bpf_insn> program;
  const auto add_instruction = [&](unsigned code, std::uint32_t value, std::int16_t offset = 0) {
    program.push_back({.code = static_cast<std::uint8_t>(code),
                       .off = offset,
                       .imm = static_cast<std::int32_t>(value)});
  };
  const auto add_return = [&](int verdict) {
    add_instruction(BPF_ALU | BPF_MOV | BPF_K, verdict);
    add_instruction(BPF_JMP | BPF_EXIT, 0);
  };
  // Returns `verdict` unless `comparison` holds between register 0 and `value`.
  const auto add_return_unless = [&](unsigned comparison, std::uint32_t value, int verdict) {
    add_instruction(BPF_JMP32 | comparison | BPF_K, value, /*offset=*/2);
    add_return(verdict);
  };
  // Loads into register 0, in host byte order, from the context in register 6.
  const auto add_load = [&](unsigned size, std::uint32_t frame_offset) {
    add_instruction(BPF_LD | BPF_ABS | size, frame_offset);
  };

  program.push_back(
      {.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = BPF_REG_6, .src_reg = BPF_REG_1});
  add_load(BPF_W, 0);
  // A mismatch skips the 4 instructions that test the last 2 bytes.
  add_instruction(BPF_JMP32 | BPF_JNE | BPF_K, boost::endian::load_big_u32(gateway.data()), 4);
  add_load(BPF_H, 4);
  add_return_unless(BPF_JNE, boost::endian::load_big_u16(&gateway[4]), TC_ACT_UNSPEC);

  // Linux has removed one VLAN tag, and would remove further ones with the ID 0.
  add_load(BPF_H, offsetof(ethhdr, h_proto));
  add_return_unless(BPF_JNE, ETH_P_8021Q, TC_ACT_SHOT);
  add_return_unless(BPF_JNE, ETH_P_8021AD, TC_ACT_SHOT);
  add_return_unless(BPF_JEQ, ETH_P_IP, TC_ACT_UNSPEC);

  for (const auto prefixes : {direct_prefixes, std::span<const Ipv4Prefix>(kLinkPrefixes)}) {
    for (const Ipv4Prefix prefix : prefixes) {
      add_load(BPF_W, ETH_HLEN + offsetof(iphdr, daddr));
      add_instruction(BPF_ALU | BPF_AND | BPF_K, ~(prefix.count_addresses() - 1));
      add_return_unless(BPF_JNE, prefix.address.get_value(), TC_ACT_UNSPEC);
    }
  }
  add_return(TC_ACT_SHOT);
  return program;
}

/// Returns the IDs of the attached programs that have a label, or nothing without tcx.
std::optional<std::vector<std::uint32_t>> list_filter_ids(const Link& host_end) {
  std::vector<std::uint32_t> ids(64);
  std::uint32_t count = ids.size();
  const int result =
      bpf_prog_query(static_cast<int>(host_end.index), get_hook(), 0, nullptr, ids.data(), &count);
  if (result == -EINVAL || result == -ENOSYS) {
    return std::nullopt;
  }
  ids.resize(result == 0 ? count : 0);
  std::erase_if(ids, [&](std::uint32_t id) {
    return std::ranges::count(host_end.alternative_names, make_filter_label(id)) == 0;
  });
  return ids;
}

}  // namespace

bool supports_bypass_filter(const Link& host_end) {
  return list_filter_ids(host_end).has_value();
}

Status attach_bypass_filter(const Link& host_end, Ipv4Address address,
                            std::span<const Ipv4Prefix> direct_prefixes) {
  if (!supports_bypass_filter(host_end)) {
    return {};
  }
  const std::vector<bpf_insn> instructions =
      assemble_filter(get_gateway_mac_address(address), direct_prefixes);
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "blocknat_cni", "",
                                             instructions.data(), instructions.size(), nullptr));
  bpf_prog_info info{};
  std::uint32_t size = sizeof info;
  if (!program.is_valid() || bpf_obj_get_info_by_fd(program.get(), &info, &size) != 0) {
    return make_system_error("cannot load the BPF filter for the host's {}", host_end.name);
  }
  BLOCKNAT_RETURN_IF_ERROR(add_alternative_name(host_end.index, make_filter_label(info.id)));
  if (bpf_prog_attach(program.get(), static_cast<int>(host_end.index), get_hook(), kBeforeAll) !=
      0) {
    return make_system_error("cannot attach the BPF filter to the host's {}", host_end.name);
  }
  // `host_end` lacks the new label.
  return detach_bypass_filter(host_end);
}

Status check_bypass_filter(const Link& host_end) {
  if (const auto ids = list_filter_ids(host_end); ids && ids->empty()) {
    return make_error("the host's {} lacks this attachment's BPF filter", host_end.name);
  }
  return {};
}

Status detach_bypass_filter(const Link& host_end) {
  for (const std::uint32_t id : list_filter_ids(host_end).value_or(std::vector<std::uint32_t>())) {
    const FileDescriptor program(bpf_prog_get_fd_by_id(id));
    if (!program.is_valid() ||
        bpf_prog_detach2(program.get(), static_cast<int>(host_end.index), get_hook()) != 0) {
      return make_system_error("cannot detach the BPF filter from the host's {}", host_end.name);
    }
  }
  for (const std::string& name : host_end.alternative_names) {
    if (name.starts_with(kFilterLabelPrefix)) {
      BLOCKNAT_RETURN_IF_ERROR(delete_alternative_name(host_end.index, name));
    }
  }
  return {};
}

}  // namespace blocknat::cni
