#!/usr/bin/env python3
"""Ranks the pages crawled so far, so that crawlers fetch the highest-ranked URLs first.

A scheduler may repeat this script after any failure: the same date continues the same job.
"""

import argparse
import datetime

import tessera


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, help="a directory with the role submit")
    parser.add_argument("--links", required=True, help="files of 'source-URL target-URL' lines")
    parser.add_argument("--date", default=datetime.date.today().isoformat())
    parser.add_argument("--port", type=int, default=7071, help="of the frontier")
    arguments = parser.parse_args()

    with tessera.Cluster(arguments.cluster) as cluster:
        # Starts the frontier on the first night, and finds it running on later ones.
        cluster.run("frontier", port=arguments.port, order_by="ranks", name="frontier", attach=True)

        job = cluster.run(
            "pagerank",
            input=arguments.links,
            ids="text",
            tolerance=1e-6,
            publish="ranks",
            name=f"rank-{arguments.date}",
            attach=True,
        )
        # Raises if the job fails. The previous night's ranks then stay in use.
        for event in job.events():
            if event["event"] in ("loaded", "recovery", "done"):
                print(event, flush=True)

        # The new version replaced the old one at once, and the frontier now orders by it.
        ranks = cluster.table("ranks")
        print("published version {version}, with {rows} pages".format(**ranks.info()))
        for url, rank in ranks.top(10):
            print(f"{rank:.6f} {url}")


if __name__ == "__main__":
    main()
