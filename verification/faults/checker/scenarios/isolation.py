"""A job's own processes fail while their nodes do not, under the usual load."""

import itertools
import os
import random
import signal
import subprocess
import time
from functools import partial

from .. import local
from ..faults import Faults, hold
from ..record import now, wait_until

SECONDS_TO_FAIL = 30
SECONDS_TO_END = 10
PLACES = {"declare": "declare", "program": "the program", "kernel": "round 2"}
PLACES |= {"merge": "round 2", "codec": "round 2"}


def children_alone(setting):
    """Drivers, executors and sidecars die and pause, and nodes pause without them."""
    with setting.cluster(workers=4) as cluster:
        faults, draw = Faults(cluster), random.Random(setting.seed)
        claim = cluster.recorder.claim

        def strike(fault, seconds, choose):
            hold(fault(choose()), seconds)

        def killed_with_paused_children(choose):
            machine = choose()
            children = machine.children()
            machine.signal_children(signal.SIGSTOP)
            with faults.kill([machine], draw):
                ended = wait_until(lambda: not any(map(_runs, children)), SECONDS_TO_END)
                claim("children", children and ended, f"{children} end with {machine.name}")

        steps = []
        for choose in (lambda: cluster.leader, lambda: draw.choice(cluster.workers)):
            steps += [partial(strike, faults.kill_children, 0, choose)] * 2
            for seconds in (1, 6):
                steps += [partial(strike, faults.pause_children, seconds, choose)]
                steps += [partial(strike, faults.pause_node_alone, seconds, choose)]
            steps += [partial(killed_with_paused_children, choose)]
        local.play(cluster, setting.seed, draw.sample(steps, len(steps)), ("--partitions", 12))


def one_child_at_a_time(setting):
    """One driver, executor or sidecar fails, and often a second in the recovery from that."""
    with setting.cluster(workers=4, isolated=True) as cluster:
        faults, draw = Faults(cluster), random.Random(setting.seed)
        hosts = {
            "driver": lambda: cluster.leader,
            "executor": lambda: draw.choice(cluster.workers),
            "sidecar": lambda: draw.choice(cluster.controllers),
        }

        def strike(role, number, seconds):
            cluster.recorder.claim("check", hosts[role]().children_as(role), f"there is a {role}")
            with faults.signal_role(hosts[role](), role, number, draw):
                time.sleep(seconds)
                if draw.random() < 0.5:
                    second = draw.choice(list(hosts))
                    hold(faults.signal_role(hosts[second](), second, signal.SIGKILL, draw), 0)

        kinds = [(signal.SIGKILL, 0.3), (signal.SIGSTOP, 2.7), (signal.SIGSTOP, 6)]
        steps = [partial(strike, role, *kind) for role in hosts for kind in kinds] * 2
        local.play(cluster, setting.seed, draw.sample(steps, len(steps)), ("--partitions", 12))


def hostile_jobs(setting):
    """Each fails or is cancelled. No other job recovers, and the frontier keeps answering."""
    with setting.cluster(workers=4) as cluster:
        commands, recorder = cluster.commands, cluster.recorder
        jar = commands.own_jar(setting.directory)

        def run(where, what):
            name, start = f"{where}-{what}", now()
            words = ("run", "--jar", jar, "Hostile", "--name", name, "--where", where)
            log, marks = cluster.logs / f"{name}.log", cluster.logs / f"{name}.pids"
            marks.mkdir()
            process = commands.start(log, *words, "--what", what, "--marks", marks)
            if what == "spin":
                shown = wait_until(lambda: _is_held_up(commands.job(name)), SECONDS_TO_FAIL, 0.3)
                recorder.claim("isolation", shown, f"status shows what {name} waits for")
                wait_until(lambda: os.listdir(marks), SECONDS_TO_FAIL)
                commands.run("cancel", name)
            try:
                status = process.wait(SECONDS_TO_FAIL)
            except subprocess.TimeoutExpired:
                status = process.kill()
            named = what == "spin" or PLACES[where] in log.read_text()
            recorder.claim("isolation", status == 1 and named, f"{name}: {log.read_text()[-600:]}")
            pids = os.listdir(marks)
            ended = wait_until(lambda: not any(map(_runs, pids)), SECONDS_TO_END)
            recorder.claim("isolation", pids and ended, f"nothing of {name} keeps running: {pids}")
            time.sleep(1)
            recorder.add("expect_no_recovery", start, when=name)

        cases = itertools.product(PLACES, ("exit", "halt", "crash", "hoard", "spin"))
        local.play(cluster, setting.seed, [partial(run, *case) for case in cases], ())


def _is_held_up(job):
    return "driver has been in" in job.get("detail", "") or any(
        "hostile" in each["activity"] for each in job.get("waiting", ())
    )


def _runs(pid):
    try:
        return bool(os.readlink(f"/proc/{pid}/exe"))
    except OSError:
        return False
