#include "apps/cli/command.h"

#include "apps/cli/result_printer.h"
#include "install/client_renewal.h"

namespace blocknat::cli {
namespace {

void print_warning(const std::string& reason) {
  fmt::print(stderr, "warning: {}\n", reason);
}

Result<api::ApiClient> create_context_client(const api::ClientContext& context) {
  return api::ApiClient::create(context, {.report_stale_response = print_warning});
}

}  // namespace

Result<api::ClientContext> resolve_context(const GlobalOptions& options) {
  api::ClientContext context;
  if (options.servers.empty() || options.credentials_directory.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(path, options.context_file.empty()
                                        ? api::find_context_file()
                                        : Result<std::filesystem::path>(options.context_file));
    BLOCKNAT_ASSIGN_OR_RETURN(file_context, api::read_unresolved_context(path));
    context = file_context;
  }
  if (!options.credentials_directory.empty()) {
    context.credentials_directory = options.credentials_directory;
  }
  if (!options.servers.empty()) {
    context.server_names = options.servers;
  }
  BLOCKNAT_RETURN_IF_ERROR(api::resolve_servers(context));
  std::ranges::for_each(context.warnings, print_warning);
  return context;
}

Result<api::ApiClient> create_client(const GlobalOptions& options) {
  return resolve_context(options).and_then(create_context_client);
}

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const Status status = action(); !status) {
      std::fflush(stdout);
      fmt::print(stderr, "error: {}\n", status.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

void set_api_action(CLI::App& command, const GlobalOptions& options,
                    std::function<Status(api::ApiClient&)> action) {
  set_action(command, [&options, action = std::move(action)]() -> Status {
    BLOCKNAT_ASSIGN_OR_RETURN(context, resolve_context(options));
    BLOCKNAT_ASSIGN_OR_RETURN(client, create_context_client(context));
    BLOCKNAT_RETURN_IF_ERROR(action(client));
    if (const Status status =
            install::maintain_client_certificate(client, context.credentials_directory);
        !status) {
      print_warning(status.error().message);
    }
    return {};
  });
}

void set_query_action(CLI::App& command, const GlobalOptions& options,
                      std::shared_ptr<const Query> query,
                      std::function<void(const boost::json::value&)> print_text) {
  set_api_action(
      command, options,
      [&options, query = std::move(query),
       print_text = std::move(print_text)](api::ApiClient& client) -> Status {
        const std::string path =
            fmt::format(fmt::runtime(query->path), api::encode_url_component(query->name));
        BLOCKNAT_ASSIGN_OR_RETURN(result, client.get(api::make_target(path, query->parameters)));
        print_response(options, result, print_text);
        return {};
      });
}

}  // namespace blocknat::cli
