#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "state/resources/resource_set.h"

/// Change sets as the API shows them.
namespace blocknat::api {

/// Returns "created", "updated" or "deleted".
std::string_view get_change_action(const proto::ResourceChange& change);

/// Returns the change's `kind`, `name`, `uid`, `generation` and `action`.
boost::json::object encode_change(const proto::ResourceChange& change);

/// Returns the fields of the resource that `version` writes, without `uid` and `generation`, and
/// with those that commands set, such as `drained`.
boost::json::object encode_content(const proto::ResourceChange& version);

/// Returns `from` and `to` of each field in which two versions of a resource differ.
boost::json::object diff_versions(const proto::ResourceChange& previous,
                                  const proto::ResourceChange& current);

/// Returns the resource of `resources` that has the kind and name of `target`, as a change that
/// writes it.
std::optional<proto::ResourceChange> find_version(const ResourceSet& resources,
                                                  const proto::ResourceReference& target);

/// Returns `changes` and the count of each action. With `previous`, the resources before the
/// change, each update lists its `fields`.
boost::json::object encode_change_set(const proto::ResourceChangeSet& change_set,
                                      std::size_t declared_count, const ResourceSet* previous);

/// Adds `fields` to the first 1,000 updates in the `result` of a commit, where `previous` has the
/// version that they replaced. Adds a warning about the others.
void add_committed_fields(const proto::ResourceChangeSet& change_set, const ResourceSet& previous,
                          boost::json::object& result);

}  // namespace blocknat::api
