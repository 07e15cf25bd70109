"""What can go wrong on a night. Each fault gets the cluster's status, and an Event for the job's end."""
import os
from signal import SIGCONT, SIGKILL, SIGSTOP


def victim(status):
    return status["workers"][1]["pid"]


def kill_worker(status, _):
    os.kill(victim(status), SIGKILL)


def silence_worker(status, _):
    """Its connections stay open, and it never answers again."""
    os.kill(victim(status), SIGSTOP)


def kill_leader(status, _):
    os.kill(next(each["pid"] for each in status["controllers"] if each["leader"]), SIGKILL)


def pause_worker(status, ended):
    os.kill(victim(status), SIGSTOP)
    ended.wait(30)
    os.kill(victim(status), SIGCONT)


def slow_worker(status, ended):
    """Lets it run for 5 ms of every 20."""
    while not ended.wait(0.005):
        os.kill(victim(status), SIGSTOP)
        ended.wait(0.015)
        os.kill(victim(status), SIGCONT)
