#pragma once

#include <bpf/bpf.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "vhost_path/forwarding/agent_maps.h"

namespace blocknat::vhost_path {

/// One thread's cache of a hash map of the agent. A result is as current as that of a system call.
template <typename Key, typename Value>
class CachedMap {
 public:
  CachedMap(const AgentMaps& maps, const fastpath::BpfMap& map)
      : maps_(maps), descriptor_(map.get_descriptor()) {}

  /// Returns a zero Value if the map has no such key.
  Value find_value(Key key) {
    const std::uint32_t version = flow::load_shared(maps_.get_key_version(key));
    const auto entry = entries_.find(key);
    return entry != entries_.end() && entry->second.version == version ? entry->second.value
                                                                       : load_value(key, version);
  }

 private:
  static constexpr std::size_t kMaxEntryCount = fastpath::kMaxLeaseCount;

  struct Entry {
    std::uint32_t version;
    Value value;
  };

  [[gnu::noinline]] Value load_value(Key key, std::uint32_t version) {
    if (entries_.size() >= kMaxEntryCount) {
      entries_.clear();
    }
    Entry& entry = entries_[key] = {version, {}};
    bpf_map_lookup_elem(descriptor_, &key, &entry.value);
    return entry.value;
  }

  const AgentMaps& maps_;
  int descriptor_;
  boost::unordered_flat_map<Key, Entry> entries_;
};

}  // namespace blocknat::vhost_path
