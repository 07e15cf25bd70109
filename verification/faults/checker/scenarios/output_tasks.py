"""Parts of an output are lent and written twice, and the owner or the borrower fails meanwhile."""

from collections import defaultdict

from ..references.lending import Lending
from ..strikes import KINDS, Strikes

PARTITIONS = 15
STALLS = ("begin", "end", "late")
CALM_JOBS = 2


def parts_written_twice(setting):
    files, claim = setting.files(), setting.recorder.claim
    with setting.cluster(workers=5, isolated=True, controllers=3) as cluster:
        jar = cluster.commands.own_jar(setting.directory, "Lending")
        references = [Lending(files, jar, setting.seed, ids) for ids in ("text", "dense")]
        strikes, aimed, both_ended = Strikes(cluster, setting.seed), 0, 0
        draw = strikes.draw
        for number in range(CALM_JOBS + len(KINDS)):
            reference = references[number % 2]
            (runs := setting.directory / f"runs-{number}").mkdir()
            for partition, awaited in zip(draw.sample(range(PARTITIONS), len(STALLS)), STALLS):
                (runs / f"{partition}.stalls").write_text(awaited)
            job = cluster.batch_job(files, f"lending-{number}", reference)
            if draw.random() < 0.3:
                job.leave_old_output()
            options = "--partitions", PARTITIONS, "--checkpoint-every", draw.choice([1, 100])
            job.start("--runs", runs, "--output-format", ("parquet", "text")[number // 2 % 2], *options)
            if number >= CALM_JOBS and job.wait(lambda: _rivals(runs, "begin")):
                job.wait(seconds=draw.uniform(0, 0.5))
                name = draw.choice(sorted(draw.choice(_rivals(runs, "begin"))))
                strikes.at(next(each for each in cluster.workers if each.name == name))
                aimed += 1
            job.finish()
            cluster.expect_everyone()
            job.inspect("once every worker is back")
            notes = {each["message"] for each in job.events.of("note") if each["message"].startswith("wrote")}
            claim("one-run-counts", notes == {reference.note}, f"{job.name} {reference.note}: {notes}")
            if number < CALM_JOBS:
                claim("one-run-counts", _rivals(runs, "begin"), f"{job.name} runs an overdue part a second time")
            both_ended += len(_rivals(runs, "end"))
        claim("check", aimed >= len(KINDS) // 2, f"{aimed} faults struck a part that ran twice")
        claim("check", both_ended, f"two workers wrote all of {both_ended} parts")


def _rivals(runs, step):
    """For each partition whose runs have reached that step on several workers, those workers."""
    workers = defaultdict(set)
    for path in runs.glob(f"*.{step}"):
        partition, worker, *_ = path.name.split(".")
        workers[int(partition)].add(worker)
    return [names for _, names in sorted(workers.items()) if len(names) > 1]
