"""For cases that work in their scratch directory with a cluster named "cluster", and pass a scenario to finish."""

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

PACKAGE = os.path.abspath(sys.argv[1])
PACKAGE = PACKAGE if os.path.isdir(PACKAGE) else os.path.dirname(PACKAGE)
os.makedirs(sys.argv[2], exist_ok=True)
WORK = tempfile.mkdtemp(dir=os.path.abspath(sys.argv[2]))
os.chdir(WORK)
os.environ.setdefault("TESSERA_MEMORY", "1g")
CONTROL = bool(os.environ.get("CONTROL"))
package, nodes, started, undo, began = PACKAGE, {}, [], [], time.time()


class SetUpFailed(Exception):
    pass


def start(*arguments, log="log", prefix=()):
    file = open(log, "a")
    started.append(subprocess.Popen([*prefix, package + "/tessera", *arguments], stdout=file, stderr=file, stdin=subprocess.DEVNULL, start_new_session=True))
    return started[-1]


def say(*words):
    print(f"[{time.time() - began:5.1f}]", *words, flush=True)


def tessera(*arguments, timeout=120):
    command = [package + "/tessera", *map(str, arguments)]
    try:
        reply = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as late:
        reply = subprocess.CompletedProcess(command, 124, "", f"no answer in {timeout} s: {(late.stderr or b'')[-300:]}")
    if os.environ.get("VERBOSE"):
        say(*arguments, "->", reply.returncode, (reply.stdout.strip() + " " + reply.stderr.strip()[-400:])[:1500])
    return reply


def ask(*arguments, cluster="cluster", **options):
    return tessera(*arguments, "--cluster", cluster, **options)


def must(reply):
    if reply.returncode:
        raise SetUpFailed(f"{reply.args[1:4]}: {reply.stderr[-500:]}")
    return reply.stdout.strip()


def free_ports():
    while True:
        port = random.randrange(12000, 28000, 50)
        if all(is_free(port + n) for n in range(50)):
            return port


def is_free(port):
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
            return True
        except OSError:
            return False


def init(controllers=1, *options):
    port = free_ports()
    must(tessera("cluster", "init", "cluster", *options, "--controllers", ",".join(f"127.0.0.1:{port + 10 * n}" for n in range(controllers))))


def up(*names, cluster="cluster", prefix=()):
    """Starts controllers c0, c1, ... and workers w0, w1, ..."""
    for name in names:
        role = ["worker", "--name", name, "--threads", "1"]
        if name[0] == "c":
            role = ["controller", "--id", name[1:], "--dashboard", "127.0.0.1:0"]
        nodes[name] = start(*role, "--cluster", cluster, "--state", name, log=name + ".log", prefix=prefix)


def kill(*names):
    for name in names:
        os.killpg(nodes[name].pid, signal.SIGKILL)
    for name in names:
        nodes.pop(name).wait()


def status():
    reply = subprocess.run([package + "/tessera", "status", "--json", "--cluster", "cluster"], capture_output=True, text=True)
    return json.loads(reply.stdout) if reply.returncode == 0 else {"workers": [], "controllers": [], "jobs": []}


def wait(condition, seconds):
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(0.3)
    return True


def require(condition, seconds, what):
    if not wait(condition, seconds):
        raise SetUpFailed("timed out waiting for " + what)


def await_workers(count):
    require(lambda: len(status()["workers"]) == count, 120, f"{count} workers")


JAVA_HOME = os.environ["JAVA_HOME"]


def build_jar(jar, name, source):
    os.makedirs(jar + ".d")
    with open(f"{jar}.d/{name}.java", "w") as file:
        file.write(source)
    for command in (["javac", "-cp", package + "/lib/*", name + ".java"], ["jar", "cfe", "../" + jar, name, "."]):
        if subprocess.run([f"{JAVA_HOME}/bin/{command[0]}", *command[1:]], cwd=jar + ".d").returncode:
            raise SetUpFailed("the job does not compile")
    return jar


def finish(scenario):
    """Runs the scenario, which returns whether the system behaved rightly and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        right, seen = scenario()
        code = 0 if right else 1
    except Exception as problem:
        code, seen = 2, f"could not set the case up: {problem!r}"
    finally:
        for process in started:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        for action in reversed(undo):
            action()
        if not os.environ.get("KEEP"):
            shutil.rmtree(WORK, ignore_errors=True)
    print(seen)
    sys.exit(code)
