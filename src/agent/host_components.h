#pragma once

#include "agent/address_monitor.h"
#include "agent/border_monitor.h"
#include "agent/refusal_times.h"
#include "agent/vm_reconciler.h"

namespace blocknat::agent {

/// What a host's statistics and its answers to queries are read from.
struct HostComponents {
  const nat::Translator& translator;
  const VmReconciler& vms;
  const RefusalTimes& refusal_times;
  const AddressMonitor& addresses;
  const BorderMonitor& borders;
  DeviceBackend& devices;
  ControlChannel& control;
};

}  // namespace blocknat::agent
