#include "fastpath/mode.h"

#include <CLI/CLI.hpp>

namespace blocknat::fastpath {

void add_mode_option(CLI::App& app, Mode& mode) {
  static const std::map<std::string, Mode> kModes{
      {"auto", Mode::Auto}, {"on", Mode::On}, {"off", Mode::Off}};
  app.add_option_function<std::string>(
         "--fast-path", [&mode](const std::string& name) { mode = kModes.at(name); },
         "Forward in the kernel (Linux 6.1 or later); auto falls back to user space")
      ->transform(CLI::IsMember(kModes, CLI::ignore_case))
      ->default_str("auto");
}

}  // namespace blocknat::fastpath
