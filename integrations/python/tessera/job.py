"""Following and stopping a job."""

from __future__ import annotations

import contextlib
import math
import time
from collections import defaultdict
from typing import Callable, Iterator

from . import errors
from ._progress import Progress
from ._transport import Transport, path_of
from .tables import ServedTable

_STOPPED = ("done", "failed", "cancelled")
_LEAST_REQUEST_SECONDS = 1
_ACTIVITIES = {
    "waiting": "{message}",
    "loaded": "running",
    "round": "round {round}",
    "fault": "recovering",
    "recovery": "running",
    "done": "done",
}


class Job:
    """A job on a cluster. It runs whether or not this process does.

    One that ``Cluster.run`` returned never stands for a later job that has taken its name.
    """

    def __init__(self, transport: Transport, name: str, submission: str | None = None, when_stopped: Callable[[], None] = lambda: None):
        self._when_stopped = when_stopped
        self.name = name
        self._transport = transport
        self._submission = submission

    def __repr__(self) -> str:
        return f"<tessera.Job {self.name}>"

    def wait(self, timeout: float | None = None) -> Job:
        """Returns once the job has succeeded, waiting through any outage of the cluster.

        :raises JobFailed: if it failed, or (as ``JobCancelled``) was cancelled
        :raises OutcomeUnknown: if the cluster has forgotten it
        :raises TimeoutError: if ``timeout`` seconds pass first. The job goes on
        """
        with Progress(self._transport.progress) as progress:
            began, activity = time.monotonic(), "loading"
            for events in self._polls(timeout):
                for event in events:
                    activity = _ACTIVITIES[event["event"]].format_map(event) if event["event"] in _ACTIVITIES else activity
                progress.show(f"{self.name}: {activity} ({time.monotonic() - began:.0f} s)")
        return self

    def summary(self, timeout: float | None = None) -> dict:
        """Waits as `wait` does, and returns what the job did.

        It has ``name``, ``seconds``, ``phases``, ``rounds``, ``recoveries``, ``lost_seconds``,
        ``notes`` and ``warnings``; and the events ``loaded``, ``last_round`` and ``published``,
        each None if there was none.
        """
        events: dict[str, list[dict]] = defaultdict(list)
        for event in self.wait(timeout).events(timeout):
            events[event.pop("event")].append(event)
        last = {kind: each[-1] for kind, each in events.items()}
        return {
            "name": self.name,
            "seconds": last["done"]["seconds"],
            "phases": last["done"].get("phases", {}),
            "rounds": last["round"]["round"] if "round" in last else 0,
            "recoveries": len(events["recovery"]),
            "lost_seconds": sum(each.get("lost_seconds", 0) for each in events["recovery"]),
            "notes": [each["message"] for each in events["note"]],
            "warnings": [each["message"] for each in events["warning"]],
            "loaded": last.get("loaded"),
            "last_round": last.get("round"),
            "published": last.get("published"),
        }

    def events(self, timeout: float | None = None) -> Iterator[dict]:
        """Yields the job's events from the first, as they happen, and then ends as `wait` does."""
        for events in self._polls(timeout):
            yield from events

    def _polls(self, timeout: float | None) -> Iterator[list[dict]]:
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        after, has_existed = "0", self._submission is not None
        while True:
            try:
                progress = self._read_until(deadline, path_of("jobs", self.name, "events", after=after))
                self._require_same_job(deadline)
            except errors.NotFound:
                if not has_existed:
                    raise
                self._when_stopped()
                raise errors.OutcomeUnknown(f"the cluster no longer lists {self.name}; how it ended is not known") from None
            has_existed = True
            yield progress["events"]
            after = progress["after"]
            if progress["state"] in _STOPPED:
                self._when_stopped()
                self._require_success(progress)
                return
            self._check_deadline(deadline)

    def status(self) -> dict:
        """``state``, ``round``, ``saved_round`` and the rest, as in ``tessera status --json``."""
        status = self._transport.read(path_of("jobs", self.name))
        self._refuse_if_replaced()
        return status

    def cancel(self) -> None:
        """Returns once the job has stopped. A later job that has taken its name is left alone.

        :raises Refused: if it is too late, because the job has begun to commit its result
        """
        for submission in [self._submission] if self._submission else reversed(self._submissions()):
            body = {"submission": submission}
            self._transport.change("POST", path_of("jobs", self.name, "cancel"), body)
        # A later job of the name may read the same staged files.
        with contextlib.suppress(errors.TesseraError):
            if self._submission and self._submissions()[-1] == self._submission:
                self._when_stopped()

    def resume(self) -> Job:
        """Continues the job from its checkpoint if it has failed."""
        body = {"submission": self._submission or self._submissions()[-1]}
        self._transport.change("POST", path_of("jobs", self.name, "resume"), body)
        return self

    def table(self, name: str) -> ServedTable:
        """A table that the job serves while it runs. This sends no request."""
        return ServedTable(self._transport, self.name, name, self._submission)

    def _submissions(self) -> list[str]:
        """A request that names one of these can be repeated without reaching a later job."""
        return self._transport.read(path_of("jobs", self.name, "submissions"))["submissions"]

    def _read_until(self, deadline: float, path: str) -> dict:
        while True:
            left = max(_LEAST_REQUEST_SECONDS, deadline - time.monotonic())
            try:
                return self._transport.read(path, timeout=left)
            except errors.Unavailable:
                self._check_deadline(deadline)

    def _check_deadline(self, deadline: float) -> None:
        if time.monotonic() >= deadline:
            raise TimeoutError(f"{self.name} has not ended yet, and goes on")

    def _has_successor(self, read: Callable[[str], dict]) -> bool:
        """The name of a job that has stopped can be used again."""
        return (
            self._submission is not None
            and read(path_of("jobs", self.name, "submission"))["submission"] != self._submission
        )

    def _refuse_if_replaced(self) -> None:
        if self._has_successor(self._transport.read):
            raise errors.Refused(f"a later job took the name {self.name}, so this one is gone")

    def _require_same_job(self, deadline: float) -> None:
        if self._has_successor(lambda path: self._read_until(deadline, path)):
            raise errors.OutcomeUnknown(
                f"a later job took the name {self.name}; how this one ended is not known"
            )

    def _require_success(self, progress: dict) -> None:
        if progress["state"] == "cancelled":
            raise errors.JobCancelled(f"{self.name} was cancelled", "cancelled")
        if progress["state"] == "failed":
            why = progress["failure"] or {"message": "no reason", "kind": "error", "stack": ""}
            raise errors.JobFailed(
                f"{self.name} failed: {why['message']}", why["kind"], why["stack"]
            )
