"""What status, diagnose and doctor say about real BGP and BFD sessions."""

import json
import re
import shutil
import signal

import pytest

from api_session import ApiSession
from border_checks import has_condition
from border_routing import BIRD, BIRD_DIRECTORY, ROUTER_CONFIG, make_border_config, start_bird
from dev_cluster import wait_until
from repository import BLOCKNAT

pytestmark = pytest.mark.skipif(BIRD is None, reason="BIRD 2 is not installed")
BORDER_NAMES = ["border-0", "border-1", "border-2"]


class RoutedCluster:
    def __init__(self, cluster):
        self.cluster = cluster
        self.api = ApiSession(cluster)
        self.daemons = {}
        shutil.copy(BIRD_DIRECTORY / "blocknat.conf", cluster.directory)
        self.start_router(ROUTER_CONFIG)
        for index, name in enumerate(BORDER_NAMES):
            self.daemons[name] = start_bird(cluster, name, make_border_config(index))
            (self.get_data_directory(name) / "bird.ctl").symlink_to(cluster.directory / f"{name}.ctl")

    def get_data_directory(self, name):
        [lock_path] = self.cluster.directory.glob(f"**/{name}/**/border.lock")
        return lock_path.parent

    def start_router(self, config):
        self.daemons["router"] = start_bird(self.cluster, "router", config)

    def stop_bird(self, name):
        self.daemons[name].kill()
        self.daemons.pop(name).wait()

    def get_alerts(self):
        return {alert["name"]: alert["message"] for alert in self.api.get("/v1/status")["alerts"]}

    def wait_for_alerts(self, *names):
        wait_until(lambda: set(self.get_alerts()) == set(names), timeout=40, description=f"alerts {names}")
        return self.get_alerts()

    def run_doctor(self):
        return self.cluster.run_cli("doctor", "--config-directory", self.cluster.directory / "none", check=False)

    def check_router_sessions(self):
        """Returns the result and the detail of that check of `doctor` on border-0."""
        nodes, directory = self.cluster.get_nodes(), self.cluster.directory
        (directory / "border.conf").write_text(
            f'controller = "{nodes["controller-0"]["address"]}"\nunderlay = "{nodes["border-0"]["address"]}"\n'
            f'credentials = "{directory}/dev-cluster/credentials/border-0"\n')
        output = self.cluster.run_in("border-0", BLOCKNAT, "doctor", "--config-directory", directory, "-o", "json",
                                     check=False).stdout
        [check] = [check for check in json.loads(output)["checks"] if check["check"] == "router sessions"]
        return check["result"], check["detail"]


@pytest.fixture
def routed(create_cluster):
    """The borders keep their static default routes, so only BIRD can tell them about their sessions."""
    created = RoutedCluster(create_cluster().start("--borders", len(BORDER_NAMES), "--external-routing",
                                                   "--border-argument=--bird-socket=bird.ctl"))
    wait_until(lambda: all(border["status"]["detection_time"] for border in created.api.get("/v1/borders")["borders"]))
    created.wait_for_alerts()
    yield created
    for name in list(created.daemons):
        created.stop_bird(name)


def test_unannounced_address_and_lost_sessions_are_outages(routed):
    assert routed.api.get("/v1/borders/border-0")["status"]["routing"]["announced_prefixes"] == ["203.0.113.0/24"]
    assert routed.run_doctor().returncode == 0
    result, detail = routed.check_router_sessions()
    assert result == "ok" and re.fullmatch(r"established; detection time \d+ms", detail)
    assert "No problem found" in routed.cluster.run_cli("diagnose", "vm", "vm-2").stdout

    result = routed.api.update_resource("/v1/gateways/blog", addresses=["198.18.0.1"])
    assert "no border announces 198.18.0.1" in str(result["warnings"])
    assert "error [address_not_announced]" in routed.cluster.run_cli("diagnose", "vm", "vm-2").stdout
    assert "No problem found" in routed.cluster.run_cli("diagnose", "vm", "vm-0").stdout
    assert "198.18.0.1 (gateway blog)" in routed.wait_for_alerts("AddressNotAnnounced")["AddressNotAnnounced"]

    routed.stop_bird("border-0")
    alerts = routed.wait_for_alerts("AddressNotAnnounced", "RouterSessionDown")
    assert "BIRD on border-0 is not running" in alerts["RouterSessionDown"]

    routed.stop_bird("router")
    assert "border-1 has no established BGP session" in wait_until(lambda: routed.get_alerts().get("NoHealthyBorder"))
    assert "outage: tenants cannot connect" in routed.cluster.run_cli("status").stdout
    assert "error [no_forwarding_border]" in routed.cluster.run_cli("diagnose", "vm", "vm-0").stdout


@pytest.mark.parametrize("router_bfd, expected_cause", [
    ('protocol bfd { interface "*" { min rx interval 750 ms; min tx interval 60 ms; }; }', "BFD detection time"),
    ("", "BFD is not up")])
def test_doctor_fails_if_the_router_would_detect_a_silent_border_too_late(routed, router_bfd, expected_cause):
    routed.stop_bird("router")
    config = re.sub(r"protocol bfd .*", router_bfd, ROUTER_CONFIG)
    routed.start_router(config if router_bfd else config.replace("bfd on;", ""))

    wait_until(lambda: expected_cause in (alerts := routed.get_alerts()).get("SlowFailureDetection", "")
               and len(alerts) == 1, timeout=40)
    result = routed.run_doctor()
    assert result.returncode == 1 and "SlowFailureDetection" in result.stdout
    wait_until(lambda: (check := routed.check_router_sessions())[0] == "failed" and expected_cause in check[1])
    multiplier = int(re.search(r"(?:MULTIPLIER =|multiplier) (\d);", (BIRD_DIRECTORY / "blocknat.conf").read_text())[1])
    wait_until(lambda: routed.cluster.get_metric("controller-0", "blocknat_cluster_border_detection_time_seconds",
                                                 border="border-0") == (0.75 * multiplier if router_bfd else 9))


def test_border_is_ready_only_while_bird_announces_it(routed):
    def get_readiness():
        url = f"http://{routed.cluster.get_nodes()['border-0']['metrics']}/readyz"
        return routed.cluster.run_in("border-0", "curl", "--silent", "--noproxy", "*", url, check=False).stdout

    wait_until(lambda: get_readiness().startswith("ok"))
    routed.daemons["border-0"].send_signal(signal.SIGSTOP)
    routed.cluster.run_cli("dev", "kill", "border-0")
    routed.cluster.run_cli("dev", "start", "border-0")
    wait_until(lambda: has_condition(routed.cluster, "border-0", "healthy"))
    assert get_readiness().startswith("not announced")

    routed.daemons["border-0"].send_signal(signal.SIGCONT)
    wait_until(lambda: get_readiness().startswith("ok"), timeout=40)
    routed.stop_bird("router")
    wait_until(lambda: get_readiness().startswith("not announced"))


def test_bird_configuration_without_all_four_sessions_is_reported(routed):
    routed.stop_bird("border-0")
    for command in "kill", "start":
        routed.cluster.run_cli("dev", command, "border-0")
    routed.daemons["border-0"] = start_bird(
        routed.cluster, "border-0", re.sub(r"protocol static nat_connected [^}]*}", "", make_border_config(0)))

    assert "border-0" in routed.wait_for_alerts("BirdConfigOutdated")["BirdConfigOutdated"]
    result, detail = routed.check_router_sessions()
    assert result == "failed" and "install the current blocknat.conf" in detail
