"""Builds a library that replaces functions of libc in a process under test."""

import subprocess


def build_preload_library(path, source, **macros):
    """Compiles the C text `source`, and returns `path`, for LD_PRELOAD."""
    definitions = [f"-D{name}={value}" for name, value in macros.items()]
    subprocess.run(["cc", "-shared", "-fPIC", "-D_GNU_SOURCE", *definitions, "-x", "c", "-", "-o", path],
                   input=source, text=True, check=True)
    return path
