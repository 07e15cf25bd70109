"""Runs one batch job, and records its events, its exit status and what its output held when."""

import hashlib
import json
import time

from .record import now

OLD_PART = "part-99999"
SECONDS_TO_END = 180


class Events:
    """Copies the lines of a job's events file to the record as they appear."""

    def __init__(self, recorder, path, job, code):
        path.touch()
        self.path = path
        self.seen = set()
        self.copied = []
        self.survives = 0
        self.saved_round = 0
        self.recoveries = 0
        self.recoveries_at_checkpoint = 0
        self.over = False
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
                if event["event"] == "checkpoint":
                    self.saved_round = event["round"]
                    self.recoveries_at_checkpoint = self.recoveries
                self.recoveries += event["event"] == "recovery"
                if event["event"] not in leaving_out:
                    self.copied.append(event)
                    self._recorder.append(
                        {**event, **self._labels, "kind": "event", "start": now(), "end": now()}
                    )

    def of(self, kind, since=0):
        """The events of one kind, leaving out the first few of all that were copied."""
        return [event for event in self.copied[since:] if event["event"] == kind]


class BatchJob:
    def __init__(self, commands, recorder, files, logs, name, reference, output=None):
        self.name = name
        self._output = output or name
        self.events = Events(recorder, logs / f"{name}.events", name, reference.code)
        self._commands = commands
        self._recorder = recorder
        self._files = files
        self._log = logs / f"{name}.log"
        self._reference = reference
        self._overwrites = False
        self._cancelled = False
        self._published = False

    def leave_old_output(self):
        self._overwrites = True
        old = "".join(f"{line}\n" for line in self._reference.old_lines)
        self._files.write(f"{self._output}/{OLD_PART}", old.encode())
        self._files.write(f"{self._output}/_SUCCESS", b"")

    def successor(self, name):
        """A job that will replace this one's output."""
        arguments = self._commands, self._recorder, self._files, self._log.parent
        job = BatchJob(*arguments, name, self._reference, self._output)
        job._overwrites = True
        return job

    def start(self, *options):
        options += ("--overwrite",) if self._overwrites else ()
        output = self._files.location(self._output)
        self._start = now()
        self._process = self._commands.start(
            self._log,
            *("run", *self._reference.words(output), *options),
            *("--name", self.name, "--events", self.events.path, "--output", output),
        )

    def follow(self, until=lambda: False):
        """Watches the job until it ends or the condition holds. Returns whether it still runs."""
        while True:
            running = self._process.poll() is None
            self.events.copy()
            if not self._published:
                self.inspect_if_published()
            if not running or until():
                return running
            time.sleep(0.05)

    def wait(self, until=lambda: False, seconds=SECONDS_TO_END):
        """As follow, but quick to notice, and without reading the output."""
        deadline = now() + seconds
        while True:
            running = self._process.poll() is None
            self.events.copy()
            if not running or until() or now() > deadline:
                return running
            time.sleep(0.002)

    def await_next(self, kind, count=1):
        """Returns whether so many more events of that kind came, and the job still runs."""
        self.events.copy()
        since = len(self.events.copied)

        def came():
            return len(self.events.of(kind, since)) >= count

        return self.wait(came) and came()

    def finish(self):
        deadline = now() + SECONDS_TO_END
        self.follow(lambda: now() > deadline)
        return self.end()

    def attach_again(self):
        """Kills the command that submitted the job, and resumes with a new file of events."""
        self._process.kill()
        self._process.wait()
        again = self.events.path.with_suffix(".again")
        again.unlink(missing_ok=True)
        self._process = self._commands.start(self._log, "resume", self.name, "--events", again)
        return again

    def status(self):
        """The exit status, or None while it runs."""
        return self._process.poll()

    def said(self):
        return self._log.read_text()

    def cancel(self):
        self._cancelled = True
        self._commands.run("cancel", self.name)

    def end(self):
        """Records how it ended, and returns its exit status: None if it never did."""
        status = self._process.poll()
        self._process.kill()
        self._process.wait()
        self.events.over = True
        said = self.said().strip().splitlines()[-1:]
        self._recorder.add(
            "job", self._start, job=self.name, status=status, cancelled=self._cancelled, said=said
        )
        self.inspect("at exit")
        return status

    def inspect_if_published(self):
        if self._shows_success():
            self._published = True
            self.inspect("when _SUCCESS appeared")

    def inspect(self, when):
        names = self._files.names(self._output)
        lines = []
        for name in names:
            if not name.startswith(("_", ".")):
                try:
                    lines += self._reference.lines_of(
                        name, self._files.read(f"{self._output}/{name}")
                    )
                except FileNotFoundError:
                    lines.append(f"{name} vanished")
        self._recorder.add(
            "output",
            job=self.name,
            code=self._reference.code,
            when=when,
            success="_SUCCESS" in names,
            untouched=(
                (lines == self._reference.old_lines and "_SUCCESS" in names)
                if self._overwrites
                else "_SUCCESS" not in names
            ),
            differences=self._reference.differences(lines)[:3],
            digest=hashlib.sha256("\n".join(sorted(lines)).encode()).hexdigest()[:16],
        )

    def _shows_success(self):
        # A listing is not atomic, so the old output must be gone in an earlier one.
        if self._overwrites and OLD_PART in self._files.names(self._output):
            return False
        return "_SUCCESS" in self._files.names(self._output)
