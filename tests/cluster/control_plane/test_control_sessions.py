"""A control session serves only the role that its port is for, and only well-formed reports."""

import socket
import ssl
import struct

import pytest

from api_session import ApiSession

AGENT_PORT = 7400
REPLICATION_PORT = 7405
# Field 1 (process nonce or boot ID) is 1, and field 2 (report sequence) is 1.
REPORT_PREFIX = b"\x09" + struct.pack("<Q", 1) + b"\x10\x01"
# A report without a release in its node_version (field 13 or 20) is one of 0.1.0, which gets no answer.
NODE_VERSION = b"\x07\x0a\x050.2.0"
AGENT_REPORT = REPORT_PREFIX + b"\x6a" + NODE_VERSION
BORDER_REPORT = REPORT_PREFIX + b"\xa2\x01" + NODE_VERSION
MALFORMED_REPORT = b"\xff" * 16


@pytest.mark.parametrize("role, port, report, expects_answer", [
    ("agent", AGENT_PORT, AGENT_REPORT, True),
    ("border", REPLICATION_PORT, BORDER_REPORT, True),
    ("agent", AGENT_PORT, MALFORMED_REPORT, False),
    ("border", REPLICATION_PORT, MALFORMED_REPORT, False),
    ("agent", REPLICATION_PORT, BORDER_REPORT, False),
    ("border", AGENT_PORT, AGENT_REPORT, False),
    ("admin", AGENT_PORT, AGENT_REPORT, False),
    ("viewer", REPLICATION_PORT, BORDER_REPORT, False),
])
def test_session_is_answered_or_closed(shared_cluster, role, port, report, expects_answer):
    api = ApiSession(shared_cluster, role, "undeclared")
    address = api.connection.host
    with api.tls.wrap_socket(socket.create_connection((address, port), timeout=8), server_hostname=address) as session:
        session.sendall(struct.pack(">BI", 1, len(report)) + report)
        try:
            answer = session.recv(4096)
        except (ConnectionResetError, ssl.SSLEOFError):
            answer = b""
    assert bool(answer) == expects_answer
