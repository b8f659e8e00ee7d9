#pragma once

#include "border_runtime/options.h"

namespace blocknat::border {

/// Adds the options of blocknat-border to `app`, which stores their values in `options`.
void add_border_options(CLI::App& app, BorderOptions& options);

}  // namespace blocknat::border
