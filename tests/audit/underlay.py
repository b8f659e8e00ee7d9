"""Drops packets between the nodes of a development cluster."""

import contextlib
import json


class Underlay:
    def __init__(self, cluster):
        self.cluster, self.nodes = cluster, cluster.get_nodes()

    @contextlib.contextmanager
    def drop_packets(self, table, matches):
        """The nftables rules are in the underlay, because the fast path bypasses netfilter on the nodes."""
        links = json.loads(self.cluster.run_in("underlay", "ip", "-json", "link", "show", "type", "veth").stdout)
        devices = ", ".join(f'"{link["ifname"]}"' for link in links)
        rules = "".join(f"{match} drop; " for match in matches)
        chain = f"chain rules {{ type filter hook ingress devices = {{ {devices} }} priority 0; {rules}}}"
        self.cluster.run_in("underlay", "nft", "-f", "-", input=f"table netdev {table} {{\n{chain}\n}}\n")
        yield
        self.cluster.run_in("underlay", "nft", "delete", "table", "netdev", table)

    def build_matches(self, node, peers, direction):
        address = self.nodes[node]["address"]
        peer_set = "{" + ", ".join(self.nodes[peer]["address"] for peer in peers) + "}"
        matches = {"out": f"ip saddr {address} ip daddr {peer_set}", "in": f"ip saddr {peer_set} ip daddr {address}"}
        return [match for name, match in matches.items() if direction in (name, "both")]

    def drop_kernel_echoes(self, host):
        """Returns a context manager under which `host` is revoked without its agent, although its kernel forwards."""
        # The kind and the argument of a tunnel::Echo with is_for_kernel.
        match = f"ip daddr {self.nodes[host]['address']} udp length 56 @th,144,8 0x85 @th,256,32 1"
        return self.drop_packets(f"{host}-echoes", [match])

    def partition_node(self, node, peers, direction):
        """Returns a context manager that drops the packets between `node` and `peers`: in, out or both."""
        return self.drop_packets(node, self.build_matches(node, peers, direction))
