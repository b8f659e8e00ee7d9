#include "agent_runtime/agent_memory.h"

#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>

#include "fastpath/agent/external_path.h"
#include "fastpath/agent/pinned_regions.h"
#include "fastpath/attachments.h"
#include "io/detached_mount.h"
#include "io/file.h"
#include "io/memory_file.h"

namespace blocknat::agent {
namespace {

constexpr const char* kCheckpointPrefix = "checkpoint-";
constexpr const char* kFlowOwnersPrefix = "flow-owners-";

/// The region that counts the resumptions that have not ended.
constexpr const char* kAttemptsName = "resume-attempts";
constexpr std::uint8_t kMaxAttemptCount = 10;

std::string get_checkpoint_prefix(std::uint64_t owner_id) {
  return fmt::format("{}{:x}-{}-{}-", kCheckpointPrefix, owner_id, flow::kLayoutVersion,
                     fastpath::kMapLayoutVersion);
}

}  // namespace

Result<std::unique_ptr<AgentMemory>> AgentMemory::open(const MemoryOptions& options,
                                                       int private_descriptor) {
  auto memory = std::make_unique<AgentMemory>();
  memory->private_descriptor_ = duplicate_descriptor(private_descriptor);
  Status status = make_error("the host has no network devices");
  if (!options.pin_directory.empty()) {
    status = fastpath::Attachments::check_kernel_support().and_then([&] {
      return memory->open_location(options.pin_directory, &AgentMemory::open_pins, [] {
        return create_detached_mount("bpf").value_or(FileDescriptor());
      });
    });
  }
  if (!status) {
    memory->bpf_error_ = status.error().message;
    BLOCKNAT_RETURN_IF_ERROR(memory->open_location(
        options.memory_file, &AgentMemory::open_file,
        [] { return FileDescriptor(memfd_create("blocknat-agent", MFD_CLOEXEC)); }));
  }
  memory->checkpoints_.emplace(*memory->regions_, get_checkpoint_prefix(options.owner_id));
  memory->flow_owners_.emplace(*memory->regions_, kFlowOwnersPrefix);
  memory->usage_checkpoints_.emplace(
      *memory->regions_,
      fmt::format("usage-{}-{}-", flow::kLayoutVersion, fastpath::kMapLayoutVersion));
  return memory;
}

Status AgentMemory::open_location(
    const std::filesystem::path& path,
    Status (AgentMemory::*open_path)(const std::filesystem::path&),
    const std::function<FileDescriptor()>& create_private_descriptor) {
  if (!private_descriptor_.is_valid()) {
    location_ = path;
    Status status = (this->*open_path)(path);
    if (status) {
      return {};
    }
    private_descriptor_ = create_private_descriptor();
    if (!private_descriptor_.is_valid()) {
      return status;
    }
    spdlog::warn("a restart of the agent will end its flows: {}", status.error().message);
  }
  location_ = "private";
  return (this->*open_path)(get_descriptor_path(private_descriptor_.get()));
}

Status AgentMemory::open_pins(const std::filesystem::path& path) {
  BLOCKNAT_ASSIGN_OR_RETURN(pins, fastpath::PinDirectory::open(path));
  pin_lock_.reset(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (flock(pin_lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_system_error("cannot lock {}", path.string());
  }
  pins_ = pins;
  regions_ = std::make_unique<fastpath::PinnedRegions>(pins);
  return {};
}

Status AgentMemory::open_file(const std::filesystem::path& path) {
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(std::filesystem::absolute(path).parent_path()));
  BLOCKNAT_ASSIGN_OR_RETURN(file, MemoryFile::open(path));
  regions_ = std::move(file);
  return {};
}

std::optional<proto::HandoverHost> AgentMemory::load_checkpoint(
    const std::string& host_name) const {
  if (const std::optional<Region> attempts = regions_->find_region(kAttemptsName);
      attempts && attempts->bytes[0] >= std::byte{kMaxAttemptCount}) {
    spdlog::error("discarding the flows: {} agents in a row have failed to resume them",
                  kMaxAttemptCount);
    return std::nullopt;
  }
  const std::string_view bytes = checkpoints_->get_checkpoint();
  proto::HandoverHost checkpoint;
  if (!checkpoint.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      checkpoint.name() != host_name || checkpoint.incarnation() == 0) {
    return std::nullopt;
  }
  return checkpoint;
}

void AgentMemory::record_resume_start() {
  if (!regions_->find_region(kAttemptsName)) {
    std::ignore = regions_->create_region(kAttemptsName, 1, sizeof(std::uint64_t));
  }
  if (const std::optional<Region> attempts = regions_->find_region(kAttemptsName)) {
    ++reinterpret_cast<std::uint8_t&>(attempts->bytes[0]);
  }
}

void AgentMemory::record_resume_end() {
  regions_->remove_region(kAttemptsName);
}

Status AgentMemory::save_checkpoint(const proto::HandoverHost& checkpoint) {
  return checkpoints_->save_checkpoint(checkpoint.SerializeAsString());
}

proto::FlowOwners AgentMemory::load_flow_owners() const {
  const std::string_view bytes = flow_owners_->get_checkpoint();
  proto::FlowOwners owners;
  return owners.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ? owners
                                                                             : proto::FlowOwners();
}

void AgentMemory::save_flow_owners(const proto::FlowOwners& owners) {
  if (const Status status = flow_owners_->save_checkpoint(owners.SerializeAsString()); !status) {
    spdlog::error("cannot save the VMs' guests with their flows: {}", status.error().message);
    flow_owners_->erase_checkpoints();
  }
}

// No checkpoint may remain without its tables, if the process is killed meanwhile.
void AgentMemory::erase(const std::function<void(nat::TableStore&)>& read_final_counters) {
  const auto remove_regions = [this](const char* prefix) {
    for (const std::string& name : regions_->list_regions(prefix)) {
      regions_->remove_region(name);
    }
  };
  checkpoints_->erase_checkpoints();
  flow_owners_->erase_checkpoints();
  remove_regions(kCheckpointPrefix);
  const bool has_maps = pins_ && !pins_->list_names(fastpath::AgentMapSet::kPinPrefix).empty();
  if (has_maps) {
    fastpath::close_external_path(*pins_);
    fastpath::detach_pinned_programs(*pins_);
  }
  if (read_final_counters && !usage_checkpoints_->get_checkpoint().empty() && open_table_store()) {
    read_final_counters(*table_store_);
    kernel_store_ = nullptr;
    table_store_.reset();
  }
  usage_checkpoints_->erase_checkpoints();
  remove_regions("");
  if (pins_) {
    for (const std::string& name : pins_->list_names(fastpath::AgentMapSet::kPinPrefix)) {
      pins_->unpin_object(name);
    }
  }
}

Result<nat::TableStore*> AgentMemory::open_table_store() {
  if (pins_) {
    BLOCKNAT_ASSIGN_OR_RETURN(maps, fastpath::AgentMapSet::open(pins_));
    auto store = std::make_unique<fastpath::KernelTableStore>(*regions_, std::move(maps));
    kernel_store_ = store.get();
    table_store_ = std::move(store);
  } else {
    table_store_ = std::make_unique<fastpath::RegionTableStore>(*regions_);
  }
  return table_store_.get();
}

}  // namespace blocknat::agent
