"""A published table. Its editions are published one after another, with rising numbers."""

import math
from bisect import bisect_left
from itertools import accumulate

from ..references import editions

NO_TABLE = 0


def check(record):
    publications = {entry["edition"]: entry for entry in record["publication"]}
    for entry in publications.values():
        if entry["outcome"] != "OK" and not entry["cancelled"]:
            yield "tolerated", f"a job that publishes did not succeed: {entry}"
    reads = []
    for lookup in record["lookup"]:
        if lookup["outcome"] == "NO_TABLE":
            reads.append((NO_TABLE, lookup))
        elif lookup["outcome"] == "OK":
            yield from _check_answer(lookup, publications)
            reads += [(edition, lookup) for edition in lookup["editions"][:1]]
    saved = [(edition, entry) for edition, entry in publications.items() if entry["outcome"] == "OK"]
    yield from _check_order(saved, reads)
    if saved:
        last = max(entry["end"] for _, entry in saved)
        if not any(read.get("call") == "scan" and read["start"] > last for _, read in reads):
            yield "published-is-saved", "the last edition could not be read whole at the end"


def _check_answer(lookup, publications):
    if len(lookup["editions"]) != 1:
        yield "one-version", f"an answer is empty, or mixes versions: {lookup}"
        return
    edition = lookup["editions"][0]
    due = editions.expected(edition, lookup["call"], lookup["first"], lookup["count"])
    if any(lookup[field] != value for field, value in due.items()):
        yield "one-version", f"expected {due}: {lookup}"
    publication = publications.get(edition, {"start": math.inf})
    if publication["start"] > lookup["end"] or not publication["announced"]:
        yield "one-version", f"that edition was not published: {lookup}"


def _check_order(saved, reads):
    """A read gives nothing older than what was acknowledged, or read, before it began."""
    known = sorted((entry["end"], edition) for edition, entry in saved + reads)
    ends = [end for end, _ in known]
    latest = [NO_TABLE, *accumulate((edition for _, edition in known), max)]
    for edition, read in reads:
        if edition < (due := latest[bisect_left(ends, read["start"])]):
            yield "latest-version", f"edition {due} was known before this began: {read}"
