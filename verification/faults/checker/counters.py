"""The counters job, through the command line alone."""

KEYS = range(1, 7)
SECONDS_OF_SILENCE = 4
BAD_USAGE = 2


class Counters:
    """A counters job, with acknowledged updates whose sums are known."""

    def __init__(self, commands, recorder, code=("counters",)):
        self._commands = commands
        self._recorder = recorder
        self._times = 0
        self._commands.run("run", *code, "--name", "counters", "--detach")
        self.add()

    def add(self):
        self._times += 1
        self._send(self._times)

    def show_unacknowledged(self, key):
        """While the store is away, an update of a new key is read but not acknowledged."""
        status = self._commands.update(key, 1, f"shown-{key}", SECONDS_OF_SILENCE)
        self._recorder.claim("store", status != 0, "no update is acknowledged without the store")
        value = self._commands.get(key, 30)
        self._recorder.claim("store", value == 1, f"a read does not wait for the store: {value}")

    def repeat_first_updates(self):
        self._send(1)

    def _send(self, number):
        saved = all(self._commands.update(k, k, f"{number}-{k}", 60) == 0 for k in KEYS)
        self._recorder.claim("progress", saved, "updates are saved")

    def expect_right(self, promise, when):
        values = [self._commands.get(key, 60 if key == KEYS[0] else 10) for key in KEYS]
        right = values == [key * self._times for key in KEYS]
        self._recorder.claim(promise, right, f"{when}, every update is there: {values}")

    def expect_working(self, promise, when):
        self.expect_right(promise, when)
        self.add()
        self.expect_right(promise, f"{when} and more is added")

    def expect_nothing_wrong(self, promise, when):
        for key in KEYS[:3]:
            value = self._commands.get(key, SECONDS_OF_SILENCE)
            right = value in (None, key * self._times)
            self._recorder.claim(
                promise, right, f"{when}, key {key} is right or unanswered: {value}"
            )

    def expect_no_saving(self, promise, when):
        status = self._commands.update(99, 1, when, SECONDS_OF_SILENCE)
        self._recorder.claim(promise, status != 0, f"{when}, no update is acknowledged")
        self._recorder.claim("check", status != BAD_USAGE, f"{when}, the update was a real one")
