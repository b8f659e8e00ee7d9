"""Unmodified clients and servers."""

import hashlib
import json
import os
import random
import re
import subprocess

from endpoints import PUBLIC_ADDRESS, SERVER_ADDRESS, server_ports

NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; error_log stderr;
events {{ worker_connections 4096; }}
http {{
  access_log off;
  server {{
    listen {port}; listen {tls_port} ssl;
    ssl_certificate server.crt; ssl_certificate_key server.key;
    location = / {{ return 200 $remote_addr; }}
    location = /download {{ root .; }}
  }}
}}"""


def start_nginx(endpoints, directory):
    """Returns the HTTP and HTTPS URLs."""
    port, tls_port = next(server_ports), next(server_ports)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=server", "-addext",
                    f"subjectAltName=IP:{SERVER_ADDRESS}", "-keyout", "server.key", "-out", "server.crt"],
                   cwd=directory, check=True, capture_output=True)
    (directory / "nginx.conf").write_text(NGINX_CONFIGURATION.format(port=port, tls_port=tls_port))
    endpoints.start_server(tls_port, "/usr/sbin/nginx", "-p", directory, "-c", "nginx.conf")
    return f"http://{SERVER_ADDRESS}:{port}/", f"https://{SERVER_ADDRESS}:{tls_port}/"


def test_curl_over_tls(endpoints, tmp_path):
    _, url = start_nginx(endpoints, tmp_path)

    result = endpoints.cluster.run_in("client", "curl", "-sS", "--cacert", tmp_path / "server.crt", url)
    assert result.stdout == PUBLIC_ADDRESS


def test_wrk_against_nginx(endpoints, tmp_path):
    url, _ = start_nginx(endpoints, tmp_path)

    output = endpoints.cluster.run_in("client", "wrk", "-t2", "-c200", "-d3s", "--timeout", "10s", url).stdout
    assert int(re.search(r"(\d+) requests in", output)[1]) > 200
    assert "Socket errors" not in output and "Non-2xx" not in output


def test_iperf3_in_both_directions(endpoints):
    port = next(server_ports)
    endpoints.start_server(port, "iperf3", "--server", "--port", port)

    result = endpoints.cluster.run_in("client", "iperf3", "-c", SERVER_ADDRESS, "-p", port, "--bidir", "-t2", "--json")
    totals = json.loads(result.stdout)["end"]
    assert min(totals["sum_received"]["bytes"], totals["sum_received_bidir_reverse"]["bytes"]) > 1 << 20


def test_dig_with_a_fragmented_answer(endpoints):
    port = next(server_ports)
    records = [f"{index:03}" * 80 for index in range(14)]
    endpoints.start_server(port, "/usr/sbin/dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv",
                           "--edns-packet-max=4096", f"--port={port}",
                           *(f"--txt-record=large.example,{record}" for record in records))

    result = endpoints.cluster.run_in("client", "dig", f"@{SERVER_ADDRESS}", "-p", port, "+short", "+ignore",
                                      "+bufsize=4096", "large.example", "TXT")
    assert sorted(result.stdout.replace('"', "").split()) == records


def test_ping_with_fragments(endpoints):
    result = endpoints.cluster.run_in("client", "ping", "-c3", "-i0.05", "-s8000", SERVER_ADDRESS)
    assert " 3 received" in result.stdout


def steer_received_packets(cluster, namespace, cpu):
    """Makes the namespace's kernel process every packet of eth0 on `cpu`."""
    mask = f"{1 << cpu % 32:x}" + ",00000000" * (cpu // 32)
    cluster.run_in(namespace, "sh", "-c", "tee /sys/class/net/eth0/queues/rx-*/rps_cpus", input=mask)


def test_traceroute_shows_every_hop(private_endpoints):
    # Linux queues an ICMP error on a socket before it sets SO_ERROR. If traceroute dequeues the error in between, on
    # another CPU, it polls POLLERR forever. See journal/reviews/intermittent-tests.md.
    cluster, cpu = private_endpoints.cluster, min(os.sched_getaffinity(0))
    steer_received_packets(cluster, "client", cpu)
    for method in "default", "icmp", "tcp":
        command = ["taskset", "-c", cpu, "traceroute", "-n", "-q1", "-N1", "-M", method, SERVER_ADDRESS]
        output = cluster.run_in("client", *command).stdout
        hops = [line.split()[1] for line in output.splitlines()[1:]]
        assert len(hops) >= 3 and hops[-1] == SERVER_ADDRESS and "*" not in hops, output


def test_gigabyte_download_keeps_its_checksum_while_nodes_are_killed(private_endpoints, tmp_path):
    endpoints, cluster = private_endpoints, private_endpoints.cluster
    chunk_size, chunk_count = 16 << 20, 64
    generator, expected, received = random.Random(1), hashlib.sha256(), hashlib.sha256()
    path = tmp_path / "download"
    endpoints.callback(path.unlink)
    with path.open("wb") as file:
        for _ in range(chunk_count):
            chunk = generator.randbytes(chunk_size)
            expected.update(chunk)
            file.write(chunk)
    url, _ = start_nginx(endpoints, tmp_path)
    faults = [(command, f"{kind}-{index}")
              for index in range(3) for command in ["kill", "start"] for kind in ["border", "controller"]]

    # The pipe holds the download back, so every fault happens during the transfer.
    curl = endpoints.start_process("client", "curl", "-sS", "--max-time", 300, url + "download")
    for chunk_index in range(chunk_count):
        received.update(curl.stdout.read(chunk_size))
        if faults and chunk_index % 4 == 0:
            cluster.run_cli("dev", *faults.pop(0))

    assert (curl.wait(), faults) == (0, [])
    assert received.hexdigest() == expected.hexdigest()
