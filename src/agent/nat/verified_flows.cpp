#include "agent/nat/verified_flows.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "agent/flow/destination_rules.h"

namespace blocknat::nat {
namespace {

constexpr flow::Direction kInbound = flow::Direction::Inbound;
constexpr flow::Direction kOutbound = flow::Direction::Outbound;
constexpr std::int32_t kRequestTimeoutMs = 30'000;
/// For one VM.
constexpr std::size_t kMaxTupleCount = 4096;
constexpr std::size_t kMaxRequestsPerTuple = 128;
constexpr std::uint32_t kMaxProbeCount = 128;
/// A larger table would take too long to search for a predecessor's pings.
constexpr std::uint32_t kMaxRestoredBucketCount = 16384;

/// The last request of a ping, in the words of its Held record that TCP would use.
struct SavedEcho {
  std::uint32_t digest_words[2];
  std::uint32_t time_ms;
  std::uint32_t private_address;
  std::uint16_t private_port;
  std::uint16_t guest_tag;
};
static_assert(sizeof(SavedEcho) == (flow::kStartTimeWord - flow::kFirstQueryWord) * 4);

/// Never 0. Unlike an epoch, it does not recur within a request's timeout.
std::uint16_t get_guest_tag(const flow::VmState& state) {
  return static_cast<std::uint16_t>(state.guest_generation | 0x8000);
}

void* find_saved_echo(flow::Flow& record) {
  return &flow::view_tracked_words(record).values[flow::kFirstQueryWord];
}

}  // namespace

flow::OpenResult VerifiedFlows::record_request(flow::Context& context, std::uint64_t digest) {
  const flow::VmState& state = tables_.get_state();
  Tuple* tuple = continue_flow(context);
  if (tuple == nullptr) {
    if (flow::load_shared(state.live_count) + live_count_ >= state.max_live_count) {
      context.refusal_reason = state.flow_limit_reason;
      return flow::OpenResult::Refused;
    }
    tuple = claim_tuple(context);
    if (tuple == nullptr) {
      return flow::OpenResult::NeedsPort;
    }
    start_flow(*tuple, context);
  }
  add_request(*tuple, context, digest);
  return flow::OpenResult::Opened;
}

bool VerifiedFlows::continue_echo(flow::Context& context, std::uint64_t digest) {
  Tuple* const tuple = continue_flow(context);
  if (tuple != nullptr) {
    add_request(*tuple, context, digest);
  }
  return tuple != nullptr;
}

void VerifiedFlows::add_request(Tuple& tuple, flow::Context& context, std::uint64_t digest) {
  std::erase_if(tuple.requests, [&](const Request& request) {
    return has_expired(context.key.protocol, request.time_ms);
  });
  if (tuple.requests.size() == kMaxRequestsPerTuple) {
    tuple.requests.erase(tuple.requests.begin());
  }
  tuple.requests.push_back(
      {digest, context.get_time_ms(), context.key.local_address, context.key.local_port});
  tuple.flow.control.time_ms = context.get_time_ms();
  set_state(tuple, FlowState::Opening);
  context.flow = tuple.flow;
  if (tuple.flow.protocol == IpProtocol::Icmp) {
    save_echo(tuple);
  }
}

void VerifiedFlows::save_echo(const Tuple& tuple) const {
  flow::Context context = tables_.make_context();
  context.key = tuple.flow.get_key(kInbound);
  const Request& request = tuple.requests.back();
  SavedEcho echo{{},
                 request.time_ms,
                 request.private_address,
                 request.private_port,
                 get_guest_tag(tables_.get_state())};
  std::memcpy(echo.digest_words, &request.digest, sizeof request.digest);
  if (flow::find_flow<kInbound>(context, tables_.get_state())) {
    std::memcpy(find_saved_echo(*flow::find_record(context, context.slot)), &echo, sizeof echo);
  }
}

void VerifiedFlows::restore_echoes() {
  if (!std::exchange(may_have_saved_echoes_, false) ||
      tables_.get_total_bucket_count() > kMaxRestoredBucketCount) {
    return;
  }
  for (const std::uint32_t table : {0U, 1U}) {
    for (const flow::Bucket& bucket : tables_.get_buckets(table)) {
      visit_used_records(bucket, [&](std::uint32_t index) {
        if (bucket.flows[index].protocol == IpProtocol::Icmp) {
          restore_echo(bucket.flows[index]);
        }
      });
    }
  }
}

void VerifiedFlows::restore_echo(flow::Flow record) {
  SavedEcho echo{};
  std::memcpy(&echo, find_saved_echo(record), sizeof echo);
  const flow::Control control = record.control;
  if ((control.state != FlowState::Held && control.state != FlowState::Foreign) ||
      (control.flags & flow::kHasVerifiedEcho) == 0 ||
      control.guest_epoch != tables_.get_state().guest_epoch ||
      echo.guest_tag != get_guest_tag(tables_.get_state()) ||
      has_expired(IpProtocol::Icmp, echo.time_ms) || tuples_.size() == kMaxTupleCount ||
      tuples_.contains(record.get_key(kInbound))) {
    return;
  }
  Tuple& tuple = tuples_[record.get_key(kInbound)];
  tuple.flow = {.control = {.time_ms = echo.time_ms},
                .lease_id = record.lease_id,
                .private_address = echo.private_address,
                .private_port = echo.private_port};
  flow::set_public_key(tuple.flow, record.get_key(kInbound));
  tuple.requests.push_back({0, echo.time_ms, echo.private_address, echo.private_port});
  std::memcpy(&tuple.requests.back().digest, echo.digest_words, sizeof echo.digest_words);
  // Of two tuples that one socket has had, the later one continues.
  Tuple*& current = flows_[tuple.flow.get_key(kOutbound)];
  if (current == nullptr || current->flow.control.get_age_ms(echo.time_ms) > 0) {
    if (current != nullptr) {
      set_state(*current, FlowState::Free);
    }
    current = &tuple;
    set_state(tuple, FlowState::Opening);
  }
}

VerifiedFlows::Tuple* VerifiedFlows::continue_flow(flow::Context& context) {
  const auto entry = flows_.find(context.key);
  if (entry == flows_.end()) {
    return nullptr;
  }
  Tuple& tuple = *entry->second;
  flow::Context held = context;
  held.key = tuple.flow.get_key(kInbound);
  const OwnedRange* const range = ports_.find_range(tuple.flow.lease_id);
  // A ping keeps its tuple as any flow does: in a closed range too, and despite stray packets.
  const bool is_echo = !context.key.is_dns();
  if (range != nullptr &&
      (is_echo ? range->lease->config.state != LeaseState::Withdrawn : range->is_open) &&
      flow::find_flow<kInbound>(held, tables_.get_state()) &&
      held.flow.lease_id == tuple.flow.lease_id && hold_tuple(held, is_echo)) {
    return &tuple;
  }
  end_flow(tuple, FlowEvent::Closed);
  return nullptr;
}

VerifiedFlows::Tuple* VerifiedFlows::claim_tuple(flow::Context& context) {
  const flow::VmState& state = tables_.get_state();
  const std::uint32_t first_position = flow::get_port_count(state, IpProtocol::Udp);
  const std::uint32_t port_count = std::min(
      flow::get_port_count(state, IpProtocol::Tcp) - first_position, flow::kMinDatagramWindowSize);
  if (port_count == 0 || !make_room()) {
    return nullptr;
  }
  for (std::uint32_t probe = 0; probe < std::min(port_count, kMaxProbeCount); ++probe) {
    const std::uint32_t position = first_position + (context.random_bits + probe) % port_count;
    if (flow::probe_port(&context, position, 0) == flow::kUnusable) {
      continue;
    }
    const flow::Key key = context.flow.get_key(kInbound);
    const auto entry = tuples_.find(key);
    if ((entry == tuples_.end() || !flow::is_live(entry->second.flow.control.state)) &&
        hold_tuple(context, false)) {
      return &tuples_[key];
    }
  }
  return nullptr;
}

bool VerifiedFlows::hold_tuple(flow::Context& context, bool may_be_foreign) const {
  const flow::VmState& state = tables_.get_state();
  const bool has_record = context.slot != flow::kNoSlot;
  flow::Control control = has_record ? context.flow.control
                                     : flow::Control{.time_ms = context.get_time_ms(),
                                                     .state = FlowState::Held,
                                                     .guest_epoch = state.guest_epoch};
  if ((control.state != FlowState::Held &&
       !(may_be_foreign && control.state == FlowState::Foreign)) ||
      control.guest_epoch != state.guest_epoch) {
    return false;
  }
  control.flags |= context.key.is_dns() ? 0 : flow::kHasVerifiedEcho;
  flow::restart_datagram_hold(context, state, control);
  if (has_record) {
    return flow::commit_control(context, *flow::find_record(context, context.slot), control);
  }
  context.flow.private_address = 0;
  tables_.get_view().listener->handle_signal();
  return FlowTables::insert_flow(context, control) != flow::kNoSlot;
}

bool VerifiedFlows::make_room() {
  if (tuples_.size() == kMaxTupleCount && std::cmp_less(live_count_, kMaxTupleCount * 7 / 8)) {
    for (auto& [key, tuple] : tuples_) {
      if (!flow::is_live(tuple.flow.control.state)) {
        end_flow(tuple, FlowEvent::Closed);
      }
    }
    std::erase_if(tuples_, [](const auto& entry) {
      return entry.second.flow.control.state == FlowState::Free;
    });
  }
  return tuples_.size() < kMaxTupleCount;
}

void VerifiedFlows::start_flow(Tuple& tuple, const flow::Context& context) {
  end_flow(tuple, FlowEvent::Closed);
  tuple.flow = {.control = {.time_ms = context.get_time_ms()},
                .lease_id = context.flow.lease_id,
                .private_address = context.key.local_address,
                .private_port = context.key.local_port};
  flow::set_public_key(tuple.flow, context.flow.get_key(kInbound));
  set_state(tuple, FlowState::Opening);
  flows_[context.key] = &tuple;
  flow::VmState& state = tables_.get_state();
  flow::add_shared(state.created_count, 1);
  flow::consume_rate_token(state, context.time_ns);
  if (state.has_flow_log) {
    tables_.get_view().listener->handle_flow_event(FlowEvent::Created, tuple.flow);
  }
}

void VerifiedFlows::end_flow(Tuple& tuple, FlowEvent event) {
  if (tuple.flow.control.state == FlowState::Free) {
    return;
  }
  if (tables_.get_state().has_flow_log) {
    tables_.get_view().listener->handle_flow_event(event, tuple.flow);
  }
  flows_.erase(tuple.flow.get_key(kOutbound));
  set_state(tuple, FlowState::Free);
}

void VerifiedFlows::set_state(Tuple& tuple, FlowState state) {
  live_count_ += int{flow::is_live(state)} - int{flow::is_live(tuple.flow.control.state)};
  tuple.flow.control.state = state;
}

bool VerifiedFlows::record_reply(flow::Context& context, std::uint64_t digest) {
  if (context.key.protocol == IpProtocol::Icmp) {
    restore_echoes();
  }
  const auto entry = tuples_.find(context.key);
  const OwnedRange* const range = ports_.find_range(context.lease_id);
  if (entry == tuples_.end() || entry->second.flow.lease_id != context.lease_id ||
      range == nullptr || range->lease->config.state == LeaseState::Withdrawn) {
    return false;
  }
  Tuple& tuple = entry->second;
  // The oldest request without a reply, or else the last one.
  Request* request = nullptr;
  for (Request& other : tuple.requests) {
    if (other.digest == digest && !has_expired(context.key.protocol, other.time_ms) &&
        (request == nullptr || request->is_answered)) {
      request = &other;
    }
  }
  if (request == nullptr || !flow::owns_address(tables_.get_state(), request->private_address)) {
    return false;
  }
  if (std::exchange(request->is_answered, true)) {
    // A peer that repeats its reply is streaming. Only a tuple that a VM has heard gets a long
    // hold.
    flow::store_shared(flow::find_record(context, context.slot)->private_address,
                       request->private_address);
  }
  if (context.key.is_dns() && flow::is_live(tuple.flow.control.state) &&
      std::ranges::all_of(tuple.requests, &Request::is_answered)) {
    set_state(tuple, FlowState::Answered);
  }
  context.flow.private_address = request->private_address;
  context.flow.private_port = request->private_port;
  return true;
}

void VerifiedFlows::record_unsolicited_packet(flow::Context& context) const {
  const OwnedRange* const range = ports_.find_range(context.lease_id);
  if (context.key.protocol == IpProtocol::Tcp || range == nullptr ||
      !range->lease->is_in_probation()) {
    return;
  }
  while (flow::find_flow<kInbound>(context, tables_.get_state()) &&
         context.flow.control.state == FlowState::Held) {
    flow::Control control = context.flow.control;
    control.state = FlowState::Foreign;
    flow::commit_control(context, *flow::find_record(context, context.slot), control);
  }
}

bool VerifiedFlows::has_expired(IpProtocol protocol, std::uint32_t request_time_ms) const {
  const auto current_ms = static_cast<std::uint32_t>(host_.get_time_ns() / 1'000'000);
  return static_cast<std::int32_t>(current_ms - request_time_ms) >
         std::min(kRequestTimeoutMs,
                  tables_.get_state().timeouts.get_idle_timeout_ms(protocol, FlowState::Opening));
}

void VerifiedFlows::end_expired_flows() {
  for (auto entry = tuples_.begin(); entry != tuples_.end();) {
    if (has_expired(entry->first.protocol, entry->second.flow.control.time_ms)) {
      end_flow(entry->second, FlowEvent::IdleTimeout);
      entry = tuples_.erase(entry);
    } else {
      ++entry;
    }
  }
}

void VerifiedFlows::end_denied_flows() {
  for (auto& [key, tuple] : tuples_) {
    if (flow::is_flow_denied(tables_.get_state(), tuple.flow)) {
      end_flow(tuple, FlowEvent::Denied);
      tuple.requests.clear();
    }
  }
}

void VerifiedFlows::end_all_flows(FlowEvent event) {
  for (auto& [key, tuple] : tuples_) {
    end_flow(tuple, event);
  }
  tuples_.clear();
  may_have_saved_echoes_ = false;
}

bool VerifiedFlows::visit_flows(const std::function<bool(const flow::Flow&)>& visit) const {
  return std::ranges::all_of(flows_, [&](const auto& entry) { return visit(entry.second->flow); });
}

}  // namespace blocknat::nat
