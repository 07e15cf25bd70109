"""One line on standard error that shows how far a long call has come."""

from __future__ import annotations

import sys
import time

_QUIET_SECONDS = 1.0
_REDRAW_SECONDS = 0.2


class Progress:
    """:param wanted: None shows it only in a terminal or a notebook"""

    def __init__(self, wanted: bool | None):
        watched = "ipykernel" in sys.modules or getattr(sys.stderr, "isatty", bool)()
        self._enabled = watched if wanted is None else wanted
        self._due = time.monotonic() + _QUIET_SECONDS
        self._text = ""
        self._width = 0

    def show(self, text: str) -> None:
        self._text = text
        if self._enabled and time.monotonic() >= self._due:
            self._due = time.monotonic() + _REDRAW_SECONDS
            self._draw(end="")

    def __enter__(self) -> Progress:
        return self

    def __exit__(self, *exception: object) -> None:
        if self._width:
            self._draw(end="\n")

    def _draw(self, end: str) -> None:
        print("\r" + self._text.ljust(self._width), end=end, file=sys.stderr, flush=True)
        self._width = len(self._text)
