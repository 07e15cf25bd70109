"""What the operator's cases share: arguments, a local cluster, and the verdict."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
if len(sys.argv) < 3:
    print("usage: %s PACKAGE SCRATCH" % sys.argv[0])
    sys.exit(2)
PACKAGE = Path(sys.argv[1]).resolve()
os.makedirs(sys.argv[2], exist_ok=True)
WORK = Path(tempfile.mkdtemp(prefix="case-", dir=Path(sys.argv[2]).resolve()))
os.chdir(WORK)
(WORK / "tmp").mkdir()
os.environ["TMPDIR"] = str(WORK / "tmp")
os.environ.setdefault("TESSERA_MEMORY", "1g")
JDK = Path(os.environ["JAVA_HOME"])
BEGAN = time.time()
_clusters, _children = [], []


def say(*words):
    print("[%5.1f]" % (time.time() - BEGAN), *words, flush=True)


def cannot(why):
    print("could not set up: %s" % why, flush=True)
    sys.exit(2)


def verdict(shows, line):
    print(line, flush=True)
    sys.exit(1 if shows else 0)


def _uncaught(kind, value, trace):
    traceback.print_exception(kind, value, trace)
    atexit._run_exitfuncs()  # os._exit would skip them.
    print("could not set up: %r" % value, flush=True)
    os._exit(2)


def _clean():
    for child in _children:
        child.kill()
    for cluster in _clusters:
        subprocess.run([cluster.package / "tessera", "cluster", "down", cluster.dir], capture_output=True)
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)


sys.excepthook = _uncaught
atexit.register(_clean)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def tessera(*words, package=PACKAGE, check=True, timeout=120, quiet=False):
    """Runs a command. A command that ran into the timeout has the status 124."""
    words = [str(word) for word in words]
    try:
        done = subprocess.run([str(package / "tessera"), *words], capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as late:
        done = subprocess.CompletedProcess(words, 124, (late.stdout or b"").decode(), (late.stderr or b"").decode())
    done.last = ((done.stdout + done.stderr).strip().splitlines() or [""])[-1]
    if not quiet:
        say(" ".join(words).replace(str(WORK) + "/", ""), "->", done.returncode, done.last[:400])
    if check and done.returncode:
        cannot("%s: %s" % (" ".join(words), done.stderr[-600:]))
    return done


def jar(name, source, package=PACKAGE, file=None):
    file = file or name + ".jar"
    classes = WORK / (file + "-classes")
    classes.mkdir()
    (classes / (name + ".java")).write_text(source)
    subprocess.run([JDK / "bin/javac", "-cp", "%s/lib/*" % package, "-d", classes, classes / (name + ".java")], check=True)
    subprocess.run([JDK / "bin/jar", "cf", WORK / file, "-C", classes, "."], check=True)
    return WORK / file


def wait(test, seconds, pause=0.5):
    end = time.time() + seconds
    while True:
        result = test()
        if result or time.time() > end:
            return result
        time.sleep(pause)


def lines(directory):
    return sorted(line for part in Path(directory).glob("part-*") for line in part.read_text().splitlines())


class Cluster:
    def __init__(self, name="cluster", *options, workers=3, package=PACKAGE):
        self.dir, self.package = WORK / name, package
        _clusters.append(self)
        self.up("--workers", workers, "--threads", 1, *options)

    def up(self, *options, **how):
        return tessera("cluster", "up", self.dir, *options, package=self.package, timeout=150, **how)

    def down(self):
        tessera("cluster", "down", self.dir, package=self.package)

    def __call__(self, *words, **how):
        return tessera(*words, "--cluster", self.dir, package=self.package, **how)

    def start(self, *words):
        words = [str(self.package / "tessera"), *map(str, words), "--cluster", str(self.dir)]
        _children.append(subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        return _children[-1]

    def json(self, *words):
        return json.loads(self(*words, "--json", quiet=True).stdout)

    def job(self, name):
        return next((job for job in self.json("status")["jobs"] if job["name"] == name), {})

    def pids(self):
        """Of this cluster's live nodes, by the names of their state directories."""
        found = {Path(file.read_text()).name: int(file.stem) for file in sorted((self.dir / "processes").glob("*.pid"), key=os.path.getmtime)}

        def ours(pid):
            try:
                return str(self.dir).encode() in Path("/proc/%d/cmdline" % pid).read_bytes()
            except OSError:
                return False

        return {name: pid for name, pid in found.items() if ours(pid)}

    def kill(self, *names, erase=False):
        pids = self.pids()
        for name in names:
            if name in pids:
                os.kill(pids[name], signal.SIGKILL)
        wait(lambda: not set(names) & set(self.pids()), 10, 0.05)
        if erase:
            time.sleep(1)
            for name in names:
                shutil.rmtree(self.dir / name)
        say("killed", *names, "and erased their disks" if erase else "")
