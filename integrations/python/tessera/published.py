"""Published tables."""

from __future__ import annotations

import json
import math
import operator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterable, Iterator

from . import _arrow, errors
from ._progress import Progress
from ._transport import Transport, path_of

# One request can read so many rows of any table: 8 MiB, in rows of up to 4 MiB. Its body may have 1 MiB.
_FEW_ROWS = 2
_MAX_KEY_BYTES = 900 << 10
_REQUESTS_AT_ONCE = 6


class PublishedTable:
    """The result of a job that ran with ``publish=NAME``. Each call reads one version.

    A row's value is an int, float, str or list, or a tuple of those if it has several columns
    after its key.
    """

    def __init__(self, transport: Transport, name: str, version: dict | None = None):
        self.name = name
        self._transport = transport
        self._version = version or {}

    def __repr__(self) -> str:
        version = f" version {self._version['version']}" if self._version else ""
        return f"<tessera.PublishedTable {self.name}{version}>"

    def get(self, key: int | str) -> Any:
        """The key's value, or None if the table does not have it."""
        answer = self._transport.read(self._path("keys", _key_text(key)))
        return _value(answer, answer["row"])

    def get_all(self, keys: Iterable[int | str]) -> list:
        """The values of any number of keys, in their order, with None for those that are absent."""
        if isinstance(keys, (str, bytes)):
            raise TypeError("get_all takes a list of keys; for one key, use get")
        texts = [_key_text(key) for key in keys]
        if len(texts) <= _FEW_ROWS and len(_batches(texts, _FEW_ROWS)) <= 1:
            return self._look_up(texts)

        def read(version: PublishedTable, info: dict) -> list:
            parts = version._each(version._look_up, _batches(texts, info["most_rows"]))
            return [value for part in parts for value in part]

        return self._in_one_version(read)

    def top(self, count: int) -> list[tuple]:
        """Any number of ``(key, value)`` pairs: the greatest value first, and then the least key."""
        if count <= _FEW_ROWS:
            return self._top(count)
        return self._in_one_version(
            lambda version, info: version._top(count) if count <= info["most_rows"] else version._top_of_segments(count, info)
        )

    def scan(self) -> Iterator[tuple]:
        """Yields every ``(key, value)`` pair, in no useful order. `to_arrow` is far faster.

        :raises VersionGone: if the version is no longer kept, and the scan pauses for 30 seconds
        """
        info = self.info()
        version = self._fixed_at(info)
        for segment in _segments(info):
            for row in version._rows(info, segment):
                yield row[0], _value(info, row)

    def to_arrow(self) -> Any:
        """All rows as a ``pyarrow.Table``, in no useful order. It needs pyarrow."""
        cores = _arrow.require("pyarrow").cpu_count()

        def read(version: PublishedTable, info: dict) -> Any:
            def read_segment(segment: dict) -> Any:
                return _arrow.table_of(self._transport.read(version._path("arrow", **segment)))

            def read_file(segment: dict) -> Any:
                return decoders.submit(_arrow.table_of_parquet, self._transport.read(version._path("parquet", **segment)), info)

            if not info["parquet_segments"]:
                return _arrow.join(version._each(read_segment, _segments(info)), info)
            with ThreadPoolExecutor(cores) as decoders:
                return _arrow.join([each.result() for each in version._each(read_file, _segments(info, "parquet_segments"))], info)

        return self._in_one_version(read)

    def to_pandas(self, **options: Any) -> Any:
        """The same as a DataFrame. The options are those of ``pyarrow.Table.to_pandas``."""
        _arrow.require("pandas")
        return self.to_arrow().to_pandas(**options)

    def info(self) -> dict:
        """The ``version``, with its ``rows``, ``columns``, ``column_names``, ``job`` and more."""
        return self._transport.read(self._path())

    def versions(self) -> list[dict]:
        """The live version, and then the others that are kept, from the greatest number down."""
        return self._transport.read(path_of("tables", self.name, "versions"))["versions"]

    def snapshot(self, version: int | None = None) -> PublishedTable:
        """One version, by default the live one, for calls that must agree.

        :raises VersionGone: here or in those calls, if the table does not keep it
        """
        table = self if version is None else PublishedTable(self._transport, self.name, {"version": operator.index(version)})
        return self._fixed_at(table.info())

    def rollback(self) -> dict:
        """Makes the earlier rows live again under a higher version, and returns its `info`.

        Another call goes further back. On a `snapshot`, it undoes that version and no other.

        :raises Refused: if no earlier version is kept, or another has just become live
        """
        return self._make_live("rollback")

    def promote(self, version: int) -> dict:
        """As `rollback`, to any of the `versions`."""
        return self._make_live("promote", version=operator.index(version))

    def drop(self) -> None:
        """Removes the table with all its versions. Jobs that are reading it go on.

        :raises Refused: if it gets another version during the call
        """
        if self._version:
            raise ValueError("one version cannot be dropped; drop cluster.table(name) to remove all")
        self._transport.change("DELETE", self._path(version=max(each["version"] for each in self.versions())))

    def _make_live(self, action: str, **body: int) -> dict:
        live = (self._version or self.info())["version"]
        return self._transport.change("POST", path_of("tables", self.name, action), {"from": live, **body})

    def _path(self, *segments: Any, **query: Any) -> str:
        return path_of("tables", self.name, *segments, **query, **self._version)

    def _fixed_at(self, info: dict) -> PublishedTable:
        return PublishedTable(self._transport, self.name, {key: info[key] for key in ("version", "fingerprint")})

    def _in_one_version(self, read: Callable[[PublishedTable, dict], Any]) -> Any:
        """If the version goes before the read has ended, it begins again on the live one."""
        while True:
            info = self.info()
            try:
                return read(self._fixed_at(info), info)
            except errors.VersionGone:
                if self._version:
                    raise

    def _each(self, request: Callable[[Any], Any], parts: list) -> list:
        """Sends a request for each part, a few at a time, and returns the answers in order."""
        answers = []
        with Progress(self._transport.progress) as progress, ThreadPoolExecutor(_REQUESTS_AT_ONCE) as threads:
            futures = [threads.submit(request, part) for part in parts]
            try:
                for future in futures:
                    answers.append(future.result())
                    progress.show(f"{self.name}: read {100 * len(answers) // len(parts)}%")
            finally:
                for future in futures:
                    future.cancel()
        return answers

    def _look_up(self, keys: list[str]) -> list:
        answer = self._transport.read(self._path("lookup"), {"keys": keys})
        return [_value(answer, row) for row in answer["rows"]]

    def _rows(self, info: dict, query: dict) -> list[list]:
        return self._transport.read(self._path("rows", columns=",".join(info["columns"]), **query))["rows"]

    def _top(self, count: int) -> list[tuple]:
        answer = self._transport.read(self._path("top", count=count))
        return [(row[0], _value(answer, row)) for row in answer["rows"]]

    def _top_of_segments(self, count: int, info: dict) -> list[tuple]:
        """Rows are placed by hash, so every segment has about an even share of the best."""
        segments = _segments(info)
        share = _share(count, len(segments))
        while True:
            parts = self._each(lambda query: self._rows(info, query), [{**each, "top": share} for each in segments])
            best = sorted((row for part in parts for row in part), key=operator.itemgetter(0))
            best.sort(key=lambda row: _rank(info["columns"], row), reverse=True)
            del best[count:]
            last_of_incomplete = {id(part[-1]) for part in parts if len(part) == share}
            if last_of_incomplete.isdisjoint(map(id, best)):
                return [(row[0], _value(info, row)) for row in best]
            share *= 2


def _share(count: int, segments: int) -> int:
    """With some to spare, since shards differ in their numbers of segments."""
    return 3 * count // (2 * max(1, segments)) + 32


def _rank(columns: list[str], row: list) -> tuple:
    """The cluster's order of values: an empty list is least, -0.0 is below 0.0, and NaN greatest."""
    if len(row) == 1 or columns[1] != "double":
        return tuple(row[1:2])
    value = float(row[1])
    return (math.inf, 2) if math.isnan(value) else (value, math.copysign(1, value))


def _segments(info: dict, kind: str = "segments") -> list[dict]:
    shards = enumerate(info[kind] if info["rows"] else [])
    return [{"shard": shard, "segment": each} for shard, count in shards for each in range(count)]


def _batches(keys: list[str], most: int) -> list[list[str]]:
    batches = []
    for first in range(0, len(keys), most):
        batch = keys[first:first + most]
        fits = len(batch) == 1 or len(json.dumps(batch)) <= _MAX_KEY_BYTES
        batches += [batch] if fits else _batches(batch, (len(batch) + 1) // 2)
    return batches


def _key_text(key: int | str) -> str:
    """Other types are refused: as text, 17.0 or b"17" would be reported absent."""
    if isinstance(key, str):
        return key
    try:
        return str(int(operator.index(key)))
    except TypeError:
        raise TypeError(f"a key must be an int or a str, not {type(key).__name__}") from None


def _value(table: dict, row: list | None) -> Any:
    if row is None:
        return None
    columns = table["columns"]
    kinds = columns + columns[-1:] * (len(row) - len(columns))
    # JSON has no infinity or NaN, so those arrive as text.
    values = [float(each) if kind == "double" else each for kind, each in zip(kinds, row)][1:]
    if table.get("ends_in_list"):
        start = len(columns) - 2
        values[start:] = [values[start:]]
    return values[0] if len(values) == 1 else tuple(values)
