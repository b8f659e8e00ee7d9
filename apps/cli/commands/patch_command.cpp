// `patch`: changes some keys of one resource.

#include <boost/json/serialize.hpp>

#include "apps/cli/change_request.h"
#include "apps/cli/resource_collections.h"
#include "config/merge_patch.h"
#include "config/yaml_reader.h"

namespace blocknat::cli {
namespace {

struct PatchOptions {
  std::string kind;
  std::string name;
  std::string text;
  std::string path;
};

Result<ChangeRequest> build_patch_request(const PatchOptions& patch) {
  BLOCKNAT_ASSIGN_OR_RETURN(collection, parse_collection(patch.kind));
  if (collection == "leases") {
    return make_error("leases cannot be patched");
  }
  if (patch.name.empty() != (collection == "settings")) {
    return make_error("a patch of {} takes {} name", collection, patch.name.empty() ? "a" : "no");
  }
  if (patch.text.empty() && patch.path.empty()) {
    return make_error("give the keys with --patch or --file");
  }
  BLOCKNAT_ASSIGN_OR_RETURN(document, patch.path.empty() ? config::parse_yaml(patch.text, "--patch")
                                                         : config::read_yaml_file(patch.path));
  BLOCKNAT_ASSIGN_OR_RETURN(body,
                            config::decode_document(*document, [](const config::ConfigNode& root) {
                              if (root.get_entries().empty()) {
                                root.throw_error("the patch is empty");
                              }
                              return config::convert_to_json(root);
                            }));
  return ChangeRequest{.method = "PATCH",
                       .path = make_resource_path(collection, patch.name),
                       .body = boost::json::serialize(body),
                       .prints_all_fields = true};
}

}  // namespace

void add_patch_command(CLI::App& app, const GlobalOptions& options) {
  auto patch = std::make_shared<PatchOptions>();
  CLI::App& command =
      *app.add_subcommand("patch", "Change some keys of a resource, and keep the others");
  command.add_option("kind", patch->kind, "A kind of `get`, except leases")->required();
  command.add_option("name", patch->name, "Resource name; none for settings");
  CLI::Option* text =
      command.add_option("-p,--patch", patch->text, "The keys, in YAML or JSON; null resets one");
  command.add_option("-f,--file", patch->path, "The same in a file, or - for standard input")
      ->type_name("FILE")
      ->excludes(text);
  set_api_action(
      command, options,
      [&options, patch, change = add_change_options(command)](api::ApiClient& client) -> Status {
        BLOCKNAT_ASSIGN_OR_RETURN(request, build_patch_request(*patch));
        return submit_change(client, std::move(request), *change, options);
      });
}

}  // namespace blocknat::cli
