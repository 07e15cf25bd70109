"""A second cluster starts from the first one's store. Clients use both, and one history is judged."""

import contextlib
import math
import random
import shutil
import threading
import time

from ..batch import BatchJob
from ..cluster import Cluster
from ..commands import Commands, frontier_options, make_frontier_credentials, shell
from ..disks import OwnDisk
from ..faults import Faults, hold
from ..hoard import Hoard
from ..publishing import Editions
from ..record import in_background, now, wait_until
from ..references.ledger import Ledger
from ..references.pagerank import PageRank
from ..traffic import Traffic

# A successor begins 32 s after the fence, and so do controllers without records.
SECONDS_TO_BEGIN = 32 + 90
SECONDS_SIDE_BY_SIDE = 8


def successor_after_a_power_loss(setting):
    """The store loses power too, the moment that a table is published. Later every controller is erased."""
    with _succession(setting) as both:
        both.editions.publish()
        with Faults(both.old).power_loss(both.old.machines, also=both.store):
            both.take_over()
        both.expect_fenced()
        hold(Faults(both.new).kill(both.new.controllers, both.draw, "empty"), 0)
        setting.recorder.expect_progress(SECONDS_TO_BEGIN, "after every controller was erased")


def successor_of_a_cut_off_cluster(setting):
    """The old cluster loses the store's mount, and so cannot learn of the fence. Its leader restarts meanwhile."""
    with _succession(setting, own_mounts=True) as both:
        cut = ("mount", "-t", "tmpfs", "tmpfs", both.store.root)
        both.on_old_machines(*cut)
        setting.recorder.add("fault", fault="cut from the store", machines=[], leader=True)
        both.take_over()
        both.old.leader.kill()
        both.old.leader.start("unshare", "--mount", "sh", "-c", '"$0" "$1" "$2" "$3" "$4" && shift 4 && exec "$@"', *cut)
        both.go_on("after the old leader restarted")
        both.on_old_machines("mkdir", both.store.state)
        both.go_on("once the old cluster has an empty directory in place of its store")
        both.on_old_machines("umount", "--lazy", both.store.root)
        both.expect_fenced()


def successor_of_a_paused_cluster(setting):
    """The old cluster wakes with its clients' requests in hand, once the new one has confirmed more."""
    with _succession(setting) as both:
        with Faults(both.old).pause(both.old.machines):
            both.take_over()
        both.expect_fenced()


def successor_of_a_running_cluster(setting):
    with _succession(setting) as both:
        both.take_over()
        both.expect_fenced()


class EitherApi:
    """Sends each request to any of some clusters."""

    def __init__(self, *apis):
        self.apis = list(apis)

    def call(self, *request, **options):
        return random.choice(self.apis).call(*request, **options)


class Succession:
    def __init__(self, setting, stack, own_mounts):
        self.draw, self._setting, self._stack = random.Random(setting.seed), setting, stack
        self.store = OwnDisk(setting.directory / "store")
        stack.callback(self.store.discard)
        self.old = self._cluster("old", workers=4)
        self.new = self._cluster("new", workers=3, network=self.old.network)
        self.old.commands.init(self.old.addresses, options=("--store", self.store.state))
        for machine in self.old.machines * own_mounts:
            machine.get_own_mounts()
        # Commands go to whichever cluster this link names.
        self._link = setting.directory / "current"
        self._link.symlink_to(self.old.commands.cluster)
        self._commands = Commands(setting.package, self._link)
        self._api = EitherApi(self.old.commands.api())
        jar = self._commands.own_jar(setting.directory, "Edition")
        self.editions = Editions(self._commands, setting.recorder, self.old.logs, jar)

    def start_load(self):
        setting, old, stack, files = self._setting, self.old, self._stack, self._setting.files()
        stack.enter_context(old).expect_everyone()
        self._ranks = PageRank(setting.seed, pages=2000, links=10_000, iterations=10)
        self._ranks.write_input(files, "links")
        kept = old.commands.run("run", "import", *self._ranks.options[2:], "--keep", "web")
        setting.recorder.claim("check", not kept.returncode, f"a graph is kept: {kept.stderr}")
        self._ranks.options[2:] = ["--graph", "web"]
        shutil.rmtree(files.location("links"))

        make_frontier_credentials(credentials := setting.directory / "frontier")
        old.commands.run("run", "frontier", "--detach", "--partitions", 4, "--port", old.frontier_port, *frontier_options(credentials))
        addresses = [f"{each.host}:{old.frontier_port}" for each in old.controllers + self.new.controllers]
        self._hoard = Hoard(old.commands, setting.recorder, old.logs, addresses, credentials, setting.seed)
        stack.callback(self._hoard.close)
        self._hoard.gateways = range(3)
        self._hoard.discover(1000)
        self.editions.publish()
        # The successor has to outlast the load, though it starts later.
        stack.callback(self.new.__exit__)
        stack.enter_context(traffic := Traffic(old, setting.seed)).api = self._api
        stack.enter_context(self._reading())
        self._busy = stack.enter_context(contextlib.ExitStack())
        self._busy.enter_context(self._hoard.busy(self._hoard.list))
        self._ledger = self._job("ledger", Ledger(150, 12, 100, 5000))
        self._ledger.start("--checkpoint-every", 3)
        self._ledger.wait(lambda: self._ledger.events.saved_round >= 9)
        traffic.expect_progress("before the succession")

    def take_over(self):
        new, recorder = self.new, self._setting.recorder
        self._hoard.served_since = math.inf
        new.commands.init(new.addresses, options=("--store", self.store.state, "--from-store"))
        new.__enter__()
        self._api.apis.append(new.commands.api())
        self._link.unlink()
        self._link.symlink_to(new.commands.cluster)
        listed = wait_until(lambda: new.commands.job("counters").get("state") == "running", SECONDS_TO_BEGIN, 1)
        recorder.claim("from-store", listed, "the successor's jobs go on by themselves")
        self._hoard.gateways, self._hoard.served_since = range(6), now()
        self._ledger.attach_again()
        self.go_on("in the successor")

    def go_on(self, when):
        self.editions.publish()
        self._setting.recorder.expect_progress(SECONDS_TO_BEGIN, when)
        time.sleep(SECONDS_SIDE_BY_SIDE)

    def on_old_machines(self, *words):
        for machine in self.old.machines:
            shell("nsenter", f"--mount=/proc/{machine.process.pid}/ns/mnt", *words)

    def expect_fenced(self):
        """The old cluster runs and sees the store. It must say why it refuses, and leave the store alone."""
        self.go_on("beside the old cluster")
        said = []

        def refuses():
            result = self.old.commands.run("table", "get", "counters", "counts", 0, "--timeout", 5)
            said.append(result.stdout + result.stderr)
            return result.returncode and "another cluster" in said[-1]

        self._setting.recorder.claim("fenced", wait_until(refuses, 60, 1), f"the old cluster says why it refuses: {said[-1:]}")
        for machine in self.old.machines:
            machine.kill()
        del self._api.apis[0]
        self._hoard.gateways = range(3, 6)

    def finish(self):
        """Whatever the old cluster has deleted in the store shows once every worker is erased."""
        self._ledger.finish()
        hold(Faults(self.new).kill(self.new.workers, self.draw, "empty"), 0)
        self._setting.recorder.expect_progress(SECONDS_TO_BEGIN, "after every worker was erased")
        self._busy.close()
        self._hoard.list()
        (ranks := self._job("ranks", self._ranks)).start()
        ranks.finish()
        wait_until(self.editions.export, 60, 1)

    @contextlib.contextmanager
    def _reading(self):
        over, draw = threading.Event(), random.Random(self._setting.seed)

        def read():
            while not over.wait(0.2):
                self.editions.read_by_http(self._api, draw)

        threads = [in_background(self._setting.recorder, read) for _ in range(3)]
        try:
            yield
        finally:
            over.set()
        for thread in threads:
            thread.join()

    def _job(self, name, reference):
        return BatchJob(self._commands, self._setting.recorder, self._setting.files(), self.old.logs, name, reference)

    def _cluster(self, name, **options):
        setting = self._setting
        (directory := setting.directory / name).mkdir()
        return Cluster(setting.package, directory, setting.recorder, isolated=True, controllers=3, **options)


@contextlib.contextmanager
def _succession(setting, own_mounts=False):
    with contextlib.ExitStack() as stack:
        both = Succession(setting, stack, own_mounts)
        both.start_load()
        yield both
        both.finish()
