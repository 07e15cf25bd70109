"""The whole load again, with more kinds of job, on clusters that are set up otherwise."""

import random
import subprocess
import time
from functools import partial

from .. import local, servers
from ..commands import shell
from ..episodes import SECONDS_TO_ROUTE_AROUND, Episodes
from ..faults import both_ways, hold, paths_between
from ..network import CLIENT
from ..record import now

# Enough for a grid of two hops, and for a tree of several levels.
MANY_WORKERS = 130


def five_controllers(setting):
    with setting.cluster(workers=5, isolated=True, controllers=5) as cluster:
        episodes, draw = Episodes(cluster, setting.seed), random.Random(setting.seed)
        faults = episodes.faults

        def isolation(machines):
            return faults.cut(
                "isolation", machines, both_ways(paths_between(machines, cluster.machines))
            )

        def two_lost(fault):
            follower = draw.choice(cluster.followers())
            with fault([cluster.leader, follower]):
                time.sleep(1)
                cluster.recorder.expect_progress(SECONDS_TO_ROUTE_AROUND, "with two of five lost")

        losses = [faults.pause, faults.power_loss, isolation]
        losses += [partial(faults.kill, draw=draw, damage=each) for each in ("empty", "old")]
        steps = [partial(two_lost, fault) for fault in losses]
        steps += [episodes.storm, episodes.split, episodes.leaders_in_turn, episodes.blackout]
        steps += [episodes.lost_controller_disk, episodes.lost_worker_disks]
        local.play(cluster, setting.seed, draw.sample(steps, len(steps)), (), others=True)


def three_controllers(setting):
    with setting.cluster(workers=5, isolated=True, controllers=3) as cluster:
        episodes, draw = Episodes(cluster, setting.seed), random.Random(setting.seed)
        steps = [episodes.storm, episodes.outlasted, episodes.lost_controller_disk] * 2
        steps += [episodes.split, episodes.leaders_in_turn, episodes.blackout]
        steps += [episodes.lagging_majority, episodes.lost_worker_disks, episodes.harmless_pause]
        local.play(cluster, setting.seed, draw.sample(steps, len(steps)), (), shared=True)


def outside_record_and_checkpoints(setting):
    """With --zookeeper and --checkpoints, none of the cluster's own disks matters."""
    cluster = setting.cluster(workers=5, isolated=True, controllers=3)
    with servers.zookeeper(cluster.commands, setting.directory / "zookeeper", CLIENT) as zookeeper:
        options = ("--zookeeper", f"{CLIENT}:{zookeeper.port}")
        cluster.commands.init(cluster.addresses, options=options)
        _expect_plain_text_refused(cluster)
        settings = cluster.commands.cluster / "zookeeper.properties"
        settings.write_text("zookeeper.client.secure=false\n")
        with cluster:
            episodes, draw = Episodes(cluster, setting.seed), random.Random(setting.seed)

            def all_disks_lost(machines):
                hold(episodes.faults.kill(machines, draw, "empty"), 1)

            steps = [episodes.storm, episodes.outlasted] * 2
            steps += [episodes.leaders_in_turn, episodes.harmless_pause, episodes.blackout]
            steps += [partial(all_disks_lost, each) for each in (cluster.workers, cluster.machines)]
            steps += [zookeeper.restart]
            options = ("--checkpoints", setting.directory / "saved")
            local.play(cluster, setting.seed, draw.sample(steps, len(steps)), options, others=True)


def _expect_plain_text_refused(cluster):
    controller = cluster.controllers[0]
    controller.start()
    try:
        refused = controller.process.wait(60) and "TLS" in controller.last_words()
    except subprocess.TimeoutExpired:
        refused = False
    controller.kill()
    cluster.recorder.claim("mutual-tls", refused, "a distant ZooKeeper without TLS is refused")


def many_workers(setting):
    """Any worker may be a relay or an inner node of a tree, so faults take a tenth at a time."""
    cluster = setting.cluster(workers=MANY_WORKERS, isolated=True)
    cluster.environment["TESSERA_HEAP"] = "192m"
    with cluster:
        episodes, draw = Episodes(cluster, setting.seed), random.Random(setting.seed)
        faults = episodes.faults

        def outlasted(fault):
            with fault(draw.sample(cluster.workers, 2)):
                time.sleep(1)
                cluster.recorder.expect_progress(SECONDS_TO_ROUTE_AROUND, "with two workers lost")

        def lost_heartbeat_relay(fault):
            # Lets the last episode's recoveries be reported first.
            time.sleep(2)
            start, lost = now(), draw.choice(_workers_near_the_leader(cluster))
            hold(fault([lost]), 8)
            when = f"loss of {lost.name}, which the leader talks to"
            cluster.recorder.add("expect_no_eviction", start, when=when, but=[lost.name])

        def a_tenth(fault):
            hold(fault(draw.sample(cluster.workers, MANY_WORKERS // 10)), draw.uniform(3.5, 6))

        def cut_from_the_controllers(machines):
            paths = both_ways(paths_between(machines, cluster.controllers))
            return faults.cut("cut from the controllers", machines, paths)

        def cut_from_some(machines):
            paths = paths_between(machines, draw.sample(cluster.workers, MANY_WORKERS // 10))
            return faults.cut("one-way paths", machines, paths)

        kill = partial(faults.kill, draw=draw)
        steps = [partial(outlasted, each) for each in (kill, faults.pause, faults.power_loss)]
        steps += [
            partial(a_tenth, each)
            for each in (kill, faults.pause, cut_from_the_controllers, cut_from_some)
        ]
        steps += [episodes.storm, episodes.lost_worker_disks, episodes.harmless_pause] * 2
        steps += [episodes.leaders_in_turn, episodes.lost_controller_disk]
        steps += [partial(lost_heartbeat_relay, each) for each in (kill, faults.pause)]
        steps = draw.sample(steps, len(steps))
        local.play(cluster, setting.seed, steps, ("--partitions", 2 * MANY_WORKERS), others=True)


def _workers_near_the_leader(cluster):
    line = [*cluster.network.enter(cluster.leader.host), "ss", "-Htn", "state", "established"]
    sockets = shell(*line, capture_output=True, text=True).stdout.replace("]", "")
    return [worker for worker in cluster.workers if f"{worker.host}:" in sockets]
