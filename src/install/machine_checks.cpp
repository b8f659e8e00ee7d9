#include "install/machine_checks.h"

#include "io/device/underlay_links.h"
#include "io/file.h"
#include "io/socket.h"
#include "protocol/tunnel_header.h"

namespace blocknat::install {

Result<std::string> check_underlay_mtu(Ipv4Address address, unsigned vm_mtu) {
  BLOCKNAT_ASSIGN_OR_RETURN(mtu, query_underlay_mtu(address));
  const unsigned required_mtu = vm_mtu + tunnel::kEncapsulationOverhead;
  if (mtu < required_mtu) {
    return make_error(
        "the underlay has MTU {}; below {}, VM packets of {} bytes need path MTU discovery", mtu,
        required_mtu, vm_mtu);
  }
  return std::to_string(mtu);
}

Result<std::string> check_disk_space(const std::filesystem::path& data_directory) {
  constexpr std::uintmax_t kMinAvailableMebibytes = 1024;
  std::error_code error;
  const auto available_mebibytes = std::filesystem::space(data_directory, error).available >> 20;
  if (error) {
    return make_error("cannot stat data directory {:?}: {}", data_directory.native(),
                      error.message());
  }
  if (available_mebibytes < kMinAvailableMebibytes) {
    return make_error("only {} MiB are available for {}", available_mebibytes,
                      data_directory.native());
  }
  return fmt::format("{} MiB available", available_mebibytes);
}

Result<std::string> check_tun_device() {
  if (::access("/dev/net/tun", F_OK) != 0) {
    return make_error("/dev/net/tun is missing; run `modprobe tun`");
  }
  return "/dev/net/tun";
}

Result<std::string> check_ip_forwarding() {
  BLOCKNAT_ASSIGN_OR_RETURN(setting, read_file("/proc/sys/net/ipv4/ip_forward"));
  if (!setting.starts_with('1')) {
    return make_error("disabled; set net.ipv4.ip_forward = 1");
  }
  return "enabled";
}

Result<std::string> check_tcp_port(Endpoint endpoint) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval timeout{.tv_sec = 1};
  set_socket_option(socket.get(), SOL_SOCKET, SO_SNDTIMEO, timeout);
  const sockaddr_in address = to_socket_address(endpoint);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    errno = errno == EINPROGRESS ? ETIMEDOUT : errno;
    return make_system_error("cannot connect to {}", to_string(endpoint));
  }
  return "open";
}

}  // namespace blocknat::install
