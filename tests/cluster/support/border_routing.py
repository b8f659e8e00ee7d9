"""Routes a `blocknat dev` cluster with BIRD, as docs/borders.md describes, and damages its borders' links."""

import contextlib
import json
import os
import shutil

from dev_cluster import wait_until
from repository import REPOSITORY_DIRECTORY

BIRD = shutil.which("bird", path="/usr/sbin:/usr/local/sbin")
BIRD_DIRECTORY = REPOSITORY_DIRECTORY / "deploy/bird"
ALL_BORDERS = {0, 1, 2}

ROUTER_CONFIG = """
router id 198.51.100.254;
protocol device {}
protocol kernel { ipv4 { export where source = RTS_BGP; }; merge paths on; }
protocol static { ipv4; route 0.0.0.0/0 unreachable; }
protocol bfd { interface "*" { interval 15 ms; multiplier 5; }; }
template bgp borders {
  local as 65000;
  bfd on;
  connect delay time 1;
  error wait time 1, 2;
  ipv4 { import all; export where source = RTS_STATIC; };
}
""" + "".join(f"protocol bgp from borders {{ neighbor 192.0.2.{4 * index + 2} as 65001; }}\n" for index in ALL_BORDERS)


def raise_priority():
    """Does what deploy/bird/realtime.conf does."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))


def start_bird(cluster, namespace, config):
    config_path = cluster.directory / f"{namespace}.conf"
    config_path.write_text(config)
    # The socket path is relative, because a Unix socket's path is limited to 107 bytes.
    return cluster.spawn_in(namespace, BIRD, "-f", "-c", config_path, "-s", f"{namespace}.ctl", cwd=cluster.directory,
                            preexec_fn=raise_priority)


def make_border_config(index):
    """Returns the shipped example with the addresses of border `index`."""
    return ((BIRD_DIRECTORY / "bird.conf.example").read_text()
            .replace("192.0.2.1;", f"192.0.2.{4 * index + 1};").replace("192.0.2.2;", f"192.0.2.{4 * index + 2};"))


def list_next_hops(cluster, prefix="203.0.113.0/24"):
    """Returns the indexes of the borders in the router's kernel route to `prefix`."""
    routes = json.loads(cluster.run_in("router", "ip", "-json", "route", "show", prefix).stdout)
    return {int(hop["dev"].removeprefix("border")) for route in routes for hop in route.get("nexthops", [route])
            if "dev" in hop}


def wait_for_next_hops(cluster, expected, prefix="203.0.113.0/24"):
    wait_until(lambda: list_next_hops(cluster, prefix) == expected, description=f"next hops {expected}")


@contextlib.contextmanager
def run_bird(cluster, make_config=make_border_config):
    """Runs BIRD on the router and the three borders of a cluster that has --external-routing."""
    shutil.copy(BIRD_DIRECTORY / "blocknat.conf", cluster.directory)
    daemons = [start_bird(cluster, "router", ROUTER_CONFIG)]
    try:
        for index in ALL_BORDERS:
            # Every route of a border comes from BIRD.
            cluster.run_in(f"border-{index}", "sh", "-ec", "ip route delete default; ip rule delete iif uplink")
            daemons.append(start_bird(cluster, f"border-{index}", make_config(index)))
        wait_for_next_hops(cluster, ALL_BORDERS)
        yield
        assert all(daemon.poll() is None for daemon in daemons), "BIRD has exited"
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()


def set_static_next_hops(cluster, border_indexes):
    hops = [word for index in border_indexes for word in ["nexthop", "via", f"192.0.2.{4 * index + 2}"]]
    cluster.run_in("router", "ip", "route", "replace", "203.0.113.0/24", *hops)


@contextlib.contextmanager
def drop_border_frames(cluster, border_index, side, direction, percent=100, start_time=0):
    """Loses frames at the far end of a border's link, from the whole second `start_time` of the wall clock on.

    `side` is "underlay" or "uplink", and `direction` is "sent" or "received".
    """
    namespace, device = ("router", f"border{border_index}") if side == "uplink" else (
        "underlay", find_switch_port(cluster, f"border-{border_index}"))
    hook = "ingress" if direction == "sent" else "egress"
    condition = f"numgen random mod 100000 < {round(percent * 1000)}" if percent < 100 else ""
    cluster.run_in(namespace, "nft", f"""table netdev {device}_{hook} {{ chain loss {{
        type filter hook {hook} device {device} priority 0; meta time >= {start_time} {condition} drop; }}; }}""")
    try:
        yield
    finally:
        cluster.run_in(namespace, "nft", "delete", "table", "netdev", f"{device}_{hook}")


def find_switch_port(cluster, node_name):
    [link] = json.loads(cluster.run_in(node_name, "ip", "-json", "link", "show", "eth0").stdout)
    ports = json.loads(cluster.run_in("underlay", "ip", "-json", "link").stdout)
    return next(port["ifname"] for port in ports if port["ifindex"] == link["link_index"])
