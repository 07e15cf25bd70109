"""Tables that a running job serves."""

from __future__ import annotations

import operator
import secrets
import time
from typing import Any, Iterable, Mapping

from . import errors
from ._transport import Transport, path_of

_STAMP_LIFETIME_SECONDS = 1


class ServedTable:
    """A table of 64-bit integers in a running job. A read is never stale and never undone."""

    def __init__(self, transport: Transport, job: str, name: str, submission: str | None = None):
        self.name = name
        self._transport = transport
        self._path = ("jobs", job, "tables", name)
        self._query = {} if submission is None else {"submission": submission}
        self._follows_name = submission is None
        self._last_job: dict | None = None
        self._stamp = ("", -float("inf"))

    def __repr__(self) -> str:
        return f"<tessera.ServedTable {self.name} of {self._path[1]}>"

    def get(self, key: int) -> int | None:
        """The key's latest saved value, or None."""
        return self._transport.read(self._path_to("keys", operator.index(key)))["value"]

    def update(self, key: int, value: int, id: str | None = None) -> None:
        """Merges a value into a key, exactly once, and returns when that is saved.

        :param id: updates with one id count once, so the call can be repeated after any error.
            The job remembers ids for as long as it runs
        :raises OutcomeUnknown: if the update may or may not have counted
        """
        update = {"key": operator.index(key), "value": operator.index(value), "id": id}
        self._send([update], needs_stamp=id is None)

    def update_all(self, updates: Mapping[int, int] | Iterable[tuple[int, int]]) -> None:
        """Merges up to 10,000 ``(key, value)`` pairs in one round, each exactly once."""
        pairs = updates.items() if isinstance(updates, Mapping) else updates
        entries = [{"key": operator.index(k), "value": operator.index(v)} for k, v in pairs]
        if entries:
            self._send(entries, needs_stamp=True)

    def _path_to(self, *segments: Any) -> str:
        return path_of(*self._path, *segments, **self._query)

    def _send(self, updates: list[dict], needs_stamp: bool) -> None:
        """Every repeat names one submission, or it could count in a later job of the name."""
        if not self._follows_name:
            return self._send_to(self._query, updates, needs_stamp)
        query = self._look_up_job() if self._last_job is None else self._last_job
        try:
            return self._send_to(query, updates, needs_stamp)
        except (errors.BadRequest, errors.NotFound, errors.Refused):
            # Nothing has changed, so it may go to the job that has the name now.
            later = self._look_up_job()
            if later == query:
                raise
        return self._send_to(later, updates, needs_stamp)

    def _look_up_job(self) -> dict:
        answer = self._transport.read(self._path_to("stamp"))
        self._stamp = (answer["stamp"], time.monotonic())
        query = self._last_job = {"submission": answer["submission"]}
        return query

    def _send_to(self, query: dict, updates: list[dict], needs_stamp: bool) -> None:
        request: dict[str, Any] = {"updates": updates}
        if needs_stamp:
            # These identify the updates, so that the transport's repeats count once.
            request.update(stamp=self._recent_stamp(), nonce=str(secrets.randbits(62)))
        answer = self._transport.change("POST", path_of(*self._path, "updates", **query), request)
        if answer["expired"]:
            raise errors.OutcomeUnknown(
                "too many other updates came meanwhile to tell whether this one counted;"
                " an update with an id can always be repeated"
            )
        if answer["refused"]:
            # BadRequest would say that nothing changed.
            error = errors.TesseraError if answer["saved"] else errors.BadRequest
            raise error(
                f"{answer['refused']} of the keys are not in the table, which has a fixed set of"
                f" keys; the other {answer['saved']} updates were saved"
            )

    def _recent_stamp(self) -> str:
        stamp, fetched = self._stamp
        if time.monotonic() - fetched > _STAMP_LIFETIME_SECONDS:
            stamp = self._transport.read(self._path_to("stamp"))["stamp"]
            self._stamp = (stamp, time.monotonic())
        return stamp
