"""The jobs' events, exit statuses and outputs."""

import math
import re

from ..record import by_field

SECONDS_WAITED_FOR_HOLDERS = 12
SECONDS_TO_START_AGAIN = 5
FROM_STORE = re.compile(r"Restoring round (\d+) from the store")


def check(record):
    beyond = bool(record["beyond"])
    faults = [each for each in record["fault"] + record["damage"] if not each.get("handed_over")]
    for events in by_field(record["event"], "job").values():
        yield from _check_events(events, faults, beyond)
    outputs = by_field(record["output"], "job")
    for job in record["job"]:
        yield from _check_ending(job, outputs[job["job"]], beyond)
    for watched in record["listings"]:
        yield from _check_listings(watched)
    whole = [output for output in record["output"] if not output["differences"]]
    for code, of_code in by_field(whole, "code").items():
        if len(digests := by_field(of_code, "digest")) > 1:
            examples = [same[0]["job"] for same in digests.values()]
            yield "identical", f"{code} gave different bits in {examples}"


def _check_events(events, faults, beyond):
    saved, survives, saved_at = 0, 2, -math.inf
    for event in events:
        match event["event"]:
            case "violation":
                yield "whole-rounds", f"a kernel read a wrong value: {event}"
            case "failed" if not beyond:
                yield "tolerated", f"a job failed: {event}"
            case "checkpoint":
                # With --checkpoints there is no such figure: no worker's disk matters.
                saved, survives = event["round"], event.get("survives_lost_disks", math.inf)
                saved_at = event["end"]
            case "checkpoint_lost" | "note" if _goes_back_to(event) < saved:
                # What was over before a checkpoint was written does not permit its loss.
                since = [each for each in faults if each["end"] > saved_at - SECONDS_TO_START_AGAIN]
                if not beyond and len(_workers_away(since, event["end"])) <= survives:
                    yield "saved-means-saved", f"it should survive {survives} lost disks: {event}"
                saved = max(0, _goes_back_to(event))
            case "recovery" if event["from_round"] < saved:
                yield "saved-means-saved", f"round {saved} was saved, but: {event}"
            case "round" if event["round"] <= saved:
                yield "saved-means-saved", f"round {saved} was saved, but: {event}"


def _goes_back_to(event):
    """The round to which the job says that it falls back: -1 for its input, or else infinity."""
    if event["event"] == "checkpoint_lost":
        return -1
    found = FROM_STORE.match(event["message"])
    return int(found[1]) if found else math.inf


def _check_listings(watched):
    """Beside _SUCCESS lies the old output or the final one, and the final one stays."""
    first, last = watched["listings"][0], watched["listings"][-1]
    published = False
    for listing in watched["listings"]:
        if listing != last and published:
            yield "output-whole", f"{watched['job']} changed once published: {listing}"
        elif "_SUCCESS" in listing and listing not in (first, last):
            odd = dict(list(listing.items() ^ last.items())[:4])
            yield "output-whole", f"{watched['job']} had _SUCCESS, and yet differed in {odd}"
        published |= listing == last and listing != first and "_SUCCESS" in listing


def _workers_away(faults, moment):
    """The workers whose copies were damaged, or out of reach from start to end of a job's wait."""

    def struck(matters):
        return {
            machine
            for fault in faults
            for machine in fault["machines"]
            if machine.startswith("worker") and fault["start"] < moment and matters(fault)
        }

    def away_at(time):
        return struck(lambda f: f["start"] < time < f["end"] + SECONDS_TO_START_AGAIN)

    damaged = struck(
        lambda fault: fault.get("damage") and fault["end"] > moment - 3 * SECONDS_WAITED_FOR_HOLDERS
    )
    return damaged | away_at(moment) & away_at(moment - SECONDS_WAITED_FOR_HOLDERS + 1)


def _check_ending(job, outputs, beyond):
    if job["status"] is None:
        yield "progress", f"a job never ended: {job}"
    elif job["status"] and not job["cancelled"] and not beyond:
        yield "tolerated", f"run failed: {job}"
    for output in outputs:
        if job["status"] == 0 or output["when"] == "when _SUCCESS appeared":
            if output["differences"] or not output["success"]:
                at_exit = output["when"] == "at exit"
                yield "exactly-once" if at_exit else "output-whole", f"wrong output: {output}"
        elif job["status"] and not output["untouched"]:
            yield "output-untouched", f"the job did not succeed, but: {output}"
