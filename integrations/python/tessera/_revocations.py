"""The certificates that are known to be revoked, so that their holders cannot pose as controllers."""

from __future__ import annotations

import contextlib
import http.client
import json
import re
from pathlib import Path
from typing import Any


class Revocations:
    """:param file: has a serial on each line. All clients that use the directory append to it, also Java's"""

    def __init__(self, file: Path):
        self._file = file
        self._serials: set[str] = set()
        self._count = 0

    def read(self) -> None:
        """Takes up what other processes have noted."""
        with contextlib.suppress(OSError):
            self._serials.update(re.findall(r"(?m)^[0-9a-f]{16}$", self._file.read_text("latin-1")))

    def check(self, connection: Any) -> None:
        """Raises an OSError if the other end has been revoked."""
        serial = f"{int(connection.sock.getpeercert()['serialNumber'], 16):016x}"
        if serial in self._serials:
            raise ConnectionError(f"its credentials {serial} were revoked")

    def follow(self, connection: http.client.HTTPSConnection, response: http.client.HTTPResponse) -> None:
        """Fetches the controller's list if its response says that it has grown. After a failure, the next does."""
        try:
            count = int(response.getheader("Tessera-Revoked", "0"))
            # A closed connection would be opened again, unchecked.
            if count > self._count and connection.sock is not None:
                connection.request("GET", "/v1/revoked")
                self._note(json.loads(connection.getresponse().read())["serials"])
                self._count = count
        except (OSError, ValueError, KeyError, http.client.HTTPException):
            connection.close()

    def _note(self, serials: list[str]) -> None:
        self.read()
        new = set(serials) - self._serials
        self._serials.update(new)
        if new:
            # Credentials are often mounted read-only. This process still knows.
            with contextlib.suppress(OSError), self._file.open("a") as file:
                file.write("".join(f"{serial}\n" for serial in new))
