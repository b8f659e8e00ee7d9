#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <vector>

#include "base/result.h"
#include "state/resources/apply_error.h"
#include "state/resources/resource_kind.h"
#include "state/resources/validation.h"

/// Internal to plan_apply.
namespace blocknat::planning {

using proto::ApplyError;
using PlanStatus = tl::expected<void, ApplyError>;

template <typename Resource>
tl::unexpected<ApplyError> reject_resource(ApplyError::Code code, const Resource& resource,
                                           std::string_view problem) {
  ApplyError error = make_apply_error(
      code, fmt::format("{} {:?}: {}", get_kind_name(ResourceTraits<Resource>::kKind),
                        resource.name(), problem));
  *error.mutable_resource() = make_reference(resource);
  return tl::make_unexpected(std::move(error));
}

/// Checks the nonzero `uid` and `generation` of `expected` against `current`.
template <typename Resource>
PlanStatus check_preconditions(const auto& expected, const Resource& current) {
  if (expected.uid() != 0 && expected.uid() != current.uid()) {
    return reject_resource(
        ApplyError::PRECONDITION_FAILED, current,
        fmt::format("uid: expected {}, found {}", expected.uid(), current.uid()));
  }
  if (expected.generation() != 0 && expected.generation() != current.generation()) {
    return reject_resource(ApplyError::PRECONDITION_FAILED, current,
                           fmt::format("generation: expected {}, found {}", expected.generation(),
                                       current.generation()));
  }
  return {};
}

/// Uncommitted writes and deletions on top of one ResourceTable.
template <typename Resource>
class TableOverlay {
 public:
  explicit TableOverlay(const ResourceSet& resources)
      : base_(ResourceTraits<Resource>::get_table(resources)) {}

  const std::map<std::string, Resource>& get_writes() const { return writes_; }
  const std::map<std::string, const Resource*>& get_deletions() const { return deletions_; }
  bool is_modified(const std::string& name) const {
    return writes_.contains(name) || deletions_.contains(name);
  }

  const Resource* find(const std::string& name) const {
    if (const auto write = writes_.find(name); write != writes_.end()) {
      return &write->second;
    }
    return deletions_.contains(name) ? nullptr : base_.find_by_name(name);
  }

  std::vector<const Resource*> list_resources() const {
    std::vector<const Resource*> resources;
    for (const Resource& resource : base_) {
      if (!is_modified(resource.name())) {
        resources.push_back(&resource);
      }
    }
    for (const auto& [name, resource] : writes_) {
      resources.push_back(&resource);
    }
    return resources;
  }

  /// Stages `resource` with its next generation, unless it equals the committed one.
  void stage_write(Resource resource) {
    const Resource* current = base_.find_by_name(resource.name());
    resource.set_generation(current == nullptr ? 0 : current->generation());
    if (current != nullptr && current->SerializeAsString() == resource.SerializeAsString()) {
      writes_.erase(resource.name());
      return;
    }
    resource.set_generation(resource.generation() + 1);
    Resource& slot = writes_[resource.name()];
    slot = std::move(resource);
  }

  /// Validates and stages each declared resource. `complete_fields(resource, current)` fills in
  /// the fields that the planner owns; `current` is null for a new resource.
  PlanStatus stage_declared(const auto& declared_resources, auto& last_uid, auto complete_fields) {
    for (const Resource& declared : declared_resources) {
      if (const Status status = validate_resource(declared); !status) {
        return reject_resource(ApplyError::INVALID, declared, status.error().message);
      }
      if (!declared_names_.insert(declared.name()).second) {
        return reject_resource(ApplyError::INVALID, declared, "name: declared twice");
      }
      const Resource* current = base_.find_by_name(declared.name());
      if (current != nullptr) {
        BLOCKNAT_RETURN_IF_ERROR(check_preconditions(declared, *current));
      } else if (declared.uid() != 0 || declared.generation() != 0) {
        return reject_resource(ApplyError::PRECONDITION_FAILED, declared,
                               "does not exist; omit uid and generation to create it");
      }
      Resource resource = declared;
      resource.set_uid(current == nullptr ? ++last_uid : current->uid());
      BLOCKNAT_RETURN_IF_ERROR(complete_fields(resource, current));
      stage_write(std::move(resource));
    }
    return {};
  }

  PlanStatus stage_deletions(const proto::ApplyRequest& request) {
    for (const auto& reference : request.deletions()) {
      if (reference.kind() != ResourceTraits<Resource>::kKind) {
        continue;
      }
      if (declared_names_.contains(reference.name())) {
        return reject_resource(ApplyError::INVALID, *find(reference.name()),
                               "is both declared and deleted");
      }
      if (const Resource* current = base_.find_by_name(reference.name())) {
        BLOCKNAT_RETURN_IF_ERROR(check_preconditions(reference, *current));
        deletions_[current->name()] = current;
      }
    }
    if (request.prune()) {
      for (const Resource& resource : base_) {
        if (!declared_names_.contains(resource.name())) {
          deletions_[resource.name()] = &resource;
        }
      }
    }
    return check_resource_count();
  }

  void cancel_deletions(auto should_keep) {
    std::erase_if(deletions_, [&](const auto& deletion) { return should_keep(*deletion.second); });
  }

  void append_writes(proto::ResourceChangeSet& change_set) {
    for (auto& [name, resource] : writes_) {
      ResourceTraits<Resource>::select_field(*change_set.add_changes()) = std::move(resource);
    }
  }

  void append_deletions(proto::ResourceChangeSet& change_set) const {
    for (const auto& [name, resource] : deletions_) {
      *change_set.add_changes()->mutable_deletion() = make_reference(*resource);
    }
  }

 private:
  PlanStatus check_resource_count() const {
    const std::size_t count =
        base_.size() - deletions_.size() + std::ranges::count_if(writes_, [](const auto& write) {
          return write.second.generation() == 1;
        });
    if (count > ResourceTraits<Resource>::kMaxCount) {
      return reject_request(ApplyError::INVALID,
                            fmt::format("{} {}s exceed the limit of {}", count,
                                        get_kind_name(ResourceTraits<Resource>::kKind),
                                        ResourceTraits<Resource>::kMaxCount));
    }
    return {};
  }

  const ResourceTable<Resource>& base_;
  boost::unordered_flat_set<std::string_view> declared_names_;
  std::map<std::string, Resource> writes_;
  std::map<std::string, const Resource*> deletions_;
};

}  // namespace blocknat::planning
