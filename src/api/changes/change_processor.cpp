#include "api/changes/change_processor.h"

#include <algorithm>

#include "api/changes/change_encoding.h"
#include "api/changes/change_impact.h"
#include "api/changes/gateway_warnings.h"
#include "api/changes/move_conditions.h"
#include "api/changes/policy_requirements.h"
#include "api/changes/policy_warnings.h"
#include "api/changes/previous_host_tracker.h"
#include "api/changes/rollout_tracker.h"
#include "api/changes/zone_warnings.h"
#include "api/move_status.h"
#include "api/router.h"
#include "api/status/status_encoding.h"
#include "io/clock.h"
#include "state/features.h"
#include "state/resources/access_scope.h"
#include "state/resources/apply_planner.h"
#include "state/resources/zones.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// Larger bodies are decoded and planned on the worker thread.
constexpr std::size_t kMaxInlineBodyBytes = 64 << 10;
constexpr std::size_t kMaxQueuedManifests = 8;
constexpr std::size_t kMaxOperationCount = 4096;
constexpr int kMaxPreviewCount = 3;
constexpr Duration kMaxWait = 10min;

bool changes_infrastructure(const proto::ApplyRequest& request) {
  const auto is_node = [](const proto::ResourceReference& reference) {
    return reference.kind() != proto::RESOURCE_KIND_VM &&
           reference.kind() != proto::RESOURCE_KIND_GATEWAY &&
           reference.kind() != proto::RESOURCE_KIND_VM_LIMIT;
  };
  return request.prune() || request.has_settings() || !request.borders().empty() ||
         !request.hosts().empty() || !request.border_drains().empty() ||
         std::any_of(request.deletions().begin(), request.deletions().end(), is_node);
}

bool needs_vm_policy(const proto::ApplyRequest& request) {
  return std::ranges::any_of(request.vm_suspensions(), &proto::VmSuspension::suspended) ||
         std::ranges::any_of(request.gateways(), &proto::Gateway::denied_destinations_size) ||
         std::ranges::any_of(request.vms(), &proto::Vm::additional_prefixes_size);
}

std::size_t count_declarations(const proto::ApplyRequest& request) {
  return (request.has_settings() ? 1 : 0) + request.borders_size() + request.hosts_size() +
         request.gateways_size() + request.vms_size() + request.border_drains_size() +
         request.address_drains_size() + request.vm_suspensions_size() +
         request.vm_migrations_size() + request.tenants_size() + request.tenant_suspensions_size() +
         request.vm_limits_size() + request.address_pools_size();
}

/// Such a request cuts no flow, so it needs no preview.
bool only_creates_resources(const ResourceSet& resources, const proto::ApplyRequest& request) {
  const auto are_new = [](const auto& declarations, const auto& table) {
    return std::none_of(declarations.begin(), declarations.end(), [&](const auto& resource) {
      return table.find_by_name(resource.name()) != nullptr;
    });
  };
  return !request.prune() && request.deletions().empty() && request.vm_suspensions().empty() &&
         request.vm_migrations().empty() && request.address_drains().empty() &&
         request.tenant_suspensions().empty() && request.settings().denied_destinations().empty() &&
         are_new(request.hosts(), resources.get_hosts()) &&
         are_new(request.gateways(), resources.get_gateways()) &&
         are_new(request.vms(), resources.get_vms());
}

/// The frequent writes, which create, delete or migrate VMs, need no copy of the resources.
bool may_replace_declarations(const ResourceSet& resources, const proto::ApplyRequest& request) {
  const std::size_t vm_change_count = request.vms_size() + request.vm_migrations_size();
  return count_declarations(request) > vm_change_count ||
         std::ranges::any_of(request.vms(), [&](const proto::Vm& vm) {
           return resources.get_vms().find_by_name(vm.name()) != nullptr;
         });
}

ErrorCode get_error_code(proto::ApplyError::Code code) {
  switch (code) {
    case proto::ApplyError::INVALID:
      return ErrorCode::Invalid;
    case proto::ApplyError::NOT_FOUND:
      return ErrorCode::NotFound;
    case proto::ApplyError::FORBIDDEN:
      return ErrorCode::Forbidden;
    case proto::ApplyError::CONFLICT:
      return ErrorCode::Conflict;
    case proto::ApplyError::PRECONDITION_FAILED:
      return ErrorCode::PreconditionFailed;
    default:
      return ErrorCode::Unavailable;
  }
}

struct ChangeOptions {
  PeerIdentity actor;
  proto::AccessScope scope;
  std::uint64_t enabled_features = 0;
  bool is_dry_run = false;
  bool is_confirmed = false;
  Duration wait{};
  std::uint64_t request_id = 0;
  std::optional<HostMigration> host_migration;
};

struct PreparedChange {
  proto::ApplyRequest request;
  /// The plan against this controller's state. Empty if no preview is needed.
  proto::ResourceChangeSet preview;
  FlowCuts cuts;
  json::object dry_run_result;
  std::optional<RolloutTracker> rollout;
  std::optional<PreviousHostTracker> previous_hosts;
  std::optional<MoveFailureFinder> move_failures;
};
using PreparationResult = tl::expected<PreparedChange, HttpResponse>;

/// Touches no shared state, so it can run on the worker thread.
PreparationResult prepare_change(const ResourceSet& resources,
                                 const MoveConditions& move_conditions,
                                 Result<proto::ApplyRequest> decoded,
                                 const ChangeOptions& options) {
  if (!decoded) {
    return tl::make_unexpected(make_error_response(ErrorCode::Invalid, decoded.error().message));
  }
  if (const auto status =
          check_policy_requirements(*decoded, options.actor.role, options.enabled_features);
      !status) {
    return tl::make_unexpected(make_error_response(status.error()));
  }
  if (options.actor.role != Role::Admin && changes_infrastructure(*decoded)) {
    return tl::make_unexpected(
        make_error_response(ErrorCode::Forbidden,
                            "only the role admin may prune, or change settings, borders or hosts"));
  }
  if (!has_feature(options.enabled_features, Feature::VmPolicy) && needs_vm_policy(*decoded)) {
    return tl::make_unexpected(
        make_error_response(ErrorCode::Conflict,
                            "a suspension, denied_destinations and additional_prefixes need the "
                            "feature vm_policy: upgrade the nodes that `blocknat status` names"));
  }
  if (!has_feature(options.enabled_features, Feature::BandwidthLimits) &&
      std::ranges::any_of(decoded->gateways(), &proto::Gateway::max_kbit_per_second_per_vm)) {
    return tl::make_unexpected(
        make_error_response(ErrorCode::Conflict,
                            "max_bandwidth_per_vm needs the feature bandwidth_limits: upgrade the "
                            "nodes that `blocknat status` names"));
  }
  if (!has_feature(options.enabled_features, Feature::Zones) &&
      !(count_nodes_by_zone(decoded->borders()).empty() &&
        count_nodes_by_zone(decoded->hosts()).empty())) {
    return tl::make_unexpected(make_error_response(
        ErrorCode::Conflict,
        "zone needs the feature zones: upgrade the nodes that `blocknat status` names"));
  }
  if (!has_feature(options.enabled_features, Feature::GuestIds) &&
      std::ranges::any_of(decoded->vms(), [](const auto& vm) { return !vm.guest_id().empty(); })) {
    return tl::make_unexpected(make_error_response(
        ErrorCode::Conflict,
        "guest_id needs the feature guest_ids: upgrade the nodes that `blocknat status` names"));
  }
  PreparedChange change{.request = std::move(*decoded)};
  if (!is_unlimited(options.scope)) {
    *change.request.mutable_scope() = options.scope;
    // The leader repeats this check on its own state.
    if (const auto status = check_request_scope(resources, change.request); !status) {
      return tl::make_unexpected(make_error_response(status.error()));
    }
  }
  // A log entry with a string that is not UTF-8 could not be decoded.
  change.request.set_actor(fmt::format("{}/{}", to_string(options.actor.role),
                                       config::escape_input(options.actor.name)));
  change.request.set_time_unix_ms(get_unix_milliseconds());
  change.request.set_request_id(options.request_id);
  if (options.is_dry_run ||
      (!options.is_confirmed && !only_creates_resources(resources, change.request))) {
    // This controller may lag, so only the leader's verdict can reject a real write.
    if (auto plan = plan_apply(resources, change.request, move_conditions)) {
      change.preview = std::move(*plan);
      change.cuts = find_flow_cuts(resources, change.preview);
    } else if (options.is_dry_run) {
      return tl::make_unexpected(make_error_response(plan.error()));
    }
  }
  if (!options.is_confirmed) {
    // The leader answers STALE_PREVIEW if its plan cuts other flows than the ones counted here.
    change.request.set_expected_cuts_digest(change.cuts.compute_digest());
  }
  if (options.is_dry_run) {
    change.dry_run_result =
        encode_change_set(change.preview, count_declarations(change.request), &resources);
  } else if (options.wait > 0s) {
    change.rollout.emplace(resources, change.request);
    change.previous_hosts.emplace(resources, change.request);
    change.move_failures.emplace(resources, change.request, options.host_migration);
    if (options.host_migration) {
      change.previous_hosts->await_all_moves(options.host_migration->source);
    }
  }
  return change;
}

}  // namespace

class ChangeProcessor::Operation : public std::enable_shared_from_this<Operation> {
 public:
  Operation(ChangeProcessor& processor, ChangeOptions options, Responder respond, Decoder decode,
            std::string body, controller::AbandonmentCheck is_abandoned)
      : processor_(processor),
        context_(processor.context_),
        options_(std::move(options)),
        respond_(std::move(respond)),
        decode_(std::move(decode)),
        body_(std::make_shared<const std::string>(std::move(body))),
        is_abandoned_(std::move(is_abandoned)) {}

  void start_preparation() {
    ++preview_count_;
    if (body_->size() <= kMaxInlineBodyBytes) {
      handle_prepared(prepare_change(context_.get_resources(),
                                     make_move_conditions(context_.control_plane), decode_(*body_),
                                     options_));
      return;
    }
    context_.planning_worker.submit_job(
        [resources = context_.get_resources(), moves = MoveConditionsCopy(context_.control_plane),
         decode = decode_, body = body_, options = options_] {
          return prepare_change(resources, moves.get_conditions(), decode(*body), options);
        },
        bind_stage(&Operation::handle_prepared));
  }

 private:
  /// The returned callback does nothing once the processor has been destroyed.
  template <typename Argument>
  std::function<void(Argument)> bind_stage(void (Operation::*stage)(Argument)) {
    return [weak_self = weak_from_this(), stage](Argument argument) {
      if (const auto self = weak_self.lock()) {
        ((*self).*stage)(std::move(argument));
      }
    };
  }

  void handle_prepared(PreparationResult prepared) {
    if (!prepared) {
      send_response(std::move(prepared.error()));
      return;
    }
    change_ = std::move(*prepared);
    count_affected_flows(context_, change_.cuts, bind_stage(&Operation::handle_flow_impact));
  }

  json::array list_warnings(const proto::ResourceChangeSet& changes) const {
    json::array warnings = list_gateway_warnings(context_.control_plane, changes);
    for (const std::string& warning : list_zone_warnings(context_.control_plane, changes)) {
      warnings.emplace_back(warning);
    }
    for (const std::string& warning : list_policy_warnings(context_.get_resources(), changes)) {
      warnings.emplace_back(warning);
    }
    return warnings;
  }

  void handle_flow_impact(FlowImpact impact) {
    if (options_.is_dry_run) {
      result_ = std::move(change_.dry_run_result);
      result_["affected_flows"] = impact.flow_count;
      json::array warnings = list_warnings(change_.preview);
      warnings.insert(warnings.end(), impact.warnings.begin(), impact.warnings.end());
      result_["warnings"] = std::move(warnings);
      send_response(make_json_response(result_));
    } else if (const auto reason = find_confirmation_reason(change_.cuts, impact.flow_count)) {
      send_response(make_error_response(
          ErrorCode::ConfirmationRequired, *reason + "; repeat it with confirm=true",
          {{"impact", *reason}, {"affected_flows", impact.flow_count}}));
    } else {
      declared_count_ = count_declarations(change_.request);
      if (may_replace_declarations(context_.get_resources(), change_.request)) {
        previous_resources_ = context_.get_resources();
      }
      context_.control_plane.submit_apply(std::move(change_.request),
                                          bind_stage(&Operation::handle_commit), is_abandoned_);
    }
  }

  void handle_commit(controller::CommandOutcome outcome) {
    if (!outcome && outcome.error().code() == proto::ApplyError::STALE_PREVIEW &&
        preview_count_ < kMaxPreviewCount) {
      // The local state now includes the revision at which the leader planned the request.
      start_preparation();
      return;
    }
    if (!outcome) {
      send_response(make_error_response(outcome.error()));
      return;
    }
    revision_ = outcome->revision;
    result_ = encode_change_set(outcome->changes, declared_count_, nullptr);
    result_["revision"] = encode_revision(revision_);
    result_["warnings"] = list_warnings(outcome->changes);
    if (const auto previous = std::exchange(previous_resources_, std::nullopt)) {
      add_committed_fields(outcome->changes, *previous, result_);
    }
    if (change_.rollout) {
      commit_time_ = get_monotonic_time();
      poll_rollout();
    } else {
      send_response(make_json_response(result_));
    }
  }

  std::vector<std::string> poll_pending_nodes() {
    auto names = change_.rollout->poll_pending_nodes(context_.control_plane, revision_);
    for (std::string& name : change_.previous_hosts->poll_pending_hosts(
             context_.control_plane, context_.vm_departures, revision_)) {
      if (names.size() < RolloutTracker::kMaxPendingNodeCount &&
          std::ranges::find(names, name) == names.end()) {
        names.push_back(std::move(name));
      }
    }
    return names;
  }

  void poll_rollout() {
    const auto pending_nodes = poll_pending_nodes();
    const Duration elapsed = get_monotonic_time() - commit_time_;
    if (!pending_nodes.empty() && elapsed < options_.wait && !is_abandoned_()) {
      poll_timer_.set_timeout(std::clamp<Duration>(elapsed / 8, 1ms, 50ms));
      return;
    }
    result_["synchronized"] = pending_nodes.empty();
    result_["pending_nodes"] = json::array(pending_nodes.begin(), pending_nodes.end());
    if (json::array failures =
            change_.move_failures->list_failures(context_.control_plane.get_state());
        !failures.empty()) {
      result_["failed_moves"] = std::move(failures);
    }
    HttpResponse response = make_json_response(result_);
    response.status = pending_nodes.empty() ? 200 : 202;
    send_response(std::move(response));
  }

  void send_response(HttpResponse response) {
    respond_(std::move(response));
    // Deferred destruction: this may be running inside the callback of `poll_timer_`.
    context_.loop.post([self = shared_from_this()] {});
    processor_.operations_.erase(shared_from_this());
  }

  ChangeProcessor& processor_;
  ApiContext& context_;
  ChangeOptions options_;
  Responder respond_;
  Decoder decode_;
  std::shared_ptr<const std::string> body_;
  controller::AbandonmentCheck is_abandoned_;
  int preview_count_ = 0;
  PreparedChange change_;
  std::size_t declared_count_ = 0;
  std::optional<ResourceSet> previous_resources_;
  Revision revision_;
  MonotonicTime commit_time_;
  json::object result_;
  Timer poll_timer_{context_.loop, [this] { poll_rollout(); }};
};

void ChangeProcessor::start_change(Request& request, Decoder decode, const Responder& respond,
                                   std::optional<HostMigration> host_migration) {
  ChangeOptions options{
      .actor = *request.peer,
      .scope = request.scope,
      .enabled_features = context_.control_plane.get_state().get_enabled_features(),
      .is_dry_run = request.get_flag("dry_run"),
      .is_confirmed = request.get_flag("confirm"),
      .wait = request.get_duration("wait", 0s, kMaxWait),
      .request_id = request.id,
      .host_migration = std::move(host_migration)};
  context_.require_caught_up();
  const bool is_worker_full = request.body.size() > kMaxInlineBodyBytes &&
                              context_.planning_worker.get_pending_count() >= kMaxQueuedManifests;
  if (is_worker_full || operations_.size() >= kMaxOperationCount) {
    throw ApiError(ErrorCode::TooManyRequests, "{} changes are in progress; retry later",
                   operations_.size());
  }
  const auto operation =
      std::make_shared<Operation>(*this, std::move(options), respond, std::move(decode),
                                  std::move(request.body), request.is_abandoned);
  operations_.insert(operation);
  operation->start_preparation();
}

HttpResponse make_error_response(const proto::ApplyError& error) {
  json::object details;
  if (error.has_resource()) {
    details["resource"] = json::object{{"kind", get_kind_name(error.resource().kind())},
                                       {"name", error.resource().name()}};
  }
  return make_error_response(get_error_code(error.code()), error.message(), std::move(details));
}

}  // namespace blocknat::api
