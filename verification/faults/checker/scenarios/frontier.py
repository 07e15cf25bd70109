"""The frontier gives answers that do not fit in a round together, while workers die."""

import json
import random
from itertools import combinations

from ..commands import CLIENTS, frontier_options, make_frontier_credentials
from ..faults import Faults
from ..record import by_field, in_background, now, wait_until

# A URL of 250 KiB is larger than a partition's share of an answer, and one from each is 31 MiB.
PARTITIONS = 128
URLS = 256
TERM_SECONDS = 2
SECONDS_TO_COME = 120
LARGE_BYTES = 8 << 20


def large_answers(setting):
    cluster = setting.cluster(workers=4)
    cluster.environment["TESSERA_HEAP"] = "1g"
    with cluster:
        cluster.expect_everyone()
        recorder, draw, faults = cluster.recorder, random.Random(setting.seed), Faults(cluster)
        client, answers = _start_client(cluster), []

        def copy():
            for line in client.stdout:
                answers.append(answer := json.loads(line))
                recorder.append(answer)

        def expect_every_url(when):
            since = now()

            def missing():
                came = {url for each in answers if each["start"] > since for url in each["urls"]}
                return URLS - len(came)

            wait_until(lambda: not missing(), SECONDS_TO_COME)
            recorder.claim("large-answers", not missing(), f"{when}, {missing()} URLs never come")

        def await_large_answer():
            seen = len(answers)
            wait_until(lambda: any(a["bytes"] > LARGE_BYTES for a in answers[seen:]), 20, 0.005)

        copying = in_background(recorder, copy)
        try:
            recorder.claim("progress", wait_until(lambda: answers, 180), "the URLs are stored")
            expect_every_url("before any fault")
            for worker in draw.sample(cluster.workers, 2):
                await_large_answer()
                with faults.kill([worker], draw):
                    expect_every_url(f"while {worker.name} is dead")
                cluster.expect_everyone()
            state = cluster.commands.job("frontier").get("state")
            recorder.claim("large-answers", state in ("running", "recovering"), f"it is {state}")
            recorder.claim("check", client.poll() is None, "the client ran to the end")
        finally:
            client.stdin.close()
        copying.join()
        _judge(recorder, answers)


def _start_client(cluster):
    make_frontier_credentials(credentials := cluster.directory / "frontier")
    options = "--port", cluster.frontier_port, "--partitions", PARTITIONS
    cluster.commands.run("run", "frontier", "--detach", *options, *frontier_options(credentials))
    arguments = f"127.0.0.1:{cluster.frontier_port}", credentials, URLS, TERM_SECONDS
    return cluster.commands.start_client(CLIENTS / "Hauling.java", cluster.logs, *arguments)


def _judge(recorder, answers):
    largest = max((answer["bytes"] for answer in answers), default=0)
    recorder.claim("check", largest > LARGE_BYTES, f"the largest answer has {largest} bytes")
    # The document says about 12 MiB, and up to 12 MiB more.
    recorder.claim("large-answers", largest < 25 << 20, f"no answer is too large: {largest}")
    altered = [url for answer in answers for url in answer["altered"]]
    recorder.claim("large-answers", not altered, f"all metadata are as stored: {altered[:3]}")
    refused = {answer["outcome"] for answer in answers} - {"OK", "UNAVAILABLE"}
    recorder.claim("large-answers", not refused, f"no call is refused: {refused}")
    leases = [{**answer, "url": url} for answer in answers for url in answer["urls"]]
    twice = [
        url
        for url, same in by_field(leases, "url").items()
        for a, b in combinations(same, 2)
        if max(a["end"], b["end"]) - min(a["start"], b["start"]) < TERM_SECONDS
    ]
    recorder.claim("one-lease", not twice, f"no URL comes twice within a term: {twice[:3]}")
