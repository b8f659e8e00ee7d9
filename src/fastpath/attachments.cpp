#include "fastpath/attachments.h"

#include <bpf/libbpf.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include "io/clock.h"
#include "io/device/netlink.h"
#include "io/time_namespace.h"

namespace blocknat::fastpath {
namespace {

/// Lets a program that replaces a qdisc in two steps finish first.
constexpr Duration kRepairDelay = 500ms;

}  // namespace

Status Attachments::check_kernel_support() {
  if (libbpf_probe_bpf_prog_type(BPF_PROG_TYPE_SCHED_CLS, nullptr) != 1) {
    return make_error("cannot load tc programs, which needs CAP_BPF and CAP_NET_ADMIN");
  }
  if (query_clock_offset("monotonic") != 0s) {
    return make_error("the time namespace has a monotonic offset, which tc programs do not apply");
  }
  return {};
}

Attachments::~Attachments() {
  loop_.post([this] {
    detach_due_programs(kNoDeadline);
    loop_.stop();
  });
  thread_.join();
}

void Attachments::attach_program(int program_descriptor, unsigned interface_index, Hook hook,
                                 const std::function<void()>& on_attached, Position position,
                                 bool checks_index) {
  loop_.post([=, this] {
    Request& request = requests_[{interface_index, hook == Hook::Xdp}];
    const bool was_detaching = std::exchange(request.detach_time, kNoDeadline) != kNoDeadline;
    if (request.link && request.target.hook != hook) {
      std::exchange(request.link, nullptr)->detach();
    }
    if (request.link && request.program_descriptor == program_descriptor && !on_attached &&
        !was_detaching) {
      return;
    }
    request.program_descriptor = program_descriptor;
    request.target = {interface_index, hook, position, checks_index};
    request.on_attached = on_attached;
    apply_request(request);
  });
}

void Attachments::detach_program(unsigned interface_index,
                                 const std::function<void()>& on_detaching, Duration delay) {
  loop_.post([=, this] {
    if (on_detaching) {
      on_detaching();
    }
    const MonotonicTime current_time = get_monotonic_time();
    for (const bool is_xdp : {true, false}) {
      if (const auto entry = requests_.find({interface_index, is_xdp}); entry != requests_.end()) {
        entry->second.on_attached = nullptr;
        entry->second.detach_time = current_time + delay;
      }
    }
    detach_due_programs(current_time);
  });
}

void Attachments::withdraw_program(int program_descriptor) {
  loop_.post([=, this] {
    const MonotonicTime current_time = get_monotonic_time();
    for (auto& [key, request] : requests_) {
      if (request.program_descriptor == program_descriptor) {
        request.detach_time = current_time;
      }
    }
    detach_due_programs(current_time);
  });
}

void Attachments::detach_due_programs(MonotonicTime time) {
  MonotonicTime next_time = kNoDeadline;
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    const Request& request = entry->second;
    if (request.detach_time == kNoDeadline || request.detach_time > time) {
      next_time = std::min(next_time, request.detach_time);
      ++entry;
      continue;
    }
    failure_count_ -= request.has_failed ? 1 : 0;
    if (request.link) {
      request.link->detach();
    }
    entry = requests_.erase(entry);
  }
  detach_timer_.set_deadline(next_time);
}

void Attachments::detach_inherited_programs(const std::function<void()>& on_detached) {
  loop_.post([=, this] {
    if (pins_) {
      detach_pinned_programs(*pins_, [this](const LinkTarget& target) {
        const auto entry = requests_.find({target.interface_index, target.hook == Hook::Xdp});
        return entry == requests_.end() || entry->second.target.hook != target.hook;
      });
    }
    if (on_detached) {
      on_detached();
    }
  });
}

Status Attachments::update_link(Request& request) {
  if (request.link && request.link->set_program(request.program_descriptor)) {
    return {};
  }
  if (!has_tcx()) {
    BLOCKNAT_RETURN_IF_ERROR(watch_filters());
  }
  BLOCKNAT_ASSIGN_OR_RETURN(link, create_link(request.program_descriptor, request.target, pins_));
  request.link = std::move(link);
  return {};
}

void Attachments::apply_request(Request& request) {
  const Status status = update_link(request);
  if (!status && request.target.hook == Hook::Xdp) {
    spdlog::info("using tc instead of XDP: {}", status.error().message);
    return;
  }
  std::array<char, IF_NAMESIZE> name{};
  // The kernel does not soon reuse the index of a deleted interface.
  const bool has_failed =
      !status && if_indextoname(request.target.interface_index, name.data()) != nullptr;
  if (std::exchange(request.has_failed, has_failed) != has_failed) {
    if (has_failed) {
      ++failure_count_;
      spdlog::warn("cannot attach the fast path, retrying: {}", status.error().message);
    } else {
      --failure_count_;
    }
  }
  if (has_failed) {
    schedule_repair();
  } else if (status && request.on_attached) {
    std::exchange(request.on_attached, nullptr)();
  }
}

void Attachments::repair_links() {
  repair_time_ = kNoDeadline;
  for (auto& [key, request] : requests_) {
    if (request.detach_time == kNoDeadline &&
        (request.has_failed || (!has_tcx() && request.target.hook != Hook::Xdp))) {
      apply_request(request);
    }
  }
}

void Attachments::schedule_repair() {
  repair_time_ = std::min(repair_time_, get_monotonic_time() + kRepairDelay);
  repair_timer_.set_deadline(repair_time_);
}

Status Attachments::watch_filters() {
  if (tc_watcher_) {
    return {};
  }
  BLOCKNAT_ASSIGN_OR_RETURN(descriptor, open_routing_notifications(RTMGRP_TC));
  tc_notifications_ = std::move(descriptor);
  tc_watcher_.emplace(loop_, tc_notifications_.get(), [this] {
    discard_routing_notifications(tc_notifications_.get());
    schedule_repair();
  });
  return {};
}

}  // namespace blocknat::fastpath
