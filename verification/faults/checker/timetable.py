"""Bursts of faults for real machines, each of which works out the same timetable from a seed.

A burst's faults land in each other's recoveries, and are over in time for jobs to get somewhere
before the next. It damages one worker's disk, so even two bursts stay within what is tolerated.
"""

import itertools
import random
from typing import NamedTuple

from .episodes import DAMAGES

SECONDS_BETWEEN_BURSTS = 20
SECONDS_TO_STRIKE = 4
FAULTS_IN_A_BURST = 22
LEADER = "leader"
DAMAGED_INPUT = "damaged input"
LENGTHS = {"restart": (0, 0), "kill": (0.2, 2), "pause": (0.2, 5), "slow": (2, 5), "full": (2, 4)}
LENGTHS |= {"pause of executor": (1, 5), "pause of driver": (4, 5)}
KINDS = ["restart", "kill", "pause"] * 3 + ["slow", "full"]
OF_THE_LEADER = ["old", "pause", "kill of driver", "empty", "restart", "kill of sidecar"]
OF_THE_LEADER += ["corrupt", "kill", "pause of driver"]


class Entry(NamedTuple):
    second: float
    machine: str
    fault: str
    length: float


def draw(seed, bursts, workers):
    """Yields entries for workers, by name, and for whichever controller leads at the time."""
    draws = random.Random(seed)
    damages = itertools.cycle(draws.sample(DAMAGES, len(DAMAGES)))
    of_the_leader = itertools.islice(itertools.cycle(OF_THE_LEADER), 3 * (seed % 3), None)
    for burst in range(bursts):
        struck = draws.sample(workers, min(FAULTS_IN_A_BURST, len(workers)))
        faults = [next(damages), ("kill of executor", "pause of executor")[burst % 2]]
        faults += [draws.choice(KINDS) for _ in struck[len(faults) :]]
        for machine, fault in [*zip(struck, faults), (LEADER, next(of_the_leader))]:
            second = burst * SECONDS_BETWEEN_BURSTS + draws.uniform(0, SECONDS_TO_STRIKE)
            yield Entry(second, machine, fault, draws.uniform(*LENGTHS.get(fault, (0, 1))))
        # Drawn apart, so that the faults above are those that each seed has always had.
        apart = random.Random(f"{seed} {burst}")
        spared = [worker for worker in workers if worker not in struck]
        for machine in apart.sample(spared, min(2, len(spared))):
            second = burst * SECONDS_BETWEEN_BURSTS + apart.uniform(0, SECONDS_TO_STRIKE)
            yield Entry(second, machine, DAMAGED_INPUT, 0)
