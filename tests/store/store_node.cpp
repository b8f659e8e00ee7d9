// A StoreService without a controller, driven over standard input and output by store_cluster.py.

#include <fcntl.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <csignal>
#include <iostream>

#include "base/check.h"
#include "base/hash.h"
#include "io/fault_injection/rule_file.h"
#include "launcher/address_claim.h"
#include "pki/certificate_authority.h"
#include "store/etcd/store_service.h"

namespace blocknat::store {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

/// Kills the process when a log message contains the given text.
class CrashSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit CrashSink(std::string text) : text_(std::move(text)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (fmt::to_string(message.payload).find(text_) != std::string::npos) {
      std::raise(SIGKILL);
    }
  }
  void flush_() override {}

  std::string text_;
};

void send_reply(const json::value& reply) {
  std::cout << reply << '\n' << std::flush;
}

json::value encode_head(const LogHead& head) {
  return json::array{head.epoch, head.sequence, head.hash};
}

LogHead decode_head(const json::value& value) {
  const auto fields = json::value_to<std::vector<std::uint64_t>>(value);
  return {fields.at(0), fields.at(1), fields.at(2)};
}

/// The hashes of these entries can be checked only from the first one.
Status verify_entries(std::span<const std::string> entries, const LogHead& head) {
  std::uint64_t hash = 0;
  for (const std::string& entry : entries) {
    hash = hash_bytes(entry, hash);
  }
  if (entries.size() == head.sequence && hash != head.hash) {
    return make_error("the entries have hash {:x}, expected {:x}", hash, head.hash);
  }
  return {};
}

/// Answers each line of JSON with one line.
class CommandServer final : public LogStoreObserver {
 public:
  explicit CommandServer(fs::path link_faults_path)
      : link_faults_path_(std::move(link_faults_path)) {}

  void handle_command(const json::value& command, LogStore& store) {
    const auto get_text = [&](const char* key) {
      return json::value_to<std::string>(command.at(key));
    };
    const std::string name = get_text("command");
    if (name == "append") {
      const LogHead head = decode_head(command.at("head"));
      const std::string entry = get_text("entry");
      pending_head_ = {status_.epoch, head.sequence + 1, hash_bytes(entry, head.hash)};
      store.append_entry(0, {head, pending_head_, entry, {"border-0"}});
    } else if (name == "read") {
      store.read_log(0, command.at("after").as_int64());
    } else if (name == "checkpoint") {
      store.write_checkpoint(0, status_.epoch, command.at("sequence").as_int64(),
                             std::make_shared<std::string>(get_text("data")));
    } else {
      if (name == "connect_border") {
        borders_ = {
            {"border-0", status_.requested_epoch_promise, decode_head(command.at("head")), true}};
        borders_.front().round_token = status_.round_token;
      } else if (name == "partition") {
        set_partition(command.at("addresses").as_array());
      }
      send_reply({{"epoch", status_.epoch},
                  {"local_head", encode_head(status_.local_head)},
                  {"is_leader", status_.is_local_member_leader},
                  {"wait_reason", status_.wait_reason}});
    }
  }

  std::vector<BorderRecoveryReport> get_borders() const { return borders_; }

 private:
  void set_partition(const json::array& addresses) const {
    std::vector<LinkFaultRule> rules;
    for (const json::value& address : addresses) {
      rules.push_back({parse_ipv4_address(address.as_string()).value(), 32, {.partitioned = true}});
    }
    BLOCKNAT_CHECK(write_link_faults(link_faults_path_, rules).has_value());
  }

  void handle_store_status(const StoreStatus& status) override {
    status_ = status;
    for (BorderRecoveryReport& border : borders_) {
      border.promised_epoch = std::max(border.promised_epoch, status.requested_epoch_promise);
      border.round_token = status.round_token;
    }
  }

  void handle_append_result(RequestId /*request_id*/, AppendOutcome outcome) override {
    constexpr std::array kNames = {"committed", "conflict", "unknown"};
    send_reply({{"outcome", kNames.at(static_cast<std::size_t>(outcome))},
                {"head", encode_head(pending_head_)}});
  }

  void handle_read_result(RequestId /*request_id*/, std::optional<ReadResult> result) override {
    if (!result) {
      send_reply(nullptr);
      return;
    }
    json::object reply{{"head", encode_head(result->head)},
                       {"forced_epoch", result->forced_epoch},
                       {"entries", json::value_from(result->entries)}};
    if (result->checkpoint) {
      reply["checkpoint"] = result->checkpoint->data;
    }
    send_reply(reply);
  }

  void handle_checkpoint_result(RequestId /*request_id*/, bool is_written) override {
    send_reply(is_written);
  }

  fs::path link_faults_path_;
  StoreStatus status_;
  LogHead pending_head_;
  std::vector<BorderRecoveryReport> borders_;
};

std::string get_controller_name(std::size_t index) {
  return fmt::format("controller-{}", index);
}

/// Issues credentials, prints the controllers' addresses and holds them until the input ends.
Status prepare_cluster(const fs::path& directory, std::size_t controller_count) {
  BLOCKNAT_ASSIGN_OR_RETURN(claim, launcher::AddressClaim::claim_loopback_range());
  BLOCKNAT_ASSIGN_OR_RETURN(authority, CertificateAuthority::create("store"));
  json::array addresses;
  for (std::size_t index = 0; index < controller_count; ++index) {
    const Ipv4Address address = claim.get_address(launcher::AddressGroup::Controller, index);
    const std::string name = get_controller_name(index);
    BLOCKNAT_RETURN_IF_ERROR(authority.issue_credentials({Role::Controller, name, {address}},
                                                         directory / "credentials" / name));
    addresses.emplace_back(to_string(address));
  }
  send_reply(addresses);
  std::cin.get();
  return {};
}

Status run_node(const fs::path& directory, StoreOptions options) {
  options.data_directory = directory / options.name;
  options.credentials_directory = directory / "credentials" / options.name;
  const fs::path link_faults_path = directory / (options.name + ".faults");
  BLOCKNAT_RETURN_IF_ERROR(attach_link_faults(link_faults_path));
  EventLoop loop;
  CommandServer server(link_faults_path);
  BLOCKNAT_ASSIGN_OR_RETURN(
      service, StoreService::create(
                   loop, options, server, [&] { return server.get_borders(); }, verify_entries));
  const ReadWatcher input_watcher(loop, STDIN_FILENO, [&] {
    ::fcntl(STDIN_FILENO, F_SETFL, 0);  // The watcher made it non-blocking.
    if (std::string line; std::getline(std::cin, line)) {
      server.handle_command(json::parse(line), service->get_log_store());
    } else {
      loop.stop();
    }
  });
  loop.run();
  return {};
}

int run_program(int argument_count, char** arguments) {
  CLI::App app;
  StoreOptions options;
  fs::path directory;
  std::size_t controller_count = 0;
  std::vector<std::string> addresses;
  std::string crash_text;
  app.add_option("directory", directory)->required();
  app.add_option("--prepare", controller_count, "Prepare a cluster of this many controllers");
  app.add_option("--name", options.name);
  app.add_option("--addresses", addresses);
  app.add_option("--crash-at", crash_text, "Raise SIGKILL on a log message with this text");
  app.add_flag("--bootstrap", options.bootstrap);
  app.add_flag("--relay", options.relays_peer_traffic);
  CLI11_PARSE(app, argument_count, arguments);

  std::signal(SIGPIPE, SIG_IGN);
  // A synchronized std::cin reads byte by byte, so a 9 MiB command would block the event loop.
  std::ios::sync_with_stdio(false);
  spdlog::set_default_logger(spdlog::stderr_logger_mt(options.name + " store"));
  if (!crash_text.empty()) {
    spdlog::default_logger()->sinks().push_back(std::make_shared<CrashSink>(crash_text));
  }
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    options.controllers[get_controller_name(index)] = parse_ipv4_address(addresses[index]).value();
  }
  const Status status = controller_count > 0 ? prepare_cluster(directory, controller_count)
                                             : run_node(directory, options);
  if (!status) {
    spdlog::error("{}", status.error().message);
  }
  return status ? 0 : 1;
}

}  // namespace
}  // namespace blocknat::store

// NOLINTNEXTLINE(bugprone-exception-escape): a malformed command should abort the test.
int main(int argument_count, char** arguments) {
  return blocknat::store::run_program(argument_count, arguments);
}
