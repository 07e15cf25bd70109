"""Judges a record. Each check yields (promise, what went wrong); promises.md has the names."""

from . import counters, frontier, jobs, machines


def violations(record):
    return [found for part in (counters, frontier, jobs, machines) for found in part.check(record)]
