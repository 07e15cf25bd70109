"""Keeps episodes within the two lost disks that are tolerated, and delays them for nothing else.

The two count afresh once every job that had a checkpoint has ended, or has reported a later one
that survives two lost disks. Later means above what status gave as saved once it listed the damaged
workers' new processes. So an event from before the loss proves nothing, however late it arrives.
"""

from .record import now, wait_until

TOLERATED = 2
SECONDS_TO_RESTORE = 180


class Tolerance:
    def __init__(self, recorder):
        self._recorder = recorder
        self._jobs = {}
        self._damaged = False
        self._saved_at_loss = {}

    def watch(self, name, events):
        """For a job whose checkpoints lie on the workers' disks."""
        self._jobs[name] = events

    def before_damage(self):
        """Waits until every job can lose two workers' disks."""
        if self._saved_at_loss:
            start, exposed = now(), self.exposed()
            wait_until(lambda: not self.exposed(), SECONDS_TO_RESTORE)
            self._recorder.add("wait_for_copies", start, jobs=exposed)
            left = self.exposed()
            what = f"every job survives two lost disks again; not so: {left}"
            self._recorder.claim("saved-means-saved", not left, what)
        self._damaged = True

    def everyone_is_back(self, status):
        if self._damaged:
            self._damaged = False
            saved = {job["name"]: job.get("saved_round") or 0 for job in status["jobs"]}
            self._saved_at_loss = {
                name: max(saved.get(name, 0), events.saved_round)
                for name, events in list(self._jobs.items())
                if saved.get(name) or "checkpoint" in events.seen
            }

    def exposed(self):
        """The jobs that have not shown that they got over the last loss."""

        def restored(events, saved):
            return events.over or (events.saved_round > saved and events.survives >= TOLERATED)

        return [n for n, saved in self._saved_at_loss.items() if not restored(self._jobs[n], saved)]
