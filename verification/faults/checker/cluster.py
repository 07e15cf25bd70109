"""Some controllers and workers, as real processes on this machine."""

import contextlib
import fcntl
import os
import random
import signal
import socket
import subprocess
from pathlib import Path

from .batch import BatchJob
from .commands import Commands
from .disks import DISK_SIZE, OwnDisk, SharedDisk
from .network import Network
from .record import now, wait_until
from .tolerance import Tolerance

PORTS_FOR_EACH = 10
# A controller takes more ports, some hundreds above the one that it is given.
PORTS_IN_ALL = 700
SECONDS_TO_REJOIN = 90


class Machine:
    def __init__(self, name, host, disk, line, log, environment):
        self.name = name
        self.host = host
        self.disk = disk
        self.log = log
        self.process = None
        self.damaged = False
        self._line = line
        self._environment = environment

    def start(self, *wrapper):
        with open(self.log, "a") as log:
            print(f"--- started at {now():.3f}", file=log, flush=True)
            self.process = subprocess.Popen(
                [*wrapper, *self._line],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**self._environment, **os.environ},
            )

    def substitute(self, word, by):
        """Changes its command line, from its next start on."""
        self._line = [str(by) if each == str(word) else each for each in self._line]

    def boot_on(self, boot_id):
        """From its next start on, it takes the text of that file for the id of its machine."""
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        self._line = ["sh", "-c", script, str(boot_id), *self._line]
        self.get_own_mounts()

    def get_own_mounts(self):
        """From its next start on, what is mounted for it is not for others."""
        self._line = [*"unshare --mount --propagation slave".split(), *self._line]

    def replace(self, recorder):
        """Does what an operator would for a process that ended by itself."""
        status = self.process.returncode
        recorder.add("exit", machine=self.name, status=status, said=self.last_words())
        if self.damaged:
            self.disk.make_empty()
            self.damaged = False
        self.start()

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            # Its children are left to end by themselves, but must have before the disk is touched.
            wait_until(lambda: not self._processes_on_disk(), 30, interval=0.005)

    def pause(self):
        """Stops the node and its children, as a suspended machine would."""
        self.process.send_signal(signal.SIGSTOP)
        self.signal_children(signal.SIGSTOP)

    def wake(self):
        self.signal_children(signal.SIGCONT)
        self.process.send_signal(signal.SIGCONT)

    def children(self):
        """The pids of its drivers, executors and sidecars."""
        pids = []
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                pids += map(int, path.read_text().split())
        return pids

    def children_as(self, role):
        """Those that are a "driver", an "executor" or a "sidecar"."""
        pids = []
        for pid in self.children():
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                pids += [pid] * (role in words)
        return pids

    def has_open(self, directory):
        """Whether one of its children has a file open there."""
        for pid in self.children():
            with contextlib.suppress(OSError):
                descriptors = Path(f"/proc/{pid}/fd").iterdir()
                if any(os.readlink(each).startswith(directory) for each in descriptors):
                    return True
        return False

    def temporary_files(self):
        """Paths that reach the files without names that its executors hold on its disk."""
        paths = []
        for pid in self.children_as("executor"):
            for path in _descriptors(pid):
                with contextlib.suppress(OSError):
                    target = os.readlink(path)
                    if target.startswith(f"{self.disk.state}/") and target.endswith(" (deleted)"):
                        paths.append(path)
        return paths

    def signal_children(self, number):
        for pid in self.children():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def _processes_on_disk(self):
        pattern = f"ChildMain .* {self.disk.state} "
        return subprocess.run(["pgrep", "-f", pattern], capture_output=True).stdout.split()

    def keep_copy(self):
        """Copies the disk of a process that has been told to pause."""
        wait_until(self._stopped, 5, interval=0.005)
        self.disk.keep_copy()

    def last_words(self):
        return self.log.read_text(errors="replace").rpartition("--- started")[2][-600:]

    def _stopped(self):
        # A child may have been started just as the others were stopped.
        self.signal_children(signal.SIGSTOP)
        for pid in [self.process.pid, *self.children()]:
            for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
                with contextlib.suppress(OSError):
                    if stat.read_text().rpartition(")")[2].split()[0] not in "TZ":
                        return False
        return True


class Cluster:
    """Isolated machines each have a network address and a disk of their own, which needs root.

    A second isolated cluster is given the first one's network.
    """

    def __init__(
        self, package, directory, recorder, workers, isolated, controllers=5, rack_size=0, threads=1,
        disk_size=DISK_SIZE, network=None,
    ):
        self.commands = Commands(package, directory / "cluster")
        self.recorder = recorder
        self.tolerance = Tolerance(recorder)
        self.network = (network or Network()) if isolated else None
        self._disk_size = disk_size
        self.logs = directory / "logs"
        self.logs.mkdir()
        self.directory = directory
        self.environment = {"TESSERA_HEAP": "512m"}
        first_port = free_ports(PORTS_IN_ALL)
        self.frontier_port = first_port + controllers * PORTS_FOR_EACH
        self.dashboard_ports = [self.frontier_port + 1 + i for i in range(controllers)]
        dashboard_host = "0.0.0.0" if isolated else "127.0.0.1"
        self.controllers = [
            self._machine("controller", i, "--id", i, "--dashboard", f"{dashboard_host}:{port}")
            for i, port in enumerate(self.dashboard_ports)
        ]
        self.workers = [self._worker(i, rack_size, threads) for i in range(workers)]
        self.machines = self.controllers + self.workers
        self.leader = self.controllers[0]
        self._last_absent = []
        self.addresses = [
            f"{machine.host}:{first_port + i * PORTS_FOR_EACH}"
            for i, machine in enumerate(self.controllers)
        ]

    def __enter__(self):
        if self.network:
            self.network.connect_all()
        if not self.commands.cluster.exists():
            self.commands.init(self.addresses)
        for machine in self.machines:
            machine.start()
        return self

    def __exit__(self, *_):
        for machine in self.machines:
            machine.kill()
            if self.network:
                machine.disk.discard()

    def expect_everyone(self):
        """Waits until status lists every process, and records if it never does."""
        wait_until(lambda: not self._absent(), SECONDS_TO_REJOIN, interval=0.3)
        absent = [machine.name for machine in self._last_absent]
        self.recorder.claim("rejoin", not absent, f"everyone is back, unaided; absent: {absent}")
        for machine in self._last_absent:
            machine.kill()
            if machine.damaged:
                machine.disk.make_empty()
            machine.start()
        for machine in self.machines:
            machine.damaged = False
        return not absent or wait_until(lambda: not self._absent(), SECONDS_TO_REJOIN, interval=0.3)

    def find_leader(self):
        status = self.commands.status()
        for entry in status["controllers"]:
            if entry["leader"]:
                self.leader = next(m for m in self.controllers if m.name == entry["id"])
        return status

    def followers(self):
        return [machine for machine in self.controllers if machine is not self.leader]

    def batch_job(self, files, name, reference):
        """One for this cluster, not yet started."""
        return BatchJob(self.commands, self.recorder, files, self.logs, name, reference)

    def _absent(self):
        for machine in self.machines:
            if machine.process.poll() is not None:
                machine.replace(self.recorder)
        status = self.find_leader()
        listed = {entry.get("pid") for entry in status["controllers"] + status["workers"]}
        self._last_absent = [m for m in self.machines if m.process.pid not in listed]
        if not self._last_absent:
            self.tolerance.everyone_is_back(status)
        return self._last_absent

    def _worker(self, number, rack_size, threads):
        rack = ("--rack", f"rack-{number // rack_size}") if rack_size else ()
        options = ("--name", f"worker-{number}", "--threads", threads, *rack)
        return self._machine("worker", number, *options)

    def _machine(self, role, number, *options):
        name = f"{role}-{number}"
        host = self.network.add_host() if self.network else "127.0.0.1"
        root = self.directory / "disks" / name
        disk = OwnDisk(root, self._disk_size) if self.network else SharedDisk(root)
        line = self.commands.line(
            role, "--cluster", self.commands.cluster, "--state", disk.state, *options
        )
        enter = self.network.enter(host) if self.network else []
        return Machine(name, host, disk, enter + line, self.logs / f"{name}.log", self.environment)


def _descriptors(pid):
    try:
        return list(Path(f"/proc/{pid}/fd").iterdir())
    except OSError:
        return []


def _next_ports(count):
    """Beside the other tests it takes its turn at their counter, as FreePorts.java does."""
    counter = os.environ.get("TESSERA_PORT_COUNTER")
    if not counter:
        ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
        return random.SystemRandom().randrange(10000, min(30000, ephemeral - count))
    with os.fdopen(os.open(counter, os.O_RDWR | os.O_CREAT, 0o644), "r+b", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        first = int.from_bytes(file.read(4), "big")
        if not 10000 <= first <= 32768 - count:
            first = 10000
        file.seek(0)
        file.write((first + count).to_bytes(4, "big"))
        return first


def free_ports(count):
    """The first of some consecutive free ports, below those that the system hands out."""
    while True:
        first = _next_ports(count)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
