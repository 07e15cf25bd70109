"""The work directory: builds, graphs and right answers, each made once and kept until dropped."""
import os
import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BASELINE_COMMIT = "b1c18ac"


@dataclass(frozen=True)
class Graph:
    name: str
    options: str = "--shape rmat"
    times: int = 1  # its size, in multiples of --links
    same_links_as: "Graph" = None


def fields(text):
    return dict(re.findall(r"(\w+)=(\S+)", text))


def output_of(*command, **options):
    return subprocess.run([str(word) for word in command], check=True, text=True,
                          stdout=subprocess.PIPE, **options).stdout


class Workspace:
    def __init__(self, directory, links, seed, cores, baseline_checkout):
        self.directory = directory.resolve()
        self.links = links
        self.seed = seed
        self.cores = cores
        self.baseline_checkout = baseline_checkout
        self.data = self.directory / f"links-{links}-seed-{seed}"
        self.data.mkdir(parents=True, exist_ok=True)
        self.jdk = Path(output_of(
            "bash", "-c", f'source "{ROOT}/cli/src/dist/lib/find-jdk.sh"; echo "$JAVA_HOME"').strip())
        self.tessera = self._package(ROOT, "tessera")
        self.classes = self.directory / "classes"
        output_of(self.jdk / "bin/javac", "-d", self.classes, *ROOT.glob("bench/pagerank/plain/*.java"))

    def _package(self, checkout, name):
        output_of(checkout.resolve() / "tessera", "package", self.directory / name)
        return self.directory / name / "tessera"

    def baseline(self):
        if (self.directory / "baseline/tessera").exists():
            return self.directory / "baseline/tessera"
        checkout = self.baseline_checkout or self.directory / "baseline-source"
        if not self.baseline_checkout:
            checkout.mkdir(exist_ok=True)
            output_of("bash", "-o", "pipefail", "-c", 'git -C "$0" archive "$1" | tar -x -C "$2"',
                      ROOT, BASELINE_COMMIT, checkout)
        return self._package(checkout, "baseline")

    def updates_jar(self):
        classes, jar = self.directory / "updates", self.directory / "updates.jar"
        output_of(self.jdk / "bin/javac", "-cp", f"{self.tessera.parent}/lib/*", "-d", classes,
                  ROOT / "bench/updates/PlainPageRank.java")
        output_of(self.jdk / "bin/jar", "cf", jar, "-C", classes, ".")
        return jar

    def input(self, graph):
        path = self.data / graph.name
        if not (path / "_SUCCESS").exists():
            options = graph.options.format(seven_percent=self.links * 7 // 100).split()
            output_of(self.tessera, "generate", "graph", "--links", self.links * graph.times,
                      "--seed", self.seed, "--output", path, "--overwrite", *options)
        return path

    def drop(self, graph):
        shutil.rmtree(self.data / graph.name, ignore_errors=True)

    def plain(self, graph, output, threads, rule):
        return [*self._java(), "Plain", self.input(graph), output, self._most_pages(graph), threads, rule]

    def expected(self, graph, rule):
        graph = graph.same_links_as or graph
        path = self.data / f"{graph.name}.{rule}"
        if not (path / "_SUCCESS").exists():
            # Each thread has a sum for every page.
            threads = min(32, os.cpu_count())
            output_of(*self.plain(graph, path, threads, rule))
            (path / "_SUCCESS").touch()
        return path

    def compare(self, graph, rule, found):
        return fields(output_of(*self._java(), "Compare", self.expected(graph, rule), found,
                                self._most_pages(graph)))

    def _java(self):
        return [self.jdk / "bin/java", "-XX:+UseParallelGC", "-XX:+UseTransparentHugePages",
                "-XX:MaxRAMPercentage=60", "-cp", self.classes]

    def _most_pages(self, graph):
        return self.links * graph.times // (10 if graph.times > 1 else 6) + 1_000_000
