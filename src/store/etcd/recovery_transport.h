#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "io/session/session.h"
#include "protocol/store.pb.h"
#include "store/etcd/store_options.h"

namespace blocknat::store {

/// Carries RecoveryStatus messages between controllers. Each pair has a session in each direction
/// and uses both, so that a starting controller hears its peers without their reconnect delay.
class RecoveryTransport {
 public:
  using StatusHandler =
      std::function<void(const std::string& peer_name, const proto::RecoveryStatus&)>;
  /// Called when the last session with a controller has closed.
  using DisconnectHandler = std::function<void(const std::string& peer_name)>;

  static Result<std::unique_ptr<RecoveryTransport>> start(EventLoop& loop, const TlsContext& tls,
                                                          const StoreOptions& options,
                                                          const StatusHandler& on_status,
                                                          const DisconnectHandler& on_disconnect);

  void broadcast_status(const proto::RecoveryStatus& status);

 private:
  std::string encoded_status_;
  std::vector<Session*> sessions_;
  std::unique_ptr<SessionListener> listener_;
  std::vector<std::unique_ptr<SessionClient>> clients_;
};

}  // namespace blocknat::store
