"""Draws whole-job times: python3 plot.py RESULTS.csv >PLOT.svg"""
import sys
from pathlib import Path

import report

LABELS = {"spark": "Spark GraphX", "baseline": "Tessera, baseline commit", "main": "Tessera",
          "clean": "on a running cluster, clean", "killed": "a worker killed",
          "silent": "a worker falls silent", "slow": "a worker at quarter speed"}
LEFT, WIDTH, TOP, ROW = 200, 480, 62, 28
LOAD_COLOUR, REST_COLOUR = "#9ecae1", "#2171b5"


def elements(results, cases):
    scale = WIDTH / max(results.median(case) for case in cases)
    yield (f'<text x="12" y="24" font-size="15" font-weight="bold">PageRank, 30 rounds over '
           f'{results.links / 1e6:.0f}M links on 16 cores: median seconds, files to files</text>')
    for x, colour, name in (LEFT, LOAD_COLOUR, "loading"), (LEFT + 90, REST_COLOUR, "all the rest"):
        yield f'<rect x="{x}" y="38" width="12" height="12" fill="{colour}"/><text x="{x + 17}" y="49">{name}</text>'
    for row, case in enumerate(cases):
        y, seconds = TOP + row * ROW, results.median(case)
        yield f'<text x="{LEFT - 8}" y="{y + 15}" text-anchor="end">{LABELS[case]}</text>'
        for length, colour in (seconds, REST_COLOUR), (results.median(case, "load"), LOAD_COLOUR):
            yield f'<rect x="{LEFT}" y="{y}" width="{length * scale:.1f}" height="20" fill="{colour}"/>'
        runs = len(results.values(case))
        yield (f'<text x="{LEFT + seconds * scale + 6:.1f}" y="{y + 15}">{seconds:.3g} s '
               f'({runs} run{"s" * (runs > 1)})</text>')


def main():
    results = report.read(Path(sys.argv[1]))
    cases = [case for case in LABELS if results.values(case)]
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{LEFT + WIDTH + 110}" '
          f'height="{TOP + ROW * len(cases) + 6}" font-family="sans-serif" font-size="13">',
          '<rect width="100%" height="100%" fill="white"/>', *elements(results, cases), "</svg>", sep="\n")


if __name__ == "__main__":
    main()
