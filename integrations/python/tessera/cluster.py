"""The entry point of this package."""

from __future__ import annotations

import base64
import contextlib
import os
import re
import secrets
from pathlib import Path
from typing import Any, Iterable

from . import errors
from ._staging import Staging, is_frame
from ._transport import Transport, path_of
from .graph import Graph
from .job import Job
from .published import PublishedTable

_NAME_LISTS = ("columns", "into", "batch_by", "redirects_columns")
# For each input, the option that chooses its columns.
_COLUMNS_OF = {"input": "columns", "changes": "columns", "redirects": "redirects_columns", "vertices": "vertices_column"}


class Cluster:
    """A running cluster. Safe for any number of threads.

    :param directory: made by ``tessera cluster up``, ``init`` or ``grant``
    :param timeout: for how many seconds each request is repeated while no leader answers
    :param progress: whether long calls show their progress on standard error. By default they
        do in a terminal or a notebook
    :param staging: a directory or URI that the cluster can read, for frames that are given to jobs.
        A cluster on this machine needs none
    :param any_owner: also cancel, drop and replace what other credentials own
    """

    def __init__(
        self,
        directory: str | os.PathLike,
        timeout: float = 60,
        progress: bool | None = None,
        staging: str | os.PathLike | None = None,
        any_owner: bool = False,
    ):
        self._staging = None if staging is None else _text(staging)
        self._transport = Transport(Path(directory).absolute(), timeout, progress, any_owner)

    def run(
        self,
        job: str,
        *arguments: Any,
        name: str | None = None,
        attach: bool = False,
        rerun: bool = False,
        jar: str | os.PathLike | None = None,
        min_workers: int | None = None,
        checkpoint_every: int | None = None,
        checkpoints: str | os.PathLike | None = None,
        store: str | os.PathLike | None = None,
        partitions: int | None = None,
        memory: str | None = None,
        priority: int | None = None,
        **options: Any,
    ) -> Job:
        """Submits a job, and returns once the cluster has accepted it.

        The named parameters are those of ``tessera run``. Other keywords become the job's own
        options: ``max_bad_records=5`` is ``--max-bad-records 5``, ``True`` is a flag, ``None`` and
        ``False`` are left out, and a list repeats the option. Relative paths start from the
        current directory. A pandas or Arrow frame may stand in place of an input's path.

        :param job: a bundled job's name, or a class in ``jar``
        :param arguments: passed to the job as they are, before the options
        :param attach: return the job called ``name`` if it exists with the same arguments,
            resuming it if it has failed. If its input has changed or its result is no longer in
            place, that raises ``Refused``
        :param rerun: with ``attach``, run such a job again, and replace whichever result is there
        """
        if attach and not name:
            raise ValueError("attach needs a name, to know which job to look for")
        if rerun and not attach:
            raise ValueError("rerun needs attach")
        name = name or _default_name(job)
        jar, min_workers, checkpoint_every, checkpoints, store, partitions, memory, priority = (
            None if value is False else value
            for value in (jar, min_workers, checkpoint_every, checkpoints, store, partitions, memory, priority)
        )
        request: dict[str, Any] = {
            "code": job,
            "jar": None if jar is None else base64.b64encode(Path(jar).read_bytes()).decode(),
            "directory": os.getcwd(),
            "submission": str(secrets.randbits(63)),
            "attach": attach,
            "rerun": rerun or None,
            "min_workers": min_workers,
            "checkpoint_every": checkpoint_every,
            "checkpoints": None if checkpoints is None else _text(checkpoints),
            "store": None if store is None else _text(store),
            "partitions": partitions,
            "memory": memory,
            "priority": priority,
        }
        # A call on a graph, which cancels its job when it is interrupted, even if it did not start that.
        owns_attached = options.pop("_owns_attached", False) and attach
        for keyword in _NAME_LISTS:
            if isinstance(options.get(keyword), Iterable) and not isinstance(options[keyword], str):
                options[keyword] = ",".join(map(_text, options[keyword]))
        frames = {keyword: value for keyword, value in options.items() if is_frame(value)}
        positions = {keyword: [int(each) for each in str(options.get(option)).split(",") if each.strip().isdecimal()] for keyword, option in _COLUMNS_OF.items()}
        staging = Staging(self._staging, self._transport.is_local(), f"{self._transport.first_address()} {name}")
        try:
            options.update((keyword, staging.write(frame, positions.get(keyword, ()))) for keyword, frame in frames.items())
            request["arguments"] = [_text(word) for word in arguments] + _command_line(options)
            given = {member: value for member, value in request.items() if value is not None}
            return Job(self._transport, name, self._submit(name, given, owns_attached), when_stopped=staging.remove)
        except errors.OutcomeUnknown:
            # The job may have been accepted, and then needs its files.
            raise
        except BaseException:
            staging.remove(only_new=True)
            raise

    def _submit(self, name: str, request: dict, owns_attached: bool) -> str:
        try:
            return self._transport.change("PUT", path_of("jobs", name), request)["submission"]
        except KeyboardInterrupt:
            # This also keeps a request that is still on its way from starting the job.
            with contextlib.suppress(errors.Refused):
                Job(self._transport, name, request["submission"]).cancel()
            if owns_attached:
                self._cancel_same_job(name, request)
            raise

    def _cancel_same_job(self, name: str, request: dict) -> None:
        with contextlib.suppress(errors.Refused, errors.NotFound):
            found = self._transport.read(path_of("jobs", name, "submission"))
            if found["code"] == request["code"] and found["arguments"] in (request["arguments"], [*request["arguments"], "--overwrite"]):
                Job(self._transport, name, found["submission"]).cancel()

    def job(self, name: str) -> Job:
        """The job of this name, whoever submitted it. This sends no request."""
        return Job(self._transport, name)

    def jobs(self) -> list[dict]:
        """The status of each job, as in ``tessera status --json``."""
        return self._transport.read(path_of("jobs"))["jobs"]

    def graph(self, name: str) -> Graph:
        """The kept graph of this name, which `Graph.load` can make. This sends no request."""
        return Graph(self, self._transport, name)

    def graphs(self) -> list[dict]:
        """The kept graphs, as in ``tessera graph list --json``."""
        return self._transport.read(path_of("graphs"))["graphs"]

    def table(self, name: str) -> PublishedTable:
        """The published table of this name. This sends no request."""
        return PublishedTable(self._transport, name)

    def tables(self) -> list[dict]:
        """The published tables, as in ``tessera table list --json``."""
        return self._transport.read(path_of("tables"))["tables"]

    def status(self) -> dict:
        """Controllers, workers and jobs, as in ``tessera status --json``."""
        return self._transport.read(path_of("status"))

    def close(self) -> None:
        """Closes idle connections. Jobs go on."""
        self._transport.close()

    def __enter__(self) -> Cluster:
        return self

    def __exit__(self, *exception) -> None:
        self.close()


def _default_name(job: str) -> str:
    simple = re.sub(r"[^a-z0-9]", "", re.split(r"[.$]", job)[-1].lower())
    return f"{simple[:64] or 'job'}-{secrets.token_hex(4)}"


def _command_line(options: dict[str, Any]) -> list[str]:
    words = []
    for keyword, given in options.items():
        option = "--" + keyword.replace("_", "-")
        values = given if isinstance(given, (list, tuple)) else [given]
        for value in values:
            if value is True:
                words.append(option)
            elif value is not None and value is not False:
                text = _text(value)
                words += [f"{option}={text}"] if text.startswith("--") else [option, text]
    return words


def _text(value: Any) -> str:
    return os.fspath(value) if isinstance(value, os.PathLike) else str(value)
