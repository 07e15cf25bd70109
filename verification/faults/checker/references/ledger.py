"""The ledger job, whose updates follow from its options."""

from collections import Counter

from .reference import Lines
from .words import mix, signed


class Ledger(Lines):
    code = "ledger"

    def __init__(self, rounds, senders, updates, keys):
        self.options = ["--rounds", rounds, "--senders", senders]
        self.options += ["--updates", updates, "--keys", keys]
        rows = {}
        for round_number in range(1, rounds + 1):
            for sender in range(senders):
                base = mix(mix(round_number) + sender)
                for i in range(updates):
                    word = mix(base + i) | 1
                    key = mix(word) % keys if i % 2 else i % 3
                    value = signed(word)
                    count, total, low, high, xor = rows.get(key, (0, 0, value, value, 0))
                    rows[key] = (
                        count + 1,
                        total + value,
                        min(low, value),
                        max(high, value),
                        xor ^ value,
                    )
        self.lines = Counter(
            " ".join(str(signed(number)) for number in (key, *row)) for key, row in rows.items()
        )
