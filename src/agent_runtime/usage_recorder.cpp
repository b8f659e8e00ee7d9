#include "agent_runtime/usage_recorder.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"
#include "io/entropy.h"
#include "io/time_namespace.h"

namespace blocknat::agent {

UsageRecorder::UsageRecorder(EventLoop& loop, HostAgent& host, RegionStore* regions,
                             const std::filesystem::path& data_directory)
    : host_(host), timer_(loop, [this] { handle_timeout(); }) {
  std::string_view checkpoint;
  if (regions != nullptr) {
    checkpoint = memory_.emplace(*regions, "usage-1-").get_checkpoint();
    file_.emplace(loop, data_directory, "usage", host.get_name());
  }
  proto::UsageLedgerState state;
  if (!checkpoint.empty() &&
      state.ParseFromArray(checkpoint.data(), static_cast<int>(checkpoint.size()))) {
    ledger_.emplace(host.get_name(), generate_nonce(), std::move(state));
  } else {
    if (!file_ || !file_->load_message(state)) {
      state.Clear();
    }
    ledger_.emplace(host.get_name(), generate_nonce())
        .restart_counting(std::move(state), list_traffic());
  }
  host.get_translator().set_vm_destruction_handler([this] { record_sample(); });
  timer_.set_timeout(0s);
}

UsageRecorder::~UsageRecorder() {
  host_.get_translator().set_vm_destruction_handler({});
}

void UsageRecorder::handle_config_change() {
  record_sample();
  is_report_due_ = true;
}

std::string UsageRecorder::take_report() {
  if (!std::exchange(is_report_due_, false)) {
    return {};
  }
  record_sample();
  return ledger_->make_report(get_unix_milliseconds()).SerializeAsString();
}

void UsageRecorder::handle_receipt(const std::string& encoded_receipt) {
  if (proto::UsageReceipt receipt; receipt.ParseFromString(encoded_receipt)) {
    ledger_->handle_receipt(receipt, get_unix_milliseconds());
  }
}

void UsageRecorder::stop_recording(bool can_kernel_forward) {
  record_sample();
  if (!can_kernel_forward) {
    ledger_->close_period();
    save_to_memory();
  }
  save_to_disk();
}

std::vector<VmTraffic> UsageRecorder::list_traffic() const {
  std::vector<VmTraffic> traffic;
  host_.get_translator().visit_vm_counters([&](std::uint64_t state_id, const nat::VmStatus& vm) {
    traffic.push_back({.state_id = state_id,
                       .gateway_uid = vm.config.gateway_id.get_value(),
                       .counts = {vm.created_flows, vm.outbound_bytes, vm.inbound_bytes,
                                  vm.outbound_packets, vm.inbound_packets}});
  });
  return traffic;
}

void UsageRecorder::record_sample() {
  ledger_->record_sample(list_traffic(), host_.get_view().get_config(),
                         {get_unix_milliseconds(), get_boot_time()});
  save_to_memory();
}

void UsageRecorder::save_to_memory() {
  if (!memory_) {
    return;
  }
  if (const Status status = memory_->save_checkpoint(ledger_->get_state().SerializeAsString());
      !status) {
    // From an older state, a successor would count the traffic of later periods again.
    spdlog::error("a restart of the agent will leave a gap in its usage: {}",
                  status.error().message);
    memory_->erase_checkpoints();
  }
}

void UsageRecorder::save_to_disk() {
  if (file_) {
    file_->save_message(ledger_->get_durable_state());
  }
}

void UsageRecorder::handle_timeout() {
  record_sample();
  save_to_disk();
  is_report_due_ = true;
  timer_.set_timeout(
      std::min(kSampleInterval, ledger_->get_time_to_next_hour(get_unix_milliseconds())));
}

}  // namespace blocknat::agent
