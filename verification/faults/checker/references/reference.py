"""What every reference offers."""

from collections import Counter


class Reference:
    """A job's code and options, and the differences of some lines from its right output."""

    # What the output holds beforehand, if it is to be overwritten, and whether it must be.
    old_lines = ["old"]
    needs_old_output = False

    def words(self, output):
        """What follows "run", for an output at that location."""
        return [self.code, *self.options]

    def write_input(self, files, directory):
        pass

    def lines_of(self, name, content):
        return content.decode().splitlines()


class Lines(Reference):
    """An output that must have exactly the lines that the Counter in lines holds."""

    def differences(self, lines):
        found = Counter(lines)
        return [f"unexpected: {line[:200]}" for line in found - self.lines] + [
            f"missing: {line[:200]}" for line in self.lines - found
        ]


class Values(Reference):
    """An output of "key value" lines. The right ones are in values."""

    def agrees(self, key, text, expected):
        return int(text) == expected

    def differences(self, lines):
        left = dict(self.values)
        wrong = []
        for line in lines:
            try:
                key, text = line.split()
                if not self.agrees(key, text, expected := left.pop(key)):
                    wrong.append(f"{line}, not {expected}")
            except (KeyError, ValueError):
                wrong.append(f"unexpected: {line}")
        return wrong + [f"missing: {key}" for key in left]
