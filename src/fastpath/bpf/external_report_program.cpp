// Lets the process of external_path.h write to the maps that only a program can write to. It runs
// these with a system call.

#include "fastpath/bpf/external_path.h"
#include "fastpath/bpf/flow_counting.h"
#include "fastpath/bpf/frame.h"

using namespace blocknat;
using namespace blocknat::fastpath;

extern "C" [[gnu::section("syscall")]] int submit_event(const ExternalEvent* input) {
  flow::Context context{};
  context.vm_index = input->record.vm_index;
  context.time_ns = input->record.time_ns;
  context.flow = input->record.flow;
  if (input->has_flow == 0) {
    flow::signal_agent(context);
  } else if (const flow::VmState* vm = flow::find_vm_state(context);
             vm != nullptr && vm->vm_id == input->record.vm_id) {
    flow::report_flow_event(context, input->record.event);
  }
  return 0;
}

extern "C" [[gnu::section("syscall")]] int add_counts(const ExternalCounts* input) {
  Counters* const traffic = find_element(counters, 0);
  ProgramCounters* const totals = find_element(program_counters, 0);
  if (traffic != nullptr && totals != nullptr) {
    flow::add_shared(traffic->outbound.packets, input->traffic.outbound.packets);
    flow::add_shared(traffic->outbound.bytes, input->traffic.outbound.bytes);
    flow::add_shared(traffic->inbound.packets, input->traffic.inbound.packets);
    flow::add_shared(traffic->inbound.bytes, input->traffic.inbound.bytes);
    flow::add_shared(totals->opened_flows, input->opened_flows);
    flow::add_shared(totals->direct_packets, input->direct_packets);
  }
  return 0;
}

extern "C" [[gnu::section("syscall")]] int submit_counts(const flow::CountRecord* input) {
  const flow::CountRecord record = *input;  // A helper cannot read the input.
  add_flow_counts(record);
  return 0;
}
