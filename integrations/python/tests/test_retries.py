"""Calls that are interrupted, repeated or outlived, on the cluster that test_cluster describes."""

import contextlib
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import tessera
from test_published import HAS_FRAMES, OnCluster


class RetryTest(OnCluster):
    @contextlib.contextmanager
    def submission_ends_in(self, error):
        """The cluster accepts the job, but its client does not hear of that."""
        change = self.cluster._transport.change

        def lose_answer(method, *request):
            answer = change(method, *request)
            if method == "PUT":
                raise error
            return answer

        with mock.patch.object(self.cluster._transport, "change", lose_answer), self.assertRaises(error):
            yield

    def test_a_call_that_is_interrupted_while_it_submits_cancels_its_job(self):
        Path("pair").write_text("1 2\n")
        with self.submission_ends_in(KeyboardInterrupt):
            self.cluster.graph("pair").load("pair", name="mistake", min_workers=99)
        self.assertEqual(self.cluster.job("mistake").status()["state"], "cancelled")

    def test_a_call_that_is_interrupted_while_it_attaches_cancels_that_job(self):
        Path("pair").write_text("1 2\n")
        for error in (tessera.OutcomeUnknown, KeyboardInterrupt):
            with self.submission_ends_in(error):
                self.cluster.graph("pair").load("pair", name="retried", min_workers=99, attach=True)
        self.assertEqual(self.cluster.job("retried").status()["state"], "cancelled")

    def test_the_outcome_of_a_forgotten_job_is_unknown(self):
        self.assertRaises(tessera.OutcomeUnknown, tessera.Job(self.cluster._transport, "forgotten", "7").wait)
        self.assertRaises(tessera.NotFound, self.cluster.job("forgotten").wait)

    def test_an_export_of_all_columns_is_the_same_job_once_there_are_more(self):
        Path("pair").write_text("1 2\n")
        graph = self.cluster.graph("growing").load("pair").assign(a=1)
        graph.export(publish="grown", name="export-monday", attach=True).assign(b=2)
        self.assertRaisesRegex(tessera.Refused, "--columns=a,b", graph.export, publish="grown", name="export-monday", attach=True)
        graph.export(["a", "b"], publish="grown", name="export-tuesday")
        spelt_out = graph.last_job.summary()
        self.assertEqual(graph.export(publish="grown", name="export-tuesday", attach=True).last_job.summary(), spelt_out)
        self.assertEqual(self.cluster.table("grown").get(1), (1, 2))
        self.assertRaisesRegex(tessera.Refused, "has since been published", graph.export, publish="grown", name="export-monday", attach=True)

    @unittest.skipUnless(HAS_FRAMES, "needs pyarrow and pandas")
    def test_a_job_on_a_frame_can_be_attached_to_and_its_file_is_private(self):
        def run(**options):
            return self.cluster.run("components", input={"src": [1], "dst": [2]}, publish="framed", name="framed", **options)

        with tempfile.TemporaryDirectory() as directory, mock.patch("tempfile.tempdir", directory):
            with self.submission_ends_in(tessera.OutcomeUnknown):
                run()
            self.assertEqual([file.stat().st_mode & 0o777 for file in Path(directory).iterdir()], [0o600])
            first = self.cluster.job("framed").summary()
            for _ in range(2):
                self.assertEqual(run(attach=True).summary(), first)
            self.assertEqual(list(Path(directory).iterdir()), [])

    @unittest.skipUnless(HAS_FRAMES, "needs pyarrow and pandas")
    def test_a_late_cancel_leaves_the_frame_to_the_next_job_of_the_name(self):
        def run():
            return self.cluster.run("components", input={"src": [1], "dst": [2]}, publish="heir", name="heir", min_workers=99)

        with tempfile.TemporaryDirectory() as directory, mock.patch("tempfile.tempdir", directory):
            first = run()
            self.cluster.job("heir").cancel()
            second = run()
            first.cancel()
            left = list(Path(directory).iterdir())
            second.cancel()
            self.assertEqual((len(left), list(Path(directory).iterdir())), (1, []))
