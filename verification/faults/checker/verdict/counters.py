"""The counters. An update adds one to a base-4 digit of its own, so a value lists its updates."""

import math
from itertools import combinations

from ..record import by_field

MAY_COUNT = ("OK", "OUTCOME_UNKNOWN")


def check(record):
    for entry in record["update"] + record["read"]:
        if entry["outcome"] == "BAD_REQUEST":
            yield "never-stale", f"a running job was said not to exist: {entry}"
    updates = by_field(record["update"], "key")
    reads = by_field((read for read in record["read"] if read["outcome"] == "OK"), "key")
    for key in updates.keys() | reads.keys():
        yield from _check_key(key, updates[key], reads[key])


def digits_of(value):
    return {slot: value >> 2 * slot & 3 for slot in range(32)}


def first_times(updates):
    """For each slot of one key, when it was first sent and not refused, and first acknowledged."""
    sent, saved = {}, {}
    for update in updates:
        slot = update["slot"]
        if update["outcome"] in MAY_COUNT:
            sent[slot] = min(update["start"], sent.get(slot, math.inf))
        if update["outcome"] == "OK":
            saved[slot] = min(update["end"], saved.get(slot, math.inf))
    return sent, saved


def _check_key(key, updates, reads):
    sent, saved = first_times(updates)
    for read in reads:
        for slot, times in digits_of(read["value"]).items():
            if times > 1:
                yield "counts-once", f"slot {slot} counted {times} times: {read}"
            elif times and sent.get(slot, math.inf) > read["end"]:
                yield "refused-changes-nothing", f"slot {slot} was unsent or refused: {read}"
            elif not times and saved.get(slot, math.inf) < read["start"]:
                yield (
                    "acknowledged-is-saved",
                    f"slot {slot}, saved at {saved[slot]}, is missing: {read}",
                )
    for first, second in combinations(sorted(reads, key=lambda read: read["start"]), 2):
        if first["value"] & ~second["value"]:
            if first["end"] < second["start"]:
                yield "never-undone", f"{first} was followed by {second}"
            elif second["value"] & ~first["value"]:
                yield "never-undone", f"no one history holds both {first} and {second}"
    if saved and not any(read["start"] > max(saved.values()) for read in reads):
        yield "progress", f"key {key} could not be read back at the end"
