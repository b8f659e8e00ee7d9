#include "agent_runtime/usage_recorder.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "io/clock.h"
#include "io/entropy.h"
#include "io/time_namespace.h"

namespace blocknat::agent {
namespace {

constexpr char kFileName[] = "usage";

std::vector<VmTraffic> read_traffic(const std::vector<const flow::VmState*>& states) {
  std::vector<VmTraffic> traffic;
  for (const flow::VmState* state : states) {
    nat::VmStatus vm;
    nat::read_traffic_counters(*state, vm);
    traffic.push_back({.state_id = state->hash_seed,
                       .gateway_uid = state->gateway_id,
                       .counts = {vm.created_flows, vm.outbound_bytes, vm.inbound_bytes,
                                  vm.outbound_packets, vm.inbound_packets}});
  }
  return traffic;
}

bool load_state(const CheckpointStore& checkpoints, proto::UsageLedgerState& state) {
  const std::string_view bytes = checkpoints.get_checkpoint();
  return !bytes.empty() && state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

UsageLedger::Time get_sample_time() {
  return {get_unix_milliseconds(), get_boot_time()};
}

}  // namespace

void erase_memory_keeping_usage(AgentMemory& memory, const std::filesystem::path& data_directory,
                                const std::string& host_name) {
  memory.erase([&](nat::TableStore& store) {
    proto::UsageLedgerState state;
    if (!load_state(memory.get_usage_checkpoints(), state)) {
      return;
    }
    std::vector<const flow::VmState*> states;
    for (const nat::VmIndex vm_index : store.list_vms()) {
      states.push_back(store.find_state(vm_index));
    }
    UsageLedger ledger(host_name, generate_nonce(), std::move(state));
    // A configuration without gateways makes the last period final.
    ledger.record_sample(read_traffic(states), {}, get_sample_time());
    EventLoop loop;
    HostFile(loop, data_directory, kFileName, host_name).save_message(ledger.get_durable_state());
  });
}

UsageRecorder::UsageRecorder(EventLoop& loop, HostAgent& host, AgentMemory* memory,
                             const std::filesystem::path& data_directory)
    : host_(host),
      checkpoints_(memory != nullptr ? &memory->get_usage_checkpoints() : nullptr),
      sample_interval_(Random(generate_nonce()).draw_duration(0s, kSampleInterval)),
      timer_(loop, [this] { handle_timeout(); }) {
  if (memory != nullptr) {
    file_.emplace(loop, data_directory, kFileName, host.get_name());
  }
  proto::UsageLedgerState state;
  if (checkpoints_ != nullptr && load_state(*checkpoints_, state)) {
    ledger_.emplace(host.get_name(), generate_nonce(), std::move(state));
  } else {
    if (!file_ || !file_->load_message(state)) {
      state.Clear();
    }
    ledger_.emplace(host.get_name(), generate_nonce())
        .restart_counting(std::move(state), read_traffic(host.get_translator().list_vm_states()));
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

void UsageRecorder::record_sample() {
  ledger_->record_sample(read_traffic(host_.get_translator().list_vm_states()),
                         host_.get_view().get_config(), get_sample_time());
  save_to_memory();
}

void UsageRecorder::save_to_memory() {
  if (checkpoints_ == nullptr) {
    return;
  }
  if (const Status status = checkpoints_->save_checkpoint(ledger_->get_state().SerializeAsString());
      !status) {
    // From an older state, a successor would count the traffic of later periods again.
    spdlog::error("a restart of the agent will leave a gap in its usage: {}",
                  status.error().message);
    checkpoints_->erase_checkpoints();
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
  timer_.set_timeout(std::min(std::exchange(sample_interval_, kSampleInterval),
                              ledger_->get_time_to_next_hour(get_unix_milliseconds())));
}

}  // namespace blocknat::agent
