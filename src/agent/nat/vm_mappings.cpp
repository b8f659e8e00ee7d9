// The method of Vm that opens the flows of mapped sockets, where flow::open_flow could not.

#include "agent/nat/vm.h"

namespace blocknat::nat {
namespace {

using flow::OpenResult;

/// Opens the flow on the port of the mapping in `context.flow`, whose range may be closed: the
/// mapping keeps it from being released (S6). Returns nothing if the tuple is unusable.
std::optional<OpenResult> try_mapped_port(flow::Context& context, const flow::VmState& state) {
  flow::set_destination(context.flow, context.key);
  // A closed range has no filter, and the full one leads to the exact set of long holds.
  const std::int32_t rating =
      flow::rate_public_key(context, state, {.hold_filter = flow::kFullHoldFilter});
  if (rating > flow::kUnusable) {
    const OpenResult result = flow::take_mapped_port(context, flow::kUnknownPosition, rating);
    return result == OpenResult::NeedsPort ? OpenResult::Contended : result;
  }
  const bool is_claimed =
      context.slot != flow::kNoSlot &&
      flow::load_shared(flow::find_record(context, context.slot)->control).state ==
          FlowState::Claimed;
  return is_claimed ? std::optional(OpenResult::Contended) : std::nullopt;
}

}  // namespace

flow::OpenResult Vm::open_mapped_flow(flow::Context& context, const ParsedPacket& parsed) {
  flow::select_mapping_key(context);
  auto result = static_cast<OpenResult>(flow::refresh_mapping(&context));
  if (result == OpenResult::NeedsPort) {
    result = search_all_ports(context, parsed);
  }
  flow::restore_packet_key(context);
  if (result != OpenResult::Opened) {
    return result;
  }
  const OwnedRange* const range = ports_.find_range(context.flow.lease_id);
  if (!can_serve_mapping(range)) {
    // The next attempt creates another mapping.
    FlowTables::erase_flow(context, context.slot);
    return OpenResult::Contended;
  }
  if (can_open_mapped_flow(*range)) {
    if (const std::optional<OpenResult> mapped_result = try_mapped_port(context, get_state())) {
      return *mapped_result;
    }
  }
  // Only this flow gets another port. A refusal would also keep the socket from an ordinary server.
  context.first_probe = 0;
  result = flow::search_ports(context, flow::SearchStage::PreferredPorts);
  if (result == OpenResult::NeedsPort) {
    result = search_all_ports(context, parsed);
  }
  host_.counters.unmapped_flows += result == OpenResult::Opened;
  return result;
}

}  // namespace blocknat::nat
