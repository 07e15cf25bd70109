"""One cluster on this machine, under load and faults."""

import ctypes
import stat
from concurrent.futures import ThreadPoolExecutor

from . import ports
from .cluster import Cluster
from .commands import make_frontier_credentials
from .episodes import Episodes
from .files import Directory
from .load import Load

SECONDS_TO_START = 180
SECONDS_TO_RESUME = 60


def run(package, directory, recorder, seed, faults, isolated, short):
    with Cluster(package, directory, recorder, 4 if short else 6, isolated) as cluster:
        episodes = Episodes(cluster, seed)
        steps = episodes.play_short() if short else _until(episodes, faults)
        play(cluster, seed, steps, ("--partitions", 12), shared=not short)


def play(cluster, seed, steps, job_options, others=False, shared=False, nights=False):
    """Starts the load, and waits for everything to recover after each step."""
    cluster.recorder.add("settings", seed=seed, clock_step_seconds=0)
    files = Directory(cluster.directory / "files")
    on_disks = "--checkpoints" not in job_options
    tolerance = cluster.tolerance if on_disks else None
    load = Load(cluster.commands, cluster.recorder, files, cluster.logs, seed, tolerance)
    try:
        _start(cluster, load, cluster.directory, job_options, others, shared)
        if nights:
            load.start_nights()
        _try_ports(cluster, cluster.directory)
        for step in steps:
            step()
            if not _recovers(cluster, load):
                break
            if on_disks:
                load.expect_all_copies(SECONDS_TO_RESUME)
        load.let_others_move()
        load.finish()
    finally:
        load.abandon()


def _until(episodes, faults):
    while episodes.faults.count < faults:
        yield episodes.play_next


def _start(cluster, load, directory, job_options, others, shared):
    cluster.expect_everyone()
    # Without TLS the frontier listens on loopback, where one controller at a time has the port.
    credentials = None
    if cluster.network:
        make_frontier_credentials(credentials := directory / "frontier")
    hosts = sorted({machine.host for machine in cluster.controllers})
    load.start(hosts, cluster.frontier_port, credentials, job_options, others, shared)
    cluster.recorder.expect_progress(SECONDS_TO_START, "before any fault")
    for machine in cluster.machines:
        machine.pause()
        machine.keep_copy()
        machine.wake()


def _recovers(cluster, load):
    everyone = cluster.expect_everyone()
    load.expect_others_to_move(SECONDS_TO_RESUME)
    return cluster.recorder.expect_progress(SECONDS_TO_RESUME, "after the faults") and everyone


def _try_ports(cluster, directory):
    cluster.commands.init(["127.0.0.1:7400"], directory / "foreign")
    own = cluster.commands.cluster / "credentials"
    private = not any(stat.S_IMODE(path.stat().st_mode) & 0o077 for path in own.iterdir())
    cluster.recorder.claim("credentials", private, "only their owner can read the credentials")

    def probe(machine):
        pid = machine.process.pid
        enter = (lambda: _enter_network_of(pid)) if cluster.network else None
        foreign = directory / "foreign" / "credentials"
        plain = [] if cluster.network else [cluster.frontier_port]
        how = (own, foreign, cluster.dashboard_ports, plain, enter)
        return ports.probe_machine(machine, *how)

    with ThreadPoolExecutor(24) as pool:
        for results in pool.map(probe, cluster.machines):
            ports.record(cluster.recorder, results)


def _enter_network_of(pid):
    """Moves this thread there, so that it reaches ports on that machine's loopback too."""
    with open(f"/proc/{pid}/ns/net") as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), 0):
            raise OSError("cannot enter the network namespace")
