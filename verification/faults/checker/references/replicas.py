"""The lines of jobs/Replicas.java, by the Javadoc. Change the two together."""

from .words import mix

ROWS, ROUNDS = 2000, 120
WORD = 2**64


def lines():
    """Each line's first field, with a list of its second."""
    rows = list(range(ROWS))
    for _ in range(ROUNDS):
        old, total = list(rows), sum(rows)
        for value in old:
            rows[value % ROWS] += mix((value + total + old[(value >> 20) % ROWS]) % WORD)
        rows = [value % WORD for value in rows]
    return {key: [value >> 1] for key, value in enumerate(rows)}
