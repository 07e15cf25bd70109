"""What a victim does to itself. Each fault returns once the machine's servers may start again."""
import contextlib
import os
import signal
import subprocess
import threading
import time

import progress

RULE_PRIORITIES = ("7500", "7501")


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


ACTIONS = {"die": die, "cut": cut, "crash": crash, "pause": pause, "slow": slow,
           "short-pause": lambda machine, ended: pause(machine, ended, 8)}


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
