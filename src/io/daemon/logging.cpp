#include "io/daemon/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <syslog.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

namespace blocknat {
namespace {

class PriorityFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    constexpr std::array kPriorities{LOG_DEBUG,   LOG_DEBUG, LOG_INFO,
                                     LOG_WARNING, LOG_ERR,   LOG_CRIT};
    fmt::format_to(std::back_inserter(output), "<{}>", kPriorities.at(message.level));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<PriorityFormatter>();
  }
};

/// A child with a redirected standard error inherits the variable too. See systemd.exec(5).
bool is_logging_to_journal() {
  const char* stream = std::getenv("JOURNAL_STREAM");
  struct stat status{};
  return stream != nullptr && fstat(STDERR_FILENO, &status) == 0 &&
         stream == fmt::format("{}:{}", status.st_dev, status.st_ino);
}

}  // namespace

void configure_logging(const std::string& level_name) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("daemon"));
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<PriorityFormatter>('*').set_pattern(
      is_logging_to_journal() ? "%*%v" : "%Y-%m-%dT%H:%M:%S.%eZ %l %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::from_str(level_name));
}

}  // namespace blocknat
