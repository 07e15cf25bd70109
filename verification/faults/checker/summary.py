"""A few lines on what some records hold, and on what they break."""

from collections import Counter
from itertools import pairwise

from . import record as records
from .verdict import violations
from .verdict.machines import delays_until_progress, signs_of_progress

EXAMPLES = 3


def summarise(paths):
    """Returns the text, and whether every promise held."""
    totals, faults, events, broken = Counter(), Counter(), Counter(), []
    delays, longest_gap, without_ids = [], 0, Counter()
    for path in paths:
        record = records.read(path)
        found = violations(record)
        if not record["finished"]:
            found.append(("check", "the run did not reach its end"))
        for promise, count in Counter(promise for promise, _ in found).items():
            broken.append(f"VIOLATION of {promise}, {count} times, in {path}")
            broken += [f"  {what}" for name, what in found if name == promise][:EXAMPLES]
        totals += _totals(record)
        without_ids.update(
            f"{each['outcome']} from {each['no_id']} clients"
            for each in record["update"]
            if each.get("no_id")
        )
        faults.update(fault["fault"] for fault in record["fault"])
        events.update(event["event"] for event in record["event"])
        delays += [max(each.values()) for each in delays_until_progress(record)][1:]
        saves = sorted(end for _, end in signs_of_progress(record)["update"])
        longest_gap = max([longest_gap] + [later - earlier for earlier, later in pairwise(saves)])
    lines = [f"Faults: {faults.total()} ({_listed(faults)})"] if faults else []
    lines += [f"Checked: {_listed(totals)}", f"Events: {_listed(events)}"]
    if without_ids:
        lines.append(f"Updates without an id: {_listed(without_ids)}")
    if delays:
        delays.sort()
        lines.append(
            f"All of the load moved again after {delays[len(delays) // 2]:.1f} s (median), "
            f"{delays[-1]:.1f} s at worst; longest time with no update saved: {longest_gap:.1f} s"
        )
    return "\n".join(lines + (broken or ["Every promise held."])), not broken


def _totals(record):
    def count(kind, outcome):
        return sum(entry["outcome"] == outcome for entry in record[kind])

    faults = record["fault"]
    return Counter(
        {
            "updates saved": count("update", "OK"),
            "updates of unknown outcome": count("update", "OUTCOME_UNKNOWN"),
            "reads": count("read", "OK"),
            "discoveries": count("discover", "OK"),
            "leases": len(record["lease"]),
            "completions": count("complete", "OK"),
            "versions published": count("publication", "OK"),
            "reads of published tables": count("lookup", "OK"),
            "updates saved by HTTP": sum(
                each["outcome"] == "OK" and "by" in each for each in record["update"]
            ),
            "requests forbidden": sum(each["status"] == 403 for each in record["forbidden"]),
            "backups restored": len(record["backup"])
            + sum(each["by"] == "backup" for each in record["lookup"]),
            "batch jobs": len(record["job"]),
            "parts kept across a fault": sum(each.get("kept_parts", 0) for each in record["event"]),
            "ports": len(record["port"]),
            "direct observations": len(record["claim"]),
            "faults on the leader": sum(fault["leader"] for fault in faults),
            "faults during or within a second of another": sum(
                any(other["start"] < fault["start"] < other["end"] + 1 for other in faults)
                for fault in faults
            ),
        }
    )


def _listed(counts):
    return ", ".join(f"{count:,} {name}" for name, count in counts.most_common())
