"""Runs small jobs, and compares the ids in their outputs with the right ones."""

from lib.frames.rig import ROOT, finish, start_cluster
import tessera

cluster = start_cluster()
wrong = []


def expect(label, right, job="pagerank", **options):
    output = ROOT / "output"
    try:
        cluster.run(job, output=output, output_format="tsv", overwrite=True, **options).summary()
    except (tessera.JobFailed, tessera.BadRequest) as error:
        wrong.append(f"{label} is refused: {error};")
        return
    found = sorted(line.split("\t")[0] for part in output.glob("part-*") for line in part.read_text().splitlines())
    if found != sorted(map(str, right)):
        wrong.append(f"{label} gives {found[:6]};")


def end():
    finish(1 if wrong else 0, " ".join(wrong) or "all were read rightly")
