"""A monitored copy of an OVSDB database as plain values, and transactions on it."""

import contextlib
import dataclasses
import errno
import logging
import os
import time
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, TypeVar

import ovs.db.idl
import ovs.jsonrpc
import ovs.poller
import ovs.stream

from blocknat_connector.commands import CommandError, FailureLog

CONNECT_TIMEOUT_SECONDS = 10
# A large update keeps either end from answering for longer than the default of 5 s.
PROBE_INTERVAL_MS = 60_000

Result = TypeVar("Result")
# A set or an optional value is a list, and a reference is a UUID.
Row = dict[str, Any]
Tables = Mapping[str, Mapping[uuid.UUID, Row]]


class UnreachableError(CommandError):
    """No server of a database answers."""


@dataclasses.dataclass
class Changes:
    """The operations of one transaction. A row without a parent must be of a root table."""

    # Each has the table, the row, and the table, UUID and column of its parent.
    insertions: list[tuple[str, Row, tuple[str, uuid.UUID, str] | None]] = dataclasses.field(default_factory=list)
    deletions: list[tuple[str, uuid.UUID, tuple[str, uuid.UUID, str] | None]] = dataclasses.field(default_factory=list)
    updates: list[tuple[str, uuid.UUID, Row]] = dataclasses.field(default_factory=list)
    # The transaction fails if one of these columns has changed, or its row is gone.
    preconditions: list[tuple[str, uuid.UUID, str]] = dataclasses.field(default_factory=list)

    def __bool__(self) -> bool:
        return bool(self.insertions or self.deletions or self.updates)


@dataclasses.dataclass(frozen=True)
class NewRow:
    """A value of a reference column that inserts its row."""

    table: str
    row: Row


def configure_tls(private_key: str, certificate: str, ca_certificate: str) -> None:
    ovs.stream.Stream.ssl_set_private_key_file(private_key)
    ovs.stream.Stream.ssl_set_certificate_file(certificate)
    ovs.stream.Stream.ssl_set_ca_cert_file(ca_certificate)


def request_schema(remote: str, name: str) -> Any:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    error, stream = ovs.stream.Stream.open_block(ovs.stream.Stream.open(remote), CONNECT_TIMEOUT_SECONDS * 1000)
    if error:
        raise ValueError(os.strerror(error))
    with contextlib.closing(ovs.jsonrpc.Connection(stream)) as connection:
        request = ovs.jsonrpc.Message.create_request("get_schema", [name])
        connection.send(request)
        while time.monotonic() < deadline:
            connection.run()
            error, reply = connection.recv()
            if reply and reply.id == request.id:
                if reply.error:
                    raise ValueError("the server has no such database")
                return reply.result
            if error not in (0, errno.EAGAIN):
                raise ValueError("the server has closed the connection")
            poller = ovs.poller.Poller()
            connection.wait(poller)
            connection.recv_wait(poller)
            poller.timer_wait(100)
            poller.block()
    raise ValueError(f"no answer within {CONNECT_TIMEOUT_SECONDS} s")


def fetch_schema(remotes: str, name: str) -> Any:
    """Asks the servers, because their version may differ from that of any installed schema."""
    causes = []
    for remote in remotes.split(","):
        try:
            return request_schema(remote, name)
        except (OSError, ValueError) as error:
            causes.append(f"{remote}: {error}")
    raise UnreachableError(f"cannot read the database {name}: {'; '.join(causes)}")


class Database(ovs.db.idl.Idl):  # type: ignore[misc]
    """`rows` keeps its last state while the server is unreachable."""

    def __init__(self, remotes: str, name: str, columns: Mapping[str, str], leader_only: bool = False) -> None:
        """`columns` has the space-separated columns of each table."""
        remotes = "".join(remotes.split())
        if "ssl:" in remotes and not ovs.stream.Stream._SSL_private_key_file:
            raise CommandError(f"{remotes} needs a private key, a certificate and a CA certificate")
        schema = fetch_schema(remotes, name)
        helper = ovs.db.idl.SchemaHelper(schema_json=schema)
        for table, names in columns.items():
            if missing := set(names.split()) - schema["tables"].get(table, {"columns": {}})["columns"].keys():
                raise CommandError(f"the database {name} is too old: {table} lacks {', '.join(sorted(missing))}")
            helper.register_columns(table, names.split())
        super().__init__(remotes, helper, probe_interval=PROBE_INTERVAL_MS, leader_only=leader_only)
        self.name = name
        self.rows: dict[str, dict[uuid.UUID, Row]] = {table: {} for table in columns}
        self.changed_rows: dict[uuid.UUID, tuple[str, Row | None]] = {}
        self.was_monitoring = False

    def is_current(self) -> bool:
        return bool(self.state == self.IDL_S_MONITORING and self._session.is_connected()
                    and self._session.get_seqno() == self._last_seqno)

    def notify(self, event: str, row: Any, updates: Any = None) -> None:
        table = row._table.name
        if table in self.rows:
            # The row's attributes would resolve each reference, which is many times slower.
            self.store_row(table, row.uuid, None if event == ovs.db.idl.ROW_DELETE else {
                column: row._data[column].to_python(lambda atom, _: atom) for column in row._table.columns})

    def store_row(self, table: str, row_id: uuid.UUID, row: Row | None) -> None:
        if self.rows[table].get(row_id) != row:
            self.changed_rows.setdefault(row_id, (table, self.rows[table].get(row_id)))
            if row is None:
                del self.rows[table][row_id]
            else:
                self.rows[table][row_id] = row

    def run(self) -> bool:
        has_changed = bool(super().run())
        if self.is_current() and not self.was_monitoring:
            # The library does not report the rows that were deleted while it was disconnected.
            for table, rows in self.rows.items():
                for row_id in rows.keys() - self.tables[table].rows.keys():
                    self.store_row(table, row_id, None)
        self.was_monitoring = self.is_current()
        return has_changed

    def take_changed_rows(self) -> dict[uuid.UUID, tuple[str, Row | None]]:
        """Returns the table and the previous value of each row that has changed since the last call."""
        changed_rows, self.changed_rows = self.changed_rows, {}
        return changed_rows

    def wait_until_current(self) -> None:
        deadline = time.monotonic() + PROBE_INTERVAL_MS / 1000
        while self.run() or not self.is_current():
            if self.is_current():
                return
            if time.monotonic() >= deadline:
                raise UnreachableError(f"the database {self.name} at {self.session_name()} does not answer")
            wait_for_updates([self], timeout=1)

    def commit_changes(self, changes: Changes) -> None:
        """`rows` has the result when this returns."""
        transaction = ovs.db.idl.Transaction(self)
        transaction.add_comment("blocknat-ovn")

        def get_row(table: str, row_id: uuid.UUID) -> Any:
            return self.tables[table].rows[row_id]

        def write_columns(target: Any, row: Row) -> Any:
            for column, value in row.items():
                if isinstance(value, NewRow):
                    value = write_columns(transaction.insert(self.tables[value.table]), value.row)
                setattr(target, column, value)
            return target

        for table, row_id, column in changes.preconditions:
            get_row(table, row_id).verify(column)
            transaction._txn_rows[row_id] = get_row(table, row_id)  # Otherwise it checks only rows that it writes.
        for table, row_id, row in changes.updates:
            write_columns(get_row(table, row_id), row)
        for table, row, parent in changes.insertions:
            inserted = write_columns(transaction.insert(self.tables[table]), row)
            if parent:
                get_row(*parent[:2]).addvalue(parent[2], inserted)
        for table, row_id, parent in changes.deletions:
            if parent:
                get_row(*parent[:2]).delvalue(parent[2], row_id)
            else:
                get_row(table, row_id).delete()
        while (status := transaction.commit()) == transaction.INCOMPLETE:
            if not self.is_current():
                raise CommandError(f"the connection to the database {self.name} was lost")
            wait_for_updates([self], timeout=1)
            self.run()
        if status not in (transaction.SUCCESS, transaction.UNCHANGED):
            raise CommandError(f"the database {self.name} rejects a transaction: {transaction.get_error()}")


def retry_until_reachable(function: Callable[[], Result]) -> Result:
    """For a daemon, which may start before its databases."""
    failures = FailureLog(logging.warning)
    while True:
        failures.start_pass()
        try:
            return function()
        except UnreachableError as error:
            failures.add_failure("OVN", error)
            time.sleep(1)


def wait_for_updates(databases: Iterable[Database], timeout: float, descriptors: Sequence[int] = ()) -> None:
    """Returns when a database needs `run`, a descriptor is readable, or after `timeout` seconds."""
    poller = ovs.poller.Poller()
    for database in databases:
        database.wait(poller)
    for descriptor in descriptors:
        poller.fd_wait(descriptor, ovs.poller.POLLIN)
    poller.timer_wait(max(0, timeout) * 1000)
    poller.block()
