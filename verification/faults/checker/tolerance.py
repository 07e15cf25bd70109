"""Keeps episodes within the two lost disks that are tolerated, and delays them for nothing else.

The two count afresh once every job that had a checkpoint has ended, or has reported one since the
loss that survives two lost disks. That is one which follows a recovery since the loss, so the next
loss can strike the same round's new copies. Or it is one of a round above what status gave as saved
once it listed the damaged workers' new processes. A published table must have been replaced since.
"""

from .record import now, wait_until

TOLERATED = 2
SECONDS_TO_RESTORE = 180


class Tolerance:
    def __init__(self, recorder):
        self._recorder = recorder
        # Whether what is no job's checkpoint survives two lost disks, given the last loss's time.
        self.shared = lambda last_loss: True
        self._last_loss = 0
        self._jobs = {}
        self._damaged = False
        self._saved_at_loss = {}
        self._recoveries_at_loss = {}

    def watch(self, name, events):
        """For a job whose checkpoints lie on the workers' disks."""
        self._jobs[name] = events

    def before_damage(self):
        """Waits until every job can lose two workers' disks."""
        if self._saved_at_loss or self.exposed():
            start, exposed = now(), self.exposed()
            wait_until(lambda: not self.exposed(), SECONDS_TO_RESTORE)
            self._recorder.add("wait_for_copies", start, jobs=exposed)
            left = self.exposed()
            what = f"every job survives two lost disks again; not so: {left}"
            self._recorder.claim("saved-means-saved", not left, what)
        self._damaged = True
        self._recoveries_at_loss = {n: events.recoveries for n, events in list(self._jobs.items())}

    def everyone_is_back(self, status):
        if self._damaged:
            self._damaged = False
            self._last_loss = now()
            saved = {job["name"]: job.get("saved_round") or 0 for job in status["jobs"]}
            self._saved_at_loss = {
                name: max(saved.get(name, 0), events.saved_round)
                for name, events in list(self._jobs.items())
                if saved.get(name) or "checkpoint" in events.seen
            }

    def exposed(self):
        """The jobs that have not shown that they got over the last loss."""

        def restored(name, saved):
            events = self._jobs[name]
            copied_again = events.recoveries_at_checkpoint > self._recoveries_at_loss.get(name, 0)
            since_loss = copied_again or events.saved_round > saved
            return events.over or (since_loss and events.survives >= TOLERATED)

        jobs = [name for name, saved in self._saved_at_loss.items() if not restored(name, saved)]
        return jobs + ([] if self.shared(self._last_loss) else ["a published or restored table"])
