"""IPv4 addresses and prefixes in OVN's columns."""

import functools
import ipaddress
import re
from collections.abc import Iterable

ALL_ADDRESSES = ipaddress.IPv4Network("0.0.0.0/0")


@functools.lru_cache(maxsize=1 << 18)
def parse_network(text: str) -> ipaddress.IPv4Network | None:
    try:
        return ipaddress.IPv4Network(text, strict=False)
    except ValueError:
        return None


def parse_networks(texts: Iterable[str]) -> list[ipaddress.IPv4Network]:
    """Returns the IPv4 addresses and prefixes among the words of `texts`."""
    return [network for text in texts for word in re.split(r"[\s,]+", text)
            if "." in word and (network := parse_network(word))]


@functools.lru_cache(maxsize=1 << 18)
def parse_addresses(text: str) -> tuple[tuple[int, str], ...]:
    """Returns each IPv4 address of a port's `addresses` as a number and as text, without any prefix length."""
    networks = parse_networks(word.partition("/")[0] for word in text.split())
    return tuple((int(network.network_address), str(network.network_address)) for network in networks)


def subtract_networks(networks: Iterable[ipaddress.IPv4Network],
                      excluded_networks: Iterable[ipaddress.IPv4Network]) -> list[ipaddress.IPv4Network]:
    """OVN's own `!=` takes time exponential in the number of prefixes."""
    remaining = set(networks)
    for excluded in excluded_networks:
        remaining = {part for network in remaining if not network.subnet_of(excluded)
                     for part in (network.address_exclude(excluded) if excluded.subnet_of(network) else [network])}
    return sorted(remaining)
