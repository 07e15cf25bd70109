"""A cluster of separate processes on this machine, and jobs that run on it."""

import atexit
import glob
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

CONTROL = bool(os.environ.get("CONTROL"))


def finish(code, text):
    print(" ".join(text.split()), flush=True)
    sys.exit(code)


def wait(condition, seconds, step=0.02):
    end = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > end:
            return None
        time.sleep(step)
    return value


def free_port():
    while True:
        port = random.randrange(14000, 22000, 10)
        try:
            for i in range(4):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port + i))
            return port
        except OSError:
            pass


class Job:
    def __init__(self, rig, name, words):
        self.rig, self.name, self.began = rig, name, time.time()
        self.file, self.log = f"{rig.root}/{name}.events", f"{rig.root}/{name}.log"
        self.seen, self.offset = [], 0
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                [rig.program, "run", *map(str, words), "--cluster", rig.cluster, "--name", name, "--events", self.file],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        rig.clients.append(self.process)

    def events(self, *kinds):
        if os.path.exists(self.file):
            with open(self.file, "rb") as file:
                file.seek(self.offset)
                for line in file.read().split(b"\n")[:-1]:
                    self.offset += len(line) + 1
                    self.seen.append(json.loads(line))
        return [each for each in self.seen if not kinds or each["event"] in kinds]

    def running(self):
        return self.process.poll() is None

    def end(self, seconds):
        wait(lambda: not self.running(), seconds)
        return self.process.poll()

    def said(self):
        return open(self.log).read()


class Rig:
    def __init__(self, package, scratch, memory="1g"):
        os.makedirs(scratch, exist_ok=True)
        package = os.path.abspath(package)
        self.program = package + "/tessera" if os.path.isdir(package) else package
        self.root = tempfile.mkdtemp(dir=os.path.abspath(scratch))
        self.cluster, self.memory = self.root + "/cluster", memory
        self.nodes, self.clients, self.undo = {}, [], []
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

        def failed(kind, problem, trace):
            sys.__excepthook__(kind, problem, trace)
            self.close()
            print(f"could not set the case up: {problem!r}", flush=True)
            os._exit(2)

        sys.excepthook = failed

    def close(self):
        for process in [*self.nodes.values(), *(each for each in self.clients if each.poll() is None)]:
            try:
                os.killpg(process.pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
            process.wait()
        self.nodes, self.clients = {}, []
        while self.undo:
            self.undo.pop()()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.root, ignore_errors=True)

    def ask(self, *words, timeout=60):
        command = [self.program, *map(str, words), "--cluster", self.cluster]
        try:
            return subprocess.run(command, text=True, capture_output=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", "no answer")

    def status(self):
        reply = self.ask("status", "--json", timeout=20)
        return json.loads(reply.stdout) if reply.returncode == 0 else {"controllers": [], "workers": [], "jobs": []}

    def start(self, name, threads=1, memory=None, more=(), **variables):
        """Each node is a process group, so that a signal reaches its children too."""
        host = f"127.0.0.{2 + int(name[1:]) % 250}"  # Tessera takes each address for a machine.
        role = ["worker", "--name", name, "--threads", str(threads), "--listen", host + ":0", "--advertise", host]
        if name.startswith("c"):
            role = ["controller", "--id", name[1:], "--dashboard", "127.0.0.1:0"]
        with open(f"{self.root}/{name}.log", "a") as log:
            self.nodes[name] = subprocess.Popen(
                [self.program, *role, *more, "--cluster", self.cluster, "--state", f"{self.root}/{name}"],
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=dict(os.environ, TESSERA_MEMORY=memory or self.memory, **variables),
            )

    def up(self, controllers, workers, **options):
        addresses = ",".join(f"127.0.0.1:{free_port()}" for _ in range(controllers))
        subprocess.run([self.program, "cluster", "init", self.cluster, "--controllers", addresses], check=True, capture_output=True)
        for i in range(controllers):
            self.start(f"c{i}")
        for i in range(workers):
            self.start(f"w{i}", **options)
        self.await_workers(workers)

    def await_workers(self, count):
        if not wait(lambda: (now := self.status())["controllers"] and len(now["workers"]) == count, 90):
            finish(2, f"could not set the case up: there are not {count} workers")

    def send(self, number, *names):
        for name in names:
            try:
                os.killpg(self.nodes[name].pid, number)
            except ProcessLookupError:
                pass

    def notice(self, *names):
        for name in names:
            self.nodes[name].send_signal(signal.SIGTERM)

    def kill(self, *names, erase=False):
        self.send(signal.SIGKILL, *names)
        for name in names:
            self.nodes.pop(name).wait()
            if erase:
                shutil.rmtree(f"{self.root}/{name}", ignore_errors=True)

    def children(self, name):
        found = []
        for path in glob.glob(f"/proc/{self.nodes[name].pid}/task/*/children"):
            try:
                found += map(int, open(path).read().split())
            except OSError:
                pass
        return found

    def start_s3(self):
        """Before the cluster starts: a stand-in for S3 on loopback, with the bucket "b". Returns its process."""
        port = self.root + "/s3-port"
        mock = subprocess.Popen([sys.executable, os.path.join(os.path.dirname(__file__), "s3mock.py"), port], stderr=subprocess.DEVNULL, start_new_session=True)
        self.clients.append(mock)
        if not wait(lambda: os.path.exists(port) and os.path.getsize(port), 20):
            finish(2, "could not set the case up: no stand-in for S3")
        os.environ.update(
            AWS_ENDPOINT_URL="http://127.0.0.1:" + open(port).read().strip(),
            AWS_ACCESS_KEY_ID="local",
            AWS_SECRET_ACCESS_KEY="local",
            AWS_REGION="us-east-1",
            AWS_EC2_METADATA_DISABLED="true",
            AWS_CONFIG_FILE=os.devnull,
            AWS_SHARED_CREDENTIALS_FILE=os.devnull,
        )
        return mock

    def run(self, name, *words):
        return Job(self, name, words)


def digest(directory):
    """The number of lines of a text output, and a hash of them in any order."""
    lines = sorted(line for part in glob.glob(directory + "/part-*") for line in open(part, "rb"))
    return len(lines), hashlib.sha256(b"".join(lines)).hexdigest()[:16]
