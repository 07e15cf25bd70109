"""Graphs are saved, changed and ranked night after night, while processes and disks fail."""

import random
import shutil
import time
from pathlib import Path

from .. import local
from ..disks import OwnDisk, damage_file
from ..episodes import Episodes
from ..faults import Faults, hold
from ..files import Directory
from ..references.nights import Nights, pipeline
from .loading import Loads

BAD_INPUT = 2


def nights_under_load(setting):
    """Beside the usual load and its episodes, in which files of input are damaged too."""
    with setting.cluster(workers=6, isolated=True) as cluster:
        episodes, draw = Episodes(cluster, setting.seed), random.Random(setting.seed)

        def damaged_input():
            for _ in range(8):
                episodes.faults.damage_input(draw.choice(cluster.workers), draw)
                time.sleep(draw.uniform(0, 2))

        steps = [episodes.storm, damaged_input] * 2 + [episodes.children, episodes.blackout]
        steps += [episodes.lost_worker_disks, episodes.leaders_in_turn, episodes.most_workers]
        steps = draw.sample(steps, len(steps))
        local.play(cluster, setting.seed, steps, ("--partitions", 12), nights=True)


def nights_of_urls(setting):
    _aim_at_nights(setting)


def nights_of_numbers(setting):
    _aim_at_nights(setting, str)


def _aim_at_nights(setting, *spell):
    """A fault strikes each job. As an import ends, the disk that holds its graph loses power."""
    store = OwnDisk(setting.directory / "files")
    files = Directory(store.root, synced=True)
    nights = Nights(files, setting.seed, 120_000, *spell)
    with setting.cluster(workers=5, isolated=True) as cluster:
        loads, faults = Loads(cluster, files, setting.seed), Faults(cluster)
        draw, struck = loads.draw, 0

        def is_reading():
            return any(worker.has_open(str(store.root)) for worker in cluster.workers)

        for name, reference in pipeline(nights, files, "nights"):
            cluster.expect_everyone()
            job = cluster.batch_job(files, name, reference)
            job.start("--checkpoint-every", 3, "--partitions", draw.choice([3, 5, 10, 23]))
            job.wait(lambda: "loaded" in job.events.seen or is_reading())
            if draw.random() < 0.4:
                job.wait(lambda: "loaded" in job.events.seen)
            else:
                job.wait(seconds=draw.uniform(0, 0.3))
            struck += job.status() is None
            draw.choice(loads.faults)(job)
            job.wait()
            if reference.code == "import":
                hold(faults.power_loss(cluster.machines, also=store), 0)
            job.end()
        cluster.recorder.claim("check", struck >= 5, f"{struck} faults struck a running job")
    store.discard()


def damaged_graphs(setting):
    """Every kind of file in a saved graph is damaged, cut short, lost, or another graph's."""
    files, draw = setting.files(), random.Random(setting.seed)
    nights = Nights(files, setting.seed, 20_000)
    with setting.cluster(workers=3) as cluster:
        cluster.expect_everyone()
        good, other, bad = (Path(files.location(name)) for name in ("graph-0", "graph-1", "bad"))
        for night in range(2):
            job = cluster.batch_job(files, f"graph-{night}", nights.saved(night, good))
            job.start("--partitions", 4)
            job.finish()
        for pattern in ("rows-*", "names-*", "graph.manifest"):
            for how in ("flip", "cut", "lose", "swap"):
                shutil.rmtree(bad, ignore_errors=True)
                shutil.copytree(good, bad)
                path = max(bad.glob(pattern), key=lambda each: each.stat().st_size)
                if how == "lose":
                    path.unlink()
                elif how == "swap":
                    shutil.copy(max(other.glob(pattern), key=lambda f: f.stat().st_size), path)
                else:
                    with open(path, "r+b", buffering=0) as file:
                        damage_file(file, how, draw)
                output = files.location("ranks")
                result = cluster.commands.run("run", "pagerank", "--input", bad, "--output", output)
                refused = result.returncode == BAD_INPUT and "_SUCCESS" not in files.names("ranks")
                what = f"{how} {path.name}: {result.returncode}, {result.stderr[-200:]}"
                cluster.recorder.claim("damaged-graph-refused", refused, what)
                shutil.rmtree(output, ignore_errors=True)
        job = cluster.batch_job(files, "intact", nights.ranked(0, good))
        job.start()
        job.finish()
