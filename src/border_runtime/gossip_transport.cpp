#include "border_runtime/gossip_transport.h"

#include <algorithm>

#include "base/default_ports.h"

namespace blocknat::border {
namespace {

/// A new connection recovers from a partition faster than TCP's retransmission backoff.
constexpr SessionLimits kLimits{.idle_timeout = 1s};
constexpr Duration kConnectTimeout = 500ms;
constexpr Duration kMaxRetryDelay = 100ms;
constexpr std::size_t kMaxBacklogBytes = std::size_t{1} << 20U;

}  // namespace

Status GossipTransport::start_listening() {
  BLOCKNAT_ASSIGN_OR_RETURN(
      listener,
      SessionListener::listen(
          loop_, tls_,
          {.endpoint = {local_address_, kGossipPort}, .limits = kLimits, .max_session_count = 1024},
          make_handlers()));
  listener_ = std::move(listener);
  return {};
}

void GossipTransport::connect_to_members(const proto::BorderMembership& membership) {
  const std::string& own_name = tls_.get_identity().name;
  std::map<Ipv4Address, std::unique_ptr<SessionClient>> clients;
  for (const proto::Border& member : membership.members()) {
    const Ipv4Address address(member.underlay_address());
    // When both have dialed, the session of the border with the lower name stays.
    if (member.name() == own_name || (member.name() < own_name && has_accepted(member.name()))) {
      continue;
    }
    if (auto existing = clients_.extract(address)) {
      clients.insert(std::move(existing));
      continue;
    }
    clients[address] = SessionClient::start(loop_, tls_,
                                            {.servers = {{address, kGossipPort}},
                                             .source_address = local_address_,
                                             .server_role = Role::Border,
                                             .limits = kLimits,
                                             .connect_timeout = kConnectTimeout,
                                             .max_retry_delay = kMaxRetryDelay},
                                            make_handlers());
  }
  // Destroying a client does not invoke on_close.
  for (const auto& [address, client] : clients_) {
    if (Session* session = client->get_session()) {
      remove_session(*session);
    }
  }
  clients_ = std::move(clients);
}

void GossipTransport::send_message(const std::string& peer_name, std::string_view message) {
  const auto found = sessions_.find(peer_name);
  if (found != sessions_.end() && found->second.back()->get_queued_bytes() < kMaxBacklogBytes) {
    found->second.back()->send(message);
  }
}

SessionHandlers GossipTransport::make_handlers() {
  SessionHandlers handlers;
  handlers.on_open = [this](Session& session) {
    if (session.get_peer().role == Role::Border) {
      sessions_[session.get_peer().name].push_back(&session);
    } else {
      session.close("gossip requires the border role");
    }
  };
  handlers.on_message = [this](Session& session, std::string_view message) {
    if (session.get_peer().role == Role::Border) {
      on_message_(session.get_peer().name, message);
    }
  };
  handlers.on_close = [this](Session& session, std::string_view) { remove_session(session); };
  return handlers;
}

bool GossipTransport::has_accepted(const std::string& peer_name) const {
  const auto found = sessions_.find(peer_name);
  return found != sessions_.end() && std::ranges::any_of(found->second, [this](Session* session) {
           return listener_->find_session(session->get_id()) != nullptr;
         });
}

void GossipTransport::remove_session(Session& session) {
  const auto found = sessions_.find(session.get_peer().name);
  if (found != sessions_.end()) {
    std::erase(found->second, &session);
    if (found->second.empty()) {
      sessions_.erase(found);
    }
  }
}

}  // namespace blocknat::border
