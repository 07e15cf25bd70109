"""The load: ledger and PageRank jobs back to back, the counters and the frontier, all at once."""

import itertools
import json
import random
import threading

from .batch import BatchJob, Events
from .commands import CLIENTS, frontier_options
from .record import SIGNS_OF_SHARING, in_background, now, wait_until
from .references.crawl import TextPageRank
from .references.graphs import Components, Paths
from .references.kmeans import KMeans
from .references.ledger import Ledger
from .references.medley import Medley
from .references.nights import Nights, pipeline
from .references.pagerank import PageRank
from .sharing import Sharing

SECONDS_TO_FINISH = 120
FIRST_COMMAND_LINE_KEY = 10**9
FIRST_KEY_WITHOUT_IDS = 2 * 10**9
SLOTS = 30
OUTCOMES = {0: "OK", 1: "REFUSED", 2: "BAD_REQUEST"}


class Load:
    def __init__(self, commands, recorder, files, logs, seed, tolerance=None):
        self._commands = commands
        self._recorder = recorder
        self._files = files
        self._logs = logs
        self._seed = seed
        self._tolerance = tolerance
        self._stopping = threading.Event()
        self._deadline = float("inf")
        self._jobs = []
        self._other_turns = []
        self._awaited = []
        self._services = []
        self._threads = []
        self._clients = None
        self._sharing = None
        self._job_options = ()

    def start(
        self, frontier_hosts, frontier_port, credentials, job_options, others=False, shared=False
    ):
        """With others, our own job runs too, and k-means, components and paths take turns.

        If shared, sharing.py adds its load, and every second PageRank has URLs for ids.
        """
        self.start_services(frontier_hosts, frontier_port, credentials, job_options)
        draw = random.Random(self._seed)
        ledger = Ledger(25, draw.randint(5, 12), draw.randint(200, 400), draw.randint(100, 2000))
        pageranks = []
        for kind, directory in [(PageRank, "links")] + [(TextPageRank, "urls")] * shared:
            pageranks.append(kind(self._seed, pages=8000, links=50000, iterations=40))
            pageranks[-1].write_input(self._files, directory)
        self._spawn(self._run_batches, ledger)
        self._spawn(self._run_batches, *pageranks)
        if others:
            self._start_others()
        self._spawn(self._use_command_line)
        if shared:
            self._start_sharing()

    def start_services(self, frontier_hosts, frontier_port, credentials, job_options, jar=None):
        """Only the counters, the frontier and their Java clients. A jar has counters of our own."""
        self._job_options = job_options
        tls = frontier_options(credentials) if credentials else []
        own = ("--jar", jar, "FragileCounters", "--flag", jar.with_name("never")) if jar else ()
        self._serve("counters", *own or ["counters"])
        self._serve("frontier", "frontier", "--port", frontier_port, *tls)
        for name in ("counters", "frontier"):
            if not wait_until(lambda: self._commands.job(name).get("state") == "running", 120):
                raise RuntimeError(f"{name} did not start: see {self._logs}")
        addresses = ",".join(f"{host}:{frontier_port}" for host in frontier_hosts)
        self._start_clients(addresses, *([credentials] if credentials else []))
        self._spawn(self._follow_services)

    def start_nights(self):
        """Adds a nightly pipeline of saved graphs and changes, with URLs and numbers in turn."""
        crawls = [Nights(self._files, self._seed, 20_000, *spell) for spell in ((), (str,))]
        self._other_turns.append([code for nights in crawls for code in nights.codes()])
        self._spawn(self._run_nights, crawls)

    def run_once(self, name, reference, seconds):
        """Runs one more job beside the others, and returns it once it has ended."""
        job = BatchJob(self._commands, self._recorder, self._files, self._logs, name, reference)
        job.start(*self._job_options)
        job.wait(seconds=seconds)
        job.end()
        self._jobs.append(job)
        return job

    def expect_others_to_move(self, seconds):
        """Only records it, for the verdict, so that the next faults can strike meanwhile."""
        self._awaited = []
        for codes in self._other_turns:
            since = now()
            self._recorder.add("expect_movement", since, codes=codes, seconds=seconds)
            self._awaited.append((codes, since, seconds))

    def let_others_move(self):
        """After the last faults: a job that is never started could not be seen to move."""
        for codes, since, seconds in self._awaited:
            wait_until(lambda: any(self._recorder.moved(code, since) for code in codes), seconds)

    def expect_all_copies(self, seconds):
        def survive():
            return [events.survives for _, events in self._services]

        held = wait_until(lambda: min(survive()) == 2, seconds)
        what = f"the services' checkpoints survive two lost disks again: {survive()}"
        self._recorder.claim("saved-means-saved", held, what)

    def finish(self):
        """Lets the jobs end, and reads everything back."""
        self._deadline = now() + SECONDS_TO_FINISH
        self._stopping.set()
        self._clients.stdin.close()
        if self._sharing:
            self._sharing.finish()
        for thread in self._threads:
            thread.join(max(0, self._deadline + SECONDS_TO_FINISH - now()))
        self._recorder.claim("check", self._clients.poll() == 0, "the Java clients ended normally")
        for job in self._jobs:
            job.inspect("at the end")
        for process, events in self._services:
            events.copy(leaving_out=("round", "checkpoint"))
            attached = process.poll() is None
            self._recorder.claim("takeover", attached, f"run stayed attached: {events.path.stem}")
        self.abandon()

    def abandon(self):
        self._deadline = 0
        self._stopping.set()
        for process, _ in self._services:
            process.kill()
        if self._clients:
            self._clients.kill()
        if self._sharing:
            self._sharing.abandon()

    def _spawn(self, action, *arguments):
        self._threads.append(in_background(self._recorder, action, *arguments))

    def _watch(self, name, events):
        if self._tolerance:
            self._tolerance.watch(name, events)

    def _serve(self, name, *code):
        events = Events(self._recorder, self._logs / f"{name}.events", name, name)
        self._watch(name, events)
        words = ("run", *code, "--name", name, "--events", events.path, *self._job_options)
        self._services.append((self._commands.start(self._logs / f"{name}.log", *words), events))

    def _follow_services(self):
        while not self._stopping.wait(0.1):
            for _, events in self._services:
                events.copy(leaving_out=("round", "checkpoint"))

    def _start_clients(self, *arguments):
        arguments = self._commands.cluster, self._seed, *arguments
        self._clients = self._commands.start_client(
            CLIENTS / "Clients.java", self._logs, *arguments
        )
        self._spawn(self._copy_history)

    def _copy_history(self):
        for line in self._clients.stdout:
            self._recorder.append(json.loads(line))
        self._clients.wait()

    def _start_sharing(self):
        parts = self._commands, self._recorder, self._files, self._logs
        self._sharing = Sharing(*parts, self._seed, self._job_options)
        self._recorder.signs += SIGNS_OF_SHARING
        if self._tolerance:
            self._tolerance.shared = self._sharing.survives_two_disks
        self._sharing.start()

    def _start_others(self):
        references = [kind(self._seed) for kind in (KMeans, Components, Paths)]
        for reference in references:
            reference.write_input(self._files, f"{reference.code}-input")
        for in_turn in (references, [Medley(self._commands.own_jar(self._logs.parent))]):
            self._other_turns.append([reference.code for reference in in_turn])
            self._spawn(self._run_batches, *in_turn)

    def _run_batches(self, *references):
        draw = random.Random(f"{self._seed} {references[0].code}")
        for number, reference in enumerate(itertools.cycle(references)):
            name = f"{reference.code}-{number}"
            job = BatchJob(self._commands, self._recorder, self._files, self._logs, name, reference)
            self._watch(name, job.events)
            interval = draw.choice([(), *(("--checkpoint-every", k) for k in (1, 2, 5))])
            if draw.random() < 0.3:
                job.leave_old_output()
            job.start(*interval, *self._job_options)
            if number % 8 == 5 and job.follow(lambda: "round" in job.events.seen or self._late()):
                job.cancel()
            job.follow(self._late)
            job.end()
            self._jobs.append(job)
            if self._stopping.wait(0.2):
                return

    def _run_nights(self, crawls):
        for number, nights in enumerate(itertools.cycle(crawls)):
            for name, reference in pipeline(nights, self._files, f"nights-{number}"):
                parts = self._commands, self._recorder, self._files, self._logs
                job = BatchJob(*parts, name, reference)
                self._watch(name, job.events)
                job.start("--checkpoint-every", 3, *self._job_options)
                job.follow(self._late)
                self._jobs.append(job)
                if job.end() != 0 or self._stopping.wait(0.2):
                    return

    def _late(self):
        return now() > self._deadline

    def _use_command_line(self):
        """The same scheme as the Java clients', through "table update" and "table get"."""
        keys = set()
        for number in itertools.count():
            key, slot = FIRST_COMMAND_LINE_KEY + number // SLOTS, number % SLOTS
            keys.add(key)
            status = None
            while status != 0 and not self._late():
                start = now()
                status = self._commands.update(key, 4**slot, f"command-{number}", seconds=2)
                outcome = OUTCOMES.get(status, "OUTCOME_UNKNOWN")
                self._recorder.add("update", start, key=key, slot=slot, outcome=outcome)
            self._read(key, seconds=2)
            if number % 4 == 1:
                keys.add(self._update_without_id(number // 4))
            if self._stopping.wait(3):
                break
        for key in keys:
            self._read(key, seconds=30)

    def _update_without_id(self, number):
        """Sent once, whatever comes of it. Returns its key."""
        key, slot, start = FIRST_KEY_WITHOUT_IDS + number // SLOTS, number % SLOTS, now()
        status = self._commands.update(key, 4**slot, None, seconds=2)
        outcome = OUTCOMES.get(status, "OUTCOME_UNKNOWN")
        self._recorder.add("update", start, key=key, slot=slot, outcome=outcome, no_id="new")
        return key

    def _read(self, key, seconds):
        start = now()
        value = self._commands.get(key, seconds)
        if value is not None:
            self._recorder.add("read", start, key=key, value=value, outcome="OK")
