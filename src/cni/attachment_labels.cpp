#include "cni/attachment_labels.h"

#include <openssl/sha.h>

#include <set>

#include "cni/container_link.h"
#include "io/device/guest_label.h"
#include "io/device/virtual_links.h"
#include "io/entropy.h"

namespace blocknat::cni {
namespace {

constexpr std::string_view kGuestIdPrefix = "cni-";
constexpr std::size_t kGuestIdDigitCount = 32;

std::string compute_digest(const std::string& text) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const std::uint8_t*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(16), ""));
}

std::string make_network_prefix(const std::string& network_name) {
  return fmt::format("blocknat-cni.{}.", compute_digest(network_name));
}

std::string make_key_name(const std::string& network_name, const AttachmentKey& key) {
  return make_network_prefix(network_name) +
         compute_digest(fmt::format("{}/{}", key.container_id, key.interface_name));
}

Status remove_names(const Link& link, const std::string& key_name) {
  for (const std::string& label : list_guest_labels(link)) {
    if (label.starts_with(make_guest_label(kGuestIdPrefix))) {
      BLOCKNAT_RETURN_IF_ERROR(unlabel_veth(link, label));
    }
  }
  return delete_alternative_name(link.index, key_name);
}

Status unlabel_device(const std::string& key_name) {
  BLOCKNAT_ASSIGN_OR_RETURN(link, find_link(key_name));
  if (const Status status = link ? remove_names(*link, key_name) : Status(); !status) {
    // The kernel deletes a namespace's devices some time after its last process has ended.
    BLOCKNAT_ASSIGN_OR_RETURN(remaining_link, find_link(key_name));
    return remaining_link ? status : Status();
  }
  return {};
}

}  // namespace

std::string generate_guest_id() {
  return fmt::format("{}{:016x}{:016x}", kGuestIdPrefix, generate_nonce(), generate_nonce());
}

bool is_generated_guest_id(std::string_view guest_id) {
  return guest_id.starts_with(kGuestIdPrefix) &&
         guest_id.size() == kGuestIdPrefix.size() + kGuestIdDigitCount;
}

Status label_attachment(const std::string& network_name, const AttachmentKey& key,
                        const std::string& guest_id, const Link& host_end) {
  const std::string key_name = make_key_name(network_name, key);
  if (!list_guest_labels(host_end).empty() && find_guest_id(network_name, key, host_end).empty()) {
    return make_error("the host's {} already belongs to another guest", host_end.name);
  }
  BLOCKNAT_RETURN_IF_ERROR(unlabel_device(key_name));
  BLOCKNAT_RETURN_IF_ERROR(add_alternative_name(host_end.index, key_name));
  return add_alternative_name(host_end.index, make_guest_label(guest_id));
}

std::string find_guest_id(const std::string& network_name, const AttachmentKey& key,
                          const Link& host_end) {
  const std::vector<std::string> labels = list_guest_labels(host_end);
  const std::string guest_id =
      labels.size() == 1 ? labels.front().substr(make_guest_label("").size()) : "";
  const bool has_key =
      std::ranges::count(host_end.alternative_names, make_key_name(network_name, key)) != 0;
  return has_key && is_generated_guest_id(guest_id) ? guest_id : "";
}

Status unlabel_attachment(const std::string& network_name, const AttachmentKey& key) {
  return unlabel_device(make_key_name(network_name, key));
}

Status unlabel_other_attachments(const std::string& network_name,
                                 std::span<const AttachmentKey> valid_keys) {
  std::set<std::string> valid_names;
  for (const AttachmentKey& key : valid_keys) {
    valid_names.insert(make_key_name(network_name, key));
  }
  const std::string prefix = make_network_prefix(network_name);
  BLOCKNAT_ASSIGN_OR_RETURN(links, LinkTable::query());
  Status status;
  for (const auto& [index, link] : links.get_links()) {
    for (const std::string& name : link.alternative_names) {
      if (name.starts_with(prefix) && !valid_names.contains(name)) {
        const Status device_status = unlabel_device(name);
        status = status ? device_status : status;
      }
    }
  }
  return status;
}

}  // namespace blocknat::cni
