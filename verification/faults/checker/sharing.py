"""More load, from those who share a cluster: published tables, HTTP clients with roles, backups."""

import itertools
import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from . import http_api
from .commands import CLIENTS
from .publishing import TABLE, Editions
from .record import in_background, now, wait_until

FIRST_HTTP_KEY = 3 * 10**9
SLOTS = 30
COUNTS = "jobs/counters/tables/counts"
SECONDS_BETWEEN_BACKUPS = 15
SECONDS_TO_FINISH = 240
KEYS_READ_FROM_A_BACKUP = 60


class Sharing:
    """It needs the counters job to be running."""

    def __init__(self, commands, recorder, files, logs, seed, job_options):
        self._commands = commands
        self._recorder = recorder
        self._files = files
        self._logs = logs
        self._seed = seed
        jar = commands.own_jar(logs.parent)
        self._editions = Editions(commands, recorder, logs, jar, job_options)
        self._apis = {
            # Under the administrator's name, since both publish one table in turn.
            role: commands.grant(role, logs.parent / role, "--name", "nodes").api()
            for role in ("read", "update", "submit")
        }
        self._stopping = threading.Event()
        self._abandoned = threading.Event()
        self._restore_begun = None
        self._threads = []
        self._readers = None

    def start(self):
        self._readers = self._commands.start_client(
            CLIENTS / "Reading.java", self._logs, self._commands.cluster, self._seed
        )
        actions = self._copy_history, self._publish, self._look_up, self._count, self._back_up
        self._threads = [in_background(self._recorder, action) for action in actions]

    def survives_two_disks(self, last_loss):
        """Whether the table and any restored job were written since then, with all their copies."""
        restored = self._restore_begun is None or self._restore_begun > last_loss
        return restored and self._editions.begun > last_loss and self._editions.survives == 2

    def finish(self):
        self._stopping.set()
        self._readers.stdin.close()
        ended = wait_until(lambda: not any(t.is_alive() for t in self._threads), SECONDS_TO_FINISH)
        self._recorder.claim("progress", ended, "the last publication and backup end")
        self._recorder.claim("check", self._readers.poll() == 0, "the readers ended normally")
        self._editions.export()

    def abandon(self):
        self._stopping.set()
        self._abandoned.set()
        if self._readers:
            self._readers.kill()

    def _turns(self, rest_seconds):
        for number in itertools.count():
            yield number
            if self._stopping.wait(rest_seconds):
                return

    def _copy_history(self):
        for line in self._readers.stdout:
            self._recorder.append(json.loads(line))
        self._readers.wait()

    def _publish(self):
        for number in self._turns(1):
            if number % 2:
                self._editions.publish_by_http(self._apis["submit"], self._abandoned.is_set)
            else:
                self._editions.publish(number % 6 == 4, self._abandoned.is_set)

    def _look_up(self):
        draw = random.Random(self._seed)
        for number in self._turns(0.3):
            self._editions.read_by_http(self._apis["read"], draw)
            if number % 30 == 29 and self._editions.latest:
                self._editions.export()
            if number % 10 == 9:
                self._expect_forbidden("update", "DELETE", f"tables/{TABLE}")
                self._expect_forbidden("update", "POST", "jobs/counters/cancel")

    def _expect_forbidden(self, role, *request):
        """Returns the status. A controller that cannot decide may say so, or say nothing."""
        start = now()
        status, _ = self._apis[role].call(*request)
        self._recorder.add("forbidden", start, role=role, request=request[:2], status=status)
        return status

    def _count(self):
        """The scheme of clients/Counting.java: with an id, with a nonce, and without the role."""
        for number in self._turns(0.2):
            key, slot = FIRST_HTTP_KEY + number // SLOTS, number % SLOTS
            update = {"key": key, "value": 4**slot}
            if number % 5 == 4:
                start = now()
                self._expect_forbidden("read", "POST", f"{COUNTS}/updates", {"updates": [update]})
                self._recorder.add("update", start, key=key, slot=slot, outcome="REFUSED")
            elif number % 2:
                self._send_twice(key, slot, {"updates": [{**update, "id": f"http-{number}"}]})
            else:
                status, answer = self._apis["update"].call("GET", f"{COUNTS}/stamp")
                if status == 200:
                    nonce = random.getrandbits(62)
                    body = {"updates": [update], "stamp": answer["stamp"], "nonce": nonce}
                    self._send_twice(key, slot, body)
            self._read(key)
        for each in range(FIRST_HTTP_KEY, key + 1):
            wait_until(lambda: self._read(each), 30)

    def _send_twice(self, key, slot, body):
        """Each time to any controller, whatever came of the first."""
        for _ in range(2):
            start = now()
            status, answer = self._apis["update"].call("POST", f"{COUNTS}/updates", body)
            outcome = "OUTCOME_UNKNOWN" if answer.get("expired") else http_api.outcome(status)
            self._recorder.add("update", start, key=key, slot=slot, outcome=outcome, by="http")

    def _read(self, key):
        start = now()
        status, answer = self._apis["read"].call("GET", f"{COUNTS}/keys/{key}")
        value, outcome = int(answer.get("value") or 0), http_api.outcome(status)
        self._recorder.add("read", start, key=key, value=value, outcome=outcome, by="http")
        return status == 200

    def _back_up(self):
        for number in self._turns(SECONDS_BETWEEN_BACKUPS):
            name, start = f"restored-{number}", now()
            location = self._files.location(f"backup-{number}")
            of_table = number % 3 == 2 and self._editions.latest
            if not self._run("backup", TABLE if of_table else "counters", "--to", location):
                continue
            end = self._restore_begun = now()
            if self._run("restore", name, "--from", location):
                if of_table:
                    exported = self._editions.export(name, start, by="backup")
                    self._recorder.claim("backup-exact", exported, f"{name} can be read")
                    self._commands.run("table", "drop", name)
                else:
                    record_backup(self._recorder, self._apis["read"], name, start, end)
                    self._commands.run("cancel", name)
            self._restore_begun = None

    def _run(self, *words):
        result = self._commands.run(*words)
        what = f"{words} succeeds: {result.returncode}, {result.stderr[-300:]}"
        self._recorder.claim("backup-through-faults", not result.returncode, what)
        return not result.returncode


def record_backup(recorder, api, name, start, end):
    """Reads a restored job: the keys that were busiest around its backup, and some older ones."""
    earlier = sorted((at, key) for key, at in recorder.first_updates() if at < end)
    keys = [key for _, key in reversed(earlier)]
    recent, older = keys[: KEYS_READ_FROM_A_BACKUP // 2], keys[KEYS_READ_FROM_A_BACKUP // 2 :]
    keys = recent + random.sample(older, min(len(older), len(recent)))

    def read(key):
        return api.insist("GET", f"jobs/{name}/tables/counts/keys/{key}", patience=180)

    with ThreadPoolExecutor(KEYS_READ_FROM_A_BACKUP) as pool:
        answers = dict(zip(keys, pool.map(read, keys)))
    failed = [answer for answer in answers.values() if answer[0] != 200]
    recorder.claim("backup-through-faults", not failed, f"{name} answers: {failed[:1]}")
    values = [(key, int(a["value"] or 0)) for key, (status, a) in answers.items() if status == 200]
    recorder.append({"kind": "backup", "start": start, "end": end, "name": name, "values": values})
