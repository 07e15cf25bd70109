"""Turns a results file into tables: python3 report.py RESULTS.csv"""
import csv
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path

from workspace import fields


class NotMeasured(Exception):
    pass


@dataclass(frozen=True)
class Results:
    links: int
    rows: list

    def cases(self):
        return list(dict.fromkeys(row["case"] for row in self.rows))

    def values(self, case, column="seconds"):
        """Of the runs whose answer was right."""
        return [float(row[column]) for row in self.rows
                if row["case"] == case and row["verdict"] == "ok" and row[column]]

    def median(self, case, column="seconds"):
        if not self.values(case, column):
            raise NotMeasured
        return statistics.median(self.values(case, column))


def read(path):
    heading, *lines = path.read_text().splitlines()
    return Results(int(fields(heading)["links"]), list(csv.DictReader(lines)))


def targets(results):
    """Each is a name, how to compute its figure, and "at least" or "at most" with a limit."""
    median = results.median

    def ratio(case, other="main", column="seconds"):
        return lambda: median(case, column) / median(other, column)

    def a_link(column):
        return lambda: median("main", column) * 1e6 / results.links

    def beyond_allowance(case):
        return lambda: median(case) - 1.25 * median("clean")

    return [
        ("Spark's whole job over Tessera's", ratio("spark"), "at least", 25),
        ("Spark's round over Tessera's", ratio("spark", column="round"), "at least", 50),
        ("Spark's round over that of plain updates", ratio("spark", "updates", "round"), "at least", 8),
        ("A round on 16 x 1 over 4 x 4", ratio("16x1", column="round"), "at most", 1.5),
        ("Three hubs over none", ratio("hubs"), "at most", 1.1),
        ("Random ids over rmat", ratio("random-ids"), "at most", 2),
        ("One file over the usual number", ratio("one-file"), "at most", 1.2),
        ("2,000 uneven files over the usual number", ratio("uneven"), "at most", 1.2),
        ("Default checkpoints over none", ratio("default-saves", "no-saves"), "at most", 1.05),
        ("Resident bytes a link, steady", a_link("steady_mb"), "at most", 12),
        ("Resident bytes a link, peak", a_link("peak_mb"), "at most", 32),
        ("Time a link with four times the links", lambda: ratio("large")() / 4, "at most", 1.3),
        ("web over rmat", ratio("web"), "at most", 1),
        ("Bytes sent, web over rmat", ratio("web", column="sent_mb"), "at most", 1),
        ("URLs over numbers", ratio("urls", "web"), "at most", 3),
        ("Shuffled URLs over numbers", ratio("urls-shuffled", "web"), "at most", 6),
        ("A round with URLs over numbers", ratio("urls", "web", "round"), "at most", 1.25),
        ("A round with shuffled URLs over numbers", ratio("urls-shuffled", "web", "round"), "at most", 1.25),
        ("Spark's whole job on URLs over Tessera's", ratio("urls-spark", "urls"), "at least", 25),
        ("A round with 7% of the links on one page, over without", ratio("fan-out", column="round"), "at most", 1.1),
        ("kB allocated a round", lambda: median("garbage", "garbage_kb"), "at most", 0),
        ("Seconds beyond 1.25 T: killed worker", beyond_allowance("killed"), "at most", 3),
        ("Seconds beyond 1.25 T: silent death", beyond_allowance("silent"), "at most", 10),
        ("Seconds beyond 1.25 T: lost controller", beyond_allowance("controller"), "at most", 10),
        ("Seconds beyond 1.25 T: paused worker", beyond_allowance("paused"), "at most", 10),
        ("Seconds beyond 1.25 T: quarter speed", beyond_allowance("slow"), "at most", 10),
    ]


def target_lines(results):
    for name, compute, side, limit in targets(results):
        try:
            figure = compute()
        except NotMeasured:
            continue
        met = figure >= limit if side == "at least" else figure <= limit
        yield [name, f"{figure:.2f}", f"{side} {limit}", "met" if met else "MISSED"]


def case_lines(results):
    for case in results.cases():
        def spread(column):
            values = results.values(case, column)
            middle = f"{statistics.median(values):.3g}" if values else ""
            return middle + (f" ({min(values):.3g} to {max(values):.3g})" if len(set(values)) > 1 else "")

        def worst(column):
            return "".join(f"{value:.3g}" for value in sorted(results.values(case, column))[-1:])

        runs = sum(row["case"] == case for row in results.rows)
        yield [case, f"{len(results.values(case))} of {runs}", spread("seconds"), spread("load"),
               spread("round"), worst("first"), worst("slowest"), spread("sent_mb"), worst("error")]


def table(heading, lines):
    return "\n".join(f"| {' | '.join(line)} |" for line in [heading, ["---"] * len(heading), *lines])


def tables(results):
    cases = table(["Case", "Right", "Whole job, s", "Load, s", "Median round, s", "Slowest first round",
                   "Slowest later round", "MB sent a round", "Worst error"], case_lines(results))
    misses_first = sorted(target_lines(results), key=lambda line: line[-1] == "met")
    return cases + "\n\n" + table(["Figure", "Measured", "Limit", ""], misses_first)


if __name__ == "__main__":
    print(tables(read(Path(sys.argv[1]))))
