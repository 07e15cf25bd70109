"""Listings and exports of a frontier, against the orders of checker/hoard.py, which never overlap."""

from ..record import by_field

PROMISES = {"list": "url-never-lost", "export": "export-exact"}
ABSENT = "absent"


def check(record):
    for snapshot in record["snapshot"]:
        promise, shown = PROMISES[snapshot["by"]], dict(snapshot["urls"])
        where = f"the {snapshot['by']} at {snapshot['start']:.1f}"
        if len(shown) < len(snapshot["urls"]):
            yield promise, f"{where} has a URL twice"
        if wrong := _least_differences(record["order"], snapshot, shown):
            yield promise, f"{where} shows no one instant: {len(wrong)} URLs differ, such as {wrong[:3]}"
        if "others" in snapshot:
            yield from ((promise, f"{where} {what}") for what in _check_crawl(record, snapshot))


def _least_differences(orders, snapshot, shown):
    """From the state that fits best, of those that the crawl may have had while it was taken."""
    state = {}
    for order in orders:
        if order["end"] < snapshot["start"]:
            state |= _changes(state, order)
    differing = {url for url in state.keys() | shown.keys() if state.get(url, ABSENT) != shown.get(url, ABSENT)}
    candidates = [set(differing)]
    for order in orders:
        if order["end"] >= snapshot["start"] and order["start"] < snapshot["end"]:
            changes = _changes(state, order)
            state |= changes
            applied = {url for url, version in changes.items() if version == shown.get(url, ABSENT)}
            differing -= applied
            candidates.append(set(differing))
            differing |= changes.keys() - applied
    return [(url, shown.get(url, ABSENT)) for url in sorted(min(candidates, key=len))]


def _changes(state, order):
    if order["verb"] == "delete":
        return {url: ABSENT for url in state if url.startswith(f"http://{order['host']}/")}
    return dict.fromkeys(order["urls"], order["version"])


def _check_crawl(record, snapshot):
    """The URLs of clients/Crawling.java, which deletes none, and fetches none again once it is finished."""
    states = dict(snapshot["others"])
    discoveries = by_field(record["discover"], "url")
    for url, sends in discoveries.items():
        if url not in states and any(each["outcome"] == "OK" and each["end"] < snapshot["start"] for each in sends):
            yield f"lacks {url}, which was acknowledged before"
    for url, sends in by_field(record["complete"], "url").items():
        if states.get(url) == "discovered" and any(each["outcome"] == "OK" and each["end"] < snapshot["start"] for each in sends):
            yield f"lacks the completion of {url}, which was acknowledged before"
    for url in states.keys() - discoveries.keys():
        yield f"has {url}, which was never sent"
