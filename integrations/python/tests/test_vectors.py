"""K-means and dedup on frames of vectors. They run as test_cluster.py's do."""

import contextlib
import importlib.util
import io
import os
import unittest
from unittest import mock

import tessera


@unittest.skipUnless(os.environ.get("TESSERA") and importlib.util.find_spec("pyarrow"), "needs a cluster and pyarrow")
class VectorsTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        import pyarrow

        cls.cluster = tessera.Cluster("cluster", progress=True)
        cls.addClassCleanup(cls.cluster.close)
        # Three directions, each at forty lengths.
        vectors = [[length * (axis == i) for i in range(3)] for length in range(1, 41) for axis in range(3)]
        cls.products = pyarrow.table({"sku": range(-60, 60), "embedding": pyarrow.array(vectors, pyarrow.list_(pyarrow.int8()))})

    def test_a_sample_trains_and_new_vectors_are_assigned_with_progress(self):
        common = {"metric": "cosine", "distances": True, "part_size": 4, "partitions": 3}
        shown = io.StringIO()
        with contextlib.redirect_stderr(shown), mock.patch("tessera._progress._QUIET_SECONDS", 0):
            job = self.cluster.run("kmeans", input=self.products, k=3, sample=30, output="model", publish="cells", **common).wait()
        self.assertIn(job.name, shown.getvalue())
        last = [event for event in job.events() if event["event"] == "round"][-1]
        self.assertEqual((last["kernel"], last["round"]), ("label", last["expected_rounds"]))
        cells = self.cluster.table("cells").to_arrow().sort_by("id").to_pydict()
        self.assertEqual(sorted(cells["cluster"][:3]), [0, 1, 2])
        self.assertEqual(cells, {"id": list(range(-60, 60)), "cluster": cells["cluster"][:3] * 40, "distance": [0] * 120})

        tonight = self.products.slice(1, 1)
        self.cluster.run("kmeans", input=tonight, centroids="model/centroids.fvecs", iterations=0, publish="cells", **common).wait()
        self.assertEqual(self.cluster.table("cells").to_arrow().to_pydict(), {name: column[1:2] for name, column in cells.items()})
        self.cluster.table("cells").drop()

    def test_dedup_names_each_direction_by_its_smallest_id(self):
        self.cluster.run("dedup", input=self.products, metric="cosine", similarity=0.95, publish="groups").wait()

        self.assertEqual(dict(self.cluster.table("groups").scan()), {sku: -60 + sku % 3 for sku in range(-60, 60)})
        self.cluster.table("groups").drop()
