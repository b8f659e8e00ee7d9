// Reads of the lease map.

#include <fmt/compile.h>

#include <algorithm>

#include "api/server/page.h"
#include "api/server/routes.h"
#include "api/status/status_encoding.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// Returns null for a deleted resource.
json::value encode_name(const auto* resource) {
  return resource == nullptr ? json::value() : json::value(resource->name());
}

/// A valid name needs no escaping.
void append_name(const auto* resource, fmt::memory_buffer& output) {
  if (resource == nullptr) {
    output.append(std::string_view("null"));
  } else {
    fmt::format_to(fmt::appender(output), FMT_COMPILE("\"{}\""), resource->name());
  }
}

const proto::Vm* find_attached_vm(const ClusterState& state, HostId host_id, VmId vm_id) {
  const ResourceSet& resources = state.get_resources();
  // The first attachment ID of a VM is its UID.
  if (const proto::Vm* vm = resources.get_vms().find_by_uid(vm_id.get_value());
      vm != nullptr && VmId(vm->attachment_id()) == vm_id) {
    return vm;
  }
  for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host_id.get_value())) {
    if (const proto::Vm* vm = resources.get_vms().find_by_uid(vm_uid);
        VmId(vm->attachment_id()) == vm_id) {
      return vm;
    }
  }
  for (const proto::Move* move : state.get_moves().list_host_moves(host_id)) {
    if (VmId(move->source().attachment_id()) == vm_id) {
      return &move->source();
    }
  }
  return nullptr;
}

/// Encodes the leases of one address as JSON text. A full listing has 500,000 leases, so no
/// document is built.
class LeaseEncoder {
 public:
  LeaseEncoder(const ApiContext& context, const AddressBlocks& address)
      : state_(context.control_plane.get_state()),
        resources_(context.get_resources()),
        leases_(context.get_leases()),
        address_(address),
        address_text_(to_string(address.address)),
        gateway_(resources_.get_gateways().find_by_uid(address.gateway_id.get_value())) {}

  /// The result is valid until the next call.
  std::string_view encode_lease(std::size_t block_index) {
    const Block& block = address_.blocks[block_index];
    const std::uint16_t first_port = address_.get_key(block_index).first_port;
    buffer_.clear();
    fmt::format_to(fmt::appender(buffer_),
                   FMT_COMPILE(R"({{"id":{},"address":"{}","first_port":{},"last_port":{},)"
                               R"("state":"{}","gateway":)"),
                   block.lease_id.get_value(), address_text_, first_port,
                   first_port + address_.block_size - 1, to_string(block.state));
    append_name(gateway_, buffer_);
    buffer_.append(std::string_view(R"(,"host":)"));
    append_name(resources_.get_hosts().find_by_uid(block.host_id.get_value()), buffer_);
    buffer_.append(std::string_view(R"(,"vms":[)"));
    std::string_view separator;
    for (const VmId vm_id : leases_.get_owners(block)) {
      buffer_.append(std::exchange(separator, ","));
      append_name(find_attached_vm(state_, block.host_id, vm_id), buffer_);
    }
    buffer_.append(std::string_view("]}"));
    return {buffer_.data(), buffer_.size()};
  }

 private:
  const ClusterState& state_;
  const ResourceSet& resources_;
  const LeaseMap& leases_;
  const AddressBlocks& address_;
  std::string address_text_;
  const proto::Gateway* gateway_;
  fmt::memory_buffer buffer_;
};

std::vector<const AddressBlocks*> select_addresses(const ApiContext& context,
                                                   const Request& request,
                                                   Ipv4Address first_address) {
  const auto* gateway = context.find_filter<proto::Gateway>(request);
  std::optional<Ipv4Address> address_filter;
  if (request.parameters.contains("address")) {
    address_filter = require_valid("address", parse_ipv4_address(request.get_text("address")));
  }
  std::vector<const AddressBlocks*> selected;
  for (const auto& [address, blocks] : context.get_leases().get_addresses()) {
    if (address >= first_address && address_filter.value_or(address) == address &&
        (gateway == nullptr || blocks.gateway_id == GatewayId(gateway->uid()))) {
      selected.push_back(&blocks);
    }
  }
  std::ranges::sort(selected, {}, &AddressBlocks::address);
  return selected;
}

void fill_page(const ApiContext& context, const Request& request, Page& page) {
  const auto* host = context.find_filter<proto::Host>(request);
  const BlockKey previous_key = BlockKey::from_integer(
      request.get_text("page_token").empty() ? 0 : request.get_integer("page_token", 0));
  for (const AddressBlocks* address : select_addresses(context, request, previous_key.address)) {
    LeaseEncoder encoder(context, *address);
    for (std::size_t index = 0; index < address->blocks.size(); ++index) {
      const Block& block = address->blocks[index];
      const BlockKey key = address->get_key(index);
      const bool is_selected = block.state != BlockState::Free && key > previous_key &&
                               (host == nullptr || block.host_id == HostId(host->uid()));
      if (is_selected &&
          !page.add_item(encoder.encode_lease(index), fmt::format_int(key.to_integer()).c_str())) {
        return;
      }
    }
  }
}

void list_leases(const ApiContext& context, const Request& request, const Responder& respond) {
  context.require_caught_up();
  Page page(request);
  fill_page(context, request, page);
  respond(std::move(page).make_response("leases"));
}

void get_lease(const ApiContext& context, const Request& request, const Responder& respond) {
  context.require_caught_up();
  const LeaseId lease_id(require_valid("lease ID", parse_integer(request.name)));
  for (const auto& [address, blocks] : context.get_leases().get_addresses()) {
    const auto block = std::ranges::find(blocks.blocks, lease_id, &Block::lease_id);
    if (lease_id.is_valid() && block != blocks.blocks.end() && block->state != BlockState::Free) {
      respond({.body = std::string(
                   LeaseEncoder(context, blocks).encode_lease(block - blocks.blocks.begin()))});
      return;
    }
  }
  throw ApiError(ErrorCode::NotFound, "lease {} not found", lease_id.get_value());
}

json::object encode_block_map(const ResourceSet& resources, const AddressBlocks& address) {
  json::array states;
  json::array hosts;
  for (const Block& block : address.blocks) {
    states.emplace_back(to_string(block.state));
    hosts.push_back(encode_name(block.state == BlockState::Free ? nullptr
                                                                : resources.get_hosts().find_by_uid(
                                                                      block.host_id.get_value())));
  }
  return {{"address", to_string(address.address)},
          {"first_port", kFirstLeasedPort},
          {"block_size", address.block_size},
          {"blocks", encode_block_counts(count_blocks(address))},
          {"states", std::move(states)},
          {"hosts", std::move(hosts)}};
}

void get_block_map(const ApiContext& context, const Request& request, const Responder& respond) {
  constexpr std::size_t kAddressesPerPage = 8;
  const auto& gateway = context.require_resource<proto::Gateway>(request.name);
  const std::uint64_t previous_address = request.get_integer("page_token", 0);
  Page page(kAddressesPerPage);
  for (const std::uint32_t address : gateway.addresses()) {
    const AddressBlocks* blocks = context.get_leases().find_address(Ipv4Address(address));
    const bool is_selected = address > previous_address && blocks != nullptr &&
                             blocks->gateway_id == GatewayId(gateway.uid());
    if (is_selected && !page.add_item(encode_block_map(context.get_resources(), *blocks),
                                      std::to_string(address))) {
      break;
    }
  }
  respond(std::move(page).make_response("addresses"));
}

}  // namespace

void add_lease_routes(Router& router, ApiContext& context) {
  router.add_route("GET", "/v1/leases", Access::Viewer,
                   std::bind_front(list_leases, std::cref(context)),
                   {"gateway", "host", "address", "limit", "page_token"});
  router.add_route("GET", "/v1/leases/{}", Access::Viewer,
                   std::bind_front(get_lease, std::cref(context)));
  router.add_route("GET", "/v1/gateways/{}/blocks", Access::Viewer,
                   std::bind_front(get_block_map, std::cref(context)), {"page_token"});
}

}  // namespace blocknat::api
