// Arbitrary usage messages are safe for an agent and a controller, and store only valid names.

#include "agent/control/usage_ledger.h"
#include "base/check.h"
#include "state/resources/validation.h"
#include "usage/usage_store.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace blocknat;
  const std::string bytes(data, data + size);
  if (proto::UsageReceipt receipt; receipt.ParseFromString(bytes)) {
    agent::UsageLedger ledger("host", 1);
    ledger.handle_receipt(receipt, 0);
    BLOCKNAT_CHECK(ledger.get_time_to_next_hour(0) > 0s);
  }
  usage::UsageStore store(":memory:", 1);
  if (proto::UsageChanges changes; changes.ParseFromString(bytes)) {
    store.apply_changes("peer", changes);
  }
  if (proto::UsagePull pull; pull.ParseFromString(bytes)) {
    store.read_changes(pull, 1 << 10);
  }
  for (const auto& [key, lifetime] : store.read_lifetime_totals()) {
    BLOCKNAT_CHECK(is_valid_name(key.tenant) && is_valid_name(key.gateway));
  }
  return 0;
}
