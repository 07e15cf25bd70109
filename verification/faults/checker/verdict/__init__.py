"""Judges a record. Each check yields (promise, what went wrong); promises.md has the names."""

from . import backups, counters, frontier, jobs, machines, published, snapshots

PARTS = (counters, frontier, jobs, machines, published, backups, snapshots)


def violations(record):
    return [found for part in PARTS for found in part.check(record)]
