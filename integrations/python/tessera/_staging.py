"""Frames as a job's input. Each is written as Parquet, where the cluster can read it."""

from __future__ import annotations

import contextlib
import hashlib
import os
import re
import secrets
import shutil
import tempfile
import time
import warnings
from pathlib import Path
from typing import Any, Sequence
from urllib.parse import unquote, urlsplit

from ._arrow import require

# In the future, so that nothing which clears away old files takes one that is in use.
_MODIFIED = 2**31 - 2

# Other plurals, such as "users", may be counts.
_NAME_OF_IDS = r"(?i:(.*[\W_]|[uv])?ids?|ur[il]s|(page|node|vertex|ur[il]|host|domain|site|doc|user|item|src|dst|source|target)(ids?)?)|.*[a-z]I[dD]s?"


def is_frame(value: Any) -> bool:
    """A frame, series or index of pandas, anything that Arrow can stream, or a dict of columns."""
    return isinstance(value, dict) or hasattr(value, "__arrow_c_stream__") or type(value).__module__.partition(".")[0] in ("pandas", "pyarrow")


def table_of(frame: Any, positions: Sequence[int] = ()) -> Any:
    """A pandas index becomes the first column if it has a name. A series holds ids, or weights by id.

    :param positions: by which the job chooses columns. They do not count the index, which then comes last
    """
    arrow = require("pyarrow")
    indexes = [each.index for each in frame.values() if hasattr(each, "rename_axis")] if isinstance(frame, dict) else []
    if not all(indexes[0].equals(each) for each in indexes):
        raise ValueError("the dict's series have different indexes; give pandas.DataFrame(it) to join them by index, or their to_numpy() by position")
    if type(frame).__module__.partition(".")[0] != "pandas":
        table = arrow.table({"id": frame} if isinstance(frame, (arrow.Array, arrow.ChunkedArray)) else frame)
        return table.cast(arrow.schema(map(_writable, table.schema), table.schema.metadata)) if "values=string_view" in str(table.schema.types) else table
    if frame.ndim == 1:
        frame = _as_numbers(frame).rename_axis("id").to_frame("weight") if is_by_id(frame) else require("pandas").DataFrame({"id": frame.array})
    named = [name for name in frame.index.names if name is not None and name not in frame.columns]
    table = arrow.Table.from_pandas(frame.reset_index(named) if named else frame, preserve_index=False)
    if named and positions:
        if max(positions) >= len(frame.columns):
            raise ValueError(f"the frame has no column {max(positions)}, since positions do not count its index; give the columns by name")
        table = table.select([*range(len(named), table.num_columns), *range(len(named))])
    return table.replace_schema_metadata()


def _writable(field: Any) -> Any:
    """Polars keeps categories as views of strings, which pyarrow cannot write to Parquet."""
    arrow, kind = require("pyarrow"), field.type
    if arrow.types.is_dictionary(kind) and str(kind.value_type) == "string_view":
        return field.with_type(arrow.dictionary(kind.index_type, arrow.large_string()))
    if arrow.types.is_list(kind) or arrow.types.is_large_list(kind):
        return field.with_type(arrow.large_list(_writable(kind.value_field)))
    return field.with_type(arrow.struct(map(_writable, kind))) if arrow.types.is_struct(kind) else field


def _as_numbers(series: Any) -> Any:
    """Numbers may also come as categories, or as objects such as a database's decimals."""
    if series.dtype.kind != "O":
        return series
    kind = require("pandas").api.types.infer_dtype(series.astype(object))
    if kind == "integer":
        return require("pandas").to_numeric(series.astype(object))
    return series.astype(float) if kind in ("floating", "mixed-integer-float", "decimal") else series


def table_by_id(frame: Any) -> Any:
    """With the ids first: the column ``id``, a named index, or text in the first column or the index."""
    table = table_of(frame)
    names = sorted(table.column_names, key=lambda name: name.lower() != "id")
    index = frame.index if hasattr(frame, "rename_axis") else None
    if names[0].lower() == "id" or not holds_numbers(table.schema[0]) or (index is not None and names[0] in index.names):
        return table.select(names)
    if index is not None and index.inferred_type == "string":
        return table_of(frame.rename_axis("id"))
    raise ValueError('the frame has no column id; rename the one that holds the ids, or if its index does, give frame.rename_axis("id")')


def require_clear_ids(frame: Any) -> None:
    """A lone column is taken for the ids, which an index that does not number the rows may hold instead."""
    if not hasattr(frame, "rename_axis") or frame.shape[1:] != (1,) or any(frame.index.names):
        return
    column = table_of(frame).schema[0]
    is_named = re.fullmatch(_NAME_OF_IDS, column.name)
    if holds_numbers(column) and not is_named and not frame.index.equals(require("pandas").RangeIndex(len(frame))):
        raise ValueError(f'the frame has no column id, so the ids may be in {column.name} or in the index; name that column id, or give frame.index')


def holds_numbers(field: Any) -> bool:
    types = require("pyarrow").types
    kind = field.type.value_type if types.is_dictionary(field.type) else field.type
    return any(test(kind) for test in (types.is_integer, types.is_floating, types.is_decimal, types.is_boolean))


def is_by_id(series: Any) -> bool:
    """Whether a series has its ids in the index, and weights as its values.

    Whole numbers may be either, even as floats, which pandas makes of ids once one is missing.
    """
    if not hasattr(series, "rename_axis") or series.ndim != 1:
        return False
    series, index = _as_numbers(series), series.index
    if series.dtype.kind not in "iuf":
        return False
    is_float, has_labels = series.dtype.kind == "f", index.dtype.kind not in "iu"
    counts_rows = isinstance(index, require("pandas").RangeIndex) and (index.start, index.step, index.name) == (0, 1, None)
    named_as_weights = series.name in ("count", "weight")
    if is_float and (series.dropna() % 1 != 0).any():
        return True
    if series.name == "id":
        # Counts of a column keep its name.
        if not has_labels and index.name is None:
            return False
    elif has_labels:
        return True
    elif is_float:
        if named_as_weights or index.name is not None or (series.name is None and not counts_rows):
            return True
    elif counts_rows and not named_as_weights:
        return False
    raise ValueError("a series of whole numbers may hold ids or weights; give series.tolist() for ids, or series.to_dict() for weights by id")


def _locate(directory: str) -> tuple[Any, str, str]:
    """Its file system, its path in that, and its name for the cluster, which takes neither escapes nor pyarrow's settings."""
    if "://" not in directory:
        directory = os.path.abspath(directory)
    system, path = require("pyarrow.fs").FileSystem.from_uri(re.sub(r"^s3a://", "s3://", directory))
    if system.type_name == "local":
        return system, path, path
    uri = urlsplit(directory)
    return system, path, f"{uri.scheme}://{path if system.type_name == 's3' else uri.netloc + unquote(uri.path)}"


class Staging:
    """The files of one job. A retry writes the same frame to the same file, so that it can attach to the job.

    :param directory: a path or URI that this process and all of the cluster's can reach
    :param local: whether the cluster is on this machine, where the temporary directory will do
    :param job: tells the job from all others that may use the directory
    """

    def __init__(self, directory: str | None, local: bool, job: str):
        self._directory = directory or (tempfile.gettempdir() if local else None)
        # A directory of the user's choice may be meant for a cluster that runs as someone else.
        self._shared = bool(directory)
        self._job = job
        self._files: list[tuple[Any, str, bool]] = []

    def write(self, frame: Any, positions: Sequence[int]) -> str:
        """Returns the file's location."""
        if self._directory is None:
            raise ValueError("a frame must be written where the cluster can read it; give Cluster(..., staging=DIRECTORY_OR_URI)")
        buffer = require("pyarrow").BufferOutputStream()
        require("pyarrow.parquet").write_table(table_of(frame, positions), buffer)
        content = buffer.getvalue()
        digest = hashlib.sha256(self._job.encode())
        digest.update(content)
        system, *directories = _locate(self._directory)
        name = f"tessera-frame-{digest.hexdigest()[:32]}.parquet"
        if self._is_hidden(system):
            name = f"tessera-frame-{digest.hexdigest()[32:]}/{name}"
        path, location = (f"{each.rstrip('/')}/{name}" for each in directories)
        is_new = system.get_file_info(path).size != content.size
        self._files.append((system, path, is_new))
        if self._is_hidden(system):
            Path(path).parent.mkdir(0o711, exist_ok=True)
        if system.type_name == "local":
            self._write_locally(path, content)
        elif is_new:
            with system.open_output_stream(path) as file:
                file.write(content)
        return location

    def _is_hidden(self, system: Any) -> bool:
        """Such a file lies in a folder that others cannot list, so only those who are told its name can read it."""
        return self._shared and system.type_name == "local"

    def _write_locally(self, path: str, content: Any) -> None:
        """The cluster knows a local file by its size and time, so the time is always the same."""
        draft = f"{path}.{secrets.token_hex(8)}"
        try:
            with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, 0o666 if self._shared else 0o600)) as file:
                file.write(content)
            os.utime(draft, (time.time(), _MODIFIED))
            os.replace(draft, path)
        finally:
            with contextlib.suppress(FileNotFoundError):
                os.remove(draft)

    def remove(self, only_new: bool = False) -> None:
        """:param only_new: leave the files that an earlier attempt wrote, whose job may be reading them"""
        while self._files:
            system, path, is_new = self._files.pop()
            if is_new or not only_new:
                try:
                    if self._is_hidden(system):
                        shutil.rmtree(Path(path).parent)
                    else:
                        system.delete_file(path)
                except FileNotFoundError:
                    pass
                except OSError as error:
                    # An exception would hide how the job has ended.
                    warnings.warn(f"cannot remove {path}: {error}")
