"""The rows that jobs/Edition.java publishes, and what each kind of read must find in them.

A row is (key, value, edition). The record holds a summary of each answer in place of its rows.
"""

import functools


@functools.lru_cache(maxsize=16)
def rows_of(edition):
    keys = range(5000 + edition % 7)
    return [(key, (key * 7919 + edition * 104729) % 1000003, edition) for key in keys]


def summary(call, rows):
    """A "get" has None for an absent key. The order of the rows counts, except in a "scan"."""
    placed = [(row[0] if call == "scan" else place, row) for place, row in enumerate(rows) if row]
    return {
        "editions": sorted({row[2] for _, row in placed}),
        "rows": len(placed),
        "checksum": sum((place + 1) * (row[0] + row[1] + 1) for place, row in placed),
    }


@functools.cache
def expected(edition, call, first, count):
    rows = rows_of(edition)
    if call == "get":
        rows = rows[first : first + count]
    elif call == "top":
        rows = sorted(rows, key=lambda row: -row[1])[:count]
    return summary(call, rows)
