"""Orders that were acknowledged hold through a fault that strikes the moment they are.

A job of our own runs back to back meanwhile, so that there is always a checkpoint in flight.
"""

import math
import random
import time

from ..commands import CLIENTS, frontier_options, make_frontier_credentials
from ..counters import Counters
from ..faults import Faults, hold
from ..record import now, wait_until
from ..references.ledger import Ledger
from .own_jobs import medleys

YEAR_SECONDS = 365 * 24 * 3600
# Longer than a lease and a queue's delay, so that whatever can be leased is.
SECONDS_TO_WATCH = 3


def submitted_and_cancelled(setting):
    with setting.cluster(workers=4, isolated=True) as cluster:
        cluster.expect_everyone()
        commands, claim = cluster.commands, cluster.recorder.claim
        draw, faults = random.Random(setting.seed), Faults(cluster)

        def blackout_after(*words):
            status = commands.run(*words).returncode
            hold(faults.power_loss(cluster.machines), 0)
            claim("check", status == 0, f"{words} is acknowledged")
            cluster.expect_everyone()

        def expect_cancelled(name):
            resumed = commands.run("resume", name, "--detach").returncode == 0
            state = commands.job(name).get("state")
            claim("cancel", state == "cancelled", f"{name} stays cancelled: {state}")
            claim("cancel", not resumed, f"resume does not say that {name} is under way again")

        with medleys(cluster, setting):
            blackout_after("run", "counters", "--detach")
            state = commands.job("counters").get("state")
            claim("accepted", state in ("waiting", "running", "recovering"), f"it is {state}")
            Counters(commands, cluster.recorder).add()

            job = cluster.batch_job(setting.files(), "ledger", Ledger(2000, 2, 10, 30))
            job.leave_old_output()
            job.start()
            job.wait(lambda: "checkpoint" in job.events.seen)
            job.cancel()
            hold(faults.power_loss(cluster.machines), 0)
            claim("cancel", job.finish() == 1, "a job that is cancelled stops")
            cluster.expect_everyone()
            expect_cancelled(job.name)

            # Two workers sleep through the end of one job and the start of another of its name.
            with faults.pause(sleepers := draw.sample(cluster.workers, 2)):
                for machine in sleepers:
                    machine.keep_copy()
                claim("check", commands.run("cancel", "counters").returncode == 0, "cancelled")
                counters = Counters(commands, cluster.recorder)
            counters.expect_working("cancel", "in a new job of a cancelled one's name")
            with faults.power_loss(cluster.machines):
                for machine in sleepers:
                    faults.damage(machine, "old")
            counters.expect_working("cancel", "with the cancelled job's checkpoint files back on two disks")

            blackout_after("cancel", "counters")
            expect_cancelled("counters")
            claim("cancel", commands.get(1, 2) is None, "a cancelled job answers no more")


def steered_frontier(setting):
    with setting.cluster(workers=5, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)

        def blackout():
            hold(faults.power_loss(cluster.machines), 0)

        def leader_and_two_disks():
            with faults.power_loss([cluster.leader, *(lost := draw.sample(cluster.workers, 2))]):
                for machine in lost:
                    faults.damage(machine, "empty")

        frontier = Frontier(cluster)
        with medleys(cluster, setting):
            for queue in "abc":
                for page in range(3):
                    frontier.put(queue, page, "first")
            orders = [
                ("a queue is blocked", lambda: frontier.block("a", True)),
                ("leasing is paused", lambda: frontier.activate(False)),
                ("leasing goes on", lambda: frontier.activate(True)),
                ("a queue is deleted", lambda: frontier.delete("b")),
                ("a deleted URL is put again", lambda: frontier.put("b", 1, "second")),
                ("metadata are replaced", lambda: frontier.put("c", 0, "second")),
                ("a block is lifted", lambda: frontier.block("a", False)),
                ("a URL is completed", lambda: frontier.complete("c", 1)),
                ("a queue reaches its limit", lambda: frontier.limit("c", 1)),
                # Leased URLs count towards the limit too.
                ("a limit is raised", lambda: frontier.limit("c", 3)),
                ("the crawl is deleted", frontier.delete_crawl),
            ]
            for number, (what, order) in enumerate(orders):
                order()
                (blackout, leader_and_two_disks)[(setting.seed + number) % 2]()
                cluster.expect_everyone()
                frontier.expect_as_ordered(f"after {what}")
        frontier.close()


def stale_repeats(setting):
    """A completion and an update come again after later ones, and again after a recovery."""
    with setting.cluster(workers=3, controllers=1) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        frontier, counters = Frontier(cluster), Counters(cluster.commands, cluster.recorder)
        frontier.put("a", 0, "first")
        frontier.complete("a", 0)
        frontier.put("a", 0, "again")
        counters.add()
        for when in ("after stale repeats", "after a restart and stale repeats"):
            frontier.repeat_completion("a", 0)
            frontier.expect_as_ordered(when)
            counters.repeat_first_updates()
            counters.expect_right("counts-once", when)
            hold(faults.kill(cluster.machines, draw), 0)
        frontier.close()


class Frontier:
    """The frontier job, through clients/Steering.java, beside a model of what it should hold."""

    def __init__(self, cluster, *options):
        self._recorder = cluster.recorder
        self._queues, self._blocked, self._active = {}, set(), True
        self._completed, self._limits = {}, {}
        make_frontier_credentials(credentials := cluster.directory / "frontier")
        options += ("--port", cluster.frontier_port, *frontier_options(credentials))
        cluster.commands.run("run", "frontier", "--detach", *options)
        addresses = ",".join(f"{m.host}:{cluster.frontier_port}" for m in cluster.controllers)
        self._client = cluster.commands.start_client(
            CLIENTS / "Steering.java", cluster.logs, addresses, credentials
        )

    def put(self, queue, page, note):
        self._order("put", url := f"http://{queue}/{page}", note)
        self._queues.setdefault(queue, {})[url] = note
        self._completed.get(queue, {}).pop(url, None)

    def complete(self, queue, page):
        self._order("complete", url := f"http://{queue}/{page}", "last")
        del self._queues[queue][url]
        self._completed.setdefault(queue, {})[url] = "last"

    def repeat_completion(self, queue, page):
        self._order("complete", f"http://{queue}/{page}", "last")

    def limit(self, queue, completions):
        self._order("limit", queue, completions)
        self._limits[queue] = completions

    def delete_crawl(self):
        self._order("delete-crawl")
        self._queues, self._completed = {queue: {} for queue in self._queues}, {}

    def discover(self, url):
        self._order("discover", url)

    def fetch(self):
        """Leases one URL, completes it and returns it. Returns "" if none comes."""
        # A lease whose answer was lost in a recovery would block the queue, so that is waited out.
        self._call("active")
        if url := wait_until(lambda: self._call("next"), 45, interval=0.2):
            self._order("complete", url, "last")
        return url

    def delete(self, queue):
        self._order("delete", queue)
        self._queues[queue] = {}

    def block(self, queue, blocked):
        self._order("block", queue, int(time.time()) + (YEAR_SECONDS if blocked else -60))
        (self._blocked.add if blocked else self._blocked.discard)(queue)

    def activate(self, active):
        self._order("activate", active)
        self._active = active

    def expect_as_ordered(self, when):
        def expect(what, found, expected):
            held = found == expected
            self._recorder.claim("frontier-orders", held, f"{when}, {what} is {expected}: {found}")

        expect("active", self._call("active"), str(self._active).lower())
        for queue, urls in self._queues.items():
            expect(f"the size of {queue}", self._call("size", queue), str(len(urls)))
        stored = sorted(
            (url, note)
            for urls in [*self._queues.values(), *self._completed.values()]
            for url, note in urls.items()
        )
        expect("the list", sorted(self._call("list").split()), ["=".join(each) for each in stored])
        for url, note in stored:
            expect(f"the status of {url}", self._call("status", url), f"{url}={note}")
        due = {
            f"{url}={note}"
            for queue, urls in self._queues.items()
            for url, note in urls.items()
            if self._active and queue not in self._blocked
            if len(self._completed.get(queue, ())) < self._limits.get(queue, math.inf)
        }
        leased, start = set(), now()

        def all_came():
            leased.update(self._call("lease").split())
            return leased >= due and now() > start + SECONDS_TO_WATCH

        wait_until(all_came, 45, interval=0.2)
        expect("what is leased", sorted(leased), sorted(due))

    def close(self):
        self._client.stdin.close()
        self._client.wait()

    def _order(self, *words):
        self._recorder.claim("progress", self._call(*words) == "done", f"{words} is acknowledged")

    def _call(self, *words):
        start = now()
        print(*words, file=self._client.stdin, flush=True)
        if not (answer := self._client.stdout.readline()):
            raise RuntimeError("the client has ended: see clients.log")
        self._recorder.add("call", start, sent=words, answer=answer.strip())
        return answer.strip()
