"""The package against a cluster of real processes, with three controllers.

Java's PythonIT starts that cluster and runs these tests. To run them by hand, in an empty directory:

    tessera cluster up cluster --workers 2 --controllers 3
    TESSERA=/path/to/tessera PYTHONPATH=/path/to/python python3 -m unittest discover -s /path/to/python/tests
"""

import math
import os
import signal
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tessera

COMMAND = os.environ.get("TESSERA")


def command(*words):
    line = ["bash", COMMAND, *words]
    return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout


@unittest.skipUnless(COMMAND, "needs a cluster; see this module's documentation")
class ClusterTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = tessera.Cluster("cluster")
        cls.addClassCleanup(cls.cluster.close)
        cls.counts = cls.cluster.run("counters", name="counters", attach=True).table("counts")
        Path("links").write_text(f"1 17\n2 17\n3 17\n17 {2**64 - 1}\n1 2\n")

    def test_ranks_are_published_and_read_exactly(self):
        job = self.cluster.run(
            "pagerank", input="links", publish="ranks", output=Path("out"), iterations=5
        )
        events = list(job.events())

        rounds = [event["round"] for event in events if event["event"] == "round"]
        self.assertEqual(sorted(set(rounds)), [1, 2, 3, 4, 5])
        self.assertEqual(job.wait().status()["state"], "done")
        lines = [line.split() for part in Path("out").glob("part-*") for line in part.read_text().splitlines()]
        expected = {int(key): float(value) for key, value in lines}
        ranks = self.cluster.table("ranks")
        self.assertEqual(ranks.top(2), sorted(expected.items(), key=lambda row: -row[1])[:2])
        self.assertEqual(ranks.get(17), expected[17])
        self.assertIsNone(ranks.get(18))
        self.assertEqual(ranks.get_all([2**64 - 1, 18]), [expected[2**64 - 1], None])
        for mistyped in (17.0, b"17", None):
            self.assertRaises(TypeError, ranks.get, mistyped)
            self.assertRaises(TypeError, ranks.get_all, [mistyped])
        self.assertRaises(TypeError, ranks.get_all, "17")
        self.assertEqual(sorted(ranks.scan()), sorted(expected.items()))
        self.assertIn("ranks", [table["name"] for table in self.cluster.tables()])
        ranks.drop()
        self.assertRaises(tessera.NotFound, ranks.get, 17)

    def test_options_state_how_text_is_read(self):
        Path("joined.tsv").write_text("alice\tbob@@carol\n", encoding="utf-8")
        Path("moved.csv").write_text("ziel,quelle\ndave,carol\n", encoding="utf-8")
        self.cluster.run(
            "paths",
            input="joined.tsv",
            ids="text",
            no_header=True,
            list_separator="@@",
            redirects="moved.csv",
            redirects_columns=["quelle", "ziel"],
            source="alice",
            publish="joined",
        ).wait()
        self.assertEqual(1, self.cluster.table("joined").get("dave"))

    def test_text_keys_and_infinite_values_arrive_unchanged(self):
        odd = "http://ü.example/a+b%2F?c=d#e"
        Path("urls.csv").write_text(f"to,from\n{odd},start\nstart,..\n", encoding="utf-8")
        self.cluster.run(
            "paths",
            input=["urls.csv"],
            header=True,
            columns=["from", "to"],
            ids="text",
            undirected=False,
            source="start",
            publish="distances",
        ).wait()

        distances = self.cluster.table("distances")
        self.assertEqual([distances.get(odd), distances.get("..")], [1.0, math.inf])
        self.assertEqual(dict(distances.scan()), {"start": 0.0, odd: 1.0, "..": math.inf})

    def test_failed_job_raises_and_attach_resumes_it(self):
        with self.assertRaisesRegex(tessera.BadRequest, "did you mean --iterations"):
            self.cluster.run("pagerank", input="links", publish="none", iteratons=5)
        Path("broken").write_text("1 2\nx y\n")
        arguments = dict(input="broken", publish="mended", name="retried", attach=True)
        with self.assertRaisesRegex(tessera.JobFailed, "broken") as raised:
            self.cluster.run("components", **arguments).wait()
        self.assertEqual(raised.exception.kind, "bad_input")

        Path("broken").write_text("1 2\n2 3\n")
        self.cluster.run("components", **arguments).wait()
        self.assertEqual(self.cluster.table("mended").get(3), 1)

        Path("broken").write_text("1 2\n3 4\n4 5\n")
        with self.assertRaisesRegex(tessera.Refused, "broken has changed"):
            self.cluster.run("components", **arguments)
        self.cluster.run("components", rerun=True, **arguments).wait()
        self.assertEqual(self.cluster.table("mended").get(5), 3)

    def test_cancelled_job_raises_and_its_successor_is_not_mistaken_for_it(self):
        first = self.cluster.run("counters", name="waiting", min_workers=100)
        self.assertRaises(TimeoutError, first.wait, timeout=0)
        self.cluster.job("waiting").cancel()
        self.assertRaises(tessera.JobCancelled, first.wait)

        self.cluster.run("components", input="links", publish="labels", name="waiting").wait()
        self.assertRaises(tessera.OutcomeUnknown, first.wait)

    def test_stopped_job_does_not_cancel_its_successor(self):
        first = self.cluster.run("counters", name="reused")
        first.cancel()
        second = self.cluster.run("counters", name="reused")
        self.addCleanup(second.cancel)
        second.table("counts").update(1, 7)

        first.cancel()

        self.assertEqual(second.table("counts").get(1), 7)
        self.assertRaises(tessera.Refused, first.resume)

    def test_stopped_job_neither_reads_nor_updates_its_successor(self):
        first = self.cluster.run("counters", name="replaced")
        old = first.table("counts")
        old.update(1, 1)
        first.cancel()
        second = self.cluster.run("counters", name="replaced")
        self.addCleanup(second.cancel)

        self.assertRaises(tessera.Refused, first.status)
        self.assertRaises(tessera.Refused, old.get, 1)
        self.assertRaises(tessera.Refused, old.update, 1, 7, id="late")
        self.assertRaises(tessera.OutcomeUnknown, next, first.events())
        self.assertIsNone(second.table("counts").get(1))

    def test_job_from_a_jar(self):
        jar = os.environ.get("TESSERA_TEST_JAR")
        if not jar:
            self.skipTest("needs TESSERA_TEST_JAR")
        self.cluster.run("Square", jar=jar, number=12, publish="squares").wait()
        self.assertEqual(self.cluster.table("squares").get(12), (144, "twelve"))

    def test_updates_with_one_id_count_once(self):
        self.assertIsNone(self.counts.get(2**64 - 1))
        self.counts.update(2**64 - 1, 2**62, id="once")
        self.counts.update(2**64 - 1, 2**62, id="once")
        self.counts.update_all([(-1, 1), (-1, 1)])
        self.assertEqual(self.counts.get(-1), 2**62 + 2)
        self.assertRaises(tessera.BadRequest, self.counts.update, 1, 2**63)

    def test_body_far_over_the_limit_is_a_bad_request(self):
        command("cluster", "grant", "cluster", "--role", "update", "--output", "updater")
        with tessera.Cluster("updater") as updater:
            counts = updater.job("counters").table("counts")
            with self.assertRaisesRegex(tessera.BadRequest, "bytes at most"):
                counts.update_all((key, 1) for key in range(500_000))

    def test_roles_and_revocation(self):
        command("cluster", "grant", "cluster", "--role", "read", "--output", "reader")
        with tessera.Cluster("reader") as reader:
            counts = reader.job("counters").table("counts")
            self.assertIsNone(counts.get(404))
            self.assertRaises(tessera.PermissionDenied, counts.update, 404, 1)
            self.assertRaises(tessera.PermissionDenied, reader.run, "counters")
            command("cluster", "revoke", "cluster", "reader")
            self.assertRaises(tessera.PermissionDenied, counts.get, 404)

            command("cluster", "grant", "cluster", "--role", "update", "--output", "reader")
            counts.update(404, 1)
        self.assertEqual(self.counts.get(404), 1)

    def test_waiting_and_updating_survive_the_death_of_the_leader(self):
        status = self.cluster.status()
        leader = next(each for each in status["controllers"] if each["leader"])
        # Connected to the leader itself, so that the client must change controllers too.
        cluster = tessera.Cluster("cluster")
        self.addCleanup(cluster.close)
        cluster._transport._current = int(leader["id"].rpartition("-")[2])
        self.addCleanup(command, "cluster", "up", "cluster")
        job = cluster.run("counters", name="followed")
        counts = job.table("counts")
        threads, each = 4, 20
        under_way = threading.Event()

        def send():
            for sent in range(each):
                counts.update(7, 1)
                if sent == each // 4:
                    under_way.set()

        with ThreadPoolExecutor(threads + 1) as pool:
            waiting = pool.submit(job.wait)
            try:
                senders = [pool.submit(send) for _ in range(threads)]
                self.assertTrue(under_way.wait(60))
                os.kill(leader["pid"], signal.SIGKILL)
                for sender in senders:
                    sender.result()
                self.assertEqual(counts.get(7), threads * each)
                self.assertFalse(waiting.done())
            finally:
                job.cancel()
            self.assertRaises(tessera.JobCancelled, waiting.result)
