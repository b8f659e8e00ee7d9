#include "usage/usage_replica.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "agent/control/usage_ledger.h"
#include "io/file.h"
#include "tests/support/temporary_directory.h"

namespace blocknat::usage {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kReplicaCount = 3;
constexpr int kHostCount = 3;
constexpr std::int64_t kFirstHour = 500'000;

/// Host N has one VM of the gateway "gN" of the tenant "tN".
struct Host {
  explicit Host(int index) : name(fmt::format("host-{}", index)), ledger(name, index + 1) {
    proto::Gateway& gateway = *config.add_gateways()->mutable_gateway();
    gateway.set_uid(1);
    gateway.set_tenant(fmt::format("t{}", index));
    gateway.set_name(fmt::format("g{}", index));
  }

  std::string name;
  agent::UsageLedger ledger;
  proto::HostConfig config;
  agent::VmTraffic vm{.state_id = 1, .gateway_uid = 1};
  std::int64_t clock_error_ms = 0;
};

class UsageReplicaTest : public testing::Test {
 protected:
  UsageReplicaTest() {
    for (int index = 0; index < kReplicaCount; ++index) {
      restart_replica(index);
    }
    for (int index = 0; index < kHostCount; ++index) {
      hosts.emplace_back(index);
    }
    sample_hosts();
  }

  fs::path get_directory(int index) const { return directory.get_path() / std::to_string(index); }
  std::int64_t get_unix_ms() const { return to_milliseconds(current_time.time_since_epoch()); }
  std::int64_t get_hour() const { return get_unix_ms() / kMillisecondsPerHour; }

  /// Loses the uncommitted changes. `change_disk` runs while the replica is down.
  void restart_replica(int index, const std::function<void()>& change_disk = [] {}) {
    replicas[index].reset();
    change_disk();
    replicas[index] =
        std::make_unique<UsageReplica>(get_directory(index),
                                       std::vector{std::to_string((index + 1) % kReplicaCount),
                                                   std::to_string((index + 2) % kReplicaCount)},
                                       current_time);
    replicas[index]->set_wall_time({get_unix_ms()}, current_time);
  }

  void erase_replica(int index) {
    restart_replica(index, [&] { fs::remove_all(get_directory(index)); });
  }

  void sample_host(Host& host) {
    host.ledger.record_sample(
        {&host.vm, 1}, host.config,
        {get_unix_ms() + host.clock_error_ms, current_time.time_since_epoch()});
  }

  void sample_hosts() {
    for (Host& host : hosts) {
      sample_host(host);
    }
  }

  void add_flows(int host_index, std::uint64_t flow_count) {
    hosts[host_index].vm.counts[0] += flow_count;
    sample_host(hosts[host_index]);
  }

  void send_report(int host_index, int replica_index) {
    Host& host = hosts[host_index];
    const std::int64_t unix_ms = get_unix_ms() + host.clock_error_ms;
    proto::UsageReceipt receipt;
    ASSERT_TRUE(receipt.ParseFromString(
        replicas[replica_index]
            ->handle_request({Role::Agent, host.name},
                             host.ledger.make_report(unix_ms).SerializeAsString(), current_time)
            .value_or("")));
    host.ledger.handle_receipt(receipt, unix_ms);
  }

  void pull_changes(int index, int peer_index) {
    const std::string peer_name = std::to_string(peer_index);
    const std::string pull = replicas[index]->make_pull(peer_name);
    if (const auto changes = replicas[peer_index]->handle_request(
            {Role::Controller, std::to_string(index)}, pull, current_time)) {
      replicas[index]->handle_changes(peer_name, *changes, current_time);
    }
  }

  /// Lets the hosts below `host_count` report, and the replicas from `first_index` on agree.
  void synchronize_replicas(int host_count = kHostCount, int first_index = 0) {
    for (int round = 0; round < 4; ++round) {
      current_time += 1min;
      for (int host_index = 0; host_index < host_count; ++host_index) {
        sample_host(hosts[host_index]);
        send_report(host_index, kReplicaCount - 1);
      }
      for (int index = first_index; index < kReplicaCount; ++index) {
        for (int peer_index = first_index; peer_index < kReplicaCount; ++peer_index) {
          if (peer_index != index) {
            pull_changes(index, peer_index);
          }
        }
        replicas[index]->handle_timeout(current_time);
      }
    }
  }

  UsagePage read_page(int index, const UsageQuery& query) {
    UsagePage page;
    EXPECT_TRUE(replicas[index]->access_store(
        [&](UsageStore& store) { page = store.read_page(query); }, current_time));
    return page;
  }

  /// Returns "HOUR GATEWAY=FLOWS [incomplete]" for the hours that have ended.
  std::vector<std::string> describe_usage(int index, const std::string& tenant = "") {
    std::vector<std::string> lines;
    for (const UsageRow& row : read_page(index, {0, get_hour(), tenant, get_hour(), 9999}).rows) {
      lines.push_back(fmt::format("{} {}={}{}", row.hour - kFirstHour, row.key.gateway,
                                  row.counts[0], row.is_complete ? "" : " incomplete"));
    }
    return lines;
  }

  std::uint64_t get_lifetime_flows(int index) {
    return replicas[index]->get_lifetime_totals()->at({"t0", "g0"}).counts[0];
  }

  TemporaryDirectory directory;
  /// Equals Unix time.
  MonotonicTime current_time{kFirstHour * 1h};
  std::array<std::unique_ptr<UsageReplica>, kReplicaCount> replicas;
  std::vector<Host> hosts;
};

TEST_F(UsageReplicaTest, ConfirmsAPeriodOnlyAfterAMajorityHasSyncedIt) {
  add_flows(0, 5);
  hosts[0].ledger.close_period();
  const auto is_confirmed = [&] {
    pull_changes(1, 0);
    send_report(0, 0);
    return hosts[0].ledger.get_state().periods().empty();
  };
  EXPECT_FALSE(is_confirmed());
  replicas[0]->commit_changes(current_time);
  EXPECT_FALSE(is_confirmed());
  EXPECT_FALSE(is_confirmed());
  replicas[1]->commit_changes(current_time);
  EXPECT_TRUE(is_confirmed());
}

TEST_F(UsageReplicaTest, SilentHostMakesOnlyItsOwnGatewayIncomplete) {
  add_flows(0, 5);
  add_flows(2, 7);
  synchronize_replicas();
  current_time += 1h;
  proto::UsagePeriod placeholder = hosts[2].ledger.get_state().periods(0);
  placeholder.clear_id();
  placeholder.mutable_gateways(0)->clear_counts();
  placeholder.set_hour(get_hour());
  replicas[0]->access_store(
      [&](UsageStore& store) { store.add_placeholders(placeholder, kFirstHour); }, current_time);
  current_time += 1h;
  synchronize_replicas(/*host_count=*/2);
  EXPECT_THAT(describe_usage(1), ElementsAre("0 g0=5", "0 g2=7 incomplete", "1 g2=0 incomplete"));
  EXPECT_THAT(describe_usage(1, "t0"), ElementsAre("0 g0=5"));

  current_time += 5h;
  synchronize_replicas();
  erase_replica(1);
  synchronize_replicas();
  EXPECT_THAT(describe_usage(1), ElementsAre("0 g0=5", "0 g2=7"));
}

TEST_F(UsageReplicaTest, ReplicaCatchesUpFromSummariesAfterAWeek) {
  add_flows(0, 5);
  synchronize_replicas();
  add_flows(0, 6);
  current_time += 7 * 24h;
  synchronize_replicas(kHostCount, /*first_index=*/1);
  EXPECT_FALSE(replicas[0]->is_current(current_time));

  synchronize_replicas();
  EXPECT_TRUE(replicas[0]->is_current(current_time));
  EXPECT_THAT(describe_usage(0), ElementsAre("0 g0=11"));
}

TEST_F(UsageReplicaTest, ExpiredHoursStayInTheLifetimeTotalsOfANewReplica) {
  add_flows(0, 5);
  synchronize_replicas();
  current_time += kUsageRetentionHours * 1h;
  synchronize_replicas();
  EXPECT_THAT(describe_usage(0), ElementsAre("0 g0=5"));

  add_flows(0, 6);
  current_time += 1h;
  synchronize_replicas();
  erase_replica(0);
  EXPECT_EQ(replicas[0]->get_lifetime_totals(), nullptr);
  synchronize_replicas();
  for (int index = 0; index < kReplicaCount; ++index) {
    EXPECT_THAT(describe_usage(index), ElementsAre("2160 g0=6"));
    EXPECT_EQ(get_lifetime_flows(index), 11);
  }
}

TEST_F(UsageReplicaTest, PagesEndWithWholeHours) {
  for (int hour = 0; hour < 2; ++hour, current_time += 1h) {
    sample_hosts();
    add_flows(0, 1);
    add_flows(1, 1);
  }
  synchronize_replicas();
  const UsagePage page = read_page(0, {0, get_hour(), "", get_hour(), 1});
  EXPECT_EQ(page.rows.size(), 2);
  EXPECT_EQ(page.end_hour, kFirstHour + 1);
}

TEST_F(UsageReplicaTest, IgnoresAnotherHostsPeriodsAndInvalidNames) {
  hosts[0].name = "host-9";
  hosts[1].config.mutable_gateways(0)->mutable_gateway()->set_name("=SUM(A1)");
  sample_hosts();
  add_flows(0, 5);
  add_flows(1, 5);
  send_report(0, 0);
  send_report(1, 0);
  current_time += 1h;
  EXPECT_THAT(describe_usage(0), IsEmpty());
}

class WrongHostClockTest : public UsageReplicaTest,
                           public testing::WithParamInterface<std::int64_t> {};

TEST_P(WrongHostClockTest, CountsItsTrafficOnceInTheCurrentHour) {
  hosts[0] = Host(0);
  hosts[0].clock_error_ms = GetParam() * kMillisecondsPerHour;
  sample_host(hosts[0]);
  add_flows(0, 5);
  send_report(0, 0);
  add_flows(0, 6);
  synchronize_replicas();
  current_time += 1h;
  synchronize_replicas();

  for (int index = 0; index < kReplicaCount; ++index) {
    EXPECT_THAT(describe_usage(index), ElementsAre("0 g0=11 incomplete"));
    EXPECT_EQ(get_lifetime_flows(index), 11);
    EXPECT_EQ(replicas[index]->get_dropped_period_count(), 0);
  }
  EXPECT_EQ(hosts[0].ledger.get_state().periods_size(), 1);
}

INSTANTIATE_TEST_SUITE_P(ErrorHours, WrongHostClockTest,
                         testing::Values(2, 900'000, -kUsageRetentionHours - 1, -kFirstHour));

TEST_F(UsageReplicaTest, RepeatedReceiptDoesNotMoveAPeriodAgain) {
  proto::UsageReceipt receipt;
  receipt.add_misdated_period_ids(hosts[0].ledger.get_state().periods(0).id());
  current_time += 1h;
  receipt.set_time_unix_ms(get_unix_ms());
  receipt.set_report_time_unix_ms(get_unix_ms());
  hosts[0].ledger.handle_receipt(receipt, get_unix_ms());
  EXPECT_EQ(hosts[0].ledger.get_state().periods(0).hour(), kFirstHour);
}

TEST_F(UsageReplicaTest, ControllerWithASlowClockLeavesThePeriodWithItsHost) {
  add_flows(0, 5);
  hosts[0].ledger.close_period();
  replicas[0]->set_wall_time(
      {.unix_ms = get_unix_ms() - 5 * kMillisecondsPerHour, .is_compared = false}, current_time);
  send_report(0, 0);
  EXPECT_THAT(read_page(0, {0, kFirstHour + 1, "", kFirstHour, 9999}).rows, IsEmpty());

  current_time += 1h;
  synchronize_replicas();
  EXPECT_THAT(describe_usage(0), ElementsAre("0 g0=5"));
}

TEST_F(UsageReplicaTest, LimitsTheNewPeriodsOfOneHostAndHour) {
  add_flows(0, 1);
  proto::UsageReport report;
  for (int id = 1; id <= UsageReplica::kMaxPeriodsPerHostAndHour + 3; ++id) {
    proto::UsagePeriod& period = *report.add_periods() = hosts[0].ledger.get_state().periods(0);
    period.set_id(id);
    period.set_is_final(true);
  }
  proto::UsagePeriod& update = *report.add_periods() = report.periods(0);
  update.mutable_gateways(0)->set_counts(0, 11);
  replicas[0]->handle_request({Role::Agent, "host-0"}, report.SerializeAsString(), current_time);
  add_flows(1, 7);
  send_report(1, 0);

  current_time += 1h;
  EXPECT_THAT(describe_usage(0), ElementsAre("0 g0=4106", "0 g1=7 incomplete"));
  EXPECT_EQ(replicas[0]->get_dropped_period_count(), 3);
}

TEST_F(UsageReplicaTest, CountsInvalidAndExpiredPeriodsOnce) {
  hosts[1].name = "host-9";
  send_report(1, 0);
  EXPECT_EQ(replicas[0]->get_dropped_period_count(), 0);
  hosts[1].ledger.close_period();
  send_report(1, 0);
  send_report(1, 0);
  EXPECT_EQ(replicas[0]->get_dropped_period_count(), 1);

  add_flows(0, 5);
  hosts[0].ledger.close_period();
  send_report(0, 0);
  current_time += (kUsageRetentionHours + 1) * 1h;
  synchronize_replicas(/*host_count=*/0);
  send_report(0, 0);
  EXPECT_EQ(replicas[0]->get_dropped_period_count(), 2);
  EXPECT_THAT(hosts[0].ledger.get_state().periods(), IsEmpty());
  EXPECT_THAT(describe_usage(0), IsEmpty());
}

TEST_F(UsageReplicaTest, DamagedDatabaseRelaysReportsAndIsReplaced) {
  add_flows(0, 5);
  restart_replica(0, [&] {
    ASSERT_TRUE(write_file_durably(get_directory(0) / "usage.sqlite", std::string(8192, 'x')));
  });
  EXPECT_FALSE(replicas[0]->access_store([](UsageStore&) {}, current_time));
  send_report(0, 0);
  pull_changes(1, 0);
  EXPECT_FALSE(replicas[1]->is_current(current_time));

  current_time += 1h;
  synchronize_replicas(/*host_count=*/0);
  EXPECT_THAT(describe_usage(0), ElementsAre("0 g0=5 incomplete"));
}

TEST_F(UsageReplicaTest, DatabaseOfALaterVersionIsLeftAlone) {
  const fs::path path = get_directory(0) / "usage.sqlite";
  restart_replica(0, [&] { Database(path).execute_script("PRAGMA user_version = 2"); });
  EXPECT_FALSE(replicas[0]->access_store([](UsageStore&) {}, current_time));
  EXPECT_EQ(Database(path).select_integer("PRAGMA user_version"), 2);
}

class UsageFaultTest : public UsageReplicaTest, public testing::WithParamInterface<int> {};

TEST_P(UsageFaultTest, EveryReplicaCountsEachFlowOnceInItsHour) {
  Random random(GetParam());
  const fs::path old_disk = directory.get_path() / "old";
  fs::create_directory(old_disk);
  std::map<std::pair<std::int64_t, int>, std::uint64_t> flow_counts;
  for (int step = 0; step < 600; ++step) {
    const int host_index = static_cast<int>(random() % kHostCount);
    const int index = static_cast<int>(random() % kReplicaCount);
    const std::uint64_t action = random() % 100;
    if (action < 20) {
      sample_host(hosts[host_index]);
      add_flows(host_index, step + 1);
      flow_counts[{get_hour() - kFirstHour, host_index}] += step + 1;
    } else if (action < 45) {
      send_report(host_index, index);
    } else if (action < 75) {
      pull_changes(index, static_cast<int>(index + 1 + random() % 2) % kReplicaCount);
    } else if (action < 88) {
      current_time += 1s;
      replicas[index]->handle_timeout(current_time);
    } else if (action < 94) {
      current_time += random() % 8 == 0 ? 30h : 1h;
    } else if (action < 97) {
      restart_replica(index);
    } else if (action == 97) {
      restart_replica(0, [&] {
        fs::remove_all(old_disk);
        fs::copy(get_directory(0), old_disk);
      });
    } else {
      // One controller may lose its disk at any time, or return with an old one.
      restart_replica(0, [&] {
        fs::remove_all(get_directory(0));
        if (action == 98) {
          fs::copy(old_disk, get_directory(0));
        }
      });
    }
  }
  current_time += 1h;
  synchronize_replicas();

  std::vector<std::string> expected_lines;
  std::uint64_t lifetime_count = 0;
  for (const auto& [key, count] : flow_counts) {
    expected_lines.push_back(fmt::format("{} g{}={}", key.first, key.second, count));
    lifetime_count += key.second == 0 ? count : 0;
  }
  for (int index = 0; index < kReplicaCount; ++index) {
    EXPECT_EQ(describe_usage(index), expected_lines) << "replica " << index;
    EXPECT_EQ(get_lifetime_flows(index), lifetime_count);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageFaultTest, testing::Range(1, 11));

}  // namespace
}  // namespace blocknat::usage
