"""What a victim does to itself. Each fault returns once the machine's servers may start again."""
import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

import churn
import progress

RULE_PRIORITIES = ("7500", "7501")
DISK_BYTES_A_SECOND = 5 << 20
LINK = ("tbf", "rate", "20mbit", "burst", "128kb", "latency", "200ms")
DELAY = ("netem", "delay", "200ms", "limit", "100000")
INTERMITTENT_SECONDS = 3
CGROUPS = Path("/sys/fs/cgroup")


def end_silence():
    for priority in RULE_PRIORITIES:
        subprocess.run(["ip", "rule", "del", "pref", priority], capture_output=True)


@contextlib.contextmanager
def silence(machine):
    """No TCP packet leaves for the cluster, not even a reset, except to ask how far the job is."""
    rule = ["ip", "rule", "add", "ipproto", "tcp", "to", machine.subnet, "pref"]
    subprocess.run([*rule, RULE_PRIORITIES[0], "dport", str(progress.PORT), "lookup", "main"], check=True)
    subprocess.run([*rule, RULE_PRIORITIES[1], "blackhole"], check=True)
    try:
        yield
    finally:
        end_silence()


def die(machine, ended):
    with silence(machine):
        machine.erase(*machine.servers())
        ended.wait()


def replace(machine, ended):
    """Dies, and comes back as another worker."""
    with silence(machine):
        machine.erase(*machine.servers())
        (machine.state / "name").write_text(f"{machine.host}-{int(time.time()) % 100000}")
        ended.wait(churn.REPLACEMENT_SECONDS)


def replace_after_notice(machine, ended):
    for worker in machine.pids("worker")[:1]:
        os.kill(worker, signal.SIGTERM)
    ended.wait(churn.NOTICE_SECONDS)
    replace(machine, ended)


def cut(machine, _):
    with silence(machine):
        time.sleep(8)


def crash(machine, _):
    machine.kill("worker")


def pause(machine, _, seconds=30):
    machine.signal(signal.SIGSTOP, *machine.servers())
    try:
        time.sleep(seconds)
    finally:
        machine.signal(signal.SIGCONT, *machine.servers())


def slow(_, ended):
    """Takes 15 ms of every 20 from a machine of one core, ahead of all else that it runs."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    try:
        while not ended.wait(0.005):
            until = time.monotonic() + 0.015
            while time.monotonic() < until:
                pass
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


def slow_disk(machine, ended):
    """Caps reads and writes of the disk under the state directory, through either version of cgroups."""
    number = os.stat(machine.state).st_dev
    block = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    device = ((block.parent if (block / "partition").exists() else block) / "dev").read_text().strip()

    def cap(rate):
        if (CGROUPS / "blkio").exists():
            for direction in ("read", "write"):
                (CGROUPS / f"blkio/blkio.throttle.{direction}_bps_device").write_text(f"{device} {rate or 0}")
            return
        group = CGROUPS / "tessera-rig"
        (CGROUPS / "cgroup.subtree_control").write_text("+io")
        group.mkdir(exist_ok=True)
        for pid in [pid for server in machine.servers() for pid in machine.pids(server)]:
            (group / "cgroup.procs").write_text(str(pid))
        (group / "io.max").write_text(f"{device} rbps={rate or 'max'} wbps={rate or 'max'}")

    cap(DISK_BYTES_A_SECOND)
    try:
        ended.wait()
    finally:
        cap(None)


def tc(*arguments):
    subprocess.run(["tc", *arguments], check=True)


@contextlib.contextmanager
def queueing(device, *discipline):
    tc("qdisc", "add", "dev", device, *discipline)
    try:
        yield
    finally:
        tc("qdisc", "del", "dev", device, discipline[0])


def interface(machine):
    route = subprocess.run(["ip", "-o", "route", "get", socket.gethostbyname(machine.head)], capture_output=True, text=True)
    words = route.stdout.split()
    return words[words.index("dev") + 1]


def slow_link(machine, ended):
    """Caps both directions. Linux shapes only what leaves a device, so arrivals pass through ifb0."""
    device = interface(machine)
    subprocess.run(["ip", "link", "add", "ifb0", "type", "ifb"], capture_output=True)
    subprocess.run(["ip", "link", "set", "ifb0", "mtu", "65000", "up"], check=True)
    with queueing(device, "root", *LINK), queueing("ifb0", "root", *LINK), queueing(device, "ingress"):
        tc("filter", "add", "dev", device, "ingress", "u32", "match", "u32", "0", "0",
           "action", "mirred", "egress", "redirect", "dev", "ifb0")
        ended.wait()


def delay(machine, ended):
    """Needs a kernel with netem."""
    with queueing(interface(machine), "root", *DELAY):
        ended.wait()


def signal_executors(number, machine, ended):
    """Sends the signal to every executor, within a twentieth of a second of its start."""
    struck = set()
    try:
        while not ended.wait(0.05):
            for pid in set(machine.executors()) - struck:
                struck.add(pid)
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
    finally:
        for pid in struck & set(machine.executors()):
            os.kill(pid, signal.SIGKILL)


def intermittently(action, machine, ended):
    """Applies a slowdown and lifts it again, in turns."""
    while not ended.is_set():
        lifted = threading.Event()
        threading.Timer(INTERMITTENT_SECONDS, lifted.set).start()
        action(machine, lifted)
        ended.wait(INTERMITTENT_SECONDS)


ACTIONS = {"die": die, "replace": replace, "notice": replace_after_notice, "cut": cut, "crash": crash, "pause": pause,
           "slow": slow, "disk": slow_disk, "link": slow_link, "delay": delay,
           "short-pause": lambda machine, ended: pause(machine, ended, 8),
           "abort-executors": partial(signal_executors, signal.SIGABRT), "stop-executors": partial(signal_executors, signal.SIGSTOP)}
ACTIONS |= {f"{kind}-intermittent": partial(intermittently, ACTIONS[kind]) for kind in ("slow", "disk", "link", "delay")}


def suffer(machine, remote, case, strike):
    """Waits for the strike's point, and does nothing if the job ends first."""
    due, ended = threading.Event(), threading.Event()

    def watch(point, *events):
        remote.wait(f"{case.name}/{point}")
        for event in events:
            event.set()

    remote.wait(f"{case.name}/next")
    threading.Thread(target=watch, args=(strike.point, due), daemon=True).start()
    threading.Thread(target=watch, args=("ended", ended, due), daemon=True).start()
    remote.reach(f"{case.name}/armed/{machine.host}")
    due.wait()
    if not ended.is_set():
        threading.Thread(target=remote.reach, args=(f"{case.name}/struck/{machine.host}",), daemon=True).start()
        ACTIONS[strike.action](machine, ended)
        machine.start_missing()
    remote.reach(f"{case.name}/back/{machine.host}")
