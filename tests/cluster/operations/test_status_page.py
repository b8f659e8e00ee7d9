"""The status page in Chromium."""

import http.client
import os
import re
import shutil
import signal
import subprocess

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from api_session import ApiSession
from dev_cluster import wait_until
from repository import BLOCKNAT
from tcp_pairs import TcpServer


@pytest.fixture
def ui_process(cluster):
    with subprocess.Popen([BLOCKNAT, "ui", "--port", "0"], env=cluster.environment, stdout=subprocess.PIPE,
                          text=True) as process:
        yield process
        process.kill()


@pytest.fixture
def ui_endpoint(ui_process):
    return re.search(r"http://(\S+)/", ui_process.stdout.readline())[1]


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ("headless", "disable-gpu", "disable-quic", "disable-dev-shm-usage", "disable-background-networking",
                 "disable-component-update", "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                 "no-proxy-server", *(["no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def wait_for_text(browser, element_id, pattern):
    wait_until(lambda: re.search(pattern, browser.find_element(By.ID, element_id).text),
               description=f"{pattern} in #{element_id}")


def test_page_follows_the_cluster_without_a_reload(cluster, ui_endpoint, browser):
    ApiSession(cluster).update_resource("/v1/gateways/shop", max_ports_per_vm=100)
    browser.get(f"http://{ui_endpoint}/")
    wait_for_text(browser, "health", "healthy")
    browser.find_element(By.ID, "filter").send_keys("ACME")
    assert "blog" not in browser.find_element(By.ID, "gateways").text
    browser.find_element(By.LINK_TEXT, "shop").click()
    wait_for_text(browser, "block-maps", r"203\.0\.113\.1: \d+ leased")

    pairs = TcpServer(cluster).open_pairs("vm-0", 101)
    wait_for_text(browser, "top-vms", rf"vm-0\s+host-0\s+{len(pairs)}")
    wait_for_text(browser, "refusals",
                  r"vm-0\s+shop\s+1\s+\d+ s ago, because the VM reached max_ports_per_vm \(now 100 ports")
    assert browser.find_element(By.CSS_SELECTOR, "#refusals a").get_attribute("hash") == "#shop"
    wait_until(lambda: cluster.get_json("get", "vm", "vm-0")["status"]["live_flows"] == len(pairs))
    for name in "host-0", "controller-2":
        cluster.run_cli("dev", "pause", name)
    wait_for_text(browser, "summary", r"(?s)Missing: controller-2.*Missing: host-0")
    wait_for_text(browser, "top-vms", rf"vm-0\s+host-0\s+stale\s+{len(pairs)}")
    cluster.run_cli("dev", "kill", "border-1")
    wait_for_text(browser, "borders", r"border-1\s+down")
    wait_for_text(browser, "health", "degraded")
    assert browser.get_log("browser") == []

    for index in range(3):
        cluster.run_cli("dev", "kill", f"controller-{index}")
    wait_for_text(browser, "health", "unreachable")
    wait_for_text(browser, "alerts", "out of date")
    cluster.run_cli("dev", "start", "controller-0")
    wait_for_text(browser, "alerts", "StoreUnavailable: .*1 of 3 controllers")


def test_page_names_inactive_addresses_and_stays_usable_with_a_large_gateway(cluster, ui_endpoint, browser):
    long_name = "w" * 63
    pairs = TcpServer(cluster).open_pairs("vm-0")
    moved_address = pairs[0][1].getpeername()[0]
    api = ApiSession(cluster)
    [blog_address] = api.get("/v1/gateways/blog")["addresses"]
    pairs += TcpServer(cluster).open_pairs("vm-2")
    api.send_request("POST", f"/v1/addresses/{blog_address}/drain")
    api.send_request("POST", "/v1/apply", {"gateways": [
        {"name": long_name, "addresses": ["198.18.0.0/24"]}, {"name": "shop", "tenant": "acme", "addresses": []},
        {"name": "heir", "addresses": [moved_address]}]})
    browser.set_window_size(1280, 900)

    browser.get(f"http://{ui_endpoint}/#heir")
    wait_for_text(browser, "health", "outage")
    wait_for_text(browser, "alerts", "NoUsableBlock: tenants cannot connect: gateway blog has no active address")
    for row in r"blog\s+globex\s+2\s+-\s+1 draining", r"heir\s+0\s+-\s+1 pending", r"acme\s+2\s+-\s+no address":
        wait_for_text(browser, "gateways", row)
    wait_for_text(browser, "block-maps", f"{moved_address}: pending")

    browser.get(f"http://{ui_endpoint}/#absent")
    wait_for_text(browser, "gateway-summary", 'there is no gateway named "absent"')
    assert browser.find_element(By.ID, "block-maps").text == ""

    browser.get(f"http://{ui_endpoint}/#{long_name}")
    wait_for_text(browser, "address-range", "Addresses 1-8 of 256")
    browser.find_element(By.ID, "next-addresses").click()
    wait_for_text(browser, "block-maps", r"^198\.18\.0\.8: 0 leased")
    assert len(browser.find_elements(By.TAG_NAME, "canvas")) == 8
    assert browser.execute_script("return [...document.querySelectorAll('html, section, .scrollable')]"
                                  ".every((element) => element.scrollWidth <= element.clientWidth)")
    assert browser.get_log("browser") == []


def test_page_shows_each_alert_while_it_lasts(cluster, ui_endpoint, browser):
    def run_on_nodes(prefix, *command):
        for name in (name for name in cluster.get_nodes() if name.startswith(prefix)):
            cluster.run_cli("dev", command[0], name, *command[1:])

    browser.get(f"http://{ui_endpoint}/")
    cluster.run_cli("apply", "-f", "-", input="settings: {host_timeout: 3s}")
    run_on_nodes("border", "exec", "--", "sysctl", "net.ipv4.ip_forward=0")
    wait_for_text(browser, "alerts", r"(?s)NoHealthyBorder: tenants cannot connect.*BorderDegraded: border-0")
    wait_for_text(browser, "borders", r"border-0\s+not forwarding")
    run_on_nodes("border", "exec", "--", "sysctl", "net.ipv4.ip_forward=1")
    run_on_nodes("host", "pause")
    wait_for_text(browser, "alerts", "RevocationSuspended")
    run_on_nodes("host", "resume")
    wait_for_text(browser, "alerts", "^$")

    for name in "border-1", "border-2":  # A fence never skips more than a third of the borders.
        cluster.run_cli("dev", "kill", name)
    cluster.run_cli("delete", "border", "border-1")
    wait_for_text(browser, "alerts", "FenceBlocked: .* waiting for border-1")


def test_controller_serves_the_page_and_the_proxy_serves_nothing_else(cluster, ui_endpoint):
    connection = ApiSession(cluster, "viewer").connection
    connection.request("GET", "/")
    assert b"<title>blocknat status</title>" in connection.getresponse().read()

    for method, path, host, expected_status in [
            ("GET", "/v1/status", "localhost", 200), ("GET", "/v1/status", "example.org", 403),
            ("GET", "/v1/flows", "localhost", 403), ("DELETE", "/v1/gateways", "localhost", 403)]:
        connection = http.client.HTTPConnection(ui_endpoint, timeout=10)
        connection.request(method, path, headers={"Host": host})
        assert connection.getresponse().status == expected_status


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def test_page_marks_old_refusals_and_missing_destinations(cluster, ui_endpoint, browser):
    api = ApiSession(cluster)
    api.update_resource("/v1/gateways/shop", max_ports_per_vm=100)
    pairs = TcpServer(cluster).open_pairs("vm-0", 101)
    api.update_resource("/v1/gateways/shop", max_ports_per_vm=0)
    browser.get(f"http://{ui_endpoint}/#shop")
    wait_for_text(browser, "refusals", r"vm-0.*because the VM reached max_ports_per_vm \(now unlimited\)")

    wait_until(lambda: api.get("/v1/vms/vm-0")["status"]["live_flows"] == len(pairs))
    cluster.run_cli("dev", "kill", "host-0")
    wait_for_text(browser, "destination-notes", "no current flow data from 1 host.*host-0")
    assert get_text(browser, "destinations") == "Unknown"
    wait_for_text(browser, "refusals", r"vm-0\s+stale")


def test_page_shows_every_reason_whole_names_and_a_border_without_a_report(cluster, ui_endpoint, browser):
    api = ApiSession(cluster)
    names = [f"a-long-name-that-differs-only-at-its-end-{index}" for index in range(6)]
    api.send_request("POST", "/v1/apply", {
        "vms": [{"name": name, "gateway": "blog", "host": "host-1", "address": "10.0.0.7", "interface": f"port{index}"}
                for index, name in enumerate(names)],
        "borders": [{"name": "border-9", "underlay": "10.255.0.9:6081"}]})
    api.update_resource("/v1/gateways/blog", denied_destinations=[{"protocol": "tcp"}])
    server = TcpServer(cluster)
    for name in names:
        wait_until(lambda: cluster.run_cli("dev", "exec", name, "--", "true", check=False).returncode == 0)
        wait_until(lambda: not server.open_pairs(name) and api.get(f"/v1/top?vm={name}&sort=refused")["vms"])
    cluster.run_cli("vm", "suspend", names[0], "--wait")
    assert server.open_pairs(names[0]) == []

    browser.get(f"http://{ui_endpoint}/")

    wait_for_text(browser, "refusals", rf"{names[0]}\s+suspended\s+blog\s+\d+\s+.* ago, because the VM was suspended "
                                       r"\(1\)\s+earlier, because gateway blog denies the destination")
    assert get_text(browser, "refusals").count("denies the destination") == len(names)
    assert browser.execute_script("return [...document.querySelectorAll('.name')]"
                                  ".every((element) => element.scrollWidth <= element.clientWidth)")
    wait_for_text(browser, "borders", r"border-9\s+down\s+unknown\s+unknown")
    assert re.search(r"border-9 .* down +no +- +- +- +-", cluster.run_cli("get", "borders").stdout)
    assert browser.get_log("browser") == []


def test_page_says_that_a_list_is_cut(cluster, ui_endpoint, browser):
    servers = [TcpServer(cluster) for _ in range(6)]
    pairs = [server.open_pairs("vm-0") for server in servers]
    browser.get(f"http://{ui_endpoint}/#shop")
    wait_for_text(browser, "destination-notes", "Only the first 5")
    assert get_text(browser, "destinations").count("vm-0") == len(pairs) - 1


def test_page_never_substitutes_a_gateway_or_shows_old_data_as_current(cluster, ui_endpoint, browser):
    cluster.apply_manifest(gateways=[{"name": "spare", "addresses": []}], vms=[
        {"name": "extra", "gateway": "spare", "host": "host-0", "address": "10.0.0.99"}])
    browser.get(f"http://{ui_endpoint}/")
    wait_for_text(browser, "gateway-title", "spare")
    cluster.run_cli("delete", "vm", "extra")
    cluster.run_cli("delete", "gateway", "spare")
    wait_for_text(browser, "gateway-summary", 'there is no gateway named "spare"')

    browser.find_element(By.LINK_TEXT, "shop").click()
    wait_for_text(browser, "gateway-title", "shop")
    for index in 1, 2:
        cluster.run_cli("dev", "kill", f"controller-{index}")
    wait_for_text(browser, "alerts", "The tables below may be out of date: the controller")

    cluster.run_cli("dev", "kill", "controller-0")
    wait_for_text(browser, "health", "unreachable")
    browser.find_element(By.LINK_TEXT, "blog").click()
    wait_for_text(browser, "gateway-summary", 'No data of gateway "blog"')
    assert get_text(browser, "block-maps") == ""

    cluster.run_cli("dev", "start", "controller-0")
    wait_for_text(browser, "summary", r"(?s)Hosts connected\s+unknown.*VMs\s+unknown.*Leased blocks\s+unknown")
    assert re.search(r"VMs: +unknown", cluster.run_cli("status").stdout)


def test_page_stops_saying_healthy_before_its_request_times_out(ui_process, ui_endpoint, browser):
    browser.get(f"http://{ui_endpoint}/")
    wait_for_text(browser, "health", "healthy")
    ui_process.send_signal(signal.SIGSTOP)
    wait_for_text(browser, "health", "unknown")
    ui_process.send_signal(signal.SIGCONT)
    wait_for_text(browser, "health", "healthy")
