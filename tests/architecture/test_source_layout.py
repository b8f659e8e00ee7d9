"""The include graph follows the source layout in docs/source-layout.md."""

import pytest

from repository import REPOSITORY_DIRECTORY
from source_rules import SOURCE_ROOTS, find_directory_cycles, find_io_in_cores, find_layer_violations, parse_components

COMPONENTS = parse_components((REPOSITORY_DIRECTORY / "docs/source-layout.md").read_text())


@pytest.fixture(scope="module")
def sources():
    texts = {str(path.relative_to(REPOSITORY_DIRECTORY)): path.read_text()
             for root in SOURCE_ROOTS for path in (REPOSITORY_DIRECTORY / root).rglob("*")
             if path.suffix in (".h", ".cpp")}
    assert texts
    return texts


def test_every_listed_directory_has_sources(sources):
    for directory in COMPONENTS:
        assert any(path.startswith(f"{directory}/") for path in sources), directory


def test_components_include_only_earlier_rows(sources):
    assert find_layer_violations(COMPONENTS, sources) == []


def test_directories_form_no_cycle(sources):
    assert find_directory_cycles(sources) == []


def test_cores_precede_every_component_with_io():
    first_io_row_index = min(component.row_index for component in COMPONENTS.values() if component.has_io)
    for directory in ("src/agent", "src/border", "src/controller", "src/store"):
        assert COMPONENTS[directory].row_index < first_io_row_index


def test_cores_use_no_io_clock_or_entropy(sources):
    assert find_io_in_cores(COMPONENTS, sources) == []


@pytest.mark.parametrize("path, included_name", [
    ("src/agent/core.cpp", "io/clock.h"),
    ("src/agent/core.cpp", "border/border_core.h"),
    ("src/store/core.cpp", "store/etcd/store_service.h"),
    ("src/api/server.cpp", "apps/cli/output.h"),
    ("apps/agent/main.cpp", "tests/support/manifests.h"),
    ("src/unlisted/file.cpp", "base/ids.h"),
])
def test_forbidden_include_is_reported(path, included_name):
    assert len(find_layer_violations(COMPONENTS, {path: f'#include "{included_name}"'})) == 1


def test_cycle_through_a_subdirectory_is_reported():
    assert find_directory_cycles({"src/io/first.h": '#include "io/http/second.h"',
                                  "src/io/http/third.h": '#include "io/fourth.h"'})


@pytest.mark.parametrize("line", ["#include <fstream>", "#include <sys/socket.h>", "#include <boost/asio.hpp>",
                                  "#include <spdlog/spdlog.h>", "std::chrono::steady_clock::now();",
                                  "std::random_device device;"])
def test_io_is_reported_in_a_core_only(line):
    assert len(find_io_in_cores(COMPONENTS, {"src/border/core.cpp": line})) == 1
    assert find_io_in_cores(COMPONENTS, {"src/io/file.cpp": line}) == []
