"""What can go wrong in a run. Each fault gets the cluster's status, and an Event for the job's end."""
import os
from contextlib import suppress
from signal import SIGCONT, SIGKILL, SIGSTOP


def signal_worker(status, number):
    """The worker and its executors, as if it were their machine."""
    worker = status["workers"][1]
    for pid in worker.get("pids", [worker["pid"]]):
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def kill_worker(status, _):
    signal_worker(status, SIGKILL)


def silence_worker(status, _):
    """Its connections stay open, and it never answers again."""
    signal_worker(status, SIGSTOP)


def kill_leader(status, _):
    os.kill(next(each["pid"] for each in status["controllers"] if each["leader"]), SIGKILL)


def pause_worker(status, ended):
    signal_worker(status, SIGSTOP)
    ended.wait(30)
    signal_worker(status, SIGCONT)


def slow_worker(status, ended):
    """Lets it run for 5 ms of every 20."""
    while not ended.wait(0.005):
        signal_worker(status, SIGSTOP)
        ended.wait(0.015)
        signal_worker(status, SIGCONT)
