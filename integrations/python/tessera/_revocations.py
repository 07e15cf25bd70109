"""The certificates that are known to be revoked, so that their holders cannot pose as controllers."""

from __future__ import annotations

import contextlib
import http.client
import itertools
import json
import math
import queue
import re
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

# For so long after a majority has answered, new connections are opened without asking again.
_FRESH_SECONDS = 5
# Controllers on an outside ZooKeeper work without a majority. The others get this long to object.
_PATIENCE_SECONDS = 1


class NoMajority(ConnectionError):
    """Too few controllers answered for any to be trusted."""

    def __init__(self, count: int, failures: list[tuple[str, Exception]]):
        problems = "; ".join(f"{address}: {error}" for address, error in failures)
        super().__init__(f"no majority of the {count} controllers answers, so none is trusted ({problems})")
        self.errors = [error for _, error in failures]


class Rejected(ConnectionError):
    """A controller says that the client's own credentials have lapsed."""


class _Answer(NamedTuple):
    address: str
    serial: str
    revoked: frozenset[str]


class Revocations:
    """:param file: has a serial on each line. All clients that use the directory append to it, also Java's"""

    def __init__(self, file: Path):
        self._file = file
        self._serials: set[str] = set()
        self._count = 0
        self._learnt = -math.inf

    def learn(
        self,
        addresses: Sequence[str],
        connect: Callable[[int], http.client.HTTPSConnection],
        needs_majority: bool,
        deadline: float,
    ) -> None:
        """Takes the lists of a majority of the controllers, of whom none is on any of those lists.

        A revoked node at one controller's address can then neither pass, nor have the others shut out.
        Raises NoMajority if there is none.
        """
        if time.monotonic() - self._learnt < _FRESH_SECONDS:
            return
        arrivals: queue.SimpleQueue[_Answer | tuple[str, Exception]] = queue.SimpleQueue()

        def ask(controller: int) -> None:
            try:
                with contextlib.closing(connect(controller)) as connection:
                    self.check(connection)
                    arrivals.put(_Answer(addresses[controller], _serial_of(connection), _list_of(connection)))
            except (OSError, ValueError, KeyError, TypeError, http.client.HTTPException) as error:
                arrivals.put((addresses[controller], error))

        for controller in range(len(addresses)):
            threading.Thread(target=ask, args=[controller], daemon=True).start()
        answers: list[_Answer] = []
        failures: list[tuple[str, Exception]] = []
        trusted: Sequence[_Answer] = []
        with contextlib.suppress(queue.Empty):
            while not trusted and len(answers) + len(failures) < len(addresses):
                if answers and not needs_majority:
                    deadline = min(deadline, time.monotonic() + _PATIENCE_SECONDS)
                arrival = arrivals.get(timeout=max(0.01, deadline - time.monotonic()))
                if isinstance(arrival, _Answer):
                    answers.append(arrival)
                    trusted = _majority_among(answers, len(addresses))
                else:
                    failures.append(arrival)
        if not trusted and not needs_majority:
            trusted = _unnamed(answers)
        if not trusted:
            named = [each for each in answers if each not in _unnamed(answers)]
            failures += [(each.address, ConnectionError("said to be revoked")) for each in named]
            heard = {each.address for each in answers} | {address for address, _ in failures}
            failures += [(each, TimeoutError("timed out")) for each in addresses if each not in heard]
            raise NoMajority(len(addresses), failures)
        revoked = frozenset().union(*(each.revoked for each in trusted))
        self._note(revoked)
        self._learnt = time.monotonic()

    def read(self) -> None:
        """Takes up what other processes have noted."""
        with contextlib.suppress(OSError):
            self._serials.update(re.findall(r"(?m)^[0-9a-f]{16}$", self._file.read_text("latin-1")))

    def check(self, connection: Any) -> None:
        """Raises an OSError if the other end has been revoked."""
        serial = _serial_of(connection)
        if serial in self._serials:
            raise ConnectionError(f"its credentials {serial} were revoked")

    def follow(self, connection: http.client.HTTPSConnection, response: http.client.HTTPResponse) -> None:
        """Fetches the controller's list if its response says that it has grown. After a failure, the next does."""
        try:
            count = int(response.getheader("Tessera-Revoked", "0"))
            # A closed connection would be opened again, unchecked.
            if count > self._count and connection.sock is not None:
                self._note(_list_of(connection))
                self._count = count
        except (OSError, ValueError, KeyError, http.client.HTTPException):
            connection.close()

    def _note(self, serials: frozenset[str]) -> None:
        self.read()
        new = serials - self._serials
        self._serials.update(new)
        if new:
            # Credentials are often mounted read-only. This process still knows.
            with contextlib.suppress(OSError), self._file.open("a") as file:
                file.write("".join(f"{serial}\n" for serial in new))


def _serial_of(connection: Any) -> str:
    return f"{int(connection.sock.getpeercert()['serialNumber'], 16):016x}"


def _list_of(connection: http.client.HTTPSConnection) -> frozenset[str]:
    connection.request("GET", "/v1/revoked")
    response = connection.getresponse()
    answer = json.loads(response.read())
    if response.status != http.client.OK:
        raise (Rejected if response.status == http.client.UNAUTHORIZED else ConnectionError)(answer["message"])
    return frozenset(answer["serials"])


def _unnamed(answers: Sequence[_Answer]) -> list[_Answer]:
    return [each for each in answers if not any(each.serial in other.revoked for other in answers)]


def _majority_among(answers: list[_Answer], count: int) -> Sequence[_Answer]:
    """Empty if there is none. Those that nobody names come first."""
    candidates = itertools.chain([_unnamed(answers)], itertools.combinations(answers, count // 2 + 1))
    return next((some for some in candidates if len(_unnamed(some)) == len(some) > count // 2), [])
