"""A region with one host on each packet path, and its guests."""

import contextlib

import pytest

from attachments import FAST_PATH_MODES, declare_vm, start_region, wait_for_guest
from guests import VethGuest
from network_namespace import NetworkNamespace


@pytest.fixture(params=FAST_PATH_MODES)
def cluster(request, create_cluster):
    """Has the VM `neighbor`, whose replies show that the agent runs."""
    started = start_region(create_cluster(), request.param)
    declare_vm(started, "neighbor", "10.0.0.9", "port0")
    wait_for_guest(started, "neighbor")
    return started


@pytest.fixture
def create_guest(cluster):
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: VethGuest(cluster, stack.enter_context(NetworkNamespace.create()), *arguments)
