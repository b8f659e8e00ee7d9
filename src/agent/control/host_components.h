#pragma once

#include "agent/control/refusal_times.h"
#include "agent/control/vm_reconciler.h"
#include "agent/paths/address_monitor.h"
#include "agent/paths/border_monitor.h"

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
