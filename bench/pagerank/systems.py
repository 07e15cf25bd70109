"""How each system is run and timed. Every function takes a Trial and returns its figures."""
import json
import os
import re
import signal
import statistics
import subprocess
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from workspace import ROOT, Graph, Workspace, fields, output_of

LAYOUT = "--workers 4 --threads 4"
CHECKPOINTS = "--checkpoint-every 5"
PATIENCE_SECONDS = 400


@dataclass
class Trial:
    workspace: Workspace
    graph: Graph
    scratch: Path

    @property
    def output(self):
        return self.scratch / "output"

    def pinned(self, *command):
        return ["taskset", "-c", self.workspace.cores, *map(str, command)]

    def workers(self):
        """The process ids of a throw-away cluster's workers and their executors."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                words = (process / "cmdline").read_text(errors="replace")
                if ("\0worker\0" in words or "\0executor\0" in words) and str(self.scratch) in words:
                    found.append(int(process.name))
        return found


def attend(trial, command, at_round, environment=None):
    """Times a "tessera run" as a whole process, and calls at_round[R] when round R first ends."""
    log, events = trial.scratch / "events", []
    log.touch()
    command = trial.pinned(*command, "--input", trial.workspace.input(trial.graph),
                           "--output", trial.output, "--events", log)
    with open(log) as lines, open(trial.scratch / "console", "w") as console:
        start = time.monotonic()
        process = subprocess.Popen(command, stdout=console, stderr=console,
                                   env=os.environ | {"TMPDIR": str(trial.scratch)} | (environment or {}))
        unread, running = "", True
        while running:
            time.sleep(0.01)
            running = process.poll() is None
            seconds = time.monotonic() - start
            if seconds > PATIENCE_SECONDS:
                process.kill()
            *whole, unread = (unread + lines.read()).split("\n")
            for event in map(json.loads, whole):
                events.append(event)
                if event["event"] == "round" and event["round"] in at_round and running:
                    at_round.pop(event["round"])()
    if process.returncode != 0 or not (trial.output / "_SUCCESS").exists():
        raise RuntimeError((trial.scratch / "console").read_text()[-500:])
    if at_round:
        raise RuntimeError(f"the job ended before anything could be done in rounds {list(at_round)}")
    return {"seconds": seconds} | figures_of(events)


def figures_of(events):
    def all_of(kind, field="seconds"):
        return [event[field] for event in events if event["event"] == kind]

    rounds = all_of("round")
    return {"load": all_of("loaded")[0], "round": statistics.median(rounds), "first": rounds[0],
            "slowest": max(rounds[1:]), "sent_mb": round(statistics.median(all_of("round", "bytes_sent")) / 1e6),
            "saves": len(all_of("checkpoint")), "recovery": sum(all_of("recovery") + all_of("moved")) or ""}


def tessera(options=f"{LAYOUT} {CHECKPOINTS}"):
    def run(trial):
        memory = {}

        def weigh():
            status = "".join(Path(f"/proc/{pid}/status").read_text() for pid in trial.workers())
            for name, line in ("steady_mb", "VmRSS"), ("peak_mb", "VmHWM"):
                memory[name] = round(sum(map(int, re.findall(line + r":\s+(\d+)", status))) * 1024 / 1e6)

        return attend(trial, [trial.workspace.tessera, "run", "pagerank", *options.split()], {20: weigh}) | memory

    return run


def baseline(trial):
    return attend(trial, [trial.workspace.baseline(), "run", "pagerank", *f"{LAYOUT} {CHECKPOINTS}".split()], {})


def updates(trial):
    return attend(trial, [trial.workspace.tessera, "run", "--jar", trial.workspace.updates_jar(), "PlainPageRank",
                          *f"{LAYOUT} {CHECKPOINTS}".split()], {})


def garbage(trial):
    """Reads what each thread has allocated from thread dumps, which round large totals to 1 MiB."""
    first, last, consoles = 8, 28, []

    def dump():
        if not consoles:
            consoles.extend(map(open, trial.scratch.glob("tessera-*/console/worker-*.txt")))
        for pid in trial.workers():
            os.kill(pid, signal.SIGQUIT)

    def allocated(text):
        return {thread: int(count) << 10 * "BKMG".index(unit)
                for thread, count, unit in re.findall(r"allocated=(?=.*tid=(\w+))(\d+)([BKMG])", text)}

    figures = attend(trial, [trial.workspace.tessera, "run", "pagerank", *LAYOUT.split(), "--checkpoint-every", 0],
                     {first: dump, last: dump}, {"TESSERA_JAVA_OPTS": "-XX:+PrintExtendedThreadInfo"})
    total = 0
    for console in consoles:
        with console:
            before, after = map(allocated, console.read().split("Full thread dump")[1:])
        total += sum(count - before.get(thread, 0) for thread, count in after.items())
    return figures | {"garbage_kb": round(total / (last - first) / 1e3)}


def rival(trial, command, environment=None):
    start = time.monotonic()
    with open(trial.scratch / "console", "w+") as console:
        result = subprocess.run(trial.pinned(*command), text=True, stdout=subprocess.PIPE, stderr=console,
                                env=os.environ | (environment or {}))
        seconds = time.monotonic() - start
        console.seek(0)
        log = console.read()
    if result.returncode != 0:
        raise RuntimeError(log[-500:])
    said = fields(result.stdout)
    figures = {"seconds": seconds, "load": float(said["load_s"]), "round": float(said["median_round_s"])}
    rounds = [float(each) for each in re.findall(r"^round \d+: (\S+) s", log, re.MULTILINE)]
    return figures | ({"first": rounds[0], "slowest": max(rounds[1:])} if rounds else {})


def spark(trial, job="pagerank"):
    subprocess.run([ROOT / "bench/spark/run"], stderr=subprocess.DEVNULL)  # builds, and then only complains
    heap, young = ("62g", "-Xmn12g") if trial.workspace.links > 100e6 else ("20g", "")
    return rival(trial, [ROOT / "bench/spark/run", job, trial.workspace.input(trial.graph), trial.output, 16],
                 {"HEAP": heap, "JVM_OPTS": f"{young} -Dspark.local.dir={trial.scratch}"})


def spark_on_urls(trial):
    return spark(trial, "pagerank-urls")


def single(trial):
    return rival(trial, trial.workspace.plain(trial.graph, trial.output, 1, "ldbc"))


def on_cluster(fault=None, from_round=18):
    """Runs on a fresh cluster with three controllers, where nothing that dies is started again.

    A fault is given the cluster's status and an Event for the job's end, on a thread of its own.
    """
    def run(trial):
        command, cluster = trial.workspace.tessera, trial.scratch / "cluster"
        ended = threading.Event()
        output_of(*trial.pinned(command, "cluster", "up", cluster, *LAYOUT.split(), "--controllers", 3),
                  stderr=subprocess.DEVNULL)
        status = json.loads(output_of(command, "status", "--cluster", cluster, "--json"))
        trouble = threading.Thread(target=fault, args=(status, ended))
        try:
            if not from_round:
                trouble.start()
            return attend(trial, [command, "run", "pagerank", "--cluster", cluster, *CHECKPOINTS.split()],
                          {from_round: trouble.start} if from_round else {})
        finally:
            ended.set()
            if trouble.is_alive():
                trouble.join()
            for process in status["workers"] + status["controllers"]:
                with suppress(ProcessLookupError):
                    os.kill(process["pid"], signal.SIGKILL)

    return run
