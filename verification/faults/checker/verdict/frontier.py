"""The frontier. A lease's start is when it was asked for, and its end when the URL arrived."""

import math
from bisect import bisect_left
from itertools import combinations, pairwise

from ..record import by_field

# What a reply may take from controller to crawler, when no stall was seen on that connection.
TRANSIT_SECONDS = 1
MONTH_SECONDS = 30 * 24 * 3600


def check(record):
    discoveries = by_field(record["discover"], "url")
    leases = by_field(record["lease"], "url")
    completions = by_field(record["complete"], "url")
    stalls = by_field(record["stall"], "gateway")
    clock_step = max((entry["clock_step_seconds"] for entry in record["settings"]), default=0)
    for entry in record["discover"] + record["complete"]:
        if entry["outcome"] not in ("FAIL", "SKIPPED" if _is_bad(entry["url"]) else "OK"):
            yield "bad-url-fails-alone", f"wrongly answered: {entry}"
    for url in discoveries.keys() | leases.keys():
        distinct = [_first_effect(sends) for sends in by_field(completions[url], "id").values()]
        yield from _check_fate(url, discoveries[url], leases[url], distinct)
        yield from _check_leases(leases[url], distinct, stalls)
        yield from _check_dates(leases[url], distinct, clock_step)
    yield from _check_politeness(record["lease"])
    yield from _check_counts(record["count"], discoveries)


def _is_bad(url):
    return "://" not in url


def _first_effect(sends):
    """When something that was sent several times may have been applied: repeats change nothing."""
    acknowledged = [send["end"] for send in sends if send["outcome"] == "OK"]
    start = min(send["start"] for send in sends)
    return {**sends[0], "start": start, "end": min(acknowledged, default=math.inf)}


def _check_fate(url, discoveries, leases, completions):
    if _is_bad(url) or not discoveries:
        if leases:
            yield "bad-url-fails-alone", f"leased, but never accepted: {leases[0]}"
    elif "//blocked/" in url:
        if leases:
            yield "politeness", f"leased from a blocked queue: {leases[0]}"
    elif _first_effect(discoveries)["end"] < math.inf:
        # The crawl goes on until every URL has been put away for good, or for a year.
        fetched = min((lease["time_of_day"] for lease in leases), default=math.inf)
        if not any(not 0 < done["date"] < fetched + MONTH_SECONDS for done in completions):
            yield "url-never-lost", f"{url} was due, and never came; {len(leases)} earlier leases"


def _check_leases(leases, completions, stalls):
    for first, second in combinations(sorted(leases, key=lambda lease: lease["end"]), 2):
        asked = min(first["start"], second["start"])
        if any(done["start"] < second["end"] and done["end"] > asked for done in completions):
            continue
        # A reply that a stall held up may have left before one that arrived sooner.
        if not (_may_follow(first, second, stalls) or _may_follow(second, first, stalls)):
            yield "one-lease", f"{first} overlaps {second}"


def _may_follow(earlier, later, stalls):
    """Whether the one's term, from when it left its gateway, may have ended before the other came."""
    left = earlier["end"] - TRANSIT_SECONDS
    if any(s["start"] < earlier["end"] and s["end"] > left for s in stalls[earlier["gateway"]]):
        left = earlier["start"]
    return later["end"] >= max(left, earlier["start"]) + earlier["term"]


def _check_dates(leases, completions, clock_step):
    for lease in leases:
        before = [done for done in completions if done["end"] < lease["start"]]
        if before:
            latest = max(done["start"] for done in before)
            standing = [c for c in completions if c["end"] > latest and c["start"] < lease["end"]]
            if not any(0 < done["date"] <= lease["time_of_day"] + clock_step for done in standing):
                yield "not-back-early", f"{lease} came after {standing}"


def _check_politeness(leases):
    calls = {}
    for lease in leases:
        if lease["delay"]:
            calls.setdefault(lease["url"].split("/")[2], {}).setdefault(lease["start"], lease)
    for of_queue in calls.values():
        for first, second in pairwise(sorted(of_queue.values(), key=lambda lease: lease["end"])):
            if second["end"] - min(first["start"], second["start"]) < first["delay"]:
                yield "politeness", f"{first} and {second} came within their queue's delay"


def _check_counts(counts, discoveries):
    good = [
        _first_effect(sends) for url, sends in discoveries.items() if sends and not _is_bad(url)
    ]
    sent = sorted(entry["start"] for entry in good)
    saved = sorted(entry["end"] for entry in good)
    for count in counts:
        least, most = bisect_left(saved, count["start"]), bisect_left(sent, count["end"])
        if not least <= count["value"] <= most:
            yield "url-never-lost", f"between {least} and {most} URLs were stored: {count}"
