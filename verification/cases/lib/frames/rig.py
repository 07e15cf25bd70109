"""Starts a cluster's nodes as separate processes under SCRATCH, and ends them when the case ends."""

import atexit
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
import traceback
from pathlib import Path

if len(sys.argv) != 3:
    print(f"usage: {sys.argv[0]} PACKAGE SCRATCH")
    sys.exit(2)
PACKAGE = Path(sys.argv[1]).resolve()
PROGRAM = PACKAGE if PACKAGE.is_file() else PACKAGE / "tessera"
os.makedirs(sys.argv[2], exist_ok=True)
ROOT = Path(tempfile.mkdtemp(dir=sys.argv[2])).resolve()
CLUSTER = ROOT / "cluster"
CONTROL = bool(os.environ.get("CONTROL"))
PYTHON_CLIENT = os.path.abspath(os.environ.get("PYTHON_CLIENT", "integrations/python"))
(ROOT / "tmp").mkdir()
os.environ.update(TESSERA_MEMORY="1g", TESSERA_DRIVER_HEAP="256m", TMPDIR=str(ROOT / "tmp"), PYTHONPATH=PYTHON_CLIENT, PYTHONDONTWRITEBYTECODE="1")
tempfile.tempdir = str(ROOT / "tmp")
sys.path.insert(0, PYTHON_CLIENT)
nodes = {}


def finish(status, text):
    print(" ".join(text.split()), flush=True)
    sys.exit(status)


def send(number, *names):
    for name in names:
        try:
            os.killpg(nodes[name].pid, number)
        except ProcessLookupError:
            pass


def kill(*names):
    send(signal.SIGKILL, *names)
    for name in names:
        nodes.pop(name).wait()


@atexit.register
def clean_up():
    kill(*list(nodes))
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


def unexpected(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    clean_up()
    print(f"could not set the case up: {kind.__name__}: {error}", flush=True)
    os._exit(2)


sys.excepthook = unexpected
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def command(*words, timeout=120):
    return subprocess.run([str(word) for word in (PROGRAM, *words)], text=True, capture_output=True, timeout=timeout)


def ask(*words, timeout=120):
    return command(*words, "--cluster", CLUSTER, timeout=timeout)


def must(reply):
    if reply.returncode:
        finish(2, f"could not set the case up: {reply.args[1:3]}: {reply.stderr}")
    return reply.stdout.strip()


def status():
    reply = ask("status", "--json")
    return json.loads(reply.stdout) if reply.returncode == 0 else {"controllers": [], "workers": [], "jobs": []}


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def start(*names):
    """Each node is a process group, so that a signal reaches its children too."""
    for name in names:
        role = ["worker", "--name", name, "--threads", "1"]
        if name.startswith("controller"):
            role = ["controller", "--id", name[-1], "--dashboard", "127.0.0.1:0"]
        with open(ROOT / f"{name}.log", "a") as log:
            nodes[name] = subprocess.Popen([PROGRAM, *role, "--cluster", CLUSTER, "--state", ROOT / name], stdout=log, stderr=log, start_new_session=True)


def free_port(taken=[]):
    """The first of four that can be bound."""
    while True:
        port = 4 * random.randrange(3000, 8000)
        try:
            for each in range(port, port + 4):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", each))
        except OSError:
            continue
        if port not in taken:
            taken.append(port)
            return port


def start_cluster(controllers=1, workers=1):
    """Returns a Python client of it."""
    import tessera

    addresses = ",".join(f"127.0.0.1:{free_port()}" for _ in range(controllers))
    must(command("cluster", "init", CLUSTER, "--controllers", addresses))
    start(*(f"controller-{i}" for i in range(controllers)), *(f"worker-{i}" for i in range(workers)))
    if not wait_for(lambda: len((now := status())["workers"]) == workers and len(now["controllers"]) == controllers, 90):
        finish(2, "the cluster did not start")
    return tessera.Cluster(CLUSTER)


def write(name, text):
    (ROOT / name).parent.mkdir(parents=True, exist_ok=True)
    (ROOT / name).write_text(text)
    return ROOT / name
