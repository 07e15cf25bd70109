"""Frames as a job's input. Each is written as Parquet, where the cluster can read it."""

from __future__ import annotations

import contextlib
import os
import secrets
import tempfile
from typing import Any

from ._arrow import require


def is_frame(value: Any) -> bool:
    """A frame, series or index of pandas, anything that Arrow can stream, or a dict of columns."""
    return isinstance(value, dict) or hasattr(value, "__arrow_c_stream__") or type(value).__module__.partition(".")[0] in ("pandas", "pyarrow")


def table_of(frame: Any) -> Any:
    """A pandas index becomes the first column if it has a name. A series holds ids, or weights by id."""
    arrow = require("pyarrow")
    if type(frame).__module__.partition(".")[0] != "pandas":
        return arrow.table({"id": frame} if isinstance(frame, (arrow.Array, arrow.ChunkedArray)) else frame)
    if frame.ndim == 1:
        frame = frame.rename_axis("id").to_frame("weight") if _is_by_id(frame) else require("pandas").DataFrame({"id": frame.array})
    named = [name for name in frame.index.names if name is not None and name not in frame.columns]
    table = arrow.Table.from_pandas(frame.reset_index(named) if named else frame, preserve_index=False)
    return table.replace_schema_metadata()


def _is_by_id(series: Any) -> bool:
    """Integers may be ids or weights. They are taken for ids only if the index just counts the rows."""
    if not hasattr(series, "index") or series.dtype.kind not in "iuf":
        return False
    index = series.index
    if series.dtype.kind == "f" or index.dtype.kind not in "iu":
        return True
    counts_rows = isinstance(index, require("pandas").RangeIndex) and (index.start, index.step, index.name) == (0, 1, None)
    if not counts_rows or series.name in ("count", "weight"):
        raise ValueError("a series of integers may hold ids or weights; give series.tolist() for ids, or series.astype(float) for weights by id")
    return False


class Staging:
    """The files of one job.

    :param directory: a path or URI that this process and all of the cluster's can reach
    :param local: whether the cluster is on this machine, where the temporary directory will do
    """

    def __init__(self, directory: str | None, local: bool):
        self._directory = directory or (tempfile.gettempdir() if local else None)
        self._files: list[tuple[Any, str]] = []

    def write(self, frame: Any) -> str:
        """Returns the new file's location."""
        if self._directory is None:
            raise ValueError("a frame must be written where the cluster can read it; give Cluster(..., staging=DIRECTORY_OR_URI)")
        table = table_of(frame)
        directory = self._directory if "://" in self._directory else os.path.abspath(self._directory)
        location = f"{directory.rstrip('/')}/tessera-frame-{secrets.token_hex(8)}.parquet"
        system, path = require("pyarrow.fs").FileSystem.from_uri(location)
        self._files.append((system, path))
        require("pyarrow.parquet").write_table(table, path, filesystem=system)
        return location

    def remove(self) -> None:
        while self._files:
            system, path = self._files.pop()
            with contextlib.suppress(FileNotFoundError):
                system.delete_file(path)
