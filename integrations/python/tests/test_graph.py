"""Kept graphs, frames and the example of a night, on the cluster that test_cluster describes."""

import collections
import contextlib
import decimal
import io
import random
import runpy
import unittest
from pathlib import Path
from unittest import mock

import tessera
from test_cluster import command
from test_published import HAS_FRAMES, OnCluster

NIGHT = Path(__file__).parents[3] / "examples/night/night.py"


def power_method(links, start, jump, passed_on=lambda page: 1):
    """Thirty rounds. Whatever is not passed along links goes where the random jump does."""
    degrees = collections.Counter(source for source, _ in links)
    ranks = start
    for _ in range(30):
        received = collections.Counter()
        for source, target in links:
            received[target] += 0.85 * ranks[source] * passed_on(source) / degrees[source]
        rest = 1 - sum(received.values())
        ranks = {page: received[page] + rest * jump[page] for page in jump}
    return ranks


def page_rank(links, weights):
    shares = {page: weight / sum(weights.values()) for page, weight in weights.items()}
    return power_method(links, shares, shares)


class GraphTest(OnCluster):
    def test_columns_are_computed_listed_and_dropped(self):
        Path("chain").write_text("1 2\n2 3\n1 3\n8 9\n")
        chain = self.cluster.graph("chain").load("chain", store="store").bfs(source=1).components(into="label")
        self.assertEqual(chain.top("bfs", 4, columns=["label"], ascending=True), [(1, 0, 1), (2, 1, 1), (3, 1, 1), (8, 2**63 - 1, 8)])
        with self.assertWarnsRegex(tessera.JobWarning, "did not converge"):
            chain.iterate({"x": "bfs == 0"}, send={"x": "x"}, update={"x": "x + received.x"}, until="max(x) > 99", rounds=2)
        self.assertEqual(chain.last_job.summary()["rounds"], 2)
        known = {job["name"] for job in self.cluster.jobs()}
        self.assertEqual(chain.top("x", 2), [(3, 3.0), (2, 2.0)])
        self.assertIn(chain.last_job.name, known, "reads do not push other jobs out of the cluster's history")
        self.assertFalse([table for table in self.cluster.tables() if table["name"].startswith("python-")])

        self.assertRaisesRegex(tessera.BadRequest, 'y = "x [+] [*] 2", at character 5', chain.assign, y="x + * 2")
        self.assertRaisesRegex(tessera.TesseraError, "at character 5: the graph chain has no column bsf", chain.assign, y="1 + bsf")
        command("cluster", "grant", "cluster", "--role=update", "--output=no-drop")
        with tessera.Cluster("no-drop") as lesser:
            self.assertEqual(lesser.graph("chain").columns, ["bfs", "label", "x"])
            self.assertRaises(tessera.PermissionDenied, lesser.graph("chain").drop)
        before = chain.info()
        self.assertEqual(chain.drop_columns("x", "label").assign(x=1).columns, ["bfs", "x"])
        with mock.patch.object(chain, "info", return_value=before):
            chain.drop_columns("x", "label")
        self.assertEqual(chain.columns, ["bfs", "x"], "a repeated drop leaves a later column")
        chain.drop()
        self.assertRaises(tessera.NotFound, chain.info)

    def test_one_vertex_is_read_without_a_job(self):
        Path("pages.tsv").write_text("http://a/?q=1&r=%2F\thttp://b/é #\nhttp://a/?q=1&r=%2F\thttp://c/\n")
        pages = self.cluster.graph("pages").load("pages.tsv", ids="text").components(into="label").assign(far="inf")
        command("cluster", "grant", "cluster", "--role=read", "--output=vertex-reader")
        with tessera.Cluster("vertex-reader") as reader:
            found = reader.graph("pages").get("http://a/?q=1&r=%2F")
        columns = {"far": float("inf"), "label": "http://a/?q=1&r=%2F"}
        self.assertEqual(found, {"id": "http://a/?q=1&r=%2F", "columns": columns, "links": ["http://b/é #", "http://c/"], "more_links": False})
        self.assertEqual(pages.get("http://b/é #")["links"], [])
        self.assertTrue(pages.get(found["id"], links=1)["more_links"])
        self.assertIsNone(pages.get("http://d/"))
        self.assertRaises(tessera.BadRequest, pages.get, "http://c/", links=10_001)
        pages.drop()
        self.assertRaises(tessera.NotFound, pages.get, "http://c/")

    def test_conditions_choose_vertices(self):
        Path("ring").write_text("1 2\n2 1\n2 3\n3 1\n")
        ring = self.cluster.graph("ring").load("ring").assign(spam="if(id == 3, 0.9, 0.1)").pagerank(into="pr", where="spam < 0.5")
        self.assertEqual(ring.top("pr", 5, where="pr > 0"), [(1, 0.5), (2, 0.5)])
        self.assertEqual(ring.top("pr", 5, where="spam > 1"), [])
        if HAS_FRAMES:
            self.assertEqual(ring.to_arrow("spam", where="pr <> pr").to_pylist(), [{"id": 3, "spam": 0.9}])
            self.assertEqual(len(ring.to_pandas("spam", where="spam > 1")), 0)
        ring.drop()

    def test_every_bundled_graph_job_is_a_method(self):
        Path("triangle").write_text("1 2\n2 3\n3 1\n")
        graph = self.cluster.graph("triangle").load("triangle").paths(source=1).cdlp().lcc().harmonic().kcore().leiden()
        self.assertEqual(graph.top("paths", 1, columns=["cdlp", "lcc", "kcore", "leiden"]), [(3, 2.0, 1, 0.5, 2, 1)])
        self.assertIn("harmonic", graph.columns)
        graph.walks(walks=1, length=4, publish="walks")
        self.assertEqual(self.cluster.table("walks").get(1)[:3], [2, 3, 1])


@unittest.skipUnless(HAS_FRAMES, "needs pyarrow and pandas")
class FrameTest(OnCluster):
    def test_odd_names_of_columns_and_results_of_top_are_taken(self):
        import pandas

        graph = self.cluster.graph("odd").load({"src": [1, 2], "dst": [2, 3]})
        frame = pandas.DataFrame({"id": [2, 3], 2026: [5.0, 1.0], 2027: [7.0, 8.0]})
        graph.add_columns(frame, columns=["id", 2026, 2027], into=["A", "a"])
        self.assertEqual(graph.to_pandas().set_index("id").loc[2].to_dict(), {"A": 5, "a": 7})
        self.assertEqual(graph.top("A", 0), [])
        for name in "reports", "invalid", "paid", "weight", "users", "pages":
            self.assertRaisesRegex(ValueError, "index", graph.change, removed=pandas.DataFrame({name: [2]}, index=[1]))
        for name in "host", "user", "docid", "product_id", "productId":
            tessera._staging.require_clear_ids(pandas.DataFrame({name: [2]}, index=[1]))
        best = graph.top("A", 1)
        for seeds in best, best.to_pandas()[["id"]]:
            graph.pagerank(seeds=seeds, publish="odd-ranks")
            self.assertEqual(self.cluster.table("odd-ranks").get(1), 0)

    def test_frames_go_in_as_links_columns_and_seeds(self):
        import pandas

        Path("staging").mkdir()
        with tessera.Cluster("cluster", staging="staging") as cluster:
            star = cluster.graph("star").load(pandas.DataFrame({"src": [1, 2, -3], "dst": [9, 9, 9]}))
            star.add_columns(pandas.Series({-3: 0.5, 77: 1.0}, name="spam"), default=-1)
            star.add_columns({"seen": [True], "id": [9]})
            star.pagerank(seeds={1: 3, 2: 1}, iterations=0)
            found = star.to_pandas().sort_values("id").to_dict("list")
        self.assertEqual(found, {"id": [-3, 1, 2, 9], "pagerank": [0, 0.75, 0.25, 0], "seen": [0, 0, 0, 1], "spam": [0.5, -1, -1, -1]})
        self.assertEqual(list(Path("staging").iterdir()), [])

    def test_a_series_holds_ids_or_weights(self):
        import pandas

        frame = pandas.DataFrame({"page": [5, 6, 7], "votes": [1, 0, 2]})
        for series in (pandas.Series([5, 7]), pandas.Index([5, 7])):
            self.assertEqual(tessera._staging.table_of(series).to_pydict(), {"id": [5, 7]})
        for series in (frame.set_index("page").votes.astype(float), pandas.Series({5: 1, 6: 0, 7: 2.0})):
            self.assertEqual(tessera._staging.table_of(series).to_pydict(), {"id": [5, 6, 7], "weight": [1, 0, 2]})
        for series in (frame[frame.votes != 0].page, pandas.Series([1, 1, 1, 2]).value_counts(), pandas.Series([0, 0, 1]).value_counts()):
            self.assertRaisesRegex(ValueError, "ids or weights", tessera._staging.table_of, series)

    def test_ids_that_became_floats_are_not_taken_for_weights(self):
        import pandas

        gone = pandas.DataFrame({"id": [7, None, 9], "page": [7, None, 9]}).dropna()
        self.assertEqual(tessera._staging.table_of(gone["id"]).to_pydict(), {"id": [7, 9]})
        for series in (gone.page, pandas.Series([7.0, 9.0]), gone.astype(int).groupby("page")["id"].count().astype(float)):
            self.assertRaisesRegex(ValueError, "ids or weights", tessera._staging.table_of, series)
        self.assertRaisesRegex(ValueError, "tolist", self.cluster.graph("any").change, removed=gone.page.rename(None))

    def test_weights_of_any_type_and_name_count(self):
        import pandas

        graph = self.cluster.graph("weighed").load({"src": [1, 3], "dst": [7, 9]})
        weights = pandas.Series({7: 3.0, 9: 1.0}, name="weight").rename_axis("id")
        for series in (weights.map(decimal.Decimal), weights.astype(object), weights.astype("category")):
            self.assertEqual(tessera._staging.table_of(series).to_pydict(), {"id": [7, 9], "weight": [3, 1]})
        graph.pagerank(seeds={"set": ["a", "a"], "id": [7, 9], "Weight": [3, 1]}, iterations=0)
        self.assertEqual(graph.top("pagerank_a", 1), [(7, 0.75)])

    def test_positions_do_not_count_a_named_index(self):
        import pandas

        links = pandas.DataFrame({"page": [1], "link": [2]}, index=pandas.Index([50], name="edge"))
        self.assertEqual(sorted(self.cluster.graph("placed").load(links, columns=[0, 1]).to_pandas().id), [1, 2])
        self.cluster.run("pagerank", input=links, columns=[0, 1], seeds=pandas.Series({1: 0.25}), iterations=0, publish="placed").wait()
        self.assertEqual(self.cluster.table("placed").get(1), 1)

    def test_positions_of_redirects_do_not_count_a_named_index(self):
        import pandas

        moved = pandas.DataFrame({"requested": [2], "landed": [3]}, index=pandas.Index([17], name="fetch"))
        links = pandas.DataFrame({"link": [2]}, index=pandas.Index([1], name="page"))
        graph = self.cluster.graph("redirected").load(links, columns=["page", "link"], redirects=moved, redirects_columns=[0, 1])
        self.assertEqual(graph.get(1)["links"], [3])

    def test_categories_as_polars_keeps_them_are_read(self):
        import pyarrow

        pages = pyarrow.DictionaryArray.from_arrays(pyarrow.array([0, 1], "uint32"), pyarrow.array(["a", "b"], pyarrow.string_view()))
        links = pyarrow.table({"src": pages, "dst": pyarrow.LargeListArray.from_arrays([0, 2, 2], pages)})
        self.assertEqual(self.cluster.graph("categories").load(links, ids="text").get("a")["links"], ["a", "b"])

    def test_series_with_different_indexes_are_not_joined_by_position(self):
        import pandas

        columns = {"id": pandas.Series([7, 9]), "spam": pandas.Series([0.9, 0.1]).sort_values()}
        self.assertRaisesRegex(ValueError, "different indexes", tessera._staging.table_of, columns)

    def test_a_frame_is_staged_at_a_uri_with_an_escape(self):
        Path("my frames").mkdir()
        with tessera.Cluster("cluster", staging=Path("my frames").absolute().as_uri()) as cluster:
            self.assertEqual(cluster.graph("escaped").load({"src": [1], "dst": [2]}).info()["edges"], 1)

    def test_no_column_of_numbers_is_guessed_to_hold_the_ids(self):
        import pandas

        graph = self.cluster.graph("letters").load({"src": ["a"], "dst": ["b"]}, ids="text")
        self.assertRaisesRegex(ValueError, "no column id", graph.add_columns, pandas.DataFrame({"clicks": [1], "spam": [0.5]}, index=[2]))
        self.assertRaisesRegex(ValueError, "no column id", graph.pagerank, seeds=pandas.DataFrame({"weight": [1]}, index=[2]))
        graph.add_columns(pandas.DataFrame({"clicks": [1], "spam": [0.5]}, index=["b"]))
        self.assertEqual(graph.top("clicks", 1, columns=["spam"]), [("b", 1, 0.5)])

    def test_numbered_sets_are_named_in_the_order_of_their_numbers(self):
        graph = self.cluster.graph("numbered").load({"src": [2], "dst": [10]})
        for seeds in {"set": [2, 10], "id": [2, 10]}, {"Set": [decimal.Decimal(2), decimal.Decimal(10)], "Id": [2, 10], "Weight": [1, 1]}:
            graph.pagerank(seeds=seeds, into=["two", "ten"], iterations=0)
            self.assertEqual(graph.top("two", 1, columns=["ten"]), [(2, 1, 0)])

    def test_the_keys_of_a_dict_are_ids(self):
        self.assertEqual(tessera.graph._as_input({2: "a"}.keys())["id"].to_pylist(), [2])

    def test_the_night_equals_a_plain_computation(self):
        import pandas

        chance = random.Random(1)
        pages = [f"https://site{page // 20:02}.example/{page:03}" for page in range(400)]
        crawl = {url: [pages[int(400 * chance.random() ** 2)] for _ in range(chance.randrange(12))] for url in pages}
        links = [(source, target) for source, targets in crawl.items() for target in targets]
        sets = {name: {url: chance.randint(1, 9) for url in chance.sample(pages, 30)} for name in ("trusted", "news", "sport")}
        pandas.DataFrame(crawl.items(), columns=["url", "outlinks"]).to_parquet("crawl.parquet")
        rows = [(name, *seed) for name, seeds in sets.items() for seed in seeds.items()]
        pandas.DataFrame(rows, columns=["set", "id", "weight"]).to_csv("seeds.csv", index=False)

        with mock.patch("sys.argv", ["", "cluster", "crawl.parquet", "url,outlinks", "seeds.csv"]), contextlib.redirect_stdout(io.StringIO()):
            night = runpy.run_path(str(NIGHT))

        self.addCleanup(night["cluster"].close)
        expected = {f"from_{name}": page_rank(links, {url: seeds.get(url, 0) for url in pages}) for name, seeds in sets.items()}
        pr = page_rank(links, dict.fromkeys(pages, 1))
        mass = {url: max(0, 1 - expected["from_trusted"][url] / pr[url]) for url in pages}
        score = power_method(links, pr, dict.fromkeys(pages, 1 / 400), lambda url: 1 - mass[url] ** 2)
        self.assert_table("signals", {**expected, "pr": pr, "spam_mass": mass, "score": score})
        host = {url: url.split("/")[2] for url in pages}
        far = [(source, target) for source, target in links if host[source] != host[target]]
        self.assert_table("host-ranks", {"value": page_rank([(host[a], host[b]) for a, b in far], dict.fromkeys(host.values(), 1))})
        order = sorted(pages, key=lambda url: -round(score[url], 15))
        backlinks = {url: sorted({source for source, target in far if target == url}, key=order.index)[:10] for url in pages}
        self.assertEqual(dict(self.cluster.table("backlinks").scan()), backlinks)
        best = night["web"].top("score", 20).to_pandas()
        self.assertEqual((list(best.columns), list(best.id)), (["id", "score"], order[:20]))

    def assert_table(self, name, columns):
        import pandas

        found = self.cluster.table(name).to_pandas().set_index("id")
        pandas.testing.assert_frame_equal(found, pandas.DataFrame(columns).rename_axis("id"), check_like=True, rtol=1e-11, atol=1e-15)
