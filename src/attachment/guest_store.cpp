#include "attachment/guest_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/file.h"

namespace blocknat::attachment {
namespace {

constexpr std::size_t kMaxUndeclaredCount = 1024;

}  // namespace

GuestStore::GuestStore(EventLoop& loop, std::filesystem::path path)
    : path_(std::move(path)), writer_(loop) {
  if (access(path_.c_str(), F_OK) != 0) {
    return;
  }
  const Result<GuestRecords> records = read_file(path_).and_then(parse_guest_records);
  if (!records) {
    spdlog::error("{} is ignored, so each VM is bound to the next guest on its interface: {}",
                  path_.string(), records.error().message);
  }
  records_ = saved_records_ = records.value_or(GuestRecords());
}

GuestRecord& GuestStore::ensure_record(VmId vm_id, const std::string& vm_name) {
  GuestRecord& record = records_[vm_id];
  // After lost history, an attachment ID can name another VM.
  if (record.vm_name != vm_name) {
    record = {.vm_name = vm_name};
  }
  return record;
}

bool GuestStore::has_saved_address(VmId vm_id) const {
  const auto record = records_.find(vm_id);
  const auto saved = saved_records_.find(vm_id);
  return record != records_.end() && saved != saved_records_.end() &&
         record->second.guest_mac_address == saved->second.guest_mac_address;
}

void GuestStore::prune_records(const std::function<bool(VmId)>& is_declared) {
  std::size_t undeclared_count =
      std::ranges::count_if(records_, [&](const auto& entry) { return !is_declared(entry.first); });
  for (auto entry = records_.begin(); undeclared_count > kMaxUndeclaredCount;) {
    if (is_declared(entry->first)) {
      ++entry;
    } else {
      entry = records_.erase(entry);
      --undeclared_count;
    }
  }
}

void GuestStore::save_records(std::function<void(bool)> on_saved) {
  callbacks_.push_back(std::move(on_saved));
  start_write();
}

void GuestStore::start_write() {
  if (writer_.get_pending_count() != 0) {
    return;
  }
  auto run_callbacks = [callbacks = std::exchange(callbacks_, {})](bool is_durable) {
    std::ranges::for_each(callbacks, [&](const auto& callback) { callback(is_durable); });
  };
  // A failed write may have replaced the file.
  if (records_ == saved_records_ && !has_write_error_) {
    run_callbacks(true);
    return;
  }
  writer_.submit_job([path = path_, text = format_guest_records(
                                        records_)] { return write_file_durably(path, text); },
                     [this, run_callbacks, records = records_](const Status& status) {
                       if (status) {
                         saved_records_ = records;
                       } else if (!has_write_error_) {
                         spdlog::error("cannot save the VMs' guests: {}", status.error().message);
                       }
                       has_write_error_ = !status;
                       run_callbacks(status.has_value());
                       if (!callbacks_.empty()) {
                         start_write();
                       }
                     });
}

}  // namespace blocknat::attachment
