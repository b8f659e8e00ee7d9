"""Checks C++ sources against the source layout in docs/source-layout.md.

`sources` maps a path relative to the repository to the file's text. Each find_* function returns
one message per violation.
"""

import dataclasses
import graphlib
import pathlib
import posixpath
import re

SOURCE_ROOTS = ("src", "sim", "apps")
# Includes that start with one of these are relative to the repository; all others to src/.
INCLUDE_ROOTS = ("sim/", "apps/", "tests/", "bench/")
IO_STANDARD_HEADERS = {"condition_variable", "csignal", "cstdio", "ctime", "filesystem", "fstream", "future",
                       "iostream", "thread"}
IO_FREE_HEADER = re.compile(
    r"\w+|(stddef|stdint|xxhash|[a-z]+intrin)\.h|(fmt|tl|google/protobuf)/.+|"
    r"boost/(algorithm|container|container_hash|describe|dynamic_bitset|endian|iterator|mp11|unordered)\b.+")
# The only system interfaces below the I/O layer. None of them can affect the outputs of a core.
PERMITTED_HEADERS = {
    "src/base/address.cpp": {"arpa/inet.h"},  # inet_pton.
    "src/base/check.cpp": {"cstdio"},  # The message before an abort.
    "src/base/huge_pages.cpp": {"sys/mman.h"},  # A memory allocator.
}
CLOCK_OR_ENTROPY = re.compile(r"clock::now|\brandom_device\b|\b(?:clock_gettime|getentropy|getenv|rand)\(")


@dataclasses.dataclass(frozen=True)
class Component:
    directory: str
    row_index: int
    has_io: bool


def parse_components(document):
    """Returns the components of the table rows that end in an I/O column, by directory."""
    rows = re.findall(r"^\| (`[^|]+) \|[^|]+\| (Yes|No) \|$", document, re.MULTILINE)
    return {directory: Component(directory, row_index, io_cell == "Yes")
            for row_index, (directory_cell, io_cell) in enumerate(rows)
            for directory in re.findall(r"`([^`]+)`", directory_cell)}


def get_component(components, path):
    """Returns the innermost component that contains `path`, or None."""
    directories = map(str, pathlib.PurePosixPath(path).parents)
    return next((components[directory] for directory in directories if directory in components), None)


def list_project_includes(text):
    return [name if name.startswith(INCLUDE_ROOTS) else f"src/{name}"
            for name in re.findall(r'^#include "(.+\.h)"', text, re.MULTILINE)]


def find_layer_violations(components, sources):
    violations = []
    for path, text in sources.items():
        component = get_component(components, path)
        if component is None:
            violations.append(f"{path} is in no listed directory")
            continue
        for included_path in list_project_includes(text):
            dependency = get_component(components, included_path)
            if dependency != component and (dependency is None or dependency.row_index >= component.row_index):
                violations.append(f"{path} includes {included_path}, which is not in an earlier row")
    return violations


def find_directory_cycles(sources):
    """Reports at most one cycle. A subdirectory counts as a directory of its own."""
    sorter = graphlib.TopologicalSorter()
    for path, text in sources.items():
        directory = posixpath.dirname(path)
        sorter.add(directory, *set(map(posixpath.dirname, list_project_includes(text))) - {directory})
    try:
        sorter.prepare()
    except graphlib.CycleError as error:
        return [" is included by ".join(error.args[1])]
    return []


def find_io_in_cores(components, sources):
    violations = []
    for path, text in sources.items():
        component = get_component(components, path)
        if component is None or component.has_io:
            continue
        headers = set(re.findall(r"^#include <(.+)>", text, re.MULTILINE)) - PERMITTED_HEADERS.get(path, set())
        violations += [f"{path} includes <{header}>" for header in sorted(headers)
                       if header in IO_STANDARD_HEADERS or not IO_FREE_HEADER.fullmatch(header)]
        violations += [f"{path} uses {name}" for name in CLOCK_OR_ENTROPY.findall(text)]
    return violations
