"""The check can fail: a good record passes, and each way of doctoring it breaks the right promise.

Run in verification/faults/ as "python3 -m unittest checker.test_verdict".
"""

import socket
import ssl
import threading
import unittest
from types import SimpleNamespace
from unittest import mock

from . import ports
from .record import by_field
from .references import editions
from .references.graphs import Components, Paths
from .references.kmeans import KMeans
from .references.ledger import Ledger
from .references.medley import Medley, Table
from .references.pagerank import Continued, PageRank
from .references.words import mix
from .tolerance import Tolerance
from .verdict import snapshots, violations
from .verdict.frontier import _check_leases

URL = "http://host/1"
DAY = 1_800_000_000
OLD, NEW = {"_SUCCESS": 0, "old": 1}, {"_SUCCESS": 0, "new": 1}


def answer(edition, call="get", change=lambda rows: rows):
    """A lookup of keys 0 to 2, or a scan, as it would be recorded."""
    rows = editions.rows_of(edition)[: 3 if call == "get" else None]
    return {"call": call, "first": 0, "count": 3, **editions.summary(call, change(rows))}


def good_record():
    """Named entries, each with its kind, start, end and other fields."""
    lease = {"url": URL, "gateway": 0, "term": 4, "delay": 1}
    ledger = {"job": "ledger-0", "code": "ledger"}
    output = {**ledger, "success": True, "untouched": False, "differences": [], "digest": "a"}
    published = {"outcome": "OK", "cancelled": False, "announced": True}
    lookup = {"by": "java", "outcome": "OK"}
    entries = {
        "saved": ("update", 1, 2, {"key": 7, "slot": 0, "outcome": "OK"}),
        "unknown": ("update", 2, 3, {"key": 7, "slot": 1, "outcome": "OUTCOME_UNKNOWN"}),
        "refused": ("update", 2, 3, {"key": 7, "slot": 2, "outcome": "REFUSED"}),
        "read": ("read", 4, 5, {"key": 7, "value": 5, "outcome": "OK"}),
        "reread": ("read", 6, 7, {"key": 7, "value": 5, "outcome": "OK"}),
        "found": ("discover", 1, 2, {"url": URL, "outcome": "OK"}),
        "bad": ("discover", 1, 2, {"url": "bad", "outcome": "SKIPPED"}),
        "count": ("count", 3, 4, {"value": 1}),
        "abandoned": ("lease", 2, 10, {**lease, "time_of_day": DAY + 10}),
        "again": ("lease", 14, 14.1, {**lease, "time_of_day": DAY + 14}),
        "later": ("complete", 15, 16, {"url": URL, "id": "a", "date": DAY + 20, "outcome": "OK"}),
        "due": ("lease", 21, 22, {**lease, "time_of_day": DAY + 22}),
        "never": ("complete", 23, 24, {"url": URL, "id": "b", "date": 0, "outcome": "OK"}),
        "repeat": ("complete", 25, 26, {"url": URL, "id": "a", "date": DAY + 20, "outcome": "OK"}),
        "checkpoint": (
            "event",
            1,
            1,
            {**ledger, "event": "checkpoint", "round": 5, "survives_lost_disks": 2},
        ),
        "recovery": (
            "event",
            2,
            2,
            {**ledger, "event": "recovery", "from_round": 5, "cause": "worker-1"},
        ),
        "round": ("event", 3, 3, {**ledger, "event": "round", "round": 6}),
        "ranking": ("event", 3, 3, {"job": "pagerank-0", "code": "pagerank", "event": "done"}),
        "job": ("job", 0, 9, {"job": "ledger-0", "status": 0, "cancelled": False}),
        "published": ("output", 8, 8, {**output, "when": "when _SUCCESS appeared"}),
        "output": ("output", 9, 9, {**output, "when": "at exit"}),
        "kept": ("output", 30, 30, {**output, "when": "at the end"}),
        "blackout": ("fault", 0, 1, {"machines": ["worker-0", "worker-1", "worker-2"]}),
        "watched": ("listings", 0, 30, {**ledger, "listings": [OLD, {}, {"new": 1}, NEW]}),
        "healed": ("expect_progress", 0, 0, {"seconds": 20, "when": "after the faults"}),
        "others": ("expect_movement", 0, 0, {"codes": ["paths", "kmeans"], "seconds": 20}),
        "other": ("event", 20, 20.5, {"job": "paths-0", "code": "paths", "event": "done"}),
        "paused": ("expect_no_eviction", 5, 9, {"when": "pause of everyone"}),
        "calm": ("expect_all_healthy", 0, 1.5, {}),
        "port": ("port", 0, 0, {"admitted": [], "admits_own": True, "open_by_design": False}),
        "no table": ("lookup", 0, 1, {**lookup, "outcome": "NO_TABLE"}),
        "first": ("publication", 0, 2, {**published, "edition": 1}),
        "second": ("publication", 5, 10, {**published, "edition": 2}),
        "cancelled": (
            "publication",
            11,
            12,
            {"edition": 3, "outcome": "FAILED", "cancelled": True, "announced": False},
        ),
        "get": ("lookup", 3, 4, {**lookup, **answer(1)}),
        "early get": ("lookup", 6, 7, {**lookup, **answer(2)}),
        "next get": ("lookup", 8, 9, {**lookup, **answer(2)}),
        "scan": ("lookup", 13, 14, {**lookup, **answer(2, "scan")}),
        "next saved": ("update", 3, 3.5, {"key": 8, "slot": 0, "outcome": "OK"}),
        "next read": ("read", 4, 5, {"key": 8, "value": 1, "outcome": "OK"}),
        "backup": ("backup", 0.5, 4, {"name": "restored", "values": [[7, 5], [8, 1]]}),
        "forbidden": ("forbidden", 1, 2, {"status": 403}),
        "undecided": ("forbidden", 1, 2, {"status": 503}),
        "everyone": ("claim", 0, 0, {"promise": "rejoin", "held": True, "what": "all are back"}),
    }
    return {
        name: {"kind": kind, "start": start, "end": end, **fields}
        for name, (kind, start, end, fields) in entries.items()
    }


# What is done to the record, and the promise that must then be found broken. None removes an entry.
DOCTORED = {
    "a lost update": ({"read": {"value": 4}}, "acknowledged-is-saved"),
    "a doubled update": ({"reread": {"value": 6}}, "counts-once"),
    "a refused update that counts": ({"reread": {"value": 21}}, "refused-changes-nothing"),
    "an update read before it was sent": ({"unknown": {"start": 5.5}}, "refused-changes-nothing"),
    "a read that is undone": ({"reread": {"value": 1}}, "never-undone"),
    "two histories": (
        {"refused": {"outcome": "OUTCOME_UNKNOWN"}, "reread": {"start": 4, "value": 17}},
        "never-undone",
    ),
    "a job that is denied": ({"read": {"outcome": "BAD_REQUEST"}}, "never-stale"),
    "no reading back": ({"read": None, "reread": None}, "progress"),
    "a lost URL": ({"due": None, "never": None}, "url-never-lost"),
    "a stale count": ({"count": {"value": 0}}, "url-never-lost"),
    "a URL stored twice": ({"count": {"value": 2}}, "url-never-lost"),
    "a term that ran during a recovery": ({"again": {"start": 11, "end": 11.1}}, "one-lease"),
    "a URL before its date": ({"due": {"time_of_day": DAY + 19}}, "not-back-early"),
    "a repeat that undoes": ({"due": {"start": 27, "end": 28}}, "not-back-early"),
    "an impolite lease": ({"due": {"start": 14.2, "end": 14.5}}, "politeness"),
    "a bad URL that is accepted": ({"bad": {"outcome": "OK"}}, "bad-url-fails-alone"),
    "a good URL that is skipped": ({"found": {"outcome": "SKIPPED"}}, "bad-url-fails-alone"),
    "a recovery from too early": ({"recovery": {"from_round": 4}}, "saved-means-saved"),
    "a saved round run again": ({"round": {"round": 5}}, "saved-means-saved"),
    "a checkpoint lost for no reason": (
        {"recovery": {"event": "checkpoint_lost"}},
        "saved-means-saved",
    ),
    "a checkpoint lost to damage from before it was written": (
        {
            "blackout": {"start": -20, "end": -19, "damage": "empty"},
            "recovery": {"event": "checkpoint_lost"},
        },
        "saved-means-saved",
    ),
    "a checkpoint lost with workers that had handed over": (
        {
            "blackout": {"damage": "empty", "handed_over": True},
            "recovery": {"event": "checkpoint_lost"},
        },
        "saved-means-saved",
    ),
    "an older copy from the store for no reason": (
        {"recovery": {"event": "note", "message": "Restoring round 1 from the store, because"}},
        "saved-means-saved",
    ),
    "a partly merged read": ({"recovery": {"event": "violation"}}, "whole-rounds"),
    "a failed job": ({"job": {"status": 1}}, "tolerated"),
    "a job that hangs": ({"job": {"status": None}}, "progress"),
    "a wrong answer": ({"output": {"differences": ["missing"]}}, "exactly-once"),
    "other bits": ({"kept": {"digest": "b"}}, "identical"),
    "an early _SUCCESS": ({"published": {"differences": ["missing"]}}, "output-whole"),
    "a stale worker's late write": ({"kept": {"differences": ["unexpected"]}}, "output-whole"),
    "output from a cancelled job": ({"job": {"status": 1, "cancelled": True}}, "output-untouched"),
    "a mixed output": ({"watched": {"listings": [OLD, {**OLD, **NEW}, NEW]}}, "output-whole"),
    "a _SUCCESS that goes": ({"watched": {"listings": [{}, NEW, {"new": 1}, NEW]}}, "output-whole"),
    "a load that stays stuck": ({"ranking": {"end": 21}}, "progress"),
    "another job that is late": ({"other": {"end": 21.5}}, "progress"),
    "another job that never moves": ({"other": None}, "progress"),
    "another job that moved only before": ({"others": {"start": 21}}, "progress"),
    "an eviction for a pause": ({"recovery": {"end": 6}}, "nobody-evicted"),
    "an eviction of a bystander": (
        {"recovery": {"end": 6}, "paused": {"but": ["worker-12"]}},
        "nobody-evicted",
    ),
    "a recovery with no fault": ({"calm": {"end": 2.5}}, "nobody-evicted"),
    "a healthy worker that is left out": (
        {"checkpoint": {"event": "note", "message": "worker-1 is left out"}},
        "nobody-evicted",
    ),
    "causes that name nobody": ({"recovery": {"cause": "a fault"}}, "check"),
    "an open port": ({"port": {"admitted": ["no certificate"]}}, "mutual-tls"),
    "a blind probe": ({"port": {"admits_own": False}}, "check"),
    "a mixture of versions": (
        {"get": answer(1, change=lambda rows: [*rows[:2], editions.rows_of(2)[2]])},
        "one-version",
    ),
    "rows in another order": ({"get": answer(1, change=lambda rows: rows[::-1])}, "one-version"),
    "an absent row": ({"get": answer(1, change=lambda rows: [None, *rows[1:]])}, "one-version"),
    "an empty answer": ({"get": answer(1, change=lambda rows: [])}, "one-version"),
    "a scan that lacks a row": ({"scan": answer(2, "scan", lambda rows: rows[1:])}, "one-version"),
    "a version before its job": ({"get": answer(2)}, "one-version"),
    "a cancelled job's version": ({"scan": answer(3, "scan")}, "one-version"),
    "a replaced version": (
        {"early get": None, "next get": None, "scan": answer(1, "scan")},
        "latest-version",
    ),
    "a version older than one that was read": ({"next get": answer(1)}, "latest-version"),
    "a table that is denied": ({"no table": {"start": 3, "end": 4}}, "latest-version"),
    "a table that is lost": ({"scan": {"outcome": "UNANSWERED"}}, "published-is-saved"),
    "a failed publication": ({"cancelled": {"cancelled": False}}, "tolerated"),
    "readers that stay stuck": ({"healed": {"signs": ["lookup by http"]}}, "progress"),
    "a backup without a saved update": ({"backup": {"start": 3, "values": [[7, 4]]}}, "backup-exact"),
    "a backup of no one moment": ({"backup": {"values": [[7, 0], [8, 1]]}}, "backup-exact"),
    "a backup with a doubled update": ({"backup": {"values": [[7, 2]]}}, "backup-exact"),
    "a backup with a refused update": ({"backup": {"values": [[7, 17]]}}, "backup-exact"),
    "a backup with a later update": ({"backup": {"end": 2.5}}, "backup-exact"),
    "a request beyond a role": ({"undecided": {"status": 200}}, "roles"),
    "roles that are never tried": ({"forbidden": None}, "check"),
    "a worker that stays away": ({"everyone": {"held": False}}, "rejoin"),
}


def broken_promises(changes):
    entries = [
        {**entry, **changes.get(name, {})}
        for name, entry in good_record().items()
        if changes.get(name, {}) is not None
    ]
    return {promise for promise, _ in violations(by_field(entries, "kind"))}


class Verdict(unittest.TestCase):
    def test_a_good_record_passes(self):
        self.assertEqual(broken_promises({}), set())

    def test_three_lost_disks_permit_a_lost_checkpoint(self):
        lost = {"blackout": {"damage": "empty"}, "recovery": {"event": "checkpoint_lost"}}
        self.assertEqual(broken_promises({**lost, "paused": None}), set())

    def test_each_doctored_record_fails(self):
        for name, (changes, promise) in DOCTORED.items():
            with self.subTest(name):
                self.assertIn(promise, broken_promises(changes))


class LostDisks(unittest.TestCase):
    def test_only_a_later_checkpoint_with_all_its_copies_or_the_end_makes_a_loss_good(self):
        events = SimpleNamespace(seen={"checkpoint"}, saved_round=3, survives=2, over=False)
        events.recoveries = 1
        tolerance = Tolerance(mock.Mock())
        tolerance.watch("job", events)
        tolerance.before_damage()
        tolerance.everyone_is_back({"jobs": [{"name": "job", "saved_round": 5}]})
        for state, exposed in [
            ((5, 2, False, 1), ["job"]),
            ((6, 1, False, 1), ["job"]),
            ((6, 2, False, 1), []),
            ((5, 2, True, 1), []),
            ((5, 1, False, 2), ["job"]),
            ((5, 2, False, 2), []),
        ]:
            *saved, events.recoveries_at_checkpoint = state
            events.saved_round, events.survives, events.over = saved
            self.assertEqual(tolerance.exposed(), exposed)


class References(unittest.TestCase):
    def test_mix_gives_the_first_number_of_splitmix64(self):
        self.assertEqual(mix(0x9E3779B97F4A7C15), 0xE220A8397B1DCDAF)

    def test_a_ledger_with_a_line_lost_or_doubled_or_a_round_short_differs(self):
        ledger = Ledger(3, 2, 10, 5)
        lines = list(ledger.lines)
        self.assertFalse(ledger.differences(lines))
        for wrong in (lines[1:], lines + lines[:1], list(Ledger(2, 2, 10, 5).lines)):
            self.assertTrue(ledger.differences(wrong))

    def test_ranks_with_a_line_lost_or_doubled_or_slightly_off_differ(self):
        pagerank = PageRank(seed=1, pages=50, links=200, iterations=5)
        self.assertAlmostEqual(sum(pagerank.values.values()), 1)
        lines = [f"{page} {rank}" for page, rank in pagerank.values.items()]
        off = [f"{page} {rank * (1 + 1e-8)}" for page, rank in pagerank.values.items()]
        self.assertFalse(pagerank.differences(lines))
        for wrong in (lines[1:], lines + lines[:1], off[:1] + lines[1:]):
            self.assertTrue(pagerank.differences(wrong))

    def test_ranks_that_are_a_round_short_differ(self):
        short, right = (PageRank(seed=1, pages=800, links=5000, iterations=n) for n in (39, 40))
        self.assertTrue(right.differences(f"{page} {rank}" for page, rank in short.values.items()))

    def test_the_other_jobs_with_a_line_lost_doubled_or_changed_differ(self):
        for reference in (Components(1), Paths(1), KMeans(1), Medley(None)):
            lines = [f"{key} {value}" for key, value in reference.values.items()]
            self.assertFalse(reference.differences(lines))
            changed = [f"{lines[0].split()[0]} 12345"] + lines[1:]
            for wrong in (lines[1:], lines + lines[:1], changed):
                self.assertTrue(reference.differences(wrong))

    def test_ranks_that_ignore_their_start_differ(self):
        fresh, right = (
            kind(1, pages=50, links=200, iterations=3) for kind in (PageRank, Continued)
        )
        self.assertTrue(right.differences(f"{page} {rank}" for page, rank in fresh.values.items()))

    def test_a_medley_with_one_update_lost_mostly_differs(self):
        send, sent = Table.send, []

        def medley_without(lost):
            def unless_lost(table, key, value):
                sent.append(key)
                if len(sent) != lost:
                    send(table, key, value)

            sent.clear()
            with mock.patch.object(Table, "send", unless_lost):
                return Medley(None)

        with mock.patch("checker.references.medley.BULK", 200):
            right = medley_without(None)
            noticed = [medley_without(lost).values != right.values for lost in range(1000, 1080)]
        # An update that is never read, or that loses a merge, can leave no trace.
        self.assertGreater(sum(noticed), 50)


class Leases(unittest.TestCase):
    def test_a_late_reply_is_the_earlier_lease_only_if_it_was_held_up_for_a_term(self):
        prompt = {"start": 6, "end": 6.2, "gateway": 0, "term": 4}
        stall = {"start": 0, "end": 6.4}
        for asked, stalls, overlap in [(0, [stall], False), (0, [], True), (3, [stall], True)]:
            with self.subTest((asked, stalls)):
                late = {"start": asked, "end": 6.5, "gateway": 1, "term": 4}
                found = list(_check_leases([prompt, late], [], {0: [], 1: stalls}))
                self.assertEqual(bool(found), overlap)


class Snapshots(unittest.TestCase):
    def test_only_the_state_of_one_instant_passes(self):
        a, b, c = "http://h1/1", "http://h2/2", "http://h1/3"
        orders = [
            {"start": 0, "end": 1, "verb": "discover", "urls": [a, b], "version": 1},
            {"start": 3, "end": 4, "verb": "complete", "urls": [b, c], "version": 2},
            {"start": 5, "end": 6, "verb": "delete", "host": "h1"},
            {"start": 8, "end": 9, "verb": "complete", "urls": [b], "version": 4},
        ]
        for urls, right in [
            ([(a, 1), (b, 1)], True),
            ([(a, 1), (b, 1), (c, 2)], True),
            ([(a, 1), (b, 2), (c, 2)], True),
            ([(b, 2)], True),
            ([(a, 1)], False),
            ([(b, 1)], False),
            ([(b, 4)], False),
            ([(a, 1), (b, None)], False),
            ([(a, 1), (a, 1), (b, 1)], False),
        ]:
            with self.subTest(urls):
                snapshot = {"start": 2, "end": 7, "by": "export", "urls": urls}
                self.assertEqual(not list(snapshots.check({"order": orders, "snapshot": [snapshot]})), right)


class Probe(unittest.TestCase):
    def test_a_port_that_answers_in_plain_text_is_caught(self):
        def reply(server):
            with server.accept()[0] as connection:
                connection.recv(100)
                connection.sendall(b"imok")

        with socket.create_server(("127.0.0.1", 0)) as server:
            threading.Thread(target=reply, args=(server,), daemon=True).start()
            self.assertTrue(ports.answers(server.getsockname(), b"ruok"))

    def test_after_silence_only_an_alert_about_the_certificate_is_a_refusal(self):
        alert = ssl.SSLError(1, "[SSL: TLSV1_ALERT_UNKNOWN_CA] tlsv1 alert unknown ca")
        other_alert = ssl.SSLError(1, "[SSL: TLSV1_ALERT_USER_CANCELLED] tlsv1 alert user cancelled")
        for answers, refused in [
            ([alert], True),
            ([b""], True),
            ([b"x"], False),
            ([TimeoutError(), alert], True),
            ([TimeoutError(), other_alert], False),
            ([TimeoutError(), b""], False),
            ([TimeoutError(), b"x"], False),
            ([TimeoutError(), ConnectionResetError()], False),
            ([TimeoutError(), TimeoutError()], False),
        ]:
            with self.subTest(answers):
                connection = mock.Mock(**{"recv.side_effect": answers})
                self.assertEqual(ports.refuses(connection), refused)
