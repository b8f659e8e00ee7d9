// The background process that deletes the VMs of ended containers, and renews the certificate.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/time.h"

namespace blocknat::cni {

/// Starts the process, which retries for a day, and logs to syslog. Per context, one process
/// retries and one waits for its turn; further ones end at once. It starts its work, and
/// closes the descriptors that it inherits, when this process has exited.
void start_maintenance(const std::filesystem::path& context_path);

/// Like start_maintenance, with an immediate first attempt. Returns that attempt's error, or an
/// error after `timeout`.
Status run_maintenance(const std::filesystem::path& context_path, Duration timeout);

/// Returns whether the process has not checked the certificate for a day.
bool is_renewal_check_due(const std::filesystem::path& context_path);

}  // namespace blocknat::cni
