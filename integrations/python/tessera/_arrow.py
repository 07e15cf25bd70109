"""All that needs pyarrow, which is optional and is imported at first use."""

from __future__ import annotations

import importlib
from typing import Any


def require(module: str) -> Any:
    try:
        return importlib.import_module(module)
    except ImportError as error:
        raise ImportError(f"this call needs {module}; install it, or tessera-client[pandas]") from error


def table_of(stream: bytes) -> Any:
    """Numbers and text stay where they are in the stream."""
    arrow = require("pyarrow")
    table = arrow.ipc.open_stream(stream).read_all()
    return arrow.Table.from_arrays([_with_text(arrow, column) for column in table.columns], table.column_names)


def table_of_parquet(file: bytes, info: dict) -> Any:
    reader = require("pyarrow.parquet").ParquetFile(require("pyarrow").BufferReader(file))
    # Without the file's "not null", so that the schema does not depend on the table's size.
    return require("pyarrow").Table.from_arrays(reader.read(use_threads=False).columns, info["column_names"])


def join(tables: list, info: dict) -> Any:
    """A table without rows has no types, and only those names that its job declared."""
    arrow = require("pyarrow")
    return arrow.concat_tables(tables) if tables else arrow.table({name: [] for name in info["column_names"]})


def _with_text(arrow: Any, column: Any) -> Any:
    """Text arrives as bytes, because it may not be valid UTF-8."""
    as_text = {arrow.binary(): arrow.string(), arrow.list_(arrow.binary()): arrow.list_(arrow.string())}
    if column.type not in as_text:
        return column
    try:
        return column.cast(as_text[column.type])
    except arrow.ArrowInvalid:
        return arrow.array(_decoded(column.to_pylist()), as_text[column.type])


def _decoded(value: bytes | list) -> Any:
    return value.decode(errors="replace") if isinstance(value, bytes) else [_decoded(each) for each in value]
