"""Runs one batch job, and records its events, its exit status and what its output held when."""

import hashlib
import json
import time

from .record import now

OLD_PART = "part-old"


class Events:
    """Copies the lines of a job's events file to the record as they appear."""

    def __init__(self, recorder, path, job, code):
        path.touch()
        self.path = path
        self.seen = set()
        self.survives = 0
        self._recorder = recorder
        self._labels = {"job": job, "code": code}
        self._offset = 0

    def copy(self, leaving_out=()):
        with open(self.path, "rb") as file:
            file.seek(self._offset)
            for line in file:
                if not line.endswith(b"\n"):
                    break
                self._offset += len(line)
                event = json.loads(line)
                self.seen.add(event["event"])
                self.survives = event.get("survives_lost_disks", self.survives)
                if event["event"] not in leaving_out:
                    self._recorder.append(
                        {**event, **self._labels, "kind": "event", "start": now(), "end": now()}
                    )


class BatchJob:
    def __init__(self, commands, recorder, files, logs, name, reference):
        self.name = name
        self.events = Events(recorder, logs / f"{name}.events", name, reference.code)
        self._commands = commands
        self._recorder = recorder
        self._files = files
        self._log = logs / f"{name}.log"
        self._reference = reference
        self._overwrites = False
        self._cancelled = False
        self._published = False

    def start(self, *options, overwrite=False):
        if overwrite:
            self._overwrites = True
            self._files.write(f"{self.name}/{OLD_PART}", "old\n")
            self._files.write(f"{self.name}/_SUCCESS", "")
            options += ("--overwrite",)
        self._start = now()
        self._process = self._commands.start(
            self._log,
            *("run", self._reference.code, *self._reference.options, *options),
            *("--name", self.name, "--events", self.events.path),
            *("--output", self._files.location(self.name)),
        )

    def follow(self, until=lambda: False):
        """Watches the job until it ends or the condition holds. Returns whether it still runs."""
        while True:
            running = self._process.poll() is None
            self.events.copy()
            if not self._published and self._shows_success():
                self._published = True
                self.inspect("when _SUCCESS appeared")
            if not running or until():
                return running
            time.sleep(0.05)

    def cancel(self):
        self._cancelled = True
        self._commands.run("cancel", self.name)

    def end(self):
        """Records how it ended, and returns its exit status: None if it never did."""
        status = self._process.poll()
        self._process.kill()
        self._process.wait()
        said = self._log.read_text().strip().splitlines()[-1:]
        self._recorder.add(
            "job", self._start, job=self.name, status=status, cancelled=self._cancelled, said=said
        )
        self.inspect("at exit")
        return status

    def inspect(self, when):
        names = self._files.names(self.name)
        lines = []
        for name in names:
            if not name.startswith(("_", ".")):
                try:
                    lines += self._files.read(f"{self.name}/{name}").splitlines()
                except FileNotFoundError:
                    lines.append(f"{name} vanished")
        self._recorder.add(
            "output",
            job=self.name,
            code=self._reference.code,
            when=when,
            success="_SUCCESS" in names,
            untouched=(lines == ["old"] and "_SUCCESS" in names)
            if self._overwrites
            else "_SUCCESS" not in names,
            differences=self._reference.differences(lines)[:3],
            digest=hashlib.sha256("\n".join(sorted(lines)).encode()).hexdigest()[:16],
        )

    def _shows_success(self):
        # A listing is not atomic, so the old output must be gone in an earlier one.
        if self._overwrites and OLD_PART in self._files.names(self.name):
            return False
        return "_SUCCESS" in self._files.names(self.name)
