"""One job on one fresh cluster of pinned workers, for the scripts here. Their arguments are PACKAGE SCRATCH [SEED]."""
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

if len(sys.argv) < 3:
    print(sys.modules["__main__"].__doc__, file=sys.stderr)
    sys.exit(2)
PACKAGE, SCRATCH = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
SEED = int(sys.argv[3]) if len(sys.argv) > 3 else 1
TESSERA, setting = PACKAGE / "tessera", os.environ.get
ROUNDS = int(setting("ROUNDS", 30))
CORES = sorted(os.sched_getaffinity(0))
ENV = {**os.environ, "TESSERA_MEMORY": setting("MEMORY", "3g"), "TMPDIR": str(SCRATCH)}
# Takes 60% of a core from all ordinary processes, until its parent has gone.
HOG = """
import os, time
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
parent = os.getppid()
while os.getppid() == parent:
    until = time.monotonic() + 0.012
    while time.monotonic() < until:
        pass
    time.sleep(0.008)
"""


def call(*words: object) -> str:
    done = subprocess.run([str(w) for w in words], env=ENV, text=True, capture_output=True)
    if done.returncode:
        raise RuntimeError(f"{words[:3]}: {done.stderr[-500:]}")
    return done.stdout.strip()


def family(pid: int) -> list[int]:
    children = []
    with contextlib.suppress(OSError):
        for file in list(Path(f"/proc/{pid}/task").glob("*/children")):
            with contextlib.suppress(OSError):
                children += file.read_text().split()
    return [pid] + [each for child in children for each in family(int(child))]


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def processor_seconds(pids: list[int]) -> float:
    """Of the processes, and of their children that have ended."""
    ticks = 0
    for pid in pids:
        with contextlib.suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def pinned(slot: int) -> list[str]:
    return ["taskset", "-c", str(CORES[slot % len(CORES)])]


def free_ports() -> int:
    while True:
        port = random.randrange(24000, 26000, 10)
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for each in range(port, port + 10):
                held.enter_context(socket.socket()).bind(("127.0.0.1", each))
            return port


class Node:
    def __init__(self, run: "Run", name: str, slot: int, prefix: list[str], *words: object) -> None:
        self.slot, self.state = slot, run.dir / name
        self.process = run.spawn(name, *prefix, TESSERA, *words, "--cluster", run.cluster, "--state", self.state)

    def signal(self, number: int) -> None:
        send(family(self.process.pid) if self.process.poll() is None else [], number)

    def destroy(self) -> None:
        self.signal(signal.SIGSTOP)
        self.signal(signal.SIGKILL)
        self.process.wait()
        shutil.rmtree(self.state, ignore_errors=True)


class Run:
    """One job on one fresh cluster. A fault is a function of this, which runs on a thread until the job is over."""
    host = "127.0.0.1"

    def __init__(self, label: str, base: dict[str, Any], own_hosts: bool = False) -> None:
        """With own_hosts each worker has its own address, so that the job takes it for a machine."""
        self.own_hosts = own_hosts
        self.dir, self.base, self.random = SCRATCH / "run", base, random.Random(f"{SEED} {label}")
        self.logs, self.cluster = SCRATCH / "logs" / f"{SEED}-{label.replace('/', '')}", self.dir / "cluster"
        self.over, self.began, self.faults, self.remark = threading.Event(), 0.0, 0, ""
        self.processes: list[subprocess.Popen[bytes]] = []
        self.nodes: list[Node] = []
        self.workers: list[Node] = []
        for each in self.dir, self.logs:
            shutil.rmtree(each, ignore_errors=True)
            each.mkdir(parents=True)

    def spawn(self, name: str, *words: object) -> "subprocess.Popen[bytes]":
        with open(self.logs / f"{name}.log", "a") as log:
            self.processes.append(subprocess.Popen([str(w) for w in words], env=ENV, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self.processes[-1]

    def add(self, slot: int) -> None:
        name, host = f"w{len(self.nodes)}", f"127.0.0.{2 + len(self.nodes) % 250}"
        machine = ["--listen", host + ":0", "--advertise", host] if self.own_hosts else []
        self.launch(name, slot, pinned(slot), "--threads", 1, *machine)

    def launch(self, name: str, slot: int, prefix: list[str], *options: object) -> None:
        self.nodes.append(Node(self, name, slot, prefix, "worker", "--name", name, *options))
        self.workers.append(self.nodes[-1])

    def take(self) -> Node:
        self.faults += 1
        return self.workers.pop(self.random.randrange(len(self.workers)))

    def events(self, kind: str) -> list[dict[str, Any]]:
        file = self.logs / "events"
        lines = file.read_text().split("\n")[:-1] if file.exists() else []
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def until(self, seconds: float) -> bool:
        """Waits until so long after the submission. False if the job is over."""
        return not self.over.wait(max(0, self.began + seconds - time.monotonic()))

    def after_round(self, number: int, seconds: float = 0) -> bool:
        while not any(event["round"] >= number for event in self.events("round")):
            if self.over.wait(0.03):
                return False
        return not self.over.wait(seconds)

    def start(self, workers: int) -> None:
        call(TESSERA, "cluster", "init", self.cluster, "--controllers", f"{self.host}:{free_ports()}")
        self.nodes.append(Node(self, "c0", -1, [], "controller", "--id", 0, "--dashboard", "127.0.0.1:0"))
        for slot in range(workers):
            self.add(slot)
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            with contextlib.suppress(RuntimeError):
                if call(TESSERA, "status", "--json", "--cluster", self.cluster).count('"threads"') >= workers:
                    return
        raise RuntimeError("the cluster did not start")

    @contextlib.contextmanager
    def started(self, workers: int) -> Iterator[None]:
        """Has the cluster for a block, and then leaves only the logs."""
        try:
            self.start(workers)
            yield
        finally:
            self.over.set()
            for node in self.nodes:
                node.destroy()
            for process in self.processes:
                process.kill()
                process.wait()
            shutil.rmtree(self.dir)

    def rank(self, job: list[object], fault: "Callable[[Run], object]", limit: float) -> tuple[float, int | None]:
        """Runs the main job into "out". Returns its seconds, and its exit status if it ended within the limit."""
        self.began, thread = time.monotonic(), threading.Thread(target=fault, args=[self])
        store = ["--store", self.dir / "store"] if setting("STORE") else []
        run = self.spawn("run", TESSERA, "run", "pagerank", *job, "--iterations", ROUNDS, "--checkpoint-every", 5, "--output", self.dir / "out",
                         "--cluster", self.cluster, "--events", self.logs / "events", *store, *setting("OPTIONS", "").split())
        thread.start()
        with contextlib.suppress(subprocess.TimeoutExpired):
            run.wait(limit)
        seconds, status = time.monotonic() - self.began, run.poll()
        self.over.set()
        thread.join()
        return seconds, status

    def digest(self, ids: str) -> str:
        """By the job that checks outputs on real clusters."""
        classes, sources = self.dir / "classes", Path(__file__).resolve().parents[1] / "cluster"
        call(jdk_tool("javac"), "-cp", PACKAGE / "lib/*", "-d", classes, sources / "Digest.java", sources / "DigestJob.java")
        call(jdk_tool("jar"), "--create", "--file", self.dir / "digest.jar", "-C", classes, ".")
        call(TESSERA, "run", "--jar", self.dir / "digest.jar", "DigestJob", "--input", self.dir / "out", "--parquet", ids,
             "--cluster", self.cluster, "--events", self.dir / "digest")
        events = map(json.loads, (self.dir / "digest").read_text().splitlines())
        return [str(event["message"]) for event in events if event["event"] == "note"][-1]

    def describe(self) -> str:
        rounds = [event["seconds"] for event in self.events("round")]
        stops = " ".join(f"{kind}={len(self.events(kind))}/{sum(event['seconds'] for event in self.events(kind)):.1f}s" for kind in ("recovery", "moved"))
        return (f"faults={self.faults} {stops} rounds={len(rounds)} last_rounds={statistics.median(rounds[-8:] or [0]):.2f}s "
                f"checkpoints_lost={len(self.events('checkpoint_lost'))} {self.remark}")


def jdk_tool(name: str) -> str:
    return call("bash", "-c", 'source "$0/lib/find-jdk.sh"; echo "$JAVA_HOME/bin/$1"', PACKAGE, name)


def main(measure: Callable[[], bool]) -> None:
    """Exits with 0 if the answers were right, 1 if not, and 2 if the measure could not be set up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    SCRATCH.mkdir(parents=True, exist_ok=True)
    try:
        sys.exit(not measure())
    except RuntimeError as problem:
        print("could not set up:", problem)
        sys.exit(2)
