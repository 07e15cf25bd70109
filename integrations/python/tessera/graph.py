"""Kept graphs, and their columns."""

from __future__ import annotations

import contextlib
import functools
import math
import os
import re
import secrets
import time
import warnings
from decimal import Decimal
from typing import TYPE_CHECKING, AbstractSet, Any, Iterable, Iterator, List, Mapping, Sequence, Union, ValuesView

from . import _arrow, _staging, errors
from ._transport import Transport, path_of
from .job import Job
from .published import PublishedTable, _key_text

if TYPE_CHECKING:
    from .cluster import Cluster

Formula = Union[str, float]

# A result reaches Python as a published table, whose name has the time at which it was asked for.
_TEMPORARY_TABLE = re.compile(r"python-result-(\d+)-[0-9a-f]{8}")
_ABANDONED_SECONDS = 24 * 3600

# By process, the names of its exports that have ended. The next takes one of them, since many new
# names would push failed jobs and their checkpoints out of the cluster's short history.
_IDLE_NAMES: dict[int, list[str]] = {}


class Graph:
    """A graph that the cluster keeps, with a column of numbers for each result.

    A method that runs a job returns the graph once the job's columns are saved, and cancels the
    job if it is interrupted. Its further keywords are those of `Cluster.run`.
    """

    def __init__(self, cluster: Cluster, transport: Transport, name: str):
        self.name = name
        #: The latest job that a method ran, as in ``graph.last_job.summary()``.
        self.last_job: Job | None = None
        self._cluster = cluster
        self._transport = transport

    def __repr__(self) -> str:
        return f"<tessera.Graph {self.name}>"

    def load(self, input: Any, **options: Any) -> Graph:
        """Imports links from files or a frame, in place of any graph of this name and its columns."""
        return self._complete("import", input=input, keep=self.name, **options)

    def change(self, changes: Any = None, removed: Any = None, **options: Any) -> Graph:
        """Replaces the links of the pages in ``changes``, and carries the columns over."""
        if _staging.is_by_id(removed):
            raise ValueError("removed takes only ids, which this series may have in its values or its index; give series.tolist() or series.index")
        return self.run("import", changes=changes, removed=_as_input(removed), **options)

    def derive(self, name: str, **options: Any) -> Graph:
        """Keeps and returns another graph that is built from this one, as with ``by="host"``."""
        return self._cluster.graph(name)._complete("import", graph=self.name, keep=name, **options)

    def run(self, job: str, into: str | Sequence[str] | None = None, **options: Any) -> Graph:
        """Runs any graph job, bundled or in a ``jar``, and saves its result as the columns ``into``."""
        return self._complete(job, graph=self.name, into=into, **options)

    def _bundled(self, job: str, into: str | Sequence[str] | None = None, **options: Any) -> Graph:
        """The result becomes the column of the job's name, unless a keyword says where it goes."""
        return self.run(job, _destination(into, job, options), **options)

    bfs = functools.partialmethod(_bundled, "bfs")
    cdlp = functools.partialmethod(_bundled, "cdlp")
    components = functools.partialmethod(_bundled, "components")
    harmonic = functools.partialmethod(_bundled, "harmonic")
    kcore = functools.partialmethod(_bundled, "kcore")
    lcc = functools.partialmethod(_bundled, "lcc")
    leiden = functools.partialmethod(_bundled, "leiden")
    paths = functools.partialmethod(_bundled, "paths")
    # Their results are no columns, so they need ``publish`` or ``output``.
    inlinks = functools.partialmethod(run, "inlinks")
    walks = functools.partialmethod(run, "walks")

    def pagerank(self, into: str | Sequence[str] | None = None, seeds: Any = None, **options: Any) -> Graph:
        """
        :param seeds: a path; a list of ids, or the result of `top`; a dict from id to weight; or a frame with the column
            ``id``, and perhaps ``weight`` and ``set``. Sets are ranked in one pass, and each gives
            the column INTO_SET. A list ``into`` names those, in the order of the sets' names, or of a frame's numbers.
            In a file a number is a name, so 10 comes before 2
        """
        seeds = _as_input(seeds)
        if _staging.is_frame(seeds):
            table = _staging.table_of(seeds)
            table = table.rename_columns([name.lower() if name.lower() in ("set", "id", "weight") else name for name in table.column_names])
            if set(table.column_names) <= {"set", "weight"}:
                raise ValueError('the seeds have no column id; if their index holds the ids, give frame.rename_axis("id")')
            seeds = table
            if "set" in seeds.column_names and into is not None and not isinstance(into, str):
                into = _in_order_of_text(into, seeds["set"].unique().drop_null().to_pylist())
            if "set" in seeds.column_names and "weight" not in seeds.column_names:
                seeds = _with_weights(seeds)
        return self._bundled("pagerank", into, seeds=seeds, **options)

    def iterate(
        self,
        state: Mapping[str, Formula],
        send: Formula | Mapping[str, Formula] | None = None,
        merge: str | Mapping[str, str] | None = None,
        update: Mapping[str, Formula] | None = None,
        rounds: int | None = None,
        until: str | None = None,
        into: str | Sequence[str] | None = None,
        **options: Any,
    ) -> Graph:
        """Runs formulas in rounds, and saves each number of the state as a column. See docs/formulas.md.

        :param state: each vertex's numbers, with their first values
        :param send: what each edge carries from its source; or several such messages, by name
        :param merge: "sum", which is the default, "min" or "max"; or those by a message's name
        :param update: the next values, from the old ones and ``received`` or ``received.NAME``
        :param until: stops after the round in which this holds. ``rounds`` is then a limit
        :param into: other names for the columns
        """
        formulas = {option: _named(given) for option, given in dict(state=state, send=send, merge=merge, update=update).items()}
        return self.run("iterate", _destination(into, list(state), options), rounds=rounds, until=until, **formulas, **options)

    def assign(self, **columns: Formula) -> Graph:
        """Saves a column for each formula, which may use those before it."""
        return self.iterate(columns)

    def add_columns(self, input: Any, columns: Sequence[str] | None = None, **options: Any) -> Graph:
        """Saves numbers from files or a frame. A vertex that has no row, or a null or pandas' NaN, gets ``default``, or 0.

        :param columns: that of the ids, and then those to save. By default a frame's ``id``, and all its others
        """
        if _staging.is_frame(input):
            if hasattr(input, "to_frame") and hasattr(input, "rename_axis"):
                input = input.rename_axis("id").to_frame()
            input = _staging.table_by_id(input) if columns is None else _staging.table_of(input)
            columns = input.column_names if columns is None else [str(name) for name in columns]
            input = {name: input[name].cast("double") if input[name].type == "bool" else input[name] for name in columns}
        return self.run("graph-load", input=input, columns=columns, **options)

    def export(self, columns: str | Sequence[str] | None = None, **options: Any) -> Graph:
        """Writes the ids and some columns, by default all, to ``output`` or the table ``publish``."""
        return self.run("graph-export", columns=None if columns is None else columns or "id", **options)

    def get(self, id: int | str, links: int = 1000) -> dict | None:
        """One vertex, or None: its ``id``, its ``columns`` by name, and the targets of its ``links``. It runs no job.

        :param links: at most so many, up to 10,000. ``more_links`` says whether the vertex has more
        """
        answer = self._transport.read(path_of("graphs", self.name, "vertices", _key_text(id), links=links))
        vertex = answer["vertex"]
        if vertex is not None:
            # JSON has no infinity or NaN, so those arrive as text.
            vertex["columns"] = {name: float(value) if answer["types"][name] == "double" else value for name, value in vertex["columns"].items()}
        return vertex

    def top(self, column: str, count: int = 10, columns: Sequence[str] = (), ascending: bool = False, where: str | None = None) -> Rows:
        """Any number of vertices with the greatest values in a column, with any further ``columns``. NaN comes last."""
        names = [column, *([columns] if isinstance(columns, str) else columns)]
        with self._exported(names, top=count or 1, ascending=ascending, where=where) as table:
            rows = sorted((key, *(value if len(names) > 1 else [value])) for key, value in table.scan())
            rows.sort(key=lambda row: (1, 0) if math.isnan(row[1]) else (0, row[1] if ascending else -row[1]))
            return Rows(rows[:count], ["id", *names], table.info()["columns"])

    def to_arrow(self, columns: str | Sequence[str] | None = None, where: str | None = None) -> Any:
        """The ids and some columns, by default all, as a ``pyarrow.Table`` in no useful order. ``where`` tests columns, in SQL."""
        _arrow.require("pyarrow")
        names = self.columns if columns is None else columns.split(",") if isinstance(columns, str) else list(columns)
        with self._exported(names, where=where) as table:
            # The export has renamed those that differ only in case.
            return table.to_arrow().rename_columns(["id", *(name for name in names if name != "id")])

    def to_pandas(self, columns: str | Sequence[str] | None = None, where: str | None = None) -> Any:
        """The same as a DataFrame."""
        _arrow.require("pandas")
        return self.to_arrow(columns, where).to_pandas()

    def info(self) -> dict:
        """Its ``vertices``, ``edges``, ``columns`` and more, as in ``tessera graph list --json``."""
        return self._transport.read(path_of("graphs", self.name))

    @property
    def columns(self) -> list[str]:
        """Their names, in order."""
        return [column["name"] for column in self.info()["columns"]]

    def drop(self) -> None:
        """Removes the graph with its columns. Jobs that are reading it go on.

        :raises Refused: if a job changes it during the call
        """
        info = self.info()
        self._transport.change("DELETE", path_of("graphs", self.name, version=max(each["version"] for each in [info, *info["columns"]])))

    def drop_columns(self, *names: str) -> Graph:
        """Removes some columns."""
        versions = {column["name"]: column["version"] for column in self.info()["columns"]}
        for name in set(names) - set(versions):
            raise errors.NotFound(f"the graph {self.name} has no column {name}")
        if names:
            self._transport.change("DELETE", path_of("graphs", self.name, version=max(versions.values()), columns=",".join(names)))
        return self

    def _complete(self, code: str, **options: Any) -> Graph:
        self.last_job = job = self._cluster.run(code, _owns_attached=True, **options)
        try:
            summary = job.summary()
        except KeyboardInterrupt:
            with contextlib.suppress(errors.Refused):
                job.cancel()
            raise
        for message in summary["warnings"]:
            warnings.warn(errors.JobWarning(f"{job.name}: {message}"))
        return self

    @contextlib.contextmanager
    def _exported(self, columns: str | Sequence[str] | None, **options: Any) -> Iterator[PublishedTable]:
        """Also drops the tables that a killed program has left."""
        now = int(time.time())
        table = self._cluster.table(f"python-result-{now}-{secrets.token_hex(4)}")
        idle = _IDLE_NAMES.setdefault(os.getpid(), [])
        try:
            name = idle.pop()
        except IndexError:
            name = f"graphexport-{secrets.token_hex(4)}"
        try:
            self.export(columns, name=name, publish=table.name, **options)
            idle.append(name)
            yield table
        finally:
            for each in self._cluster.tables():
                temporary = _TEMPORARY_TABLE.fullmatch(each["name"])
                if temporary and (each["name"] == table.name or int(temporary[1]) < now - _ABANDONED_SECONDS):
                    # An abandoned one may belong to other credentials, whose own next call drops it.
                    with contextlib.suppress(errors.NotFound if each["name"] == table.name else errors.Refused):
                        self._cluster.table(each["name"]).drop()


class Rows(List[tuple]):
    """A list of ``(id, value, ...)`` tuples, which knows the names of its ``columns``."""

    def __init__(self, rows: Iterable[tuple], columns: list[str], types: list[str]):
        super().__init__(rows)
        self.columns = columns
        self._types = ["string" if each == "text" else each for each in types] or ["null"] * len(columns)

    def to_arrow(self) -> Any:
        """As a ``pyarrow.Table``."""
        arrow = _arrow.require("pyarrow")
        return arrow.table([arrow.array([row[at] for row in self], kind) for at, kind in enumerate(self._types)], self.columns)

    def to_pandas(self) -> Any:
        """As a DataFrame."""
        _arrow.require("pandas")
        return self.to_arrow().to_pandas()


def _destination(into: Any, usual: Any, options: dict) -> Any:
    return into or (None if options.get("output") or options.get("publish") else usual)


def _with_weights(sets: Any) -> Any:
    """Sets of seeds need the column ``weight``. It is 1 only if no other column can be meant."""
    arrow = _arrow.require("pyarrow")
    others = [each.name for each in sets.schema if each.name not in ("set", "id") and _staging.holds_numbers(each)]
    if others:
        raise ValueError(f"the seeds' column {others[0]} may hold their weights; name it weight, or leave it out")
    return sets.append_column("weight", arrow.repeat(1.0, len(sets)))


def _in_order_of_text(columns: Sequence[str], sets: list) -> Sequence[str]:
    """The job sorts its sets as text, and so puts 10 before 2."""
    columns = list(columns)
    if len(columns) != len(sets) or not all(isinstance(each, (int, float, Decimal)) and each % 1 == 0 for each in sets):
        return columns
    return [column for _, column in sorted(zip((str(int(each)) for each in sorted(sets)), columns))]


def _named(given: Any) -> list[str]:
    formulas = given if isinstance(given, Mapping) else {} if given is None else {"received": given}
    return [f"{name}={formula}" for name, formula in formulas.items()]


def _as_input(ids: Any) -> Any:
    """Makes columns of a list of ids, or of their weights. A path or a frame stays as it is."""
    _staging.require_clear_ids(ids)
    if isinstance(ids, Rows):
        ids = [row[0] for row in ids]
    if isinstance(ids, (list, tuple, AbstractSet, ValuesView, range)):
        return {"id": _id_column(list(ids))}
    if isinstance(ids, dict) and not any(isinstance(each, Iterable) for each in ids.values()):
        return {"id": _id_column(list(ids)), "weight": list(map(float, ids.values()))}
    return {"id": ids} if type(ids).__module__ == "numpy" else ids


def _id_column(ids: list) -> Any:
    """Arrow would take all of Python's integers for signed."""
    unsigned = any(isinstance(each, int) and each >= 1 << 63 for each in ids)
    return _arrow.require("pyarrow").array(ids, "uint64" if unsigned or not ids else None)
