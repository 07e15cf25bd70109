"""Backups of the counters. Each entry spans the command, and has some keys' restored values."""

import math

from ..record import by_field
from .counters import digits_of, first_times


def check(record):
    updates = by_field(record["update"], "key")
    for backup in record["backup"]:
        held, missing = [], []
        for key, value in backup["values"]:
            sent, saved = first_times(updates[key])
            for slot, times in digits_of(value).items():
                where = f"slot {slot} of key {key} in {backup['name']}"
                if times > 1:
                    yield "backup-exact", f"{where} counts {times} times"
                elif times and sent.get(slot, math.inf) > backup["end"]:
                    yield "backup-exact", f"{where} was refused, or not yet sent"
                elif times:
                    held.append((sent[slot], where))
                elif slot in saved:
                    missing.append((saved[slot], where))
        if missing:
            saved_at, where = min(missing)
            if saved_at < backup["start"]:
                yield "backup-exact", f"{where} is missing, but was saved before the command"
            elif held and saved_at < max(held)[0]:
                yield "backup-exact", f"{where} is missing, but the later {max(held)[1]} is there"
