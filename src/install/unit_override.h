// Lets a daemon's systemd unit write to a state directory other than the default.
#pragma once

#include "base/result.h"
#include "install/install_layout.h"

namespace blocknat::install {

/// Fails if write_unit_override could not name the state directory.
Status check_unit_override(const InstallLayout& layout, Role role);

/// Writes or removes the unit's drop-in file. It does nothing for a configuration directory that
/// the units do not read, or on a machine without systemd.
Status write_unit_override(const InstallLayout& layout, Role role);

}  // namespace blocknat::install
