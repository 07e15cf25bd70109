"""For cases that start their own commands, such as in a mount namespace, and pass a scenario to finish."""
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

PACKAGE = os.path.abspath(sys.argv[1])
os.makedirs(sys.argv[2], exist_ok=True)
WORK = tempfile.mkdtemp(dir=os.path.abspath(sys.argv[2]))
JAVA_HOME = os.environ["JAVA_HOME"]
TESSERA, CLUSTER, EVENTS = PACKAGE + "/tessera", WORK + "/cluster", WORK + "/events"
started, undo = [], []


class SetUpFailed(Exception):
    pass


def start(command, **variables):
    log = open(WORK + "/log", "a")
    process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True,
                               env=dict(os.environ, **variables))
    started.append(process)
    return process


def tessera(*arguments, timeout=60):
    return subprocess.run([TESSERA, *arguments], capture_output=True, text=True, timeout=timeout)


def start_controllers(count=1):
    port = random.randrange(12000, 28000, 40)
    addresses = ",".join(f"127.0.0.1:{port + 10 * n}" for n in range(count))
    if tessera("cluster", "init", CLUSTER, "--controllers", addresses).returncode != 0:
        raise SetUpFailed("cluster init failed")
    return [start([TESSERA, "controller", "--cluster", CLUSTER, "--state", f"{WORK}/c{n}", "--id", str(n)])
            for n in range(count)]


def start_worker(n, prefix=(), **variables):
    return start([*prefix, TESSERA, "worker", "--cluster", CLUSTER, "--state", f"{WORK}/w{n}",
                  "--name", f"w{n}", "--threads", "1"], **variables)


def run_job(*arguments):
    """Starts "tessera run", which follows the job and writes its events."""
    return start([TESSERA, "run", *arguments, "--cluster", CLUSTER, "--name", "job", "--events", EVENTS])


def build_jar(name, source):
    os.makedirs(WORK + "/classes", exist_ok=True)
    with open(f"{WORK}/{name}.java", "w") as file:
        file.write(source)
    for command in (["javac", "-cp", PACKAGE + "/lib/*", "-d", "classes", name + ".java"],
                    ["jar", "cf", "job.jar", "-C", "classes", "."]):
        if subprocess.run([f"{JAVA_HOME}/bin/{command[0]}", *command[1:]], cwd=WORK).returncode != 0:
            raise SetUpFailed("the job does not compile")
    return WORK + "/job.jar"


def events(*kinds):
    lines = open(EVENTS).read().split("\n")[:-1] if os.path.exists(EVENTS) else []
    return [event for event in map(json.loads, lines) if event["event"] in kinds]


def wait(condition, seconds):
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


def require(condition, seconds, what):
    if not wait(condition, seconds):
        raise SetUpFailed("timed out waiting for " + what)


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
            try:
                os.killpg(process.pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
        for action in reversed(undo):
            action()
        for process in started:
            process.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(WORK, ignore_errors=True)
    print(seen)
    sys.exit(code)


def ask(*arguments):
    return tessera(*arguments, "--cluster", CLUSTER)


def must(reply):
    if reply.returncode:
        raise SetUpFailed(f"{reply.args[1:3]}: {reply.stderr}")
    return reply


def start_cluster_whose_leader_lacks(shared):
    """Returns a function that gives the leader the mount."""
    os.mkdir(WORK + "/local")
    must(tessera("cluster", "init", CLUSTER, "--controllers", f"127.0.0.1:{random.randrange(12000, 28000, 40)}"))
    leader = start(["unshare", "--mount", "sh", "-c", f'mount --bind {WORK}/local {shared} && exec "$@"', "-",
                    TESSERA, "controller", "--cluster", CLUSTER, "--state", WORK + "/c0", "--id", "0"])
    for n in range(3):
        start_worker(n, TESSERA_HEAP="200m")
    require(lambda: ask("status", "--json").stdout.count('"threads"') == 3, 60, "the workers")
    return lambda: subprocess.run(["nsenter", "--mount", "--target", str(leader.pid), "umount", "--lazy", shared], check=True)


def job():
    reply = ask("status", "--json")
    return next((each for each in json.loads(reply.stdout)["jobs"] if each["name"] == "job"), {}) if reply.returncode == 0 else {}


def kill(process):
    os.killpg(process.pid, signal.SIGKILL)
    process.wait()
