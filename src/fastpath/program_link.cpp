#include "fastpath/program_link.h"

#include <bpf/bpf.h>
#include <linux/if_link.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <sstream>
#include <thread>

#include "base/time.h"
#include "fastpath/bpf/index_dispatch.h"
#include "fastpath/bpf_object.h"
#include "fastpath/clsact_filter.h"
#include "fastpath/routes.h"

namespace blocknat::fastpath {
namespace {

alignas(8) constexpr std::uint8_t kIndexDispatchFile[] = {
#include "index_dispatch_program.o.inc"
};

constexpr std::string_view kTcxPrefix = "tcx";
constexpr std::string_view kClsactPrefix = "clsact";

/// The pin of a link, which does nothing without a directory.
struct LinkPin {
  FileDescriptor find_object() const {
    return directory ? directory->find_object(name) : FileDescriptor();
  }
  Status pin_object(int descriptor) const {
    return directory ? directory->pin_object(descriptor, name) : Status();
  }
  void unpin_object() const {
    if (directory) {
      directory->unpin_object(name);
    }
  }

  std::optional<PinDirectory> directory;
  std::string name;
};

std::uint32_t query_program_id(const FileDescriptor& link) {
  bpf_link_info info;
  std::memset(&info, 0, sizeof info);  // The kernel reads pointers from every member of the union.
  std::uint32_t size = sizeof info;
  return link.is_valid() && bpf_obj_get_info_by_fd(link.get(), &info, &size) == 0 ? info.prog_id
                                                                                  : 0;
}

/// Returns true if the interface that now has the target's index lacks the program of `link`. A tcx
/// link follows its interface to another namespace.
bool is_on_other_interface(const FileDescriptor& link, const LinkTarget& target) {
  std::array<std::uint32_t, 64> program_ids{};
  std::uint32_t program_count = program_ids.size();
  return target.hook != Hook::Xdp &&
         bpf_prog_query(static_cast<int>(target.interface_index),
                        static_cast<bpf_attach_type>(target.hook), 0, nullptr, program_ids.data(),
                        &program_count) == 0 &&
         std::ranges::count(std::span(program_ids).first(program_count), query_program_id(link)) ==
             0;
}

/// A tcx or XDP link.
class TcxLink final : public ProgramLink {
 public:
  explicit TcxLink(LinkPin pin) : pin_(std::move(pin)), link_(pin_.find_object()) {}

  bool has_link() const { return link_.is_valid(); }

  Status attach(int program_descriptor, const LinkTarget& target) {
    target_ = target;
    if (link_.is_valid() && set_program(program_descriptor)) {
      return {};
    }
    constexpr std::uint32_t kBeforeAll = 1U << 3U;  // BPF_F_BEFORE
    bpf_link_create_opts options;
    std::memset(&options, 0, sizeof options);  // libbpf rejects nonzero padding.
    options.sz = sizeof options;
    options.flags = target.position == Position::First ? kBeforeAll : 0;
    if (target.hook == Hook::Xdp) {
      options.flags = XDP_FLAGS_DRV_MODE;
    }
    FileDescriptor link(bpf_link_create(program_descriptor,
                                        static_cast<int>(target.interface_index),
                                        static_cast<bpf_attach_type>(target.hook), &options));
    if (!link.is_valid()) {
      return make_system_error("cannot create {} link on interface_index={}",
                               target.hook == Hook::Xdp ? "an XDP" : "a tcx",
                               target.interface_index);
    }
    link_ = std::move(link);
    return pin_.pin_object(link_.get());
  }

  Status set_program(int program_descriptor) override {
    if (is_on_other_interface(link_, target_)) {
      bpf_link_detach(link_.get());  // The update then fails, as on a deleted interface.
    }
    if (bpf_link_update(link_.get(), program_descriptor, nullptr) != 0) {
      return make_system_error("cannot update the tcx link");
    }
    return {};
  }

  void detach() override {
    bpf_link_detach(link_.get());
    // Closing the last descriptor would wait for the routing lock again. Unpinning does not.
    link_.reset();
    pin_.unpin_object();
  }

 private:
  LinkPin pin_;
  FileDescriptor link_;
  LinkTarget target_{};
};

/// Returns the object file of the dispatcher for `interface_index`.
std::vector<std::uint8_t> make_index_dispatcher(std::uint32_t interface_index) {
  using Word = std::array<std::uint8_t, sizeof interface_index>;
  std::vector<std::uint8_t> file(std::begin(kIndexDispatchFile), std::end(kIndexDispatchFile));
  std::span rest(file);
  while (const auto match = std::ranges::search(rest, std::bit_cast<Word>(kIndexPlaceholder))) {
    std::ranges::copy(std::bit_cast<Word>(interface_index), match.begin());
    rest = {match.end(), rest.end()};
  }
  return file;
}

/// A tcx link with LinkTarget::checks_index. A second pin holds its dispatcher's program array. Its
/// name starts with that of the link, so the detach_links of every release removes both.
class IndexCheckingLink final : public ProgramLink {
 public:
  explicit IndexCheckingLink(LinkPin pin)
      : array_pin_{pin.directory, pin.name + "-array"}, link_(std::move(pin)) {}

  Status attach(int program_descriptor, const LinkTarget& target) {
    std::map<std::string, int> shared_descriptors;
    const FileDescriptor array = array_pin_.find_object();
    if (array.is_valid()) {
      shared_descriptors["target_program"] = array.get();
    }
    BLOCKNAT_ASSIGN_OR_RETURN(
        dispatcher,
        BpfObject::load(make_index_dispatcher(target.interface_index), {}, shared_descriptors));
    dispatcher_ = std::move(dispatcher);
    // A predecessor's link gets the new dispatcher below, which must not interrupt it.
    if (link_.has_link()) {
      BLOCKNAT_RETURN_IF_ERROR(store_program(program_descriptor));
    }
    BLOCKNAT_RETURN_IF_ERROR(
        array_pin_.pin_object(dispatcher_.get_map_descriptor("target_program")));
    Status status = link_.attach(dispatcher_.get_program_descriptor("blocknat_index"), target);
    if (!status && !array.is_valid()) {
      array_pin_.unpin_object();
    }
    // A new link runs for an RCU grace period before it can be pinned. The program starts only now,
    // so that it outlives this process once it has forwarded a packet.
    return status ? store_program(program_descriptor) : status;
  }

  Status set_program(int program_descriptor) override {
    BLOCKNAT_RETURN_IF_ERROR(store_program(program_descriptor));
    return link_.set_program(dispatcher_.get_program_descriptor("blocknat_index"));
  }

  void detach() override {
    link_.detach();
    array_pin_.unpin_object();
  }

 private:
  Status store_program(int program_descriptor) {
    return dispatcher_.store_program("target_program", /*index=*/0, program_descriptor);
  }

  LinkPin array_pin_;
  TcxLink link_;
  BpfObject dispatcher_;
};

/// The pin holds the program array of the filter's dispatcher.
class ClsactLink final : public ProgramLink {
 public:
  explicit ClsactLink(LinkPin pin) : pin_(std::move(pin)), array_(pin_.find_object()) {}
  ~ClsactLink() override {
    if (!pin_.directory && filter_) {
      filter_->remove_filter();
    }
  }

  Status attach(int program_descriptor, const LinkTarget& target) {
    BLOCKNAT_ASSIGN_OR_RETURN(filter, ClsactFilter::load(program_descriptor, target, array_.get()));
    array_ = duplicate_descriptor(filter.get_array_descriptor());
    filter_ = std::move(filter);
    BLOCKNAT_RETURN_IF_ERROR(filter_->set_program(program_descriptor));
    BLOCKNAT_RETURN_IF_ERROR(pin_.pin_object(array_.get()));
    return filter_->replace_filter();
  }

  Status set_program(int program_descriptor) override {
    if (!filter_) {
      return make_error("the clsact filter is not loaded");
    }
    BLOCKNAT_RETURN_IF_ERROR(filter_->set_program(program_descriptor));
    return filter_->ensure_attached();
  }

  void detach() override {
    const std::uint32_t index = 0;
    bpf_map_delete_elem(array_.get(), &index);
    pin_.unpin_object();
    if (filter_) {
      filter_->remove_filter();
    }
  }

 private:
  LinkPin pin_;
  FileDescriptor array_;
  std::optional<ClsactFilter> filter_;
};

std::string format_pin_name(std::string_view prefix, const LinkTarget& target) {
  return fmt::format("{}-{}-{}", prefix, target.interface_index,
                     static_cast<unsigned>(target.hook));
}

template <typename Link>
Result<std::unique_ptr<ProgramLink>> attach_link(int program_descriptor, const LinkTarget& target,
                                                 const std::optional<PinDirectory>& pins,
                                                 std::string_view prefix) {
  auto link = std::make_unique<Link>(LinkPin{pins, format_pin_name(prefix, target)});
  BLOCKNAT_RETURN_IF_ERROR(link->attach(program_descriptor, target));
  return link;
}

template <typename Link>
void detach_links(const PinDirectory& pins, std::string_view prefix,
                  const std::function<bool(const LinkTarget&)>& is_selected) {
  // A process that was killed while it pinned a link leaves one under a temporary name.
  for (const std::string& name : pins.list_names(fmt::format("new-{}-", prefix))) {
    pins.unpin_object(name);
  }
  for (const std::string& name : pins.list_names(prefix)) {
    std::istringstream fields(name.substr(prefix.size()));
    unsigned interface_index = 0;
    unsigned hook = 0;
    char separator = 0;
    fields >> separator >> interface_index >> separator >> hook;
    if (!is_selected || is_selected({interface_index, static_cast<Hook>(hook)})) {
      Link({pins, name}).detach();
    }
  }
}

}  // namespace

bool has_tcx() {
  std::uint32_t program_count = 0;
  return bpf_prog_query(kLoopbackIndex, static_cast<bpf_attach_type>(Hook::Ingress), 0, nullptr,
                        nullptr, &program_count) == 0;
}

Result<std::unique_ptr<ProgramLink>> create_link(int program_descriptor, const LinkTarget& target,
                                                 const std::optional<PinDirectory>& pins,
                                                 bool uses_tcx) {
  if (uses_tcx && target.checks_index) {
    return attach_link<IndexCheckingLink>(program_descriptor, target, pins, kTcxPrefix);
  }
  return uses_tcx || target.hook == Hook::Xdp
             ? attach_link<TcxLink>(program_descriptor, target, pins, kTcxPrefix)
             : attach_link<ClsactLink>(program_descriptor, target, pins, kClsactPrefix);
}

std::uint32_t query_pinned_program_id(const PinDirectory& pins, const LinkTarget& target) {
  return query_program_id(pins.find_object(format_pin_name(kTcxPrefix, target)));
}

void detach_pinned_programs(const PinDirectory& pins,
                            const std::function<bool(const LinkTarget&)>& is_selected) {
  detach_links<TcxLink>(pins, kTcxPrefix, is_selected);
  detach_links<ClsactLink>(pins, kClsactPrefix, is_selected);
  wait_for_running_programs();
}

// The kernel ends each update of a map of maps only after the running programs have finished.
void wait_for_running_programs() {
  constexpr std::uint32_t kWordSize = sizeof(std::uint32_t);
  // Only a shortage of memory or descriptors makes this fail.
  for (;; std::this_thread::sleep_for(100ms)) {
    const FileDescriptor inner(
        bpf_map_create(BPF_MAP_TYPE_ARRAY, nullptr, kWordSize, kWordSize, 1, nullptr));
    bpf_map_create_opts options;
    std::memset(&options, 0, sizeof options);
    options.sz = sizeof options;
    options.inner_map_fd = inner.get();
    const FileDescriptor outer(
        bpf_map_create(BPF_MAP_TYPE_ARRAY_OF_MAPS, nullptr, kWordSize, kWordSize, 1, &options));
    const std::uint32_t index = 0;
    if (bpf_map_update_elem(outer.get(), &index, &options.inner_map_fd, BPF_ANY) == 0 ||
        inner.get() == -EPERM) {
      return;
    }
  }
}

}  // namespace blocknat::fastpath
