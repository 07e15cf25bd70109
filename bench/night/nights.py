"""What bench/night/run times. The cluster and the jar are in the current directory."""

import contextlib
import functools
import io
import runpy
import sys
import time
from pathlib import Path
from typing import Any, Callable

import pandas

import tessera

crawl, *kinds = sys.argv[1:]
cluster = tessera.Cluster("cluster")
SETS = ["trusted", *(f"topic{number}" for number in range(7))]


def seconds_of(action: Callable[[], Any]) -> float:
    began = time.monotonic()
    action()
    return time.monotonic() - began


def night() -> None:
    sys.argv = ["", "cluster", crawl, "src,dst", "seeds.csv"]
    with contextlib.redirect_stdout(io.StringIO()):
        runpy.run_path(str(Path(__file__).parents[2] / "examples/night/night.py"))


def without_kept_graphs() -> None:
    """Each signal is a table of its own. The links are read again, since a saved graph has no hosts to filter by."""
    links: dict[str, Any] = dict(input=crawl, ids="text", columns="src,dst")
    cluster.run("import", output="graph", **links).wait()
    cluster.run("pagerank", input="graph", output="pr", output_format="parquet", publish="pr").wait()
    for name in SETS:
        seeds[seeds["set"] == name]["id"].to_csv(name, index=False, header=False)
        output: dict[str, Any] = dict(output="trust", output_format="parquet") if name == "trusted" else {}
        cluster.run("pagerank", input="graph", seeds=name, publish=name, **output).wait()
        cluster.table(name).drop()  # To spare the disk.
    cluster.run("Score", jar="jobs.jar", input="graph", ranks="pr", trust="trust", output="score", output_format="parquet", publish="signals").wait()
    cluster.run("pagerank", input="graph", by="host", publish="host-ranks").wait()
    cluster.run("Backlinks", jar="jobs.jar", scores="score", publish="backlinks", **links).wait()


def parts() -> None:
    web = cluster.graph("web")
    ranking = functools.partial(web.iterate, state={"r": "1 / vertex_count"}, send="r / out_degree", rounds=30)
    cases: dict[str, Callable[[], Any]] = {
        "pagerank": lambda: web.pagerank(into="r"),
        "iterate": lambda: ranking(update={"r": "0.85 * received + (1 - 0.85 * sum(received)) / vertex_count"}),
        "iterate, summing the sinks": lambda: ranking(update={"r": "0.85 * received + (0.15 + 0.85 * sum(r * (out_degree == 0))) / vertex_count"}),
        "one set": lambda: web.pagerank(seeds=seeds[seeds["set"] == "trusted"][["id", "weight"]], into="r"),
        "eight sets": lambda: web.pagerank(seeds=seeds, into="from"),
        "assign": lambda: web.assign(r="1 - from_trusted / pr"),
        "top": lambda: web.top("pr", 100),
        "read_parquet": lambda: pandas.read_parquet("ranks"),
        "to_pandas": cluster.table("ranks").to_pandas,
    }
    web.export("pr", output="ranks", output_format="parquet", publish="ranks")
    times = [[seconds_of(case) for case in cases.values()] for _ in range(3)]
    for name, runs in zip(cases, zip(*times)):
        print(f"{name}: {', '.join(f'{each:.2f}' for each in runs)} s")


# All weigh the same, since release 0.1.0 has no weights.
pages = pandas.read_parquet(min(Path(crawl).glob("part-*")), columns=["src"])["src"].sample(1000 * len(SETS), random_state=1)
seeds = pandas.DataFrame({"set": SETS * 1000, "id": pages, "weight": 1.0})
seeds.to_csv("seeds.csv", index=False)
for kind in kinds:
    if kind == "parts":
        parts()
        continue
    seconds = seconds_of({"night": night, "without-kept-graphs": without_kept_graphs}[kind])
    print(", ".join(f"{job['name'].rpartition('-')[0]} {cluster.job(job['name']).summary()['seconds']:.1f}" for job in cluster.jobs()))
    sample = list(pages[:1000])
    sources = [row.split() if isinstance(row, str) else row or [] for row in cluster.table("backlinks").get_all(sample[:8])]
    scores = [cluster.table("signals").get(page)[-2] for page in sample]
    print(f"{kind}: {seconds:.1f} s. Some scores add up to {sum(scores):.9e}, and some backlinks have {len(str(sources))} characters")
    for table in ("signals", "backlinks"):
        cluster.table(table).drop()
