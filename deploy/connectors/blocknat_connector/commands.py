"""Runs other programs, and logs the failures that a later pass retries."""

import contextlib
import os
import subprocess
from collections.abc import Callable, Iterator, Mapping


class CommandError(Exception):
    """A command failed; a later attempt may succeed."""


def run_process(arguments: list[str], input_text: str = "", timeout: float = 60,
                variables: Mapping[str, str] | None = None) -> subprocess.CompletedProcess[str]:
    """`variables` are added to the environment."""
    try:
        result = subprocess.run(arguments, input=input_text, capture_output=True, text=True, timeout=timeout,
                                env={**os.environ, "LC_ALL": "C", **(variables or {})})
    except (subprocess.TimeoutExpired, OSError) as error:
        raise CommandError(str(error)) from error
    if result.returncode != 0:
        raise CommandError(result.stderr.strip())
    return result


def run_command(arguments: list[str], input_text: str = "", timeout: float = 60) -> str:
    return run_process(arguments, input_text, timeout).stdout


class FailureLog:
    """Logs each failure of a reconciliation pass, unless the previous pass had it too."""

    def __init__(self, write_message: Callable[[str], None]) -> None:
        self.write_message = write_message
        self.messages: set[str] = set()
        self.previous_messages: set[str] = set()

    def start_pass(self) -> None:
        self.previous_messages, self.messages = self.messages, set()

    def add_failure(self, subject: str, cause: object) -> None:
        message = f"{subject} is not reconciled: {cause}"
        self.messages.add(message)
        if message not in self.previous_messages:
            self.write_message(message)

    @contextlib.contextmanager
    def catch_failure(self, subject: str) -> Iterator[None]:
        """Ends the block at a CommandError or a ValueError, so that one guest does not delay the others."""
        try:
            yield
        except (CommandError, ValueError) as error:
            self.add_failure(subject, error)
