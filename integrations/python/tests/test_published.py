"""Versions, lists, large reads and Arrow, on the cluster that test_cluster describes."""

import contextlib
import importlib.util
import io
import subprocess
import time
import unittest
from pathlib import Path
from unittest import mock

import tessera
from test_cluster import COMMAND, command

PAGES = 30_000
HAS_FRAMES = all(map(importlib.util.find_spec, ["pyarrow", "pandas"]))


@unittest.skipUnless(COMMAND, "needs a cluster")
class OnCluster(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = tessera.Cluster("cluster")
        cls.addClassCleanup(cls.cluster.close)

    def publish(self, job, name, links, **options):
        Path("edges").write_bytes(links)
        self.cluster.run(job, input="edges", publish=name, **options).wait()
        return self.cluster.table(name)


class PublishedTest(OnCluster):
    def test_versions_are_kept_rolled_back_and_promoted(self):
        table = self.publish("inlinks", "sources", b"1 9\n2 9\n")
        first = table.info()
        second = self.publish("inlinks", "sources", b"3 9\n").snapshot()
        self.publish("inlinks", "sources", b"4 9\n", no_promote=True)
        versions = table.versions()
        self.assertEqual([table.snapshot(each["version"]).get(9) for each in versions], [[3], [4], [1, 2]])
        self.assertEqual([each["live"] for each in versions], [True, False, False])
        self.assertEqual(first["column_names"], ["id", "sources"])
        self.assertGreater(first["published"], time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() - 3600)))

        command("cluster", "grant", "cluster", "--role=update", "--output=no-rollback")
        with tessera.Cluster("no-rollback") as lesser:
            self.assertEqual(len(lesser.table("sources").versions()), 3)
            self.assertRaises(tessera.PermissionDenied, lesser.table("sources").rollback)
            self.assertRaises(tessera.PermissionDenied, lesser.table("sources").promote, first["version"])
        self.assertRaises(subprocess.CalledProcessError, command, "table", "rollback", "sources", "--cluster=no-rollback")

        back = table.rollback()
        self.assertEqual(second.rollback()["version"], back["version"])
        self.assertGreater(back["version"], versions[1]["version"])
        self.assertEqual((back["job"], back["published"]), (first["job"], first["published"]))
        self.assertEqual(dict(table.scan()), {1: [], 2: [], 9: [1, 2]})
        self.assertEqual(table.top(2), [(9, [1, 2]), (1, [])])
        table.promote(versions[1]["version"])
        self.assertEqual(table.get_all([9, 4, 5]), [[4], [], None])
        self.assertIn(first["job"], command("table", "rollback", "sources", "--cluster=cluster"))
        self.assertEqual(command("table", "get", "sources", "9", "--cluster=cluster"), "1 2\n")
        self.assertRaisesRegex(tessera.Refused, "no earlier version", table.rollback)
        self.assertRaises(tessera.VersionGone, table.snapshot, 10**9)
        self.assertRaises(ValueError, second.drop)

    def test_a_row_may_be_longer_than_a_message(self):
        urls = [f"{page:03}{'x' * 9000}" for page in range(100)]
        hubs = [f"hub-{number}" for number in range(12)]
        table = self.publish("inlinks", "hubs", "".join(f"{url} {hub}\n" for url in urls for hub in hubs).encode(), ids="text")
        self.assertTrue(table.get_all([*hubs, urls[0]]) == [urls] * 12 + [[]])
        self.assertTrue(table.top(11) == [(hub, urls) for hub in sorted(hubs)[:11]])

    def test_large_reads_are_batched_and_show_progress(self):
        urls = [f"http://host/{'x' * 100}{page}" for page in range(PAGES)]
        Path("many").write_text("".join(f"{url} {urls[page * page % 997]}\n" for page, url in enumerate(urls)))
        command("cluster", "grant", "cluster", "--role=read", "--output=only-reads")
        job = self.cluster.run("pagerank", input="many", ids="text", iterations=3, publish="many")
        summary = job.summary()
        self.assertEqual((summary["rounds"], summary["published"]["rows"], summary["loaded"]["edges"]), (3, PAGES, PAGES))

        shown = io.StringIO()
        with tessera.Cluster("only-reads", progress=True) as reader, contextlib.redirect_stderr(shown):
            table = reader.table("many")
            ranks = dict(table.scan())
            best = sorted(ranks.items(), key=lambda row: (-row[1], row[0]))
            with mock.patch("tessera._progress._QUIET_SECONDS", 0):
                self.assertTrue(table.get_all([*urls, "none"]) == [*map(ranks.get, urls), None])
                reader.job(job.name).wait()
            for count in (200, 10_001, PAGES + 1):
                self.assertTrue(table.top(count) == best[:count])
            with mock.patch("tessera.published._share", return_value=2000):
                self.assertTrue(table.top(12_000) == best[:12_000])
        self.assertIn("many: read 100%", shown.getvalue())
        self.assertIn(f"{job.name}: done", shown.getvalue())


@unittest.skipUnless(HAS_FRAMES, "needs pyarrow and pandas")
class ArrowTest(OnCluster):
    def test_tables_equal_their_parquet_output(self):
        import pyarrow
        from pyarrow import parquet

        for kind, ids in (("int32", [-5, 1, 2]), ("uint64", [2**64 - 1, 1, 2]), ("string", ["ü", "a", "b" * 300])):
            links = io.BytesIO()
            columns = [pyarrow.array(column, kind) for column in ([ids[0], ids[1], ids[0]], [ids[2], ids[2], ids[1]])]
            parquet.write_table(pyarrow.table(columns, ["from", "to"]), links)
            for job in ("pagerank", "inlinks"):
                options = dict(output=f"{job}-{kind}", output_format="parquet", ids="text" if kind == "string" else None)
                table = self.publish(job, "typed", links.getvalue(), columns=["from", "to"], **options)
                expected = parquet.read_table(options["output"]).sort_by("id")
                found = table.to_arrow()
                found.validate(full=True)
                self.assertEqual(found.sort_by("id").to_pydict(), expected.to_pydict())
                self.assertEqual(found["id"].type, kind)
                self.assertEqual(dict(table.to_pandas().dtypes), dict(expected.to_pandas().dtypes))

    def test_invalid_text_is_replaced_as_in_a_scan(self):
        table = self.publish("wordcount", "words", b"a\xffb c c\n")
        frame = table.to_pandas()
        self.assertEqual(dict(zip(frame["word"], frame["count"])), {"a\ufffdb": 1, "c": 2})

    def test_a_large_table_is_read_from_its_parquet_copy_if_that_is_whole(self):
        counts = {f"{'w' * 2000}{number}": 1 + number % 2 for number in range(9000)}
        text = "".join(f"{word}\n" * count for word, count in counts.items()).encode()
        for last, more in ((b"", {}), (b"\xff", {"\ufffd": 1})):
            table = self.publish("wordcount", "long-words", text + last)
            frame = table.to_pandas()
            self.assertEqual(bool(table.info()["parquet_segments"]), not more)
            self.assertTrue(all(field.nullable for field in table.to_arrow().schema))
            self.assertTrue(sorted(zip(frame["word"], frame["count"])) == sorted({**counts, **more}.items()))
