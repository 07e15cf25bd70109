"""The client against a cluster that lacks the newer endpoints and fields."""

import unittest

from tessera import errors
from tessera.job import Job
from tessera.tables import PublishedTable


class EarlierRelease:
    ANSWERS = {
        "/v1/jobs": {"jobs": [{"name": "job"}]},
        "/v1/jobs/job/submission": {"submission": "7"},
        "/v1/tables/t": {"version": 1, "columns": ["text", "int64"], "rows": 1, "segments": [1]},
        "/v1/tables/t/rows": {"rows": [["a", 1]]},
    }

    def __init__(self):
        self.changes = []

    def read(self, path):
        answer = self.ANSWERS.get(path.split("?")[0])
        if answer is None or "fingerprint" in path:
            raise errors.NotFound("there is no such endpoint")
        return answer

    def change(self, method, path, body=None):
        self.changes.append((path, body))


class EarlierReleaseTest(unittest.TestCase):
    def test_job_is_resumed_and_cancelled(self):
        cluster = EarlierRelease()
        Job(cluster, "job").resume().cancel()
        self.assertEqual(
            cluster.changes,
            [("/v1/jobs/job/resume", None), ("/v1/jobs/job/cancel", {"submission": "7"})],
        )

    def test_table_is_scanned(self):
        self.assertEqual(list(PublishedTable(EarlierRelease(), "t").scan()), [("a", 1)])
