import pytest

from ovn_region import OvnRegion


@pytest.fixture(scope="module")
def region(create_module_cluster):
    """The tests of a module share it, each with routers of its own."""
    with OvnRegion(create_module_cluster()) as created:
        yield created.start()
