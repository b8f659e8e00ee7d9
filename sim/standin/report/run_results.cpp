#include "sim/standin/report/run_results.h"

#include <algorithm>

namespace blocknat::sim {
namespace {

constexpr std::size_t kMaxExamplesPerKind = 10;

}  // namespace

ConnectionStatistics sum_classes(const std::vector<ConnectionStatistics>& classes) {
  ConnectionStatistics total;
  for (const ConnectionStatistics& entry : classes) {
    merge_statistics(total, entry);
  }
  return total;
}

ViolationLog collect_violations(const RunResults& results) {
  ViolationLog violations = results.tables.violations;
  merge_statistics(violations, results.traffic.violations);
  // An example starts with its kind and time. A frequent kind must not displace a rare one, nor one
  // worker's late examples another's early one.
  std::ranges::sort(violations.examples, {}, [](const std::string& example) {
    return std::stoll(example.substr(example.find(' ')));
  });
  std::map<std::string, std::size_t> count_by_kind;
  std::erase_if(violations.examples, [&](const std::string& example) {
    return ++count_by_kind[example.substr(0, example.find(' '))] > kMaxExamplesPerKind;
  });
  return violations;
}

double compute_connection_rate(const Plan& plan, const RunResults& results) {
  return sum_classes(results.traffic.classes).counts.established /
         to_seconds(plan.scenario.duration);
}

}  // namespace blocknat::sim
