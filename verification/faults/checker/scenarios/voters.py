"""What five controllers survive and three do not, growth from three to five, and an upgrade.

Clients update and read the counters throughout, and the verdict judges every answer.
"""

import contextlib
import itertools
import random
import shutil
import time

from ..commands import Commands, shell
from ..faults import Faults, both_ways, hold, paths_between
from ..publishing import Editions
from ..record import now, wait_until
from ..traffic import SECONDS_TO_RESUME, Traffic

DAMAGES = ("empty", "old", "corrupt")
SECONDS_OF_SILENCE = 25


def _keep_copies(machines):
    for machine in machines:
        machine.pause()
        machine.keep_copy()
        machine.wake()


def _isolation(cluster, faults, machines):
    paths = both_ways(paths_between(machines, cluster.machines))
    return faults.cut("isolation", machines, paths)


def _expect_to_survive(cluster, disks, when):
    def reported():
        return cluster.commands.status().get("survives_lost_controller_disks")

    held = wait_until(lambda: reported() == disks, SECONDS_TO_RESUME, 0.2)
    cluster.recorder.claim("voters", held, f"{when}, status says that {disks} disks may be lost")


def _expect_whole(cluster, traffic, when):
    """Returns whether the cluster works, so that further faults are of any use."""
    working = cluster.expect_everyone() and traffic.expect_progress(when)
    if working:
        _expect_to_survive(cluster, 2, when)
    return working


def pairs_of_voters(setting):
    """Two of five lag. Two of the others lose their disks, and the only one left is late."""
    with setting.cluster(workers=3, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        absences = [faults.pause, lambda machines: _isolation(cluster, faults, machines)]
        kills = [faults.power_loss, lambda machines: faults.kill(machines, draw)]
        with Traffic(cluster, setting.seed) as traffic:
            for lag, late in draw.sample([(a, b) for a in absences for b in absences + kills], 8):
                _keep_copies(cluster.controllers)
                first, second, keeper, *lost = draw.sample(cluster.controllers, 5)
                with contextlib.ExitStack() as away:
                    with lag([first, second]):
                        traffic.expect_progress("while two of five lag")
                        time.sleep(draw.uniform(0, 2))
                        away.enter_context(late([keeper]))
                        with faults.kill(lost[:1], draw, draw.choice(DAMAGES)):
                            hold(faults.kill(lost[1:], draw, draw.choice(DAMAGES[:2])), 0)
                    time.sleep(draw.uniform(2, 15))
                if not _expect_whole(cluster, traffic, "after two voters forgot"):
                    break


def voters_gone_for_good(setting):
    """Three of five carry on, through the loss of workers. Empty machines then replace the two."""
    with setting.cluster(workers=4, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        jar = cluster.commands.own_jar(setting.directory)
        editions = Editions(cluster.commands, cluster.recorder, cluster.logs, jar)
        with Traffic(cluster, setting.seed) as traffic:
            for blackout in (False, True):
                gone = [cluster.leader, draw.choice(cluster.followers())]
                rest = [each for each in cluster.machines if each not in gone]
                with faults.kill(gone, draw, "empty"):
                    traffic.expect_progress("with two of five gone")
                    editions.publish()
                    hold(faults.kill(draw.sample(cluster.workers, 2), draw, "empty"), 0)
                    traffic.expect_progress("with two of five gone, and two workers erased")
                    cluster.find_leader()
                    hold(faults.pause([cluster.leader]), 5)
                    traffic.expect_progress("after the leader of the last three slept")
                    if blackout:
                        hold(faults.power_loss(rest), 0)
                        time.sleep(5)
                _expect_whole(cluster, traffic, "once the two are replaced")
                cluster.recorder.claim("published-is-saved", editions.export(), "it is whole")


def three_voters_forget(setting):
    """One of three sleeps, and the others lose their disks. Nothing is answered until those return."""
    with setting.cluster(workers=3, isolated=True, controllers=3) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        cases = [(led, damage) for led in (False, True) for damage in DAMAGES[:2]]
        with Traffic(cluster, setting.seed) as traffic:
            for number, (led, damage) in enumerate(draw.sample(cases, len(cases))):
                _keep_copies(cluster.controllers)
                asleep = cluster.leader if led else draw.choice(cluster.followers())
                lost = [each for each in cluster.controllers if each is not asleep]
                with faults.pause([asleep]):
                    time.sleep(0.5)
                    traffic.expect_progress("while one of three sleeps")
                    with faults.kill(lost, draw, damage):
                        _put_aside(lost)
                        if number % 2:
                            hold(faults.power_loss(cluster.workers), 0)
                        start = now()
                time.sleep(SECONDS_OF_SILENCE)
                silent = not any(cluster.recorder.moved(sign, start) for sign in ("update", "read"))
                cluster.recorder.claim("controllers-forget", silent, "nothing is answered")
                with faults.kill(cluster.controllers, draw):
                    _put_back(lost)
                if not _expect_whole(cluster, traffic, "once the two disks are back"):
                    break


def three_voters_stay_stopped(setting):
    """The same loss, after a table was replaced. No restart makes the old records count again."""
    setting.recorder.add("beyond", scenario="three_voters_stay_stopped")
    with setting.cluster(workers=3, isolated=True, controllers=3) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        jar = cluster.commands.own_jar(setting.directory)
        editions = Editions(cluster.commands, cluster.recorder, cluster.logs, jar)
        editions.publish()
        with Traffic(cluster, setting.seed) as traffic:

            def ask():
                deadline = now() + SECONDS_OF_SILENCE / 2
                while now() < deadline:
                    editions.read_by_http(traffic.api, draw)
                    time.sleep(0.1)

            _keep_copies(cluster.controllers)
            asleep, lost = cluster.leader, cluster.followers()
            if setting.seed % 2:
                asleep, lost[0] = lost[0], asleep
            with faults.pause([asleep]):
                traffic.expect_progress("while one of three sleeps")
                editions.publish()
                with faults.kill(lost, draw, "old"):
                    _put_aside(lost)
            for machines in [[asleep], cluster.controllers, cluster.machines] * 2:
                ask()
                hold(faults.kill(machines, draw), 0)
            ask()
            with faults.kill(cluster.controllers, draw):
                _put_back(lost)
            _expect_whole(cluster, traffic, "on the two good disks alone")
            cluster.recorder.claim("published-is-saved", editions.export(), "it is whole")


def _put_aside(machines):
    for machine in machines:
        shutil.move(machine.disk.state, machine.disk.root / "good")


def _put_back(machines):
    for machine in machines:
        machine.disk.make_empty()
        shutil.move(machine.disk.root / "good", machine.disk.state)


def three_voters_that_are_up(setting):
    """Two of three lose their disks at one moment, again and again."""
    with setting.cluster(workers=3, isolated=True, controllers=3) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        with Traffic(cluster, setting.seed) as traffic:
            for _ in range(10):
                if not _expect_whole(cluster, traffic, "with all three up"):
                    break
                _keep_copies(cluster.controllers)
                time.sleep(5)
                _expect_to_survive(cluster, 2, "just before the loss")
                lost = draw.sample(cluster.controllers, 2)
                hold(faults.kill(lost, draw, draw.choice(DAMAGES[:2])), 0)
            _expect_whole(cluster, traffic, "at the end")


class _Growth:
    """Three controllers that become five. Each machine has its own copy of the cluster directory."""

    STEPS = 6

    def __init__(self, setting):
        self.cluster = cluster = setting.cluster(workers=3, isolated=True)
        self.old, self.new = cluster.controllers[:3], cluster.controllers[3:]
        self._shared = cluster.commands.cluster
        cluster.commands.init(cluster.addresses[:3])
        self.first_file = (self._shared / "cluster.properties").read_text()
        for machine in cluster.machines:
            shutil.copytree(self._shared, self._directory(machine))
            machine.substitute(self._shared, self._directory(machine))
        cluster.controllers, cluster.machines = list(self.old), self.old + cluster.workers

    def steps(self, draw):
        """Those of docs/operations.md. The workers keep the old file."""
        self._command()
        yield
        for machine in draw.sample(self.new, 2):
            self.give_file(machine)
            machine.start()
            self.cluster.controllers.append(machine)
            self.cluster.machines.append(machine)
            yield
        for machine in draw.sample(self.old, 3):
            self.give_file(machine)
            yield

    def give_file(self, machine, text=None):
        path = self._directory(machine) / "cluster.properties"
        path.write_text(text or (self._shared / path.name).read_text())

    def _command(self):
        words = ("cluster", "grow", self._shared, "--controllers")
        line = self.cluster.commands.line(*words, ",".join(self.cluster.addresses[3:]))
        shell(*line, capture_output=True)

    def _directory(self, machine):
        return self._shared.with_name(f"cluster-of-{machine.name}")


def growth_with_kills(setting):
    """A controller is killed after each step."""
    growth, draw = _Growth(setting), random.Random(setting.seed)
    with growth.cluster as cluster:
        cluster.expect_everyone()
        faults = Faults(cluster)
        with Traffic(cluster, setting.seed) as traffic:
            _keep_copies(growth.old)
            for _ in growth.steps(draw):
                time.sleep(draw.uniform(0, 3))
                victim = draw.choice([cluster.leader, *cluster.controllers])
                hold(faults.kill([victim], draw), draw.uniform(0, 1))
                time.sleep(draw.uniform(2, 6))
                cluster.find_leader()
            _lose_the_first_three(growth, traffic, faults, draw)


def growth_with_lost_disks(setting):
    """Two of the first three lose their disks as the five are about to hold their election."""
    growth, draw = _Growth(setting), random.Random(setting.seed)
    with growth.cluster as cluster:
        cluster.expect_everyone()
        faults = Faults(cluster)
        with Traffic(cluster, setting.seed) as traffic:
            _keep_copies(growth.old)
            for _ in itertools.islice(steps := growth.steps(draw), _Growth.STEPS - 1):
                time.sleep(2)
                traffic.expect_progress("while the cluster grows")
            next(steps)
            time.sleep(draw.uniform(0, 3))
            hold(faults.kill(draw.sample(growth.old, 2), draw, draw.choice(DAMAGES[:2])), 0)
            _accept_records(cluster)
            _lose_the_first_three(growth, traffic, faults, draw)


def growth_with_lost_stragglers(setting):
    """The two that are the last to change over lose their disks."""
    growth, draw = _Growth(setting), random.Random(setting.seed)
    with growth.cluster as cluster:
        cluster.expect_everyone()
        faults = Faults(cluster)
        with Traffic(cluster, setting.seed) as traffic:
            _keep_copies(growth.old)
            for _ in itertools.islice(steps := growth.steps(draw), _Growth.STEPS - 1):
                time.sleep(2)
            next(steps)

            def changed():
                return [each for each in growth.old if "as one of 5" in each.log.read_text()]

            first = wait_until(changed, SECONDS_TO_RESUME, 0.002)[0]
            wait_until(lambda: len(changed()) > 1, 1, 0.002)
            hold(faults.kill([each for each in growth.old if each is not first], draw, "empty"), 0)
            _accept_records(cluster)
            _lose_the_first_three(growth, traffic, faults, draw)


def _accept_records(cluster):
    """Until the five have had a leader, the records know only one of their disks."""
    cluster.recorder.claim("progress", cluster.commands.accept_records(), "the records are accepted")


def _lose_the_first_three(growth, traffic, faults, draw):
    cluster = growth.cluster
    traffic.api = cluster.commands.api()
    if not _expect_whole(cluster, traffic, "once it has grown"):
        return
    # Whole machines are restored from before the growth, with the file of three.
    restored = draw.sample(growth.old, 2)
    with faults.kill(restored, draw, "old"):
        traffic.expect_progress("without two of the first three")
        for machine in restored:
            growth.give_file(machine, growth.first_file)
    time.sleep(10)
    traffic.expect_progress("beside two machines from before the growth")
    with faults.kill(restored, draw):
        for machine in restored:
            growth.give_file(machine)
    if _expect_whole(cluster, traffic, "once those have the new file"):
        with faults.power_loss(cluster.machines):
            for machine in draw.sample(growth.old, 2):
                faults.damage(machine, "empty")
        _expect_whole(cluster, traffic, "after a power loss that erased two of the first three")


def upgrade_with_a_controller_down(setting):
    """The earlier release goes on without one of three, so a worker holds the third copy."""
    _upgrade(setting, lost_disks=0)


def upgrade_with_only_a_witness(setting):
    """The other two controllers also lose their disks, which that release promised to survive."""
    _upgrade(setting, lost_disks=2)


def _upgrade(setting, lost_disks):
    cluster = setting.cluster(workers=4, isolated=True, controllers=3)
    current = cluster.commands
    cluster.commands = Commands(setting.earlier, current.cluster)
    for machine in cluster.machines:
        machine.substitute(setting.package / "tessera", setting.earlier / "tessera")
    with cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        jar = cluster.commands.own_jar(setting.directory, "Edition")
        with Traffic(cluster, setting.seed) as traffic:
            _keep_copies(cluster.controllers)
            down, *rest = draw.sample(cluster.controllers, 3)
            with faults.kill([down], draw):
                traffic.expect_progress("with a controller down")
                Editions(cluster.commands, cluster.recorder, cluster.logs, jar).publish()
                with faults.power_loss(rest + cluster.workers):
                    cluster.commands = current
                    for machine in cluster.machines:
                        machine.substitute(setting.earlier / "tessera", setting.package / "tessera")
                    for machine in rest[:lost_disks]:
                        faults.damage(machine, draw.choice(DAMAGES[:2]))
                time.sleep(draw.uniform(0, 10))
            # The first leader is killed, perhaps while it collects the records.
            wait_until(lambda: cluster.find_leader()["controllers"], SECONDS_TO_RESUME)
            hold(faults.kill([cluster.leader], draw), 0)
            if _expect_whole(cluster, traffic, "after the upgrade"):
                hold(faults.kill(draw.sample(cluster.controllers, 2), draw, "empty"), 0)
                _expect_whole(cluster, traffic, "after two more lost disks")
            whole = Editions(current, cluster.recorder, cluster.logs, jar).export()
            cluster.recorder.claim("published-is-saved", whole, "the table is whole")
