#include "apps/agent/fast_path_loader.h"

#include <array>

namespace blocknat::agent {
namespace {

constexpr Duration kPollInterval = 10ms;

/// A replacement forwards in user space for a moment. The steps are therefore few, and the first
/// comes while the host has little traffic.
constexpr std::array kAutomaticCapacities{1U << 13U, 1U << 18U, 1U << 20U,
                                          fastpath::AgentFastPath::kMaxFlowCapacity};

std::uint32_t select_capacity(std::size_t flow_count) {
  for (const std::uint32_t capacity : kAutomaticCapacities) {
    if (flow_count <= capacity - capacity / 4) {
      return capacity;
    }
  }
  return kAutomaticCapacities.back();
}

}  // namespace

FastPathLoader::FastPathLoader(EventLoop& loop, fastpath::Mode mode,
                               const fastpath::AgentFastPathOptions& options,
                               std::function<void(fastpath::AgentFastPath*)> on_change)
    : mode_(mode),
      options_(options),
      can_grow_(options.flow_capacity == kAutomaticCapacity),
      on_change_(std::move(on_change)),
      poll_timer_(loop, [this] { poll_operation(); }) {
  reserve_flows(0);
}

Status FastPathLoader::load() {
  return adopt_result(create_fast_path());
}

void FastPathLoader::load_in_background() {
  await_operation(std::async(std::launch::async, &FastPathLoader::create_fast_path, this),
                  std::bind_front(&FastPathLoader::adopt_or_log_result, this));
}

void FastPathLoader::unload_in_background() {
  if (fast_path_) {
    retire_fast_path(nullptr);
  }
}

void FastPathLoader::reserve_flows(std::size_t flow_count) {
  if (!can_grow_ || is_busy() || select_capacity(flow_count) <= options_.flow_capacity) {
    return;
  }
  options_.flow_capacity = select_capacity(flow_count);
  if (fast_path_) {
    await_operation(std::async(std::launch::async, &fastpath::AgentFastPath::create, options_),
                    std::bind_front(&FastPathLoader::replace_fast_path, this));
  }
}

void FastPathLoader::replace_fast_path(LoadResult replacement) {
  if (!replacement) {
    can_grow_ = false;
    spdlog::warn("the kernel's flow table cannot grow to flow_capacity={}: {}",
                 options_.flow_capacity, replacement.error().message);
    return;
  }
  spdlog::info("the kernel's flow table grows to flow_capacity={}", options_.flow_capacity);
  retire_fast_path(std::move(replacement));
}

void FastPathLoader::retire_fast_path(LoadResult successor) {
  auto destroy = [retired = std::move(fast_path_), result = std::move(successor)]() mutable {
    retired.reset();
    return std::move(result);
  };
  on_change_(nullptr);
  await_operation(std::async(std::launch::async, std::move(destroy)),
                  std::bind_front(&FastPathLoader::adopt_or_log_result, this));
}

void FastPathLoader::await_operation(std::future<LoadResult> operation,
                                     std::function<void(LoadResult)> on_result) {
  operation_ = std::move(operation);
  on_result_ = std::move(on_result);
  poll_timer_.set_timeout(kPollInterval);
}

FastPathLoader::LoadResult FastPathLoader::create_fast_path() const {
  return fastpath::create_fast_path<fastpath::AgentFastPath>(mode_, options_);
}

Status FastPathLoader::adopt_result(LoadResult result) {
  BLOCKNAT_RETURN_IF_ERROR(result);
  fast_path_ = std::move(*result);
  if (fast_path_) {
    on_change_(fast_path_.get());
  }
  return {};
}

void FastPathLoader::adopt_or_log_result(LoadResult result) {
  if (const Status status = adopt_result(std::move(result)); !status) {
    spdlog::error("forwarding in user space only: {}", status.error().message);
  }
}

void FastPathLoader::poll_operation() {
  if (operation_.wait_for(0s) != std::future_status::ready) {
    poll_timer_.set_timeout(kPollInterval);
  } else {
    std::exchange(on_result_, nullptr)(operation_.get());
  }
}

}  // namespace blocknat::agent
