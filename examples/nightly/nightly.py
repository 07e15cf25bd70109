#!/usr/bin/env python3
"""Merges the pages fetched today into the saved graph, and publishes three tables computed from it.

Options that are not listed here say how to read the pages, as they would for any graph job:
for example, --columns url,outlinks.url --skip-if outlinks.nofollow.

A scheduler may repeat this script after any failure: the same date continues the same jobs.
"""

import argparse
import datetime

import tessera


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cluster", required=True, help="a directory with the role submit")
    parser.add_argument("--pages", required=True, help="the pages fetched since the previous night")
    parser.add_argument("--graphs", required=True, help="holds a saved graph for each date")
    parser.add_argument("--date", default=datetime.date.today().isoformat())
    parser.add_argument("--previous", help="the date of the last saved graph; none at first")
    parser.add_argument("--removed", help="the URLs of pages that are gone, one a line")
    parser.add_argument("--port", type=int, default=7071, help="of the frontier")
    arguments, format_options = parser.parse_known_args()
    graph = f"{arguments.graphs}/{arguments.date}"
    previous = arguments.previous and f"{arguments.graphs}/{arguments.previous}"

    with tessera.Cluster(arguments.cluster) as cluster:

        def run(job, *words, **options):
            """Raises if the job fails. The previous night's tables then stay in use."""
            name = f"{job}-{arguments.date}"
            for event in cluster.run(job, *words, name=name, attach=True, **options).events():
                if event["event"] in ("loaded", "note", "recovery", "done"):
                    print(name, event, flush=True)

        # Starts the frontier on the first night, and finds it running on later ones.
        cluster.run("frontier", port=arguments.port, order_by="ranks", name="frontier", attach=True)

        # The only step that parses the crawl.
        run(
            "import",
            *format_options,
            ids="text",
            input=previous or arguments.pages,
            changes=previous and arguments.pages,
            removed=arguments.removed,
            output=graph,
        )
        run("pagerank", input=graph, publish="ranks")
        # A link such as mailto: has no host, and so is a bad record for this step alone.
        run("harmonic", input=graph, by="host", max_bad_records=2**63 - 1, publish="host-centrality")
        run("components", input=graph, publish="components")

        # The new version replaced the old one at once, and the frontier now orders by it.
        ranks = cluster.table("ranks")
        print("published version {version}, with {rows} pages".format(**ranks.info()))
        for url, rank in ranks.top(10):
            print(f"{rank:.6f} {url}")


if __name__ == "__main__":
    main()
