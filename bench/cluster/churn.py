"""The schedule on which rented machines are taken away."""

NOTICE_SECONDS = 30
REPLACEMENT_SECONDS = 120


def losses(until: int, workers: int) -> list[tuple[int, str]]:
    """For each machine that is lost: the second of the job, and the fault."""
    single = [(second, "replace") for second in range(60, until, 120)]
    bursts = [(second, "notice" if turn % 2 else "replace") for turn, second in enumerate(range(150, until, 300))]
    return sorted(single + bursts * max(1, round(workers / 10)))


def seconds(until: int) -> list[int]:
    return sorted({second for second, _ in losses(until, 1)})
