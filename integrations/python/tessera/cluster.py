"""The entry point of this package."""

from __future__ import annotations

import base64
import os
import re
import secrets
from pathlib import Path
from typing import Any

from ._transport import Transport, path_of
from .job import Job
from .published import PublishedTable


class Cluster:
    """A running cluster. Safe for any number of threads.

    :param directory: made by ``tessera cluster up``, ``init`` or ``grant``
    :param timeout: for how many seconds each request is repeated while no leader answers
    :param progress: whether long calls show their progress on standard error. By default they
        do in a terminal or a notebook
    """

    def __init__(self, directory: str | os.PathLike, timeout: float = 60, progress: bool | None = None):
        self._transport = Transport(Path(directory).absolute(), timeout, progress)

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
        **options: Any,
    ) -> Job:
        """Submits a job, and returns once the cluster has accepted it.

        The named parameters are those of ``tessera run``. Other keywords become the job's own
        options: ``max_bad_records=5`` is ``--max-bad-records 5``, ``True`` is a flag, ``None`` and
        ``False`` are left out, and a list repeats the option. Relative paths start from the
        current directory.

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
        jar, min_workers, checkpoint_every, checkpoints, partitions, memory = (
            None if value is False else value
            for value in (jar, min_workers, checkpoint_every, checkpoints, partitions, memory)
        )
        request = {
            "code": job,
            "arguments": [_text(word) for word in arguments] + _command_line(options),
            "jar": None if jar is None else base64.b64encode(Path(jar).read_bytes()).decode(),
            "directory": os.getcwd(),
            "submission": str(secrets.randbits(63)),
            "attach": attach,
            "rerun": rerun or None,
            "min_workers": min_workers,
            "checkpoint_every": checkpoint_every,
            "checkpoints": None if checkpoints is None else _text(checkpoints),
            **({} if store is None else {"store": _text(store)}),
            "partitions": partitions,
            "memory": memory,
        }
        accepted = self._transport.change("PUT", path_of("jobs", name), request)
        return Job(self._transport, name, accepted["submission"])

    def job(self, name: str) -> Job:
        """The job of this name, whoever submitted it. This sends no request."""
        return Job(self._transport, name)

    def jobs(self) -> list[dict]:
        """The status of each job, as in ``tessera status --json``."""
        return self._transport.read(path_of("jobs"))["jobs"]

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
        if keyword == "columns" and given is not None:
            values = [",".join(map(_text, values))]
        for value in values:
            if value is True:
                words.append(option)
            elif value is not None and value is not False:
                text = _text(value)
                words += [f"{option}={text}"] if text.startswith("--") else [option, text]
    return words


def _text(value: Any) -> str:
    return os.fspath(value) if isinstance(value, os.PathLike) else str(value)
