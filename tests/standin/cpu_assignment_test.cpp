#include "sim/standin/processes/cpu_assignment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <span>

namespace blocknat::sim {
namespace {

/// Returns the region's layout on 32 CPUs, with one agent process for each of `host_counts`.
Layout make_pinned_layout(const std::vector<std::size_t>& host_counts) {
  Layout layout;
  layout.controllers.resize(3);
  layout.borders.resize(16);
  layout.vm_workers.resize(5);
  layout.internet_workers.resize(5);
  for (const std::size_t host_count : host_counts) {
    layout.agents.emplace_back().host_names.resize(host_count);
  }
  RunSettings settings;
  settings.pinned_cpus.resize(32);
  std::iota(settings.pinned_cpus.begin(), settings.pinned_cpus.end(), 0);
  EXPECT_TRUE(assign_cpus(settings, layout));
  return layout;
}

std::size_t count_cpus(const launcher::NodeSpec& node) {
  return std::ranges::count(node.command_prefix.at(2), ',') + 1;
}

TEST(CpuAssignmentTest, PackedProcessSharesNoCpuWithFaultTargets) {
  std::vector<std::size_t> host_counts(9, 1);
  host_counts.front() = 24;
  const Layout layout = make_pinned_layout(host_counts);

  EXPECT_EQ(count_cpus(layout.agents.front()), 1);
  for (const launcher::NodeSpec& agent : std::span(layout.agents).subspan(1)) {
    EXPECT_EQ(count_cpus(agent), 19) << "every CPU of agents and borders but the packed process's";
  }
}

TEST(CpuAssignmentTest, ProcessesThatDoNotFitUseTheCpusOfTheBordersToo) {
  for (const launcher::NodeSpec& agent : make_pinned_layout(std::vector(15, 200UL)).agents) {
    EXPECT_EQ(count_cpus(agent), 20);
  }
  for (const launcher::NodeSpec& agent : make_pinned_layout(std::vector(12, 250UL)).agents) {
    EXPECT_EQ(count_cpus(agent), 1);
  }
}

}  // namespace
}  // namespace blocknat::sim
