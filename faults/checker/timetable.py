"""Bursts of faults for real machines, each of which is a rack with several workers.

A burst's faults land in each other's recoveries, and are over in time for jobs to get somewhere
before the next. It damages the disks of one rack, so even two bursts stay within what is tolerated.
"""

import itertools
import random

from .episodes import DAMAGES

SECONDS_BETWEEN_BURSTS = 20
SECONDS_TO_STRIKE = 4
FAULTS_IN_A_BURST = 22
LENGTHS = {"restart": (0, 0), "kill": (0.2, 2), "pause": (0.2, 5), "slow": (2, 5), "full": (2, 4)}
KINDS = ["restart", "kill", "pause"] * 3 + ["slow", "full"]
# Every third burst leaves the controllers to whatever faults come from outside.
OF_THE_LEADER = ["old", "pause", None, "empty", "restart", None, "corrupt", "kill", None]


def draw(seed, bursts, machines, processes):
    """Yields (second, machine or "leader", process, fault, seconds that it lasts)."""
    draws = random.Random(seed)
    damages = itertools.cycle(draws.sample(DAMAGES, len(DAMAGES)))
    of_the_leader = itertools.islice(itertools.cycle(OF_THE_LEADER), 3 * (seed % 3), None)

    def line(burst, machine, process, fault):
        second = burst * SECONDS_BETWEEN_BURSTS + draws.uniform(0, SECONDS_TO_STRIKE)
        length = draws.uniform(*LENGTHS.get(fault, (0, 1)))
        return f"{second:.2f}", machine, process, fault, f"{length:.2f}"

    for burst in range(bursts):
        damaged = draws.choice(machines)
        for process in range(processes):
            yield line(burst, damaged, process, next(damages))
        others = [(m, process) for m in machines if m != damaged for process in range(processes)]
        for machine, process in draws.sample(
            others, min(FAULTS_IN_A_BURST - processes, len(others))
        ):
            yield line(burst, machine, process, draws.choice(KINDS))
        if fault := next(of_the_leader):
            yield line(burst, "leader", 0, fault)
