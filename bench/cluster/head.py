"""Runs a table of cases from the head, and appends a line for each to the file "summary"."""
import gzip
import json
import math
import statistics
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import churn
import inputs
import summary
import usage
from layout import KIT


def say(machine, text):
    with open(machine.results / "summary", "a") as file:
        print(text, file=file)


def later(seconds, action, *arguments):
    timer = threading.Timer(seconds, action, arguments)
    timer.daemon = True
    timer.start()


def read_answers(folder):
    path = folder / "answers"
    return dict(line.split(" ", 1) for line in path.read_text().splitlines()) if path.exists() else {}


class Head:
    def __init__(self, machine, points):
        self.machine, self.points = machine, points
        self.token = None
        self.started = math.inf  # When the latest job's clock began, by this machine's.
        self.unchecked = []
        self.fit = len(machine.workers)
        self.cores = 0
        self.clean = {}  # The events of each input's last run without a fault, to aim faults by.
        self.answers = read_answers(KIT) | read_answers(machine.results)

    def run(self, table):
        machine, started = self.machine, time.monotonic()
        absent = self.await_start_up()
        self.fit = self.wait_for_workers(len(machine.workers) - len(absent), 30)
        say(machine, f"{self.points.table}: {(KIT / 'commit').read_text().strip()}, {self.fit} of {len(machine.workers)}"
                     f" workers after {time.monotonic() - started:.0f} s; absent: {','.join(absent[:8]) or 'none'}")
        for case in inputs.needed(table):
            started = time.monotonic()
            if (again := inputs.oversee(machine, self.points, case, absent)) is not None:
                say(machine, f"generated {case.data} in {time.monotonic() - started:.0f} s, {again} parts by the head")
        for case in table:
            self.run_case(case, absent)
        # Last, since a job from another jar leaves the next case with fresh executors.
        for case in self.unchecked:
            say(machine, f"{case.name} {self.check(case)}")

    def await_start_up(self):
        """Waits for nine in ten workers' machines and DataNodes, and a little for the rest, whom it returns."""
        workers = self.machine.workers
        deadline = time.monotonic() + 75
        while sum(self.points.reached(f"up/{host}") for host in workers) < 0.9 * len(workers) and time.monotonic() < deadline:
            time.sleep(0.2)
        absent = [point[3:] for point in self.points.wait_for_all([f"up/{host}" for host in workers], 10)]
        subprocess.run(self.machine.hdfs("wait", len(self.machine.stores) or len(workers) - len(absent), 20))
        return absent

    def tessera(self, *arguments):
        return [self.machine.tessera, *map(str, arguments), "--cluster", self.machine.cluster]

    def overview(self, job=""):
        self.token = self.token or subprocess.run(self.tessera("status", "--token"), capture_output=True, text=True).stdout.strip()
        for host in self.machine.controllers:
            request = urllib.request.Request(f"http://{host}:7300/api/overview?job={job}",
                                             headers={"Authorization": f"Bearer {self.token}"})
            try:
                with urllib.request.urlopen(request, timeout=4) as reply:
                    return json.load(reply)
            except (OSError, ValueError) as error:
                print(f"no overview from {host}: {error}", flush=True)
        return {"workers": [], "controllers": []}

    def wait_for_workers(self, wanted, seconds):
        deadline = time.monotonic() + seconds
        while True:
            threads = [worker["threads"] for worker in self.overview()["workers"] if not worker["excluded"]]
            fit, self.cores = len(threads), sum(threads)
            # A few that are nearly there are worth less than the whole cluster's time.
            if fit >= wanted or time.monotonic() > deadline - (seconds * 0.8 if fit >= 0.97 * wanted > 100 else 0):
                return fit
            time.sleep(0.5)

    def run_case(self, case, absent):
        points, name = self.points, case.name
        victims = [strike.host for strike in case.strikes() if strike.host not in absent]
        workers = self.wait_for_workers(self.fit, 15)
        # Whoever stays away is not waited for again.
        self.fit = workers or self.fit
        points.reach(f"{name}/next")
        points.wait_for_all([f"{name}/armed/{host}" for host in victims], 10)
        leaders = [each["host"] for each in self.overview()["controllers"] if each["leader"]] if case.on_leader else []
        points.reach(f"{name}/starting")
        if case.workload == "six":
            return self.run_six(case, workers)
        if case.fault != "controller":
            for leader in leaders:
                points.reach(f"{name}/leading-{leader}")
        timed = {int(strike.point[3:]) for strike in case.strikes() if strike.point.startswith("at-")}
        for second in churn.seconds(case.deadline) if case.fault == "churn" else timed:
            later(second, points.reach, f"{name}/at-{second}")
        events = self.run_job(name, case.job(), case.deadline, lambda events: self.follow(case, events, leaders))
        points.reach(f"{name}/ended")
        started = self.started

        words = [name, f"{case.data} workers={workers}", summary.line(events, workers, self.cores)]
        if victims:
            struck = [host for host in victims if points.reached(f"{name}/struck/{host}")]
            words.append("struck=" + (",".join(struck) if 0 < len(struck) <= 3 else str(len(struck))))
        elif not case.fault and summary.values(events, "done"):
            self.clean[case.data] = events
        words += self.received(name)
        points.wait_for_all([f"{name}/back/{host}" for host in victims], 25)
        if summary.values(events, "done") and case.workload not in ("empty", "warm", "import"):
            self.unchecked.append(case)
        machine = self.machine
        reporting = [f"{name}/usage/{host}" for host in (*machine.workers, *machine.stores, *machine.controllers) if host not in absent]
        points.wait_for_all(reporting, 8)
        by_host = {point.rsplit("/", 1)[1]: points.measured.pop(point) for point in reporting if point in points.measured}
        with gzip.open(machine.results / f"{name}.usage.json.gz", "wt", compresslevel=1) as file:
            json.dump({"started": started, "machines": by_host}, file)
        say(machine, " ".join(words + usage.words([each for each in by_host.values() if each["role"] == "worker"])))

    def run_six(self, case, workers):
        """Starts six jobs together. The last line counts the faults, slow machines and workers left out, of which there should be none."""
        with ThreadPoolExecutor(6) as pool:
            runs = list(pool.map(lambda i: self.run_job(f"{case.name}-{i}", case.six_jobs()[i], case.deadline), range(6)))
        self.points.reach(f"{case.name}/ended")
        for i, events in enumerate(runs):
            say(self.machine, f"{case.name}-{i} workers={workers} {summary.line(events, workers)}")
        blamed = sum(len(summary.values(events, "fault", "cause") + summary.values(events, "slow_machine", "worker")
                         + summary.left_out(events)) for events in runs)
        say(self.machine, f"{case.name} blamed={blamed}")

    def run_job(self, name, job, seconds, follow=None):
        path = self.machine.results / f"{name}.jsonl"
        path.write_text("")
        with open(self.machine.results / f"{name}.log", "w") as log:
            client = subprocess.Popen(self.tessera("run", *job, "--name", name, "--events", path), stdout=log, stderr=log)
        deadline, size, self.started = time.monotonic() + seconds, 0, math.inf
        try:
            while client.poll() is None and time.monotonic() < deadline:
                if follow and size != (size := path.stat().st_size):
                    events = summary.read(path)
                    self.started = min([self.started] + [time.time() - event["at"] for event in events[-1:]])
                    follow(events)
                time.sleep(0.01)
        finally:
            if client.poll() is None:
                client.kill()
                subprocess.run(["timeout", "20", *self.tessera("cancel", name)])
        if client.returncode:
            say(self.machine, f"{name} exited with {client.returncode}: {(self.machine.results / f'{name}.log').read_text()[-300:].strip()}")
        return summary.read(path)

    def follow(self, case, events, leaders):
        """Aims at the middle of each phase, going by how long such phases have taken."""
        def after(seconds, point, action=None):
            if not self.points.reached(f"{case.name}/aimed/{point}"):
                self.points.reach(f"{case.name}/aimed/{point}")
                later(seconds, action or (lambda: self.points.reach(f"{case.name}/{point}")))

        def usual(kind, among, otherwise):
            return statistics.median(summary.values(among, kind) or [otherwise])

        clean = self.clean.get(case.data, [])
        after(1 + usual("loaded", clean, 10) / 2, "in-loading")
        for done in summary.values(events, "round", "round"):
            after(usual("round", events, 0) * 0.4, f"in-round-{done + 1}")
            if done == 14:
                for leader in leaders:
                    after(usual("round", events, 0) * 0.4, f"leading-{leader}")
            if done == 15:
                after(usual("checkpoint", events, 0) * 0.25, "in-checkpoint-15")
            if done == 30:
                after((summary.values(clean, "pass") or [4])[-1] / 2, "in-output")
            if done == 22 and not case.fault and case.workload != "empty":
                path = self.machine.results / f"{case.name}.overview.json"
                after(0, "overview", lambda: path.write_text(json.dumps(self.overview(case.name))))

    def received(self, name):
        path = self.machine.results / f"{name}.overview.json"
        workers = json.loads(path.read_text())["workers"] if path.exists() else []
        received = [worker["received"] for worker in workers if worker.get("received")]
        return [f"received max/median={max(received) / statistics.median(received):.2f} of {len(received)}"] if received else []

    def check(self, case):
        """Compares with a known answer. Where there is none, the first run's becomes the answer."""
        job = ["--jar", KIT / "rig.jar", *case.checker(), "--checkpoint-every", 0]
        notes = summary.values(self.run_job(f"{case.name}-digest", job, case.deadline), "note", "message")
        if not notes:
            return "answer=UNCHECKED"
        if notes[-1].endswith("unsound"):
            return f"{notes[-1]} answer=WRONG"
        # The sum's last digits depend on the order of adding; the hash covers every bit.
        exact = " ".join(word for word in notes[-1].split() if not word.startswith("sum="))
        if case.answer not in self.answers:
            self.answers[case.answer] = exact
            with open(self.machine.results / "answers", "a") as file:
                print(case.answer, exact, file=file)
            verdict = "first"
        elif self.answers[case.answer] != exact:
            return f"{notes[-1]} answer=WRONG"
        else:
            verdict = "same"
        subprocess.run(self.machine.hdfs("dfs", "-rm", "-r", "-f", case.output))
        return f"{notes[-1]} answer={verdict}"
