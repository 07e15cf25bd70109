"""What the client concludes from each sequence of answers. These need no cluster."""

import shutil
import socket
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import tessera
from tessera._transport import Transport


class ScriptedTransport(Transport):
    """Answers with the given statuses, and repeats the last."""

    def __init__(self, *statuses, timeout=60):
        with tempfile.TemporaryDirectory() as directory:
            settings = "controller.0=a:1 a:2\ncontroller.1=[::1]:3 [::1]:4\n"
            Path(directory, "cluster.properties").write_text(settings)
            super().__init__(Path(directory), timeout)
        self.statuses = list(statuses)
        self.asked = []

    def _tls(self):
        return None

    def _attempt(self, controller, method, path, content, deadline):
        self.asked.append(self._addresses[controller])
        status = self.statuses.pop(0) if len(self.statuses) > 1 else self.statuses[0]
        return status, {"message": f"status {status}"}


@mock.patch("time.sleep", lambda seconds: None)
class TransportTest(unittest.TestCase):
    def test_moves_to_the_next_controller_unless_merely_busy(self):
        transport = ScriptedTransport(503, 429, 504, 200)
        transport.change("POST", "/")
        self.assertEqual(transport.asked, [("a", 1), ("::1", 3), ("::1", 3), ("a", 1)])

    def test_next_call_avoids_the_controller_that_used_up_the_timeout(self):
        transport = ScriptedTransport(503, 200, timeout=0)
        self.assertRaises(tessera.Unavailable, transport.read, "/")
        transport.read("/")
        self.assertEqual(transport.asked, [("a", 1), ("::1", 3)])

    def test_controllers_that_were_added_to_the_file_are_asked(self):
        transport = ScriptedTransport(503, 503, 200)
        transport._directory.mkdir()
        self.addCleanup(shutil.rmtree, transport._directory)
        (transport._directory / "cluster.properties").write_text("controller.0=a:1\ncontroller.1=[::1]:3\ncontroller.2=c:5\n")
        transport.read("/")
        self.assertEqual(transport.asked, [("a", 1), ("::1", 3), ("c", 5)])

    def test_few_rows_are_not_asked_for_at_once_if_they_are_large(self):
        def read(path, body=None):
            self.assertLessEqual(len(body["keys"]) if body else 0, 2)
            return {"version": 1, "fingerprint": "1", "most_rows": 2, "columns": ["int64", "double"], "rows": [None] * len(body["keys"] if body else [])}

        self.assertEqual(tessera.PublishedTable(mock.Mock(read=read, progress=False), "hubs").get_all(range(3)), [None] * 3)

    def test_false_leaves_out_an_option_of_run_too(self):
        with mock.patch("tessera.cluster.Transport"):
            cluster = tessera.Cluster("cluster")
        cluster.run("counters", checkpoints=False, memory=False, checkpoint_every=0)
        request = cluster._transport.change.call_args.args[2]
        self.assertNotIn("checkpoints", request)
        self.assertNotIn("memory", request)
        self.assertEqual(request["checkpoint_every"], 0)

    def test_keys_of_batches_may_be_a_list(self) -> None:
        with mock.patch("tessera.cluster.Transport"):
            cluster = tessera.Cluster("cluster")
        cluster.run("import", batch_by=["day", "hour"])
        self.assertEqual(cluster._transport.change.call_args.args[2]["arguments"], ["--batch-by", "day,hour"])

    def test_answer_that_takes_long_is_waited_for_by_a_later_attempt(self):
        transport, now = ScriptedTransport(timeout=200), [0]

        def attempt(controller, method, path, content, deadline):
            allowed = deadline - now[0]
            now[0] += min(40, allowed)
            self.assertLessEqual(allowed, max(15, now[0]))
            return (200, "rows") if allowed >= 40 else (504, {"message": "timed out"})

        transport._attempt = attempt
        with mock.patch("time.monotonic", lambda: now[0]):
            self.assertEqual(transport.read("/"), "rows")

    def test_long_scan_is_not_begun_again(self):
        transport, allowed = ScriptedTransport(timeout=200), []
        transport._attempt = lambda *request: (200, allowed.append(request[-1]))
        with mock.patch("time.monotonic", lambda: 0):
            transport.read("/v1/tables/ranks/top?count=5")
            transport.read("/v1/tables/top")
        self.assertEqual(allowed, [200, 15])

    @mock.patch("tessera._transport._RESPONSE_SECONDS", 0)
    def test_wait_for_a_scan_ends_when_its_controller_falls_silent(self):
        transport = ScriptedTransport()
        transport._connect = mock.Mock(side_effect=[mock.Mock(), mock.Mock(), TimeoutError()])
        waiting, controller = socket.socketpair()
        with waiting, controller, transport._while_alive(0, waiting):
            waiting.settimeout(60)
            self.assertEqual(waiting.recv(1), b"")
        self.assertEqual(transport._connect.call_count, 3)

    def test_update_by_name_goes_to_one_job_and_to_a_later_one_only_if_refused(self):
        transport = mock.MagicMock()
        transport.read.side_effect = [{"stamp": "0", "submission": each} for each in "12"]
        saved = {"expired": 0, "refused": 0}
        transport.change.side_effect = [tessera.OutcomeUnknown(""), tessera.Refused(""), saved]
        table = tessera.Job(transport, "counters").table("counts")

        self.assertRaises(tessera.OutcomeUnknown, table.update, 7, 1, id="a")
        table.update(7, 1, id="b")

        queries = [call.args[1].partition("?")[2] for call in transport.change.call_args_list]
        self.assertEqual(queries, ["submission=1", "submission=1", "submission=2"])

    def test_path_that_no_controller_reads_is_a_bad_request_and_no_outage(self):
        transport = ScriptedTransport(504, timeout=0)
        self.assertRaises(tessera.BadRequest, transport.read, "/" + "k" * 10_000_000)

    def test_refusal_is_definite_if_no_earlier_attempt_was_delivered(self):
        self.assertRaises(tessera.Refused, ScriptedTransport(503, 409).change, "POST", "/")

    def test_refusal_after_an_unanswered_attempt_is_an_unknown_outcome(self):
        self.assertRaises(tessera.OutcomeUnknown, ScriptedTransport(504, 409).change, "POST", "/")

    def test_submission_that_is_still_on_its_way_is_not_reported_as_refused(self):
        self.assertRaises(tessera.OutcomeUnknown, ScriptedTransport(504, 400).change, "PUT", "/")

    def test_timeout_is_an_unknown_outcome_only_for_a_change_that_was_sent(self):
        unanswered, unsent = ScriptedTransport(504, timeout=0), ScriptedTransport(503, timeout=0)
        self.assertRaises(tessera.OutcomeUnknown, unanswered.change, "POST", "/")
        self.assertRaises(tessera.Unavailable, unanswered.read, "/")
        self.assertRaises(tessera.Unavailable, unsent.change, "POST", "/")

    def test_rejected_credentials_are_tried_again_before_they_are_reported(self):
        ScriptedTransport(401, 200).read("/")
        self.assertRaises(tessera.PermissionDenied, ScriptedTransport(401).read, "/")
