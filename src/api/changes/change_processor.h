#pragma once

#include <functional>
#include <memory>
#include <set>

#include "api/api_context.h"
#include "api/move_status.h"

namespace blocknat::api {

/// Runs each write through its stages: decode, authorize, preview, commit and wait.
class ChangeProcessor {
 public:
  /// Builds the change from the request body. It may run on another thread.
  using Decoder = std::function<Result<proto::ApplyRequest>(std::string_view body)>;

  explicit ChangeProcessor(ApiContext& context) : context_(context) {}

  /// Honours the request's `dry_run`, `confirm` and `wait` parameters. May throw ApiError.
  void start_change(Request& request, Decoder decode, const Responder& respond,
                    std::optional<HostMigration> host_migration = {});

 private:
  class Operation;

  ApiContext& context_;
  std::set<std::shared_ptr<Operation>> operations_;
};

HttpResponse make_error_response(const proto::ApplyError& error);

}  // namespace blocknat::api
