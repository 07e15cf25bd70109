"""A table is published, rolled back and promoted while nodes fail and clients read it."""

import threading
import time

from ..ambush import Ambush
from ..record import in_background, now
from ..references.plain_graph import EDGE_COLUMNS, write_edges

KEYS = list(range(0, 3000, 100))
TABLE = "tables/marks"
# A rollback is only asked for where the documents leave no doubt about its target.
STEPS = "publish publish publish back back backfill publish back promote publish back".split()


def versions_under_fire(setting, ambush=Ambush):
    """Every row of an edition holds its number. Each read must fit the steps around it."""
    with setting.cluster(workers=5, isolated=ambush.ISOLATED, controllers=3) as cluster:
        cluster.expect_everyone()
        jobs, recorder = ambush(cluster, setting.files(), setting.seed, [1]), cluster.recorder
        links = write_edges(setting.files(), "links", [(n, n + 1, 1) for n in range(3000)])
        reads, changes, lives, over = [], [], [], threading.Event()

        def read():
            start = now()
            status, answer = jobs.api.call("POST", f"{TABLE}/lookup", {"keys": KEYS})
            if status == 200:
                found = sorted({row[1] if row else -1 for row in answer["rows"]})
                reads.append((start, now(), found))
                recorder.add("version_read", start, version=answer["version"], editions=found)
            return status == 200

        def keep_reading():
            while not over.wait(0.05):
                read()

        readers = [in_background(recorder, keep_reading) for _ in range(2)]
        for edition, step in enumerate(STEPS):
            start = now()
            if step in ("publish", "backfill"):
                words = ("iterate", "--input", links, *EDGE_COLUMNS, "--state", f"e={edition}", "--publish", "marks")
                run = jobs.run(*words, *["--no-promote"] * (step == "backfill"))
                recorder.claim("tolerated", run.done, str(run))
                if step == "backfill":
                    spare = edition, run.of("published")[0]["version"]
                else:
                    lives.append(edition)
                end = now()
            elif step == "back":
                end = _switch(cluster, jobs, "rollback")
                lives.pop()
            else:
                end = _switch(cluster, jobs, "promote", version=spare[1])
                lives.append(spare[0])
            changes.append((start, end, lives[-1]))
            recorder.add("version_change", start, step=step, edition=lives[-1])
            recorder.claim("published-is-saved", any(read() for _ in range(20)), f"read after {step}")
        over.set()
        for reader in readers:
            reader.join()
        wrong = [each for each in reads if not _fits(changes, *each)]
        recorder.claim("rollback", not wrong, f"all {len(reads)} reads fit {changes}: {wrong[:3]}")


def _switch(cluster, jobs, verb, **body):
    """Sends it as a fault strikes, and again afterwards. Returns when it was first answered."""
    jobs.await_saved(lambda each: each["survives_lost_disks"] >= 2, "survives two lost disks")
    body["from"] = jobs.api.insist("GET", TABLE)[1]["version"]
    striking = in_background(cluster.recorder, lambda: time.sleep(0.02) or jobs.strike(True))
    first = jobs.api.insist("POST", f"{TABLE}/{verb}", body)
    answered = now()
    striking.join()
    cluster.expect_everyone()
    jobs.await_saved(lambda each: not each["lost_files"], "has a copy")
    again = jobs.api.insist("POST", f"{TABLE}/{verb}", body)
    # It is refused while some rows have no copy on a live worker.
    held = again[0] == 200 and (first[0] == 409 or first[1].get("version") == again[1]["version"])
    cluster.recorder.claim("rollback", held, f"a repeated {verb} counts once: {first}, {again}")
    return answered if first[0] == 200 else now()


def _fits(changes, start, end, editions):
    settled = [edition for _, answered, edition in changes if answered < start][-1:]
    open_ones = [edition for sent, answered, edition in changes if sent < end and answered >= start]
    return len(editions) == 1 and editions[0] in settled + open_ones
