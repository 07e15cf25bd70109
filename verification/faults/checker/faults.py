"""The faults. Each is a context: in force inside it, undone and recorded on leaving it."""

import contextlib
import os
import signal
import threading
import time

from .disks import damage_file
from .network import CLIENT
from .record import in_background, now, wait_until

SECONDS_OF_GRACE = 25
SECONDS_TO_EXIT = 5


def hold(fault, seconds):
    with fault:
        time.sleep(seconds)


def both_ways(paths):
    return paths + [(receiver, sender) for sender, receiver in paths]


def paths_between(senders, receivers):
    return [(a.host, b.host) for a in senders for b in receivers if a is not b]


class Faults:
    def __init__(self, cluster):
        self._cluster = cluster
        self.count = 0

    @contextlib.contextmanager
    def kill(self, machines, draw, damage=None):
        """With damage (empty, old, corrupt or rotten), the machines return on such disks."""
        with self._recorded(f"{damage} disk" if damage else "kill", machines, damage=damage):
            for machine in machines:
                machine.process.kill()
            for machine in machines:
                machine.kill()
            yield
            for machine in machines:
                if damage:
                    getattr(machine.disk, f"make_{damage}")(draw)
                    machine.damaged = damage == "corrupt"
                elif draw.random() < 0.5 and not machine.damaged:
                    machine.disk.keep_copy()
                machine.start()

    @contextlib.contextmanager
    def notice(self, workers, erased=False):
        """SIGTERM, in force once they have exited.

        If erased, they return with empty disks, unless the grace ran out. That permits no loss.
        """
        with self._recorded("notice", workers) as fields:
            start = now()
            for worker in workers:
                worker.process.terminate()
            self.expect_exit(workers)
            fields["seconds"] = now() - start
            fields["handed_over"] = erased and fields["seconds"] < SECONDS_OF_GRACE - 1
            yield
            for worker in workers:
                if fields["handed_over"]:
                    worker.disk.make_empty()
                worker.start()

    def expect_exit(self, workers):
        """For workers that have been given notice."""

        def statuses():
            return [worker.process.poll() for worker in workers]

        wait_until(lambda: None not in statuses(), SECONDS_OF_GRACE + SECONDS_TO_EXIT, 0.005)
        # If nobody stays, those that hold the only copies must say so. A store must be within reach.
        everyone = len(workers) == len(self._cluster.workers)
        saved = self._cluster.commands.status().get("saved", []) if everyone else []
        stored = {each["in_store"] for each in saved if each.get("survives_lost_disks") is not None}
        due = {3} if "no_store" in stored else set()
        what = f"{[each.name for each in workers]} exit in their grace: {statuses()} for {stored}"
        self._cluster.recorder.claim("notice", due <= set(statuses()) <= due | {0}, what)
        for worker in workers:
            worker.kill()

    @contextlib.contextmanager
    def power_loss(self, machines, also=None):
        """Peers hear nothing, not even a reset, and unsynced writes are lost, also on that disk."""
        disks = [machine.disk for machine in machines] + ([also] if also else [])
        paths = both_ways(paths_between(machines, self._cluster.machines))
        paths += both_ways([(machine.host, CLIENT) for machine in machines])
        with self._recorded("power loss", machines):
            for machine in machines:
                machine.pause()
            for disk in disks:
                disk.cut_power()
            self._cluster.network.cut(paths)
            for machine in machines:
                # A child that was paused before its exec would otherwise outlive the machine.
                machine.signal_children(signal.SIGKILL)
                machine.kill()
            for disk in disks:
                disk.restore_power()
            yield
            self._cluster.network.mend(paths)
            for machine in machines:
                machine.start()

    @contextlib.contextmanager
    def pause(self, machines):
        with self._recorded("pause", machines):
            for machine in machines:
                machine.pause()
            yield
            for machine in machines:
                machine.wake()

    @contextlib.contextmanager
    def kill_children(self, machine):
        with self._recorded("kill of children", [machine]):
            machine.signal_children(signal.SIGKILL)
            yield

    @contextlib.contextmanager
    def pause_children(self, machine):
        with self._recorded("pause of children", [machine]):
            machine.signal_children(signal.SIGSTOP)
            yield
            machine.signal_children(signal.SIGCONT)

    @contextlib.contextmanager
    def signal_role(self, machine, role, number, draw=None):
        """Kills or pauses the node's children of one role, or with a draw just one of them."""
        pids = machine.children_as(role)
        pids = [draw.choice(pids)] if draw and pids else pids

        def send(number):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

        verb = "kill" if number == signal.SIGKILL else "pause"
        with self._recorded(f"{verb} of {role if pids else 'no child'}", [machine]):
            send(number)
            yield
            send(signal.SIGCONT)

    @contextlib.contextmanager
    def pause_node_alone(self, machine):
        with self._recorded("pause without children", [machine]):
            machine.process.send_signal(signal.SIGSTOP)
            yield
            machine.process.send_signal(signal.SIGCONT)

    def damage_input(self, machine, draw):
        """Flips bits in, zeroes a page of or cuts short each file of input that is in use there.

        Returns how many it damaged.
        """
        how, damaged = draw.choice(["flip", "flip", "zero", "cut"]), 0
        for path in machine.temporary_files():
            with contextlib.suppress(OSError), open(path, "r+b", buffering=0) as file:
                damaged += damage_file(file, how, draw)
        with self._recorded(f"damage of {'input files' if damaged else 'no input file'}", [machine]):
            return damaged

    @contextlib.contextmanager
    def failing_executors(self, machine, number):
        """Every executor there gets this signal as soon as it starts, and those that run, now."""

        def send():
            for pid in machine.children_as("executor"):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

        def finish():
            machine.signal_children(signal.SIGCONT)

        name = f"{signal.Signals(number).name} for every executor"
        with self._alternate(name, [machine], send, 0.05, lambda: None, 0, finish):
            yield

    def damage(self, machine, damage, draw=None):
        """For a machine that another fault has brought down."""
        getattr(machine.disk, f"make_{damage}")(draw)
        self._cluster.recorder.add("damage", machines=[machine.name], damage=damage)

    def slow(self, machine, seconds=0.3):
        return self._alternate("slow", [machine], machine.pause, seconds, machine.wake, seconds / 6)

    @contextlib.contextmanager
    def cut(self, name, machines, paths):
        with self._recorded(name, machines, paths=paths):
            self._cluster.network.cut(paths)
            yield
            self._cluster.network.mend(paths)

    @contextlib.contextmanager
    def slow_link(self, machine, rate="5mbit"):
        with self._recorded("slow link", [machine]):
            self._cluster.network.throttle(machine.host, rate)
            yield
            self._cluster.network.throttle(machine.host, None)

    def resets(self, machine, peers):
        """Its connections to those peers are reset, again and again."""

        def reset():
            for peer in peers:
                self._cluster.network.reset(machine.host, peer.host)

        return self._alternate("resets", [machine, *peers], reset, 0.7, lambda: None, 0)

    def flap(self, machines, paths, down_seconds, up_seconds):
        network = self._cluster.network
        cut, mend = lambda: network.cut(paths), lambda: network.mend(paths)
        return self._alternate("flapping cut", machines, cut, down_seconds, mend, up_seconds)

    def full_disk(self, machine):
        # Filled again and again, since the process frees space as it removes old checkpoints.
        return self._alternate(
            "full disk", [machine], machine.disk.fill, 0.05, lambda: None, 0, machine.disk.free
        )

    @contextlib.contextmanager
    def nearly_full_disk(self, machine, free_bytes):
        with self._recorded("nearly full disk", [machine]):
            machine.disk.fill_until(free_bytes)
            yield
            machine.disk.free()

    def slow_disk(self, machine):
        """It takes writes for a twentieth of a second in each half second."""
        disk = machine.disk
        return self._alternate("slow disk", [machine], disk.freeze, 0.45, disk.thaw, 0.05)

    @contextlib.contextmanager
    def hung_disk(self, machine):
        with self._recorded("hung disk", [machine]):
            machine.disk.freeze()
            try:
                yield
            finally:
                machine.disk.thaw()

    @contextlib.contextmanager
    def dead_disk(self, machine):
        """It gives I/O errors while its node runs on, and is then replaced by an empty one."""
        with self._recorded("dead disk", [machine], damage="empty"):
            machine.disk.cut_power()
            yield
            machine.kill()
            machine.disk.restore_power()
            machine.disk.make_empty()
            machine.start()

    @contextlib.contextmanager
    def missing_mount(self, machine, directory):
        """The node restarts, and finds that directory empty."""
        script = 'mount -t tmpfs tmpfs "$0" && exec "$@"'
        with self._recorded("missing mount", [machine]):
            machine.kill()
            machine.start("unshare", "--mount", "sh", "-c", script, directory)
            yield
            machine.kill()
            machine.start()

    @contextlib.contextmanager
    def _alternate(self, name, machines, begin, seconds, end, gap_seconds, finish=lambda: None):
        over = threading.Event()

        def repeat():
            while not over.is_set():
                begin()
                time.sleep(seconds)
                end()
                over.wait(gap_seconds)

        with self._recorded(name, machines):
            thread = in_background(self._cluster.recorder, repeat)
            yield
            over.set()
            thread.join()
            finish()

    @contextlib.contextmanager
    def _recorded(self, name, machines, **fields):
        start = now()
        self.count += 1
        yield fields
        names = [machine.name for machine in machines]
        led = self._cluster.leader in machines
        self._cluster.recorder.add("fault", start, fault=name, machines=names, leader=led, **fields)
