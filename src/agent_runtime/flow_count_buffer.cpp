#include "agent_runtime/flow_count_buffer.h"

#include <cstring>
#include <random>

#include "io/clock.h"

namespace blocknat::agent {
namespace {

/// The log gets at most this many sums in each interval, which keeps the loop's pauses short.
constexpr std::size_t kMaxBatchSize = 4096;
constexpr Duration kBatchInterval = 10ms;
constexpr Duration kRemovedVmLifetime = 1min;

}  // namespace

FlowCountBuffer::FlowCountBuffer(EventLoop& loop, FlowLog& log, VmFinder find_vm,
                                 FlowCountOptions options)
    : log_(log),
      find_vm_(std::move(find_vm)),
      options_(options),
      sums_(0, nat::CountKeyHash{std::mt19937_64(std::random_device()())()}),
      timer_(loop, [this] {
        const MonotonicTime current_time = get_monotonic_time();
        log_counts(current_time, std::min(log_.get_room_for_counts(), kMaxBatchSize));
        if (!deadlines_.empty()) {
          timer_.set_timeout(std::max(deadlines_.front().first - current_time, kBatchInterval));
        }
      }) {}

void FlowCountBuffer::add_counts(const flow::CountRecord& record) {
  if (const auto sum = sums_.find(record.key); sum != sums_.end()) {
    sum->second.counts += record.counts;
    return;
  }
  if (sums_.size() >= options_.max_flow_count) {
    log_counts(MonotonicTime::max(), std::min<std::size_t>(log_.get_room_for_counts(), 1));
  }
  if (sums_.size() >= options_.max_flow_count) {
    log_.record_lost_events(1);
    return;
  }
  if (deadlines_.empty()) {
    timer_.set_timeout(options_.delay);
  }
  sums_.emplace(record.key, Sum{record.counts, find_names(VmId(record.key.vm_id))});
  deadlines_.emplace_back(get_monotonic_time() + options_.delay, record.key);
}

std::string FlowCountBuffer::export_counts() {
  forget_removed_vms();
  std::string bytes;
  bytes.reserve(sums_.size() * sizeof(flow::CountRecord));
  boost::unordered::erase_if(sums_, [&](const auto& entry) {
    const flow::CountRecord record{entry.first, entry.second.counts};
    const auto vm = vms_.find(VmId(record.key.vm_id));
    const bool is_removed = vm == vms_.end() || vm->second.removal_time;
    if (is_removed) {
      log_.record_counts(record, *entry.second.names);
    } else {
      bytes.append(reinterpret_cast<const char*>(&record), sizeof record);
    }
    return is_removed;
  });
  if (sums_.size() != deadlines_.size()) {
    std::erase_if(deadlines_, [this](const auto& entry) { return !sums_.contains(entry.second); });
  }
  return bytes;
}

void FlowCountBuffer::import_counts(std::string_view bytes) {
  sums_.reserve(bytes.size() / sizeof(flow::CountRecord));
  for (flow::CountRecord record{}; bytes.size() >= sizeof record;
       bytes.remove_prefix(sizeof record)) {
    std::memcpy(&record, bytes.data(), sizeof record);
    add_counts(record);
  }
}

const std::shared_ptr<const VmNames>& FlowCountBuffer::find_names(VmId vm_id) {
  if (const auto known = vms_.find(vm_id); known != vms_.end()) {
    return known->second.names;
  }
  forget_removed_vms();
  const proto::Vm* const vm = find_vm_(vm_id);
  return vms_[vm_id].names = std::make_shared<const VmNames>(
             vm != nullptr ? VmNames{vm->name(), vm->gateway(), vm->host()} : VmNames{});
}

void FlowCountBuffer::forget_removed_vms() {
  const MonotonicTime current_time = get_monotonic_time();
  for (auto entry = vms_.begin(); entry != vms_.end();) {
    std::optional<MonotonicTime>& removal_time = entry->second.removal_time;
    if (!removal_time && find_vm_(entry->first) == nullptr) {
      removal_time = current_time;
    }
    const bool is_expired = removal_time && current_time >= *removal_time + kRemovedVmLifetime;
    entry = is_expired ? vms_.erase(entry) : std::next(entry);
  }
}

void FlowCountBuffer::log_counts(MonotonicTime current_time, std::size_t max_count) {
  for (; max_count != 0 && !deadlines_.empty() && deadlines_.front().first <= current_time;
       --max_count, deadlines_.pop_front()) {
    const auto sum = sums_.find(deadlines_.front().second);
    log_.record_counts({sum->first, sum->second.counts}, *sum->second.names);
    sums_.erase(sum);
  }
}

}  // namespace blocknat::agent
