"""Judges a record. Each check yields (promise, what went wrong); promises.md has the names."""

from . import backups, counters, frontier, jobs, machines, published

PARTS = (counters, frontier, jobs, machines, published, backups)


def violations(record):
    return [found for part in PARTS for found in part.check(record)]
