"""Kept graphs, their columns and the versions of tables, through faults and races."""

import random
import time
from pathlib import Path

from ..ambush import Ambush
from ..disks import damage_file
from ..faults import Faults, hold
from ..record import in_background, wait_until
from ..references.plain_graph import EDGE_COLUMNS, PlainGraph, columns_are, rows_are, write_edges, write_rows
from ..traffic import Traffic
from .odd_graphs import SPELLINGS
from .stores import SECONDS_OF_TEMPTATION, away, with_failing_store

PAGES = 30_000
WEB = ("--graph", "web")


class Web:
    """The kept graph "web", and what it must hold after each job that was said to be done."""

    def __init__(self, setting, jobs, spelling, **members):
        self._files, self._claim = setting.files(), setting.recorder.claim
        self._jobs, self._members = jobs, members
        self._draw, self._spell = random.Random(setting.seed), SPELLINGS[spelling]
        self._inputs = 0

    def run(self, *words):
        run = self._jobs.run(*words, **self._members)
        self._claim("tolerated", run.done, str(run))
        return run.done

    def replace(self):
        edges, location = self.new_edges(5 * PAGES)
        ids = "text" if isinstance(edges[0][0], str) else "numbers"
        if self.run("import", "--input", location, "--ids", ids, "--keep", "web"):
            self.graph, self.columns = PlainGraph(edges), {}

    def change(self):
        edges, location = self.new_edges(PAGES // 10)
        removed = set(self._draw.sample(self.graph.vertices, PAGES // 20))
        gone = write_rows(self._files, f"gone-{self._inputs}.tsv", [[each] for each in removed])
        if self.run("import", *WEB, "--changes", location, *EDGE_COLUMNS, "--removed", gone):
            self.apply(edges, removed)

    def apply(self, edges, removed):
        graph = self.graph = self.graph.changed(edges, removed)
        for name, old in self.columns.items():
            if name == "label":
                new = graph.carried(old)
            else:
                new = {v: old.get(v, 0.0) for v in graph.vertices}
            self.columns[name] = new

    def rank(self):
        rounds = self._draw.randint(3, 9)
        if self.run("pagerank", *WEB, "--iterations", rounds, "--into", "pr"):
            self.columns["pr"] = self.graph.ranks(rounds)

    def label(self):
        if self.run("components", *WEB, "--into", "label"):
            self.columns["label"] = self.graph.components()

    def count(self):
        """A column that is computed from itself shows a job that counted twice."""
        old, degrees = self.columns.get("n", {}), self.graph.in_degrees()
        if self.run("iterate", *WEB, "--state", f"m={'n + ' * bool(old)}in_degree + 1", "--into", "n"):
            self.columns["n"] = {v: old.get(v, 0) + degree + 1 for v, degree in degrees.items()}

    def read_links(self, name="web"):
        judge = rows_are(self.graph.inlinks(5, self.columns["n"]))
        words = ("inlinks", "--graph", name, "--top", 5, "--order-by-column", "n")
        self._jobs.expect("kept-is-saved", judge, *words, **self._members)

    def read_columns(self, name="web"):
        words = ("graph-export", "--graph", name, "--columns", ",".join(self.columns))
        self._jobs.expect("kept-is-saved", columns_are(*self.columns.values()), *words, **self._members)
        self.expect_listed(name)

    def expect_listed(self, name="web"):
        _, listed = self._jobs.api.insist("GET", f"graphs/{name}")
        found = listed.get("edges"), {column["name"] for column in listed.get("columns", [])}
        right = len(self.graph.edges), set(self.columns)
        self._claim("kept-whole", found == right, f"the list has {right}: {listed}")

    def new_edges(self, count):
        self._inputs += 1
        draw, spell, pages = self._draw, self._spell, PAGES + 200 * self._inputs
        ends = sorted((draw.randrange(pages), int(pages * draw.random() ** 3)) for _ in range(count))
        edges = [(spell(a), spell(b - b % 3 + a % 3), 1) for a, b in ends]
        return edges, write_edges(self._files, f"links-{self._inputs}", edges, parts=10)


def kept_urls_under_fire(setting):
    _nights(setting, "urls")


def kept_numbers_under_fire(setting):
    _nights(setting, "gaps", store=setting.files().location("store"))


def _nights(setting, spelling, **members):
    with setting.cluster(workers=5, controllers=3) as cluster:
        cluster.expect_everyone()
        jobs = Ambush(cluster, setting.files(), f"{setting.seed} {spelling}")
        web = Web(setting, jobs, spelling, **members)
        with Traffic(cluster, setting.seed, "--min-workers", 5) as traffic:
            web.replace()
            for night in range(2):
                for step in web.count, web.rank, web.label, web.count, web.change:
                    step()
                web.read_links()
                web.read_columns()
                traffic.expect_progress(f"after night {night}")
            _back_up(setting, cluster, jobs, web)


def _back_up(setting, cluster, jobs, web):
    claim, backup = cluster.recorder.claim, setting.files().location("backup")
    for words in ("backup", "web", "--to", backup), ("restore", "copy", "--from", backup):
        command = cluster.commands.start(log := cluster.logs / f"{words[0]}.log", *words)
        time.sleep(1.5)
        jobs.strike(may_destroy=False)
        claim("backup", command.wait() == 0, f"{words[0]} outlasts a fault: {log.read_text()}")
        cluster.expect_everyone()
    largest = max(filter(Path.is_file, Path(backup).rglob("*")), key=lambda path: path.stat().st_size)
    with open(largest, "r+b", buffering=0) as file:
        damage_file(file, "flip", random.Random(setting.seed))
    status = cluster.commands.run("restore", "damaged", "--from", backup).returncode
    left = jobs.api.insist("GET", "graphs/damaged")[0]
    claim("backup", (status, left) == (2, 404), f"a damaged backup is refused: {status}, {left}")
    web.read_columns("copy")
    web.read_links("copy")


def kept_graph_races(setting):
    """The graph is replaced, changed and dropped under jobs, which then have to recover."""
    with setting.cluster(workers=5, controllers=3) as cluster:
        cluster.expect_everyone()
        jobs = Ambush(cluster, setting.files(), setting.seed, strikes=[0])
        web, claim = Web(setting, jobs, "urls"), cluster.recorder.claim
        draw = random.Random(setting.seed)
        web.replace()
        web.count()
        _outlive_the_graph(setting, cluster, jobs, web)
        web.replace()
        web.count()
        for number in range(6):
            edges, location = web.new_edges(500)
            change = jobs.submit("import", *WEB, "--changes", location)
            time.sleep(draw.random() * 1.5)
            column = jobs.submit("iterate", *WEB, "--state", f"k={number}", "--into", "k")
            if number % 2:
                time.sleep(draw.random())
                jobs.api.insist("POST", f"jobs/{draw.choice([change, column]).name}/cancel")
            saved = [run for run in map(jobs.follow, (change, column)) if run.done]
            claim("kept-whole", saved or number % 2, f"one of two rivals wins: {change}, {column}")
            for run in sorted(saved, key=lambda run: run.of("kept")[0]["version"]):
                if run is change:
                    web.apply(edges, set())
                else:
                    web.columns["k"] = dict.fromkeys(web.graph.vertices, float(number))
            web.read_columns()
        for role in "read", "update":
            api = cluster.commands.grant(role, setting.directory / role).api()
            version = api.insist("GET", "graphs/web")[1]["version"]
            for path in f"graphs/web?version={version}", f"graphs/web?version={version}&columns=n":
                claim("roles", api.insist("DELETE", path)[0] == 403, f"{role} cannot drop {path}")
        web.read_links()


def _outlive_the_graph(setting, cluster, jobs, web):
    """Two jobs lose two disks and their leader, long after their graph has gone."""
    claim, draw = cluster.recorder.claim, random.Random(setting.seed)
    gate = setting.directory / "gate"
    words = ("GatedColumn", *WEB, "--gate", gate)
    judge = columns_are(web.columns["n"], web.graph.out_degrees())
    jar = jobs.own_jar(cluster)
    reader = in_background(cluster.recorder, lambda: jobs.expect("kept-pinned", judge, *words, jar=jar))
    writer = jobs.submit(*words, "--into", "late", jar=jar)
    time.sleep(3)
    web.count()
    web.replace()
    cluster.commands.run("graph", "drop", "web")
    web.replace()
    for pair in cluster.workers[:2], cluster.workers[2:4]:
        hold(Faults(cluster).kill([cluster.leader], draw), 0)
        hold(Faults(cluster).kill(pair, draw, "empty"), 0)
        cluster.expect_everyone()
        time.sleep(20)
        jobs.await_saved(lambda each: each["survives_lost_disks"] >= 2, "survives two lost disks")
    gate.touch()
    reader.join()
    claim("kept-whole", jobs.follow(writer).state == "failed", f"its graph is gone: {writer}")
    web.expect_listed()


def kept_graph_in_a_store(setting):
    """Every worker is erased, also while a job waits for the store."""
    with with_failing_store(setting) as cluster:
        cluster.expect_everyone()
        jobs = Ambush(cluster, setting.files(), setting.seed, strikes=[0])
        web = Web(setting, jobs, "urls", store=setting.files().location("store"))
        for step in web.replace, web.count, web.label, web.change, web.count:
            step()
        _await_store(jobs)
        _erase_all(setting, cluster)
        web.read_columns()
        _await_store(jobs)
        hold(Faults(cluster).notice(cluster.workers, erased=True), 0)
        cluster.expect_everyone()
        web.read_columns()
        column = ("iterate", *WEB, "--state", "n=0", "--update", "n=n + 1", "--rounds", 50, "--into", "n")
        for words in column, ("import", *WEB, "--changes", web.new_edges(500)[1]):
            _await_store(jobs)
            _lose_the_result(setting, cluster, jobs, words)
            back = cluster.commands.run("graph", "rollback", "web")
            what = f"a graph that the store has does not go back: {back.stderr}"
            cluster.recorder.claim("no-silent-fallback", back.returncode, what)
            web.read_columns()
        web.read_links()


def _lose_the_result(setting, cluster, jobs, words):
    files, claim = setting.files(), cluster.recorder.claim
    newer = jobs.submit(*words, store=files.location("store"))
    following = in_background(cluster.recorder, jobs.follow, newer)
    # A job whose store is away from the start is refused.
    wait_until(lambda: newer.of("loaded"), 60, 0.002)
    with away(files):
        wait_until(lambda: newer.of("kept"), SECONDS_OF_TEMPTATION)
        claim("store", not newer.of("kept"), f"nothing is kept without the store: {newer}")
        cluster.commands.run("cancel", newer.name)
        _erase_all(setting, cluster)
    following.join()


def _await_store(jobs):
    jobs.await_saved(lambda each: each["in_store"] == "current", "is in the store")


def _erase_all(setting, cluster):
    draw, faults = random.Random(setting.seed), Faults(cluster)
    with faults.kill(cluster.workers, draw, "empty"):
        hold(faults.kill([cluster.leader], draw), 0)
    cluster.expect_everyone()
