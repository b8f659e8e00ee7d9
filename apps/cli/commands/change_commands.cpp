// `apply`, `delete`, `changes` and `rollback`.

#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>

#include "apps/cli/change_request.h"
#include "apps/cli/output.h"
#include "apps/cli/resource_collections.h"
#include "config/manifest.h"
#include "config/yaml_reader.h"
#include "state/resources/resource_kind.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

ChangeRequest make_apply_request(const proto::ApplyRequest& manifest) {
  return {.path = "/v1/apply", .body = json::serialize(config::encode_manifest(manifest))};
}

std::string locate_declaration(const std::string& path, const config::ConfigNode& root,
                               const json::value& error) {
  const auto kind = config::parse_kind(format_field(error, "/resource/kind"));
  const config::ConfigNode* declaration =
      kind ? config::find_declaration(root,
                                      make_reference(*kind, format_field(error, "/resource/name")))
           : nullptr;
  return declaration == nullptr ? path : fmt::format("{}:{}", path, declaration->get_line());
}

void add_apply_command(CLI::App& app, const GlobalOptions& options) {
  struct ApplyOptions {
    std::string path;
    bool prune = false;
    std::string tenant;
  };
  auto apply = std::make_shared<ApplyOptions>();
  CLI::App& command =
      *app.add_subcommand("apply", "Create or update the resources of a manifest, all or nothing");
  command.add_option("-f,--file", apply->path, "YAML or JSON manifest, or - for standard input")
      ->type_name("FILE")
      ->required();
  CLI::Option* prune = command.add_flag("--prune", apply->prune,
                                        "Delete every resource that the manifest does not declare");
  command.add_option("--tenant", apply->tenant, "Prune only this tenant's gateways and VMs")
      ->needs(prune);
  set_api_action(
      command, options,
      [&options, apply, change = add_change_options(command)](api::ApiClient& client) -> Status {
        BLOCKNAT_ASSIGN_OR_RETURN(document, config::read_yaml_file(apply->path));
        BLOCKNAT_ASSIGN_OR_RETURN(manifest,
                                  config::decode_document(*document, config::decode_manifest));
        ChangeRequest request = make_apply_request(manifest);
        request.parameters["prune"] = apply->prune ? "true" : "";
        request.parameters["tenant"] = apply->tenant;
        request.declared_keys.emplace(*document);
        request.locate_error =
            std::bind_front(locate_declaration, apply->path, std::cref(*document));
        return submit_change(client, std::move(request), *change, options);
      });
}

struct DeleteOptions {
  std::string kind;
  std::vector<std::string> names;
  std::uint64_t uid = 0;
  std::uint64_t generation = 0;
  bool ignore_not_found = false;
};

Result<ChangeRequest> build_delete_request(api::ApiClient& client, const DeleteOptions& deletion) {
  BLOCKNAT_ASSIGN_OR_RETURN(collection, parse_collection(deletion.kind));
  const auto kind = config::parse_kind(collection);
  if (!kind) {
    return make_error(
        "leases cannot be deleted: a host releases idle blocks by itself, and `blocknat address "
        "drain` frees an address");
  }
  proto::ApplyRequest manifest;
  for (const std::string& name : deletion.names) {
    if (!deletion.ignore_not_found) {
      BLOCKNAT_RETURN_IF_ERROR(client.get(make_resource_path(collection, name)));
    }
    proto::ResourceReference& reference = *manifest.add_deletions() = make_reference(*kind, name);
    reference.set_uid(deletion.uid);
    reference.set_generation(deletion.generation);
  }
  return make_apply_request(manifest);
}

void add_delete_command(CLI::App& app, const GlobalOptions& options) {
  auto deletion = std::make_shared<DeleteOptions>();
  CLI::App& command = *app.add_subcommand("delete", "Delete resources, all or nothing");
  command.add_option("kind", deletion->kind, "A kind of `get`, except leases and settings")
      ->required();
  command.add_option("name", deletion->names, "Resource names")->required();
  command.add_option("--uid", deletion->uid, "Fail unless the resource has this UID")
      ->check(CLI::PositiveNumber.description(""));
  command
      .add_option("--generation", deletion->generation,
                  "Fail unless the resource has this generation")
      ->check(CLI::PositiveNumber.description(""));
  command.add_flag("--ignore-not-found", deletion->ignore_not_found,
                   "Succeed if a resource does not exist");
  set_api_action(
      command, options,
      [&options, deletion, change = add_change_options(command)](api::ApiClient& client) -> Status {
        BLOCKNAT_ASSIGN_OR_RETURN(request, build_delete_request(client, *deletion));
        return submit_change(client, std::move(request), *change, options);
      });
}

/// Returns the changed fields of an update, or all fields of a created or deleted resource.
std::string describe_values(const json::object& change) {
  std::vector<std::string> descriptions;
  if (const json::value* fields = change.if_contains("fields")) {
    for (const auto& field : fields->as_object()) {
      descriptions.push_back(fmt::format("{}: {} -> {}", field.key_c_str(),
                                         format_field(field.value(), "/from"),
                                         format_field(field.value(), "/to")));
    }
  } else if (const json::value* content =
                 change.if_contains(change.contains("new") ? "new" : "old")) {
    for (const auto& field : content->as_object()) {
      if (field.key() != "kind" && field.key() != "name") {
        descriptions.push_back(
            fmt::format("{}: {}", field.key_c_str(), format_field(field.value(), "")));
      }
    }
  }
  return fmt::format("{}", fmt::join(descriptions, "; "));
}

void print_change_history(json::value result) {
  for (json::value& change : result.at("changes").as_array()) {
    change.as_object()["values"] = describe_values(change.as_object());
  }
  print_table(result.at("changes"), {{"TIME", "/time"},
                                     {"ID", "/id"},
                                     {"ACTOR", "/actor"},
                                     {"ACTION", "/action"},
                                     {"KIND", "/kind"},
                                     {"NAME", "/name"},
                                     {"VALUES", "/values"}});
}

void add_changes_command(CLI::App& app, const GlobalOptions& options) {
  auto query = std::make_shared<Query>(Query{.path = "/v1/changes"});
  CLI::App& command =
      *app.add_subcommand("changes", "Show who changed which resource, newest first");
  command.add_option("--name", query->parameters["name"],
                     "Only changes of resources with this name");
  command.add_option("--actor", query->parameters["actor"], "Only changes by this actor");
  command.add_option("--until", query->parameters["until"], "Only changes up to this time")
      ->type_name("TIME");
  command
      .add_option("--limit", query->parameters["limit"], "Maximum number of changes (default: 100)")
      ->type_name("COUNT");
  set_query_action(command, options, query, print_change_history);
}

void add_rollback_command(CLI::App& app, const GlobalOptions& options) {
  auto query = std::make_shared<Query>();
  CLI::App& command = *app.add_subcommand("rollback", "Undo one change, all or nothing");
  command.add_option("id", query->name, "The ID that `blocknat changes` shows")->required();
  command
      .add_option("--until", query->parameters["until"], "Search the history from this time back")
      ->type_name("TIME");
  set_api_action(command, options,
                 [&options, query, change = add_change_options(command)](api::ApiClient& client) {
                   const std::string path =
                       make_resource_path("changes", query->name) + "/rollback";
                   return submit_change(client, {.path = path, .parameters = query->parameters},
                                        *change, options);
                 });
}

}  // namespace

void add_change_commands(CLI::App& app, const GlobalOptions& options) {
  add_apply_command(app, options);
  add_delete_command(app, options);
  add_changes_command(app, options);
  add_rollback_command(app, options);
}

}  // namespace blocknat::cli
