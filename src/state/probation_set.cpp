#include "state/probation_set.h"

#include <algorithm>

#include "state/resources/block_layout.h"

namespace blocknat {
namespace {

constexpr std::uint32_t kPortsPerBit = 16;
constexpr std::uint32_t kPortsPerWord = 64 * kPortsPerBit;

std::uint64_t make_mask(std::uint16_t first_port, std::uint32_t port_count) {
  return UINT64_MAX >> (64 - port_count / kPortsPerBit)
                           << (first_port % kPortsPerWord / kPortsPerBit);
}

}  // namespace

Status ProbationSet::import_snapshot(const proto::Snapshot& snapshot) {
  for (const proto::ProbationSnapshot& input : snapshot.probations()) {
    const Ipv4Address address(input.address());
    Bitmap bitmap{};
    if (input.bitmap_size() == std::ssize(bitmap)) {
      std::ranges::copy(input.bitmap(), bitmap.begin());
    }
    if (bitmap == Bitmap{} ||
        !entries_.emplace(address, Entry{bitmap, input.duration_ms() * 1ms}).second) {
      return make_error("snapshot has a repeated or invalid probation bitmap for address {}",
                        to_string(address));
    }
  }
  removed_address_count_ =
      entries_.size() - std::ranges::count_if(snapshot.addresses(), [&](const auto& assigned) {
        return contains_address(Ipv4Address(assigned.address()));
      });
  if (snapshot.has_new_address_probation_ms() ||
      (snapshot.revoke_all_epoch() != 0 && !snapshot.is_history_known())) {
    include_new_addresses(snapshot.new_address_probation_ms() * 1ms);
  }
  return {};
}

void ProbationSet::export_snapshot(proto::Snapshot& snapshot) const {
  for (const auto& [address, entry] : entries_) {
    proto::ProbationSnapshot& output = *snapshot.add_probations();
    output.set_address(address.get_value());
    output.mutable_bitmap()->Add(entry.bitmap.begin(), entry.bitmap.end());
    output.set_duration_ms(to_milliseconds(entry.duration));
  }
  if (new_address_duration_) {
    snapshot.set_new_address_probation_ms(to_milliseconds(*new_address_duration_));
  }
}

bool ProbationSet::contains_any_port(Endpoint first_endpoint, std::uint32_t port_count) const {
  const auto entry = entries_.find(first_endpoint.address);
  return entry != entries_.end() && (entry->second.bitmap[first_endpoint.port / kPortsPerWord] &
                                     make_mask(first_endpoint.port, port_count)) != 0;
}

Duration ProbationSet::get_duration(Ipv4Address address) const {
  const auto entry = entries_.find(address);
  return entry == entries_.end() ? Duration::zero() : entry->second.duration;
}

void ProbationSet::insert_ports(Endpoint first_endpoint, std::uint32_t port_count,
                                Duration duration) {
  Entry& entry = entries_[first_endpoint.address];
  entry.duration = std::max(entry.duration, duration);
  entry.bitmap[first_endpoint.port / kPortsPerWord] |= make_mask(first_endpoint.port, port_count);
}

void ProbationSet::insert_address(Ipv4Address address, Duration duration) {
  for (std::uint32_t port = kFirstLeasedPort; port <= UINT16_MAX; port += kMaxBlockSize) {
    insert_ports({address, static_cast<std::uint16_t>(port)}, kMaxBlockSize, duration);
  }
}

void ProbationSet::extend_duration(Ipv4Address address, Duration duration) {
  if (const auto entry = entries_.find(address); entry != entries_.end()) {
    entry->second.duration = std::max(entry->second.duration, duration);
  }
}

void ProbationSet::erase_ports(Endpoint first_endpoint, std::uint32_t port_count) {
  const auto entry = entries_.find(first_endpoint.address);
  if (entry == entries_.end()) {
    return;
  }
  entry->second.bitmap[first_endpoint.port / kPortsPerWord] &=
      ~make_mask(first_endpoint.port, port_count);
  if (entry->second.bitmap == Bitmap{}) {
    entries_.erase(entry);
  }
}

void ProbationSet::handle_address_added(Ipv4Address address) {
  removed_address_count_ -= contains_address(address) ? 1 : 0;
  if (new_address_duration_) {
    insert_address(address, *new_address_duration_);
  }
}

void ProbationSet::handle_address_removed(Ipv4Address address) {
  if (!contains_address(address)) {
    return;
  }
  if (removed_address_count_ < kMaxRemovedAddressCount) {
    ++removed_address_count_;
  } else {
    include_new_addresses(get_duration(address));
    entries_.erase(address);
  }
}

void ProbationSet::include_new_addresses(Duration duration) {
  new_address_duration_ = std::max(new_address_duration_.value_or(duration), duration);
}

}  // namespace blocknat
