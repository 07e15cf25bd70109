"""Which faults strike when. An episode starts on a healthy cluster, and undoes all that it did.

Episodes stay within what docs/reference/ tolerates: one destroys at most two workers' disks or
a minority of the controllers', and does so first, once tolerance.py has seen the last such loss made good.
"""

import random
import signal
import time

from .faults import Faults, both_ways, hold, paths_between
from .network import CLIENT
from .record import in_background, now

SECONDS_TO_ROUTE_AROUND = 45
DAMAGES = ("empty", "old", "corrupt", "rotten")
PROCESS_FAULTS = ("kill", "restart", "short pause", "long pause", "slow")
MACHINE_FAULTS = ("power loss", "full disk", "hung disk")
CUTS = ("isolation", "mute", "deaf", "broken path", "one-way path", "flapping", "client cut")


class Episodes:
    def __init__(self, cluster, seed):
        self.faults = Faults(cluster)
        self._cluster = cluster
        self._draw = random.Random(seed)
        self._decks = {}
        self._kinds = PROCESS_FAULTS + (MACHINE_FAULTS + CUTS if cluster.network else ())

    def play_next(self):
        episodes = [self.storm] * 4 + [self.lost_worker_disks] * 2 + [self.outlasted] * 2
        episodes += [self.lost_controller_disk, self.blackout, self.harmless_pause]
        episodes += [self.leaders_in_turn, self.most_workers, self.children]
        if self._cluster.network:
            episodes += [self.split, self.lagging_majority, self.sick_machines]
        self._deal("episodes", episodes)()

    def play_short(self):
        """One episode of each kind that matters most, as steps."""
        return [self.storm, self.lost_worker_disks, self.lost_controller_disk, self.blackout]

    def storm(self, spared=(), count=5):
        """Faults on different machines, each landing in the recovery from the ones before."""
        targets = [self._leader_or_follower()] + self._draw.sample(self._cluster.workers, 4)
        targets = [machine for machine in targets if machine not in spared]
        self._draw.shuffle(targets)
        threads = []
        for machine in targets[:count]:
            kind = self._deal("storm", self._kinds)
            fault, seconds = self._fault(kind, machine), self._seconds(kind)
            threads.append(in_background(self._cluster.recorder, hold, fault, seconds))
            time.sleep(self._draw.choice([0, 0.05, 0.2, 0.5, 1, 2]))
        for thread in threads:
            thread.join()

    def lost_worker_disks(self):
        first, second = self._draw.sample(self._cluster.workers, 2)
        self._cluster.tolerance.before_damage()
        with self._kill([first], self._deal("damage", DAMAGES)):
            with self._kill([second], self._deal("damage", DAMAGES)):
                time.sleep(self._draw.uniform(0, 1))
        self.storm(spared=(first, second), count=2)

    def lost_controller_disk(self):
        lost = [self._leader_or_follower()]
        others = [each for each in self._cluster.controllers if each not in lost]
        lost += self._draw.sample(others, len(others) // 2 - 1)
        with self._kill(lost, self._deal("controller damage", DAMAGES[:3])):
            time.sleep(self._draw.uniform(0, 2))
        self.storm(spared=self._cluster.controllers, count=2)

    def outlasted(self):
        """One fault that stays until the cluster has carried on in spite of it."""
        kinds = ["kill", "long pause"]
        if self._cluster.network:
            kinds += ["power loss", "isolation", "mute", "deaf", "broken path", "one-way path"]
        kind = self._deal("outlasted", kinds)
        machine = self._draw.choice(self._cluster.workers)
        if self._draw.random() < 0.5 and "path" not in kind:
            machine = self._cluster.leader
        with self._fault(kind, machine, peers=self._cluster.workers):
            time.sleep(1)
            when = f"during {kind} of {machine.name}"
            self._cluster.recorder.expect_progress(SECONDS_TO_ROUTE_AROUND, when)

    def blackout(self):
        """Everything stops at once. Some disks may not come back, and it may happen again."""
        machines = self._cluster.machines
        lost = self._draw.sample(self._cluster.workers, self._draw.choice([0, 2]))
        if lost:
            self._cluster.tolerance.before_damage()
        for again in range(self._draw.choice([1, 2])):
            time.sleep(again * self._draw.uniform(1, 4))
            with (
                self.faults.power_loss(machines) if self._cluster.network else self._kill(machines)
            ):
                while lost:
                    self.faults.damage(lost.pop(), "empty")

    def harmless_pause(self):
        machines = self._deal("paused", ["everyone", "leader"])
        # Lets the last episode's recoveries be reported first.
        time.sleep(2)
        start = now()
        fault = self.faults.pause(
            self._cluster.machines if machines == "everyone" else [self._cluster.leader]
        )
        hold(fault, self._draw.choice([2, 5, 12]))
        time.sleep(4)
        self._cluster.recorder.add("expect_no_eviction", start, when=f"pause of {machines}")

    def leaders_in_turn(self):
        """The new leader fails in its takeover, as the old one wakes."""
        with self.faults.pause([old := self._cluster.leader]):
            time.sleep(self._draw.uniform(3, 6))
            self._cluster.find_leader()
        if self._cluster.leader is not old:
            hold(self._kill([self._cluster.leader]), 1)

    def most_workers(self):
        workers = self._cluster.workers
        chosen = self._draw.sample(workers, len(workers) - self._draw.choice([0, 1, 2]))
        fault = self._draw.choice([self._kill, self.faults.pause])(chosen)
        hold(fault, self._draw.uniform(1, 6))

    def children(self):
        """A driver, an executor and a sidecar are killed or paused, while their nodes run on."""
        hosts = {
            "driver": self._cluster.leader,
            "executor": self._draw.choice(self._cluster.workers),
            "sidecar": self._draw.choice(self._cluster.controllers),
        }
        for role in self._draw.sample(list(hosts), 3):
            number, seconds = self._draw.choice([(signal.SIGKILL, 0.5), (signal.SIGSTOP, 4)])
            draw = random.Random(self._draw.random())
            hold(self.faults.signal_role(hosts[role], role, number, draw), seconds)

    def sick_machines(self):
        """One worker's link and another's disk are slow, a third dies, and the load must move."""
        link, disk, doomed = self._draw.sample(self._cluster.workers, 3)
        with self.faults.slow_link(link), self.faults.slow_disk(disk):
            time.sleep(self._draw.uniform(3, 8))
            hold(self._kill([doomed]), 1)
            when = f"with a slow link on {link.name} and a slow disk on {disk.name}"
            self._cluster.recorder.expect_progress(SECONDS_TO_ROUTE_AROUND, when)

    def split(self):
        """The leader keeps some workers and the clients, and loses the other controllers."""
        side = [self._cluster.leader] + self._draw.sample(self._cluster.workers, 3)
        rest = [machine for machine in self._cluster.machines if machine not in side]
        paths = both_ways(paths_between(side, rest))
        hold(self.faults.cut("split", side, paths), self._draw.uniform(5, 9))

    def lagging_majority(self):
        """Controllers that have forgotten meet some that never knew, while the last is away."""
        followers = self._cluster.followers()
        minority = len(followers) // 2
        lagging = followers[:minority]
        keeper, *forgetful = self._draw.sample(
            [self._cluster.leader, *followers[minority:]], minority + 1
        )
        paths = both_ways(paths_between(lagging, self._cluster.machines))
        with self.faults.cut("isolation", lagging, paths):
            time.sleep(3)
            away = self._kill([keeper])
            away.__enter__()
            hold(self._kill(forgetful, self._deal("lagging", DAMAGES[:2])), 0)
        time.sleep(8)
        away.__exit__(None, None, None)

    def _fault(self, kind, machine, peers=None):
        faults = self.faults
        others = [other for other in peers or self._cluster.machines if other is not machine]
        peer = self._draw.choice(others)
        outward = paths_between([machine], self._cluster.machines)
        path = paths_between([machine], [peer])
        match kind:
            case "kill" | "restart":
                return self._kill([machine])
            case "short pause" | "long pause":
                return faults.pause([machine])
            case "slow":
                return faults.slow(machine)
            case "power loss":
                return faults.power_loss([machine])
            case "full disk":
                return faults.full_disk(machine)
            case "hung disk":
                return faults.hung_disk(machine)
            case "isolation":
                return faults.cut(kind, [machine], both_ways(outward))
            case "mute":
                return faults.cut(kind, [machine], outward)
            case "deaf":
                return faults.cut(kind, [machine], paths_between(self._cluster.machines, [machine]))
            case "broken path":
                return faults.cut(kind, [machine, peer], both_ways(path))
            case "one-way path":
                return faults.cut(kind, [machine, peer], path)
            case "flapping":
                down, up = self._draw.uniform(0.3, 3.5), self._draw.uniform(0.2, 1)
                return faults.flap([machine], self._draw.choice([outward, path]), down, up)
            case "client cut":
                leader = self._cluster.leader
                return faults.cut(kind, [leader], [(leader.host, CLIENT)])

    def _seconds(self, kind):
        if kind == "restart":
            return 0
        return self._draw.uniform(*((0.2, 2) if kind in ("kill", "short pause") else (3.5, 7)))

    def _kill(self, machines, damage=None):
        return self.faults.kill(machines, random.Random(self._draw.random()), damage)

    def _leader_or_follower(self):
        return self._draw.choice([self._cluster.leader] * 3 + self._cluster.followers())

    def _deal(self, deck, cards):
        """Draws without replacement, so that a run of some length meets every card."""
        if not self._decks.get(deck):
            self._decks[deck] = self._draw.sample(list(cards), len(cards))
        return self._decks[deck].pop()
