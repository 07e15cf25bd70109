"""Reads Parquet with Arrow's reader. Only the scenarios that need it import that."""

import importlib
import io


def reader():
    """The first call must be on a thread that outlasts the others, or Arrow crashes."""
    return importlib.import_module("pyarrow.parquet")


def rows(content):
    table = reader().ParquetFile(io.BytesIO(content), pre_buffer=False).read(use_threads=False)
    return zip(*(column.to_pylist() for column in table.columns))


def fields(content):
    """The fields of each line of a part, in text or Parquet, as strings."""
    if content.startswith(b"PAR1"):
        return [[each.decode() if isinstance(each, bytes) else str(each) for each in row] for row in rows(content)]
    return [line.split(" ") for line in content.decode().splitlines()]
