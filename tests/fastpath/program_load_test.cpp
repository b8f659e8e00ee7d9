// scripts/test-oldest-kernel runs this test on Linux 6.1.

#include <bpf/libbpf.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "fastpath/agent/agent_map_set.h"
#include "fastpath/bpf/steering_table.h"
#include "io/file.h"
#include "tests/fastpath/program_fixture.h"

namespace blocknat::fastpath {
namespace {

namespace fs = std::filesystem;

/// Returns the names of the maps that the object declares with BLOCKNAT_SHARED_MAP.
std::vector<std::string> list_shared_maps(const Bytes& file) {
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open_mem(file.data(), file.size(), nullptr), bpf_object__close);
  std::vector<std::string> names;
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, object.get()) {
    if (bpf_map__max_entries(map) == 0) {
      names.emplace_back(bpf_map__name(map));
    }
  }
  return names;
}

using ProgramLoadTest = ProgramTest;

TEST_F(ProgramLoadTest, VerifierAcceptsEveryProgram) {
  spdlog::set_level(spdlog::level::debug);  // Prints the log of a verifier that rejects a program.
  AgentMapSet maps = AgentMapSet::open(std::nullopt).value();
  const BpfMap steering_table = BpfMap::create({.value_size = sizeof(SteeringTable)}).value();
  const BpfMap sockets = BpfMap::create({BPF_MAP_TYPE_XSKMAP, 4, 4, 1}).value();
  maps.descriptors["steering_table"] = steering_table.get_descriptor();
  maps.descriptors["sockets"] = sockets.get_descriptor();
  // Stands in for `watch_neighbors`, which is not in the set.
  const BpfMap other_map = BpfMap::create({BPF_MAP_TYPE_HASH, 8, 4, 1}).value();
  const fs::path object_directory =
      fs::read_symlink("/proc/self/exe").parent_path() / "../src/fastpath";
  int object_count = 0;
  for (const fs::directory_entry& source : fs::directory_iterator("src/fastpath/bpf")) {
    if (source.path().extension() != ".cpp") {
      continue;
    }
    const std::string contents =
        read_file(object_directory / source.path().filename().replace_extension(".o")).value();
    const Bytes file(contents.begin(), contents.end());
    std::map<std::string, int> descriptors;
    for (const std::string& name : list_shared_maps(file)) {
      descriptors[name] =
          maps.descriptors.contains(name) ? maps.descriptors.at(name) : other_map.get_descriptor();
    }
    const Result<BpfObject> object = BpfObject::load(file, {}, descriptors);
    EXPECT_TRUE(object) << source.path() << ": " << object.error().message;
    ++object_count;
  }
  spdlog::set_level(spdlog::level::info);
  EXPECT_GE(object_count, 7);
}

}  // namespace
}  // namespace blocknat::fastpath
